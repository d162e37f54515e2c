package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits effects, follows their {@code then} and {@code otherwise}, and keeps their outcomes. */
final class Chains {
  static final String HANDLER = "next";

  private static final String FOLLOWERS_PREFIX = "f";
  private static final String OUTCOME_PREFIX = "o";

  /** What depends on one open effect. Stored until that effect's outcome arrives. */
  record Followers(@Nullable String name, List<ChainedCall> then, List<ChainedCall> otherwise) {}

  private final Duration outcomeRetention;

  Chains(Duration outcomeRetention) {
    this.outcomeRetention = outcomeRetention;
  }

  /**
   * Emits a transaction's calls. {@code prefix} names their records, so it must be unique among the
   * key's transactions.
   */
  void start(Transaction tx, String prefix, List<ChainedCall> calls) {
    for (ChainedCall call : ChainedCall.withFollowers(calls)) {

      if (call.name() != null) {
        if (tx.get(outcomeRecord(call.name()), byte[].class).isPresent()) {
          throw Refusal.conflict("this key already has an effect named " + call.name());
        }
        tx.put(outcomeRecord(call.name()), OutcomeReport.PENDING);
      }
    }
    emit(tx, prefix, calls);
  }

  void answered(Transaction tx, Outcome outcome) {
    String record = FOLLOWERS_PREFIX + outcome.context();
    Followers followers = tx.get(record, Followers.class).orElseThrow();
    tx.delete(record);
    if (followers.name() != null) {
      tx.put(outcomeRecord(followers.name()), OutcomeReport.of(outcome), outcomeRetention);
    }
    List<ChainedCall> taken = outcome.succeeded() ? followers.then() : followers.otherwise();
    List<ChainedCall> skipped = outcome.succeeded() ? followers.otherwise() : followers.then();
    for (ChainedCall call : ChainedCall.withFollowers(skipped)) {
      if (call.name() != null) {
        tx.put(outcomeRecord(call.name()), OutcomeReport.SKIPPED, outcomeRetention);
      }
    }
    emit(tx, outcome.context(), taken);
  }

  static Object read(Records records, String name) {
    String record = outcomeRecord(name);
    OutcomeReport report =
        records
            .get(record, OutcomeReport.class)
            .orElseThrow(() -> Refusal.notFound("this key has no effect named " + name));
    return report.base64() == null
        ? records.get(record, byte[].class).orElseThrow()
        : report.shown();
  }

  /** Release 1.0.0 took names with half a surrogate pair, and stored that half as a '?'. */
  private static String outcomeRecord(String name) {
    return OUTCOME_PREFIX + new String(name.getBytes(UTF_8), UTF_8);
  }

  private static void emit(Transaction tx, String prefix, List<ChainedCall> calls) {
    for (int i = 0; i < calls.size(); i++) {
      ChainedCall call = calls.get(i);
      if (call.needsOutcome()) {
        String place = prefix + "." + i;
        tx.put(
            FOLLOWERS_PREFIX + place,
            new Followers(call.name(), call.onSuccess(), call.onRefusal()));
        tx.emit(call.effect().then(HANDLER, place));
      } else {
        tx.emit(call.effect());
      }
    }
  }
}
