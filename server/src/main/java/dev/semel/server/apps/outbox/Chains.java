package dev.semel.server.apps.outbox;

import dev.semel.api.Effect;
import dev.semel.api.OnceMarks;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.OnceRules;
import dev.semel.app.ShapeRules;
import dev.semel.app.WriteSet;
import dev.semel.app.json.MalformedInput;
import dev.semel.format.effect.Intent;
import dev.semel.server.template.JsonDocument;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Emits effects, follows their {@code then} and {@code otherwise}, and keeps their outcomes. */
final class Chains {
  static final String HANDLER = "next";

  private static final String FOLLOWERS_PREFIX = "f";
  private static final String OUTCOME_PREFIX = "o";

  /** Marks a pending name as cancelled, since its effect may have yet to be emitted. */
  private static final String CANCELLED_PREFIX = "c";

  /** What depends on one open effect. Stored until that effect's outcome arrives. */
  record Followers(@Nullable String name, List<ChainedCall> then, List<ChainedCall> otherwise) {}

  private final Duration outcomeRetention;
  private final AllowedCalls allowed;

  Chains(Duration outcomeRetention, AllowedCalls allowed) {
    this.allowed = allowed;
    this.outcomeRetention = outcomeRetention;
  }

  /**
   * Emits a transaction's calls. {@code prefix} names their records, so it must be unique among the
   * key's transactions.
   */
  void start(Transaction tx, String prefix, List<ChainedCall> calls) {
    for (ChainedCall call : ChainedCall.withFollowers(calls)) {
      if (call.once() != null && tx.hasEmitted(call.once())) {
        throw OnceRules.secondEmission(call.once());
      }

      if (call.name() != null) {
        if (tx.get(outcomeRecord(call.name()), byte[].class).isPresent()) {
          throw Refusal.conflict("this key already has an effect named " + call.name());
        }
        tx.put(outcomeRecord(call.name()), OutcomeReport.PENDING);
      }
    }
    for (int i = 0; i < calls.size(); i++) {
      emit(tx, prefix + "." + i, calls.get(i));
    }
    // A follower cannot read a record, so its name must not lapse before its turn.
    ChainedCall.withFollowers(calls).stream()
        .skip(calls.size())
        .map(ChainedCall::once)
        .filter(Objects::nonNull)
        .forEach(name -> OnceMarks.watch(tx, name));
  }

  void answered(Transaction tx, Outcome outcome) {
    if (tx instanceof WriteSet<?> run) {
      run.finishesAcceptedWork();
    }
    String record = FOLLOWERS_PREFIX + outcome.context();
    Followers followers = tx.get(record, Followers.class).orElseThrow();
    tx.delete(record);
    if (followers.name() != null) {
      end(tx, followers.name(), OutcomeReport.of(outcome));
    }
    List<ChainedCall> taken = outcome.succeeded() ? followers.then() : followers.otherwise();
    List<ChainedCall> skipped = outcome.succeeded() ? followers.otherwise() : followers.then();
    String place = outcome.context().replace(Intent.NEEDS_NO_ANSWER, "");
    follow(tx, place, taken, skipped, () -> documentOf(outcome));
  }

  private static JsonDocument documentOf(Outcome outcome) {
    byte[] body = outcome.body(byte[].class);
    return outcome.truncated() ? JsonDocument.ofStart(body) : new JsonDocument(body);
  }

  private void follow(
      Transaction tx,
      String prefix,
      List<ChainedCall> taken,
      List<ChainedCall> skipped,
      Supplier<JsonDocument> answer) {
    skip(tx, skipped);
    for (int i = 0; i < taken.size(); i++) {
      ChainedCall call = taken.get(i);
      if (call.once() != null && tx.hasEmitted(call.once())) {
        // Failing the run would leave the outcome pending, with nobody who could mend it.
        skip(tx, List.of(call));
        end(tx, Objects.requireNonNull(call.name()), OutcomeReport.TAKEN);
        continue;
      }
      unwatch(tx, call);
      String place = prefix + "." + i;
      try {
        if (call.isFilled()) {
          call = Fills.from(call, answer.get());
          allowed.check(call);
          var _ = ShapeRules.shapeOf(call.effect());
        }
      } catch (IllegalArgumentException | MalformedInput unfit) {
        // If this node's file allows no such call at all, the answer is not at fault, so the
        // outcome waits.
        allowed.check(Fills.sample(taken.get(i)));
        end(
            tx,
            Objects.requireNonNull(call.name()),
            OutcomeReport.unfit(String.valueOf(unfit.getMessage())));
        follow(tx, place, call.onRefusal(), call.onSuccess(), () -> new JsonDocument(new byte[0]));
        continue;
      }
      emit(tx, place, call);
      String name = call.name() == null ? null : ChainedCall.storable(call.name());
      if (name != null && tx.get(CANCELLED_PREFIX + name, byte[].class).isPresent()) {
        tx.cancel(name);
      }
    }
  }

  private void skip(Transaction tx, List<ChainedCall> calls) {
    for (ChainedCall call : ChainedCall.withFollowers(calls)) {
      unwatch(tx, call);
      if (call.name() != null) {
        end(tx, call.name(), OutcomeReport.SKIPPED);
      }
    }
  }

  private static void unwatch(Transaction tx, ChainedCall follower) {
    if (follower.once() != null) {
      OnceMarks.unwatch(tx, follower.once());
    }
  }

  static Object read(Records records, String name) {
    String record = outcomeRecord(name);
    OutcomeReport report =
        records
            .get(record, OutcomeReport.class)
            .orElseThrow(() -> Refusal.notFound("this key has no effect named " + name));
    if (report.base64() != null) {
      return report.shown();
    }
    // A body that an earlier release stored is passed on unchanged.
    return report.body() == null ? report : records.get(record, byte[].class).orElseThrow();
  }

  static void cancel(Transaction tx, String name) {
    if (tx.get(outcomeRecord(name), OutcomeReport.class)
        .filter(OutcomeReport.PENDING::equals)
        .isPresent()) {
      tx.cancel(name);
      tx.put(CANCELLED_PREFIX + name, true);
    }
  }

  private void end(Transaction tx, String name, OutcomeReport report) {
    tx.put(outcomeRecord(name), report, outcomeRetention);
    tx.delete(CANCELLED_PREFIX + ChainedCall.storable(name));
  }

  private static String outcomeRecord(String name) {
    return OUTCOME_PREFIX + ChainedCall.storable(name);
  }

  private static void emit(Transaction tx, String place, ChainedCall call) {
    Effect effect = call.effect();
    if (call.needsOutcome()) {
      boolean fills = call.onSuccess().stream().anyMatch(ChainedCall::isFilled);
      String context = fills ? place : place + Intent.NEEDS_NO_ANSWER;
      tx.put(
          FOLLOWERS_PREFIX + context,
          new Followers(call.name(), call.onSuccess(), call.onRefusal()));
      effect = effect.then(HANDLER, context);
    }
    if (call.idempotencyKey() != null && tx instanceof WriteSet<?> run) {
      run.emit(effect, call.chosenKey());
    } else {
      tx.emit(effect);
    }
  }
}
