package dev.semel.primary.port;

import static java.util.Objects.requireNonNull;

import dev.semel.format.effect.Shape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first attempts of effects with consecutive sequences, which one check has allowed. They share
 * their lease or deadline, and their stop. Nothing is added once a sender has it.
 */
public final class CallRun {
  private static final int PATH = 0;
  private static final int BODY = 1;
  private static final int SHAPE = 2;
  private static final int KEY = 3;
  private static final int PARTS = 4;

  private final long firstSequence;

  /** One array, because all of it has left the cache by the time that it is sent. */
  private @Nullable Object[] parts;

  private int size;

  public CallRun(long firstSequence, int expectedSize) {
    this.firstSequence = firstSequence;
    this.parts = new Object[expectedSize * PARTS];
  }

  /** Adds the call of the next sequence. Only a third party's has an idempotency key. */
  public void add(String path, byte[] body, @Nullable Shape shape, @Nullable String key) {
    int at = size++ * PARTS;
    if (at == parts.length) {
      parts = Arrays.copyOf(parts, 2 * at);
    }
    parts[at + PATH] = path;
    parts[at + BODY] = body;
    parts[at + SHAPE] = shape;
    parts[at + KEY] = key;
  }

  public int size() {
    return size;
  }

  public long sequence(int index) {
    return firstSequence + index;
  }

  public String path(int index) {
    return (String) requireNonNull(parts[index * PARTS + PATH]);
  }

  public byte[] body(int index) {
    return (byte[]) requireNonNull(parts[index * PARTS + BODY]);
  }

  public @Nullable Shape shape(int index) {
    return (Shape) parts[index * PARTS + SHAPE];
  }

  public @Nullable String idempotencyKey(int index) {
    return (String) parts[index * PARTS + KEY];
  }

  /** One call by itself, with all that it shares taken from the run's first. */
  public EffectCall call(int index, EffectCall first) {
    return switch (first) {
      case EffectCall.Fenced it ->
          new EffectCall.Fenced(
              sequence(index),
              path(index),
              body(index),
              shape(index),
              it.lease(),
              it.acknowledged(),
              it.reservations(),
              it.stop());
      case EffectCall.ThirdParty it ->
          new EffectCall.ThirdParty(
              sequence(index),
              path(index),
              body(index),
              shape(index),
              requireNonNull(idempotencyKey(index)),
              it.deadline(),
              it.stop(),
              it.wallMillis());
    };
  }
}
