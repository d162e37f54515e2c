package dev.semel.app;

import static dev.semel.app.ConfinedRun.utf8Length;

import dev.semel.api.Effect;
import dev.semel.api.ReservedNames;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.json.MalformedInput;
import dev.semel.format.AppKey;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.Shape;
import dev.semel.format.effect.Terms;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The effects that one run has emitted and cancelled so far, and the limits on them. */
final class EmittedEffects {
  private final ConfinedRun run;
  private final AppKey appKey;
  private final List<Emitted> emitted;
  private final List<String> cancelled;
  private @Nullable RunOrigin nextOrigin;

  /** How many have an origin. A library emits those by itself, so they are counted apart. */
  private int stored;

  EmittedEffects(ConfinedRun run, AppKey appKey, Decision<?> into) {
    this.run = run;
    this.appKey = appKey;
    emitted = into.effects;
    cancelled = into.cancelled;
  }

  @Nullable RunOrigin nextOrigin() {
    return nextOrigin;
  }

  void nextIsOf(RunOrigin origin) {
    nextOrigin = origin;
  }

  void add(
      Effect effect, byte[] json, @Nullable Shape shape, String key, @Nullable JoinPlace join) {
    int most = HandlerLimits.EFFECTS_PER_HANDLER;
    if ((nextOrigin == null ? emitted.size() - stored : stored) == most) {
      throw run.violated(new OverLimit("a handler may emit at most " + most + " effects"));
    }
    byte[] body = effect.body() instanceof byte[] ? sharedCopy(json) : json;
    Emitted next = build(effect, body, shape, key, join);
    run.spend(bytesOf(next));
    emitted.add(next);
    stored += nextOrigin == null ? 0 : 1;
    nextOrigin = null;
  }

  /** Throws all that {@link #add} would in a run with nothing else in it. */
  void check(Effect effect, byte[] json, @Nullable Shape shape) {
    run.checkWithinLimit(bytesOf(build(effect, json, shape, "", null)));
  }

  /** A purge erases the records that these would go on with. Their libraries emit them anew. */
  void takeBackStored() {
    emitted.removeIf(it -> ReservedNames.releasesStored(it.intent().handler()));
    stored = (int) emitted.stream().filter(it -> it.origin() != null).count();
  }

  private Emitted build(
      Effect effect, byte[] body, @Nullable Shape shape, String key, @Nullable JoinPlace join) {
    String handler = Objects.requireNonNullElse(effect.handler(), "");
    Intent intent =
        new Intent(handler, effect.context(), effect.path(), body, key, termsOf(effect), shape);
    AppKey target = effect.targetKey() == null ? null : MessageRules.targetOf(effect, body.length);
    if (target != null && nextOrigin == null) { // A stored one was checked when it was stored.
      MessageRules.checkInput(appKey.app(), effect, body);
    }
    return new Emitted(effect.destination(), intent, target, effect.onceName(), nextOrigin, join);
  }

  private static long bytesOf(Emitted effect) {
    Intent intent = effect.intent();
    return utf8Length("an outcome handler's name", intent.handler())
        + utf8Length("an effect's context", intent.context())
        + intent.path().length()
        + intent.idempotencyKey().length()
        + intent.shapeBytes()
        + intent.body().length
        + (effect.target() == null ? 0 : effect.target().prefix().length);
  }

  /** Effects with equal bytes share one copy, since a body stays in memory until its call ends. */
  private byte[] sharedCopy(byte[] body) {
    byte[] last = emitted.isEmpty() ? null : emitted.getLast().intent().body();
    return last != null && Arrays.equals(body, last) ? last : body.clone();
  }

  void cancel(String name) {
    checkEffectName(name);
    for (int i = 0; i < emitted.size(); i++) {
      Intent intent = emitted.get(i).intent();
      if (intent.terms() != null && intent.terms().name().equals(name)) {
        emitted.set(i, emitted.get(i).with(intent.with(new Terms(name, Terms.LONG_AGO))));
      }
    }
    if (cancelled.contains(name)) {
      return;
    } else if (cancelled.size() == HandlerLimits.EFFECTS_PER_HANDLER) {
      throw run.violated(
          new OverLimit("a handler may cancel at most " + cancelled.size() + " names"));
    }
    cancelled.add(name);
  }

  private @Nullable Terms termsOf(Effect effect) {
    String name = effect.name();
    Instant deadline = effect.deadline();
    if (name != null) {
      checkEffectName(name);
    } else if (deadline == null) {
      return null;
    }
    // Instant.MAX is a usual way to say that there is no deadline.
    long millis =
        deadline == null || deadline.isAfter(HandlerLimits.LATEST_TIME)
            ? 0
            : Math.max(
                Terms.LONG_AGO, deadline.isBefore(Instant.EPOCH) ? 0 : deadline.toEpochMilli());
    return new Terms(Objects.requireNonNullElse(name, ""), millis);
  }

  private void checkEffectName(String name) {
    if (name.isEmpty()
        || name.codePointCount(0, name.length()) > HandlerLimits.EFFECT_NAME_LENGTH) {
      throw new MalformedInput(
          "an effect's name has 1 to " + HandlerLimits.EFFECT_NAME_LENGTH + " characters");
    }
    run.spend(appKey.prefix().length + utf8Length("an effect's name", name));
  }
}
