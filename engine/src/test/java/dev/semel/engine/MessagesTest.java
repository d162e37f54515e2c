package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.app.HandlerLimits;
import dev.semel.format.EntryTime;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages are delivered once, through losses, copies and changes of primary. */
class MessagesTest extends ThreeGroups {
  @Test
  void aReplyAndARefusalAreOutcomesAndLeaveNoRowBehind() {
    send("add", 1, 1, 0);
    assertThat(List.of(read(1, "sum"), read(0, "sum"), read(0, "heard"))).containsExactly(2, 1, 3);
    send("add", 1);
    assertThat(read(0, "reply")).isEqualTo(3);
    send("refuse", 2);
    assertThat(read(0, "status")).isEqualTo(409);
    run(300);
    assertThat(groups).allMatch(it -> it.primary.report().messages().equals(MessageCounts.NONE));
  }

  @Test
  void aMessageLeavesOnlyOnceItHasCommitted() {
    groups.get(0).backupsAnswer = false;
    send("add", 1);
    run(500);
    newViews();
    run(500);
    assertThat(delivered).isEmpty();
  }

  /** A restore to a time cuts each log by its hybrid clock, and must keep a result's cause. */
  @Test
  void whatAMessageCausesIsLaterByTheHybridClockThoughItsSendersWallClockIsAhead() {
    groups.get(0).wallMillis += 2_000;
    deaf.add(1);
    send("add", 1);
    long sent = lastHybridTime(0);
    assertThat(lastHybridTime(1)).isLessThan(sent);

    deaf.clear();
    while (read(1, "sum") == 0) {
      assertThat(groups.get(1).runningMillis()).isLessThan(1_500);
      run(10);
    }

    assertThat(lastHybridTime(1)).isGreaterThan(sent);
  }

  private long lastHybridTime(int group) {
    return groups.get(group).log.stream()
        .map(EntryTime::of)
        .filter(Objects::nonNull)
        .mapToLong(EntryTime::hybrid)
        .max()
        .orElse(0);
  }

  @Test
  void aLostAnswerIsGivenAgainAfterBothPrimariesHaveChangedAndTheRetentionHasEnded() {
    groups.forEach(it -> it.limits = it.limits.withIdempotencyRetention(Duration.ofSeconds(1)));
    newViews();
    deaf.add(0);
    send("add", 1);
    run(20_000);
    groups.forEach(TestGroup::checkpoint);
    newViews();
    deaf.clear();
    run(500);
    assertThat(List.of(read(1, "sum"), read(0, "heard"))).containsExactly(1, 1);
  }

  @Test
  void aCopyThatArrivesAfterItsReceiptHasGoneDoesNotRun() {
    send("add", 1);
    run(500);
    assertThat(counts(1).receipts()).isZero();
    newViews();
    travelling.addAll(delivered);
    run(500);
    assertThat(read(1, "sum")).isEqualTo(1);
  }

  @Test
  void aReceiptGoesAlthoughItsClosingWasLost() {
    send("add", 1);
    groups.get(0).newView();
    run(1000);
    assertThat(counts(1).receipts()).isEqualTo(1);
    run(6000);
    assertThat(counts(1).receipts()).isZero();
  }

  @Test
  void aGroupThatIsDownHoldsUpAndRefusesOnlyItsOwnMessages() {
    deaf.add(1);
    for (int i = 0; i < 32; i++) {
      assertThat(send("add", 1)).isInstanceOf(GroupReply.Done.class);
    }
    assertThat(send("add", 1)).asString().contains("OVERLOADED", "wait for group 1");
    groups.get(0).checkpoint();
    groups.get(0).newView();
    send("add", 2);
    assertThat(read(2, "sum")).isEqualTo(1);
    run(3000);
    assertThat(list(0, MessageState.WAITING).getFirst().why())
        .isEqualTo("group 1 has not answered for 3 s");
    deaf.clear();
    run(1000);
    assertThat(List.of(read(1, "sum"), read(0, "heard"))).containsExactly(32, 33);
  }

  @Test
  void aMissingCommandWaitsForTheNextJarAndHoldsUpNoOther() {
    send("later", 1, 1, 1, 1, 1, 1);
    send("add", 1);
    assertThat(read(1, "sum")).isEqualTo(1);
    assertThat(list(0, MessageState.STUCK))
        .hasSize(6)
        .allMatch(it -> it.why().equals("shop has no command named later"));
    commands.put("later", commands.get("add"));
    newViews();
    run(5000);
    assertThat(List.of(read(1, "sum"), read(0, "heard"))).containsExactly(7, 7);
  }

