package dev.semel.peers.app;

import dev.semel.api.Effect;
import dev.semel.app.json.ValueJson;
import org.jspecify.annotations.Nullable;

/** An open effect, and the key that emitted it. */
public final class PeerIntent {
  private static final int DESTINATION_BITS = 8;

  /** A position in the cluster file's list of destinations. */
  final int destination;

  final long sequence;
  private final String key;
  private final Effect effect;
  private byte @Nullable [] body;

  PeerIntent(int destination, long sequence, String key, Effect effect) {
    this.destination = destination;
    this.sequence = sequence;
    this.key = key;
    this.effect = effect;
  }

  /** Unique within a group. */
  public long id() {
    return (sequence << DESTINATION_BITS) | destination;
  }

  public String key() {
    return key;
  }

  public Effect effect() {
    return effect;
  }

  /** Written when it is first needed, which on a follower is never. */
  public byte[] body() {
    if (body == null) {
      body = ValueJson.write(effect.body());
    }
    return body;
  }
}
