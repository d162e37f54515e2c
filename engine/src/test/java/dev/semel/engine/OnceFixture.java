package dev.semel.engine;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A group in which names last for a minute or two after their calls have closed. */
abstract class OnceFixture extends RestoreFixture {
  static final int PAST_RETENTION_SECONDS = 400;

  final List<String> heard = new ArrayList<>();

  OnceFixture() {
    app.onOutcome = (_, outcome) -> heard.add(outcome.context() + " " + outcome.status());
  }

  @Override
  void start(DestinationKind kind) {
    group.isArchived = true;
    group.limits = group.limits.withIdempotencyRetention(Duration.ofMinutes(1));
    group.destinations =
        List.of(
            kind == DestinationKind.FENCED
                ? Destination.fenced("pay")
                : Destination.of(
                    "pay",
                    kind,
                    Duration.ofSeconds(kind == DestinationKind.AT_MOST_ONCE ? 0 : 45)));
    group.newView().runSeconds(1);
  }

  static Effect refund(int amount) {
    return bareRefund(amount).then(Scripted.OUTCOME, "refund");
  }

  /** It has no handler, whose wait would hold back the expiry of every row. */
  static Effect bareRefund(int amount) {
    return call(amount).once("refund-81");
  }

  /** Runs a command, and returns the status that its client gets. */
  int status(Consumer<Transaction> handler) {
    return ((GroupReply.Done) app.run(handler)).status();
  }

  int emit(Effect call) {
    return status(tx -> tx.emit(call));
  }

  boolean isTaken() {
    return Boolean.parseBoolean(
        TestGroup.body(group.ask(app.command(tx -> tx.hasEmitted("refund-81")))));
  }

  void outlastRetention() {
    group.runSeconds(PAST_RETENTION_SECONDS);
    group.checkpoint();
    group.runSeconds(PAST_RETENTION_SECONDS);
  }

  List<String> keysSent() {
    return pay.sent.stream().map(call -> ((EffectCall.ThirdParty) call).idempotencyKey()).toList();
  }
}