  @Test
  void aCancelledMessageIsRefusedUnlessItHasRun() {
    send("later", 1, 2);
    commands.put("later", commands.get("add"));
    groups.get(2).newView();
    deaf.add(0);
    run(2000);
    for (MessageReport stuck : list(0, MessageState.STUCK)) {
      groups.get(0).ask(new ChangeMessage(MessageId.parse(stuck.id()), Verb.CANCEL, null));
    }
    deaf.clear();
    deaf.add(2);
    run(2000);
    assertThat(read(0, "status")).isEqualTo(410);
    deaf.clear();
    run(2000);
    assertThat(List.of(read(0, "status"), read(2, "sum"), read(0, "heard")))
        .containsExactly(200, 1, 2);
  }

  @Test
  void anOutcomeWhoseHandlerFailsIsLoggedAndFreesItsReceipt() {
    outcomesFail = true;
    send("add", 1);
    run(500);
    assertThat(list(0, MessageState.OUTCOME_PENDING).getFirst().why()).contains("a bug");
    assertThat(counts(1).receipts()).isZero();
    outcomesFail = false;
    newViews();
    run(2000);
    assertThat(List.of(read(0, "reply"), read(0, "heard"))).containsExactly(1, 1);
  }

  @Test
  void aLoopEndsInARefusalThatIsKeptForAnOperator() {
    commands.put(
        "loop",
        (tx, _) -> {
          tx.emit(Effect.send("shop", tx.key(), "loop", 1));
          return add(tx, "sum", 1);
        });
    newViews();
    send("loop", 1);
    assertThat(read(1, "sum")).isEqualTo(HandlerLimits.MESSAGE_HOPS);
    MessageReport refused = list(1, MessageState.REFUSED).getFirst();
    assertThat(refused.why()).contains("508", "look for a loop");
    groups.get(1).ask(new ChangeMessage(MessageId.parse(refused.id()), Verb.DISCARD_REFUSAL, null));
    assertThat(counts(1).refused()).isZero();
  }

  @Test
  void aCommandSettlesOnlyWithItsMessagesAlsoAfterAFailOver() {
    deaf.add(1);
    GroupRequest request = request(new Send(List.of(keyIn(1)), "add", ""), 60_000);
    groups.get(0).ask(request);
    groups.get(0).newView(0);
    CompletableFuture<GroupReply> reply = groups.get(0).submit(request);
    run(3000);
    assertThat(reply).isNotDone();
    deaf.clear();
    run(500);
    assertThat(((GroupReply.Done) reply.getNow(null)).unsettled()).isFalse();
  }

  @Test
  void aWaitingMessageKeepsTheRecordsOfItsChain() {
    commands.put(
        "hold",
        (tx, _) -> {
          tx.put("brief", 7, Duration.ofSeconds(1));
          tx.emit(Effect.send("shop", keyIn(1), "add", 1).then("heard", ""));
          return 0;
        });
    newViews();
    deaf.add(1);
    send("hold", 2);
    for (int i = 0; i < 10; i++) {
      run(3000);
      groups.get(2).checkpoint();
    }
    deaf.clear();
    run(500);
    assertThat(read(2, "kept")).isEqualTo(7);
  }

  @Test
  void timersThatSendWaitWhileTheirGroupKeepsTooManyMessages() {
    commands.put(
        "burst",
        (tx, _) -> {
          IntStream.range(0, 8).forEach(_ -> tx.emit(Effect.send("shop", keyIn(1), "add", 1)));
          return 0;
        });
    commands.put(
        "plan",
        (tx, _) -> {
          IntStream.range(0, 64).forEach(i -> tx.schedule("t" + i, Duration.ZERO, "burst", 1));
          return 0;
        });
    newViews();
    deaf.add(1);
    send("plan", 2);
    runWithCheckpoints(2);
    assertThat(counts(2).waiting()).isEqualTo(64L * groups.get(2).limits.window());
    deaf.clear();
    runWithCheckpoints(15);
    assertThat(read(1, "sum")).isEqualTo(512);
  }

  @Test
  void onlyTheStartOfAHugeFailureIsSent() {
    commands.put(
        "throw",
        (_, _) -> {
          throw new IllegalStateException("x".repeat(20_000));
        });
    newViews();
    send("throw", 1);
    assertThat(counts(0).stuck()).isEqualTo(1);
    assertThat(delivered).allMatch(batch -> batch.bytes().length < 1000);
  }
}
