package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An effect as a record, for a later run to emit. Nothing that it holds can fail that run. Which
 * run that is depends on timing, so the effect has its identity from the one that stores it.
 */
record WaitingEffect(
    String destination,
    String path,
    byte[] body,
    String context,
    @Nullable String targetKey,
    @Nullable Instant deadline,
    @Nullable String method,
    Map<String, String> headers,
    @Nullable String onceName,
    String origin) {
  private static final int MOST_BYTES = 256 << 10;
  private static final int LONGEST_CONTEXT = 1024;

  /** Fails this run if {@link #emit} would fail a later one. */
  static WaitingEffect of(
      Transaction tx, Effect effect, String handler, String context, String origin) {
    if (effect.handler() != null || effect.name() != null) {
      throw new IllegalArgumentException("an effect that waits its turn takes no then or named");
    } else if (context.length() > LONGEST_CONTEXT || !UTF_8.newEncoder().canEncode(context)) {
      throw new IllegalArgumentException(
          "its context must be text of at most " + LONGEST_CONTEXT + " characters");
    }
    byte[] body = tx.bodyOf(effect);
    if (body.length > MOST_BYTES) {
      throw new IllegalArgumentException(
          "an effect that waits its turn has a body of at most " + MOST_BYTES + " bytes");
    }
    WaitingEffect stored =
        new WaitingEffect(
            effect.destination(),
            effect.path(),
            body,
            context,
            effect.targetKey(),
            effect.deadline(),
            effect.method(),
            effect.headers(),
            effect.onceName(),
            effect.onceName() == null && effect.targetKey() == null
                ? origin + ":" + targetOf(effect).hashCode()
                : origin);
    tx.check(stored.toEffect(handler, effect.onceName()));
    return stored;
  }

  /** Whether another call of its key has its {@code once} name. */
  boolean isSpent(Transaction tx) {
    return onceName != null && tx.hasEmitted(onceName);
  }

  void emit(Transaction tx, @Nullable String handler) {
    tx.actFor(origin);
    tx.emit(toEffect(handler, onceName == null && targetKey == null ? ownName() : onceName));
  }

  private Effect toEffect(@Nullable String handler, @Nullable String once) {
    return new Effect(
        destination,
        path,
        body,
        handler,
        handler == null ? "" : context,
        targetKey,
        null,
        deadline,
        method,
        headers,
        once);
  }

  /** Every release must give a stored call the same name, since its key follows from that. */
  private String ownName() {
    return origin.substring(origin.lastIndexOf('/') + 1);
  }

  /** A call's name covers this, as a generated key does, since another history may change it. */
  private static String targetOf(Effect call) {
    return call.method() == null ? call.path() : call.method() + " " + call.path();
  }
}
