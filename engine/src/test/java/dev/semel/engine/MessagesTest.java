package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.app.json.ValueJson;
import dev.semel.base.KeyGroups;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs;
import dev.semel.format.message.Epochs.Epoch;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Messages among three groups, whose batches a test can lose, hold and repeat. */
class MessagesTest {
  private static final int GROUPS = 3;

  private record Batch(int from, int to, byte[] bytes) {}

  /** Sends the command to each of the keys. */
  record Send(List<String> keys, String command, String handler) {}

  private final List<TestGroup> groups = new ArrayList<>();
  private final List<Batch> travelling = new ArrayList<>();
  private final List<Batch> delivered = new ArrayList<>();
  private final Set<Integer> deaf = new HashSet<>();
  private final Map<String, CommandHandler<Integer>> commands = new HashMap<>();
  private boolean outcomesFail;

  private final Application app =
      new Application() {
        @Override
        public String name() {
          return "shop";
        }

        @Override
        public void register(Registry registry, Settings settings) {
          registry.command(
              "send",
              Send.class,
              Set.of(),
              (tx, send) -> {
                for (String key : send.keys()) {
                  Effect message = Effect.send("shop", key, send.command(), 1);
                  tx.emit(send.handler().isEmpty() ? message : message.then(send.handler(), key));
                }
                return 0;
              });
          registry.outcome(
              "heard",
              (tx, outcome) -> {
                if (outcomesFail) {
                  throw new IllegalStateException("a bug");
                }
                add(tx, "heard", 1);
                tx.put("status", outcome.status());
                tx.put("reply", outcome.succeeded() ? outcome.body(Integer.class) : -1);
                tx.put("kept", tx.get("brief", Integer.class).orElse(0));
              });
          registry.query(
              "get", (records, query) -> records.get(query.get("name"), Integer.class).orElse(0));
          commands.forEach(
              (name, handler) -> registry.command(name, Integer.class, Set.of("pay"), handler));
        }
      };

  @BeforeEach
  void createGroups() {
    commands.put("add", (tx, amount) -> add(tx, "sum", amount));
    commands.put(
        "refuse",
        (_, _) -> {
          throw Refusal.conflict("sold out");
        });
    commands.put(
        "pay",
        (tx, amount) -> {
          tx.emit(Effect.call("pay", "/charges", amount));
          return add(tx, "sum", amount);
        });
    for (int number = 0; number < GROUPS; number++) {
      TestGroup group = new TestGroup(number);
      group.number = number;
      group.groupCount = GROUPS;
      group.post = (batch, to) -> travelling.add(new Batch(group.number, to, batch));
      group.applications = List.of(app);
      group.limits = Limits.DEFAULT.withLittleMemory(4);
      groups.add(group);
    }
    newViews();
  }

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
  void aCallThatAMessageLeadsToHasItsOwnKeyAndTheSameInARestoredHistory() {
    TestGroup target = groups.get(1).startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    deaf.add(0);
    int before = target.log.size();
    send("pay", 1, 1);
    run(300);
    Set<String> keys = keysSentBy(target);
    assertThat(keys).hasSize(2);
    target.services.get("pay").sent.clear();
    target.restore(before);
    run(15_000);
    assertThat(keysSentBy(target)).isEqualTo(keys);
  }

  @Test
  void theCallsOfAMessageToARandomTargetAreHeldInARestoredHistory() {
    commands.put(
        "open",
        (tx, _) -> {
          tx.emit(Effect.send("shop", UUID.randomUUID().toString(), "pay", 1));
          return 0;
        });
    groups.forEach(it -> it.startWithPay(DestinationKind.IDEMPOTENCY_KEY));
    List<TestRestore> restores =
        groups.stream().map(it -> new TestRestore(it, it.log).incomplete()).toList();
    GroupRequest open =
        new GroupRequest.Command("shop", "ann", "open", "once", new byte[] {'1'}, 0);
    groups.get(0).ask(open);
    run(1000);
    assertThat(groups).flatMap(it -> keysSentBy(it)).hasSize(1);

    restores.forEach(TestRestore::run);
    groups.get(0).ask(open);
    groups.forEach(TestGroup::release);
    run(15_000);
    assertThat(groups).flatMap(it -> keysSentBy(it)).hasSize(1);
    assertThat(groups.stream().mapToLong(TestGroup::unknownEffects).sum()).isEqualTo(1);
  }

  @Test
  void aMessageThatItsTargetHasForgottenIsUnknownAfterItsSenderLosesItsLog() {
    deaf.add(1);
    send("add", 1);
    int kept = groups.get(0).log.size();
    deaf.clear();
    run(1000);
    MessageCut cut = new MessageCut(List.of((long) kept, Long.MAX_VALUE, Long.MAX_VALUE));
    new TestRestore(groups.get(0), groups.get(0).log.subList(0, kept))
        .incomplete()
        .among(cut)
        .run();
    new TestRestore(groups.get(1), groups.get(1).log).among(cut).run();
    groups.forEach(TestGroup::release);
    run(1000);
    send("add", 1);
    MessageId unknown = MessageId.parse(list(0, MessageState.UNKNOWN).getFirst().id());
    assertThat(List.of(read(1, "sum"), read(0, "heard"))).containsExactly(2, 1);
    groups
        .get(0)
        .ask(
            new ChangeMessage(
                unknown, Verb.RESOLVE, new ServiceAnswer(true, 200, "9".getBytes(UTF_8))));
    run(2000);
    assertThat(List.of(read(1, "sum"), read(0, "reply"))).containsExactly(2, 9);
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
    assertThat(delivered).allMatch(batch -> batch.bytes.length < 1000);
  }

  @Test
  void afterAFullRestartTheAtMostOnceCallOfAnEarlierMessageIsHeld() {
    TestGroup target = groups.get(1).startWithPay(DestinationKind.AT_MOST_ONCE);
    deaf.add(1);
    send("pay", 1);
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    deaf.clear();
    run(1000);
    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(5000);
    assertThat(target.services.get("pay").sent).hasSize(1);
    assertThat(target.report("pay").hold()).contains("restarted");

    send("pay", 1);
    run(1000);
    assertThat(target.services.get("pay").sent).hasSize(2);
  }

  /** Runs a message to its end, and returns an op at which its sender still had it open. */
  private int runAMessageAfterASnapshot() {
    deaf.add(1);
    send("add", 1);
    int snapshot = groups.get(0).commit;
    deaf.clear();
    run(2000);
    assertThat(counts(1).receipts()).isZero();
    return snapshot;
  }

  @Test
  void aMessageIsHeldIfItsSenderRestartsFromDisksOlderThanItsTargets() {
    groups.get(0).restartAll(runAMessageAfterASnapshot());
    run(2000);

    assertThat(counts(0).unknown()).isEqualTo(1);
    assertThat(groups.get(1).warnings).anyMatch(it -> it.contains("group 0 has restarted"));
  }

  @Test
  void aMessageIsHeldThoughItsSenderRestartsAgainBeforeItIsHeard() {
    int snapshot = runAMessageAfterASnapshot();
    deaf.add(1);
    groups.get(0).restartAll(snapshot);
    for (int i = 0; i < 30; i++) {
      groups.get(0).restartAll(groups.get(0).commit);
    }
    travelling.clear();
    deaf.clear();
    run(2000);

    assertThat(counts(0).unknown()).isEqualTo(1);
  }

  @Test
  void aMessageIsHeldIfTheSameSnapshotIsPutBackTwice() {
    deaf.add(1);
    send("add", 1);
    int snapshot = groups.get(0).commit;
    groups.get(0).restartAll(snapshot);
    deaf.clear();
    run(2000);
    assertThat(read(1, "sum")).isOne();

    groups.get(0).restartAll(snapshot);
    run(2000);
    assertThat(counts(0).unknown()).isOne();
    assertThat(read(1, "sum")).isOne();
  }

  @Test
  void aLossThatWasNoticedIsRememberedAfterASoundRestartButHoldsNoLaterMessage() {
    Epochs first = new Epochs(0, List.of(new Epoch(0, 0)));
    Epoch lossy = new Epoch(5, 20_000);
    Epochs second = new Epochs(10_000, List.of(lossy));
    Epochs third = new Epochs(26_000, List.of(new Epoch(30, 40_000), lossy));
    Contact contact = Contact.unheard(false).after(9, first, 0).after(6, second, 0);
    contact = Contact.decode(contact.after(31, third, 0).encode());

    assertThat(contact.doubts(6, third)).as("open at both restarts").isTrue();
    assertThat(contact.doubts(1, third)).as("sent between them").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void disksOfLevel7HoldAMessageOnlyIfTheyAreOfDifferentMoments(boolean differ) {
    int older = runAMessageAfterASnapshot();
    deaf.add(1);
    send("add", 1);
    TestGroup target = groups.get(1);
    target.checkpoint();
    Row row = target.rows.rows.get(Contact.rowKey(0));
    target.rows.rows.put(
        row.key(), new Row(row.key(), Arrays.copyOf(row.value(), Long.BYTES + 1), row.bucket()));
    target.restartAll(target.commit);
    groups.get(0).restartAll(differ ? older : groups.get(0).commit);
    travelling.clear();
    deaf.clear();
    run(2000);

    assertThat(counts(0).unknown()).isEqualTo(differ ? 1 : 0);
    assertThat(read(1, "sum")).isEqualTo(differ ? 1 : 2);
  }

  @Test
  void manySoundRestartsThatATargetNeverHeardOfHoldNoMessage() {
    runAMessageAfterASnapshot();
    deaf.add(1);
    for (int i = 0; i < 30; i++) {
      groups.get(0).restartAll(groups.get(0).commit);
    }
    send("add", 1);
    groups.get(0).restartAll(groups.get(0).commit);
    travelling.clear();
    deaf.clear();
    run(2000);

    assertThat(read(1, "sum")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Known issue: eight-restarts-hold-a-message")
  void aMessageThatStaysOpenThroughEightSoundRestartsRuns() {
    sendThroughRestarts(8);
  }

  @Test
  void aMessageThatStaysOpenThroughSevenSoundRestartsRuns() {
    sendThroughRestarts(7);
  }

  private void sendThroughRestarts(int restarts) {
    runAMessageAfterASnapshot();
    deaf.add(1);
    send("add", 1);
    for (int i = 0; i < restarts; i++) {
      groups.get(0).restartAll(groups.get(0).commit);
    }
    travelling.clear();
    deaf.clear();
    run(2000);

    assertThat(read(1, "sum")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Known issue: restart-during-an-upgrade-holds-messages")
  void aPrimaryOfLevel7ThatLeadsAfterASoundRestartShowsNoLoss() {
    Epochs restarted = new Epochs(10_000, List.of(new Epoch(5, 20_000)));
    Contact contact =
        Contact.unheard(false)
            .after(6, restarted, 10_000)
            .after(7, Epochs.NONE, 10_000)
            .after(8, restarted, 10_000);

    assertThat(contact.epochHasGap()).isFalse();
  }

  @Test
  @ExpectedToFail("Known issue: older-target-loses-a-messages-run")
  void aClosedMessageKeepsItsRunIfItsTargetRestartsFromOlderDisks() {
    int snapshot = groups.get(1).commit;
    runAMessageAfterASnapshot();
    groups.get(1).restartAll(snapshot);
    run(2000);

    assertThat(read(1, "sum")).isOne();
  }

  @Test
  void lateBatchesFromBeforeASoundRestartShowNoLoss() {
    runAMessageAfterASnapshot();
    List<Batch> late = List.copyOf(delivered);
    groups.forEach(it -> it.restartAll(it.commit));
    send("add", 1);
    travelling.addAll(late);
    run(2000);

    assertThat(groups)
        .allMatch(
            it -> it.warnings.stream().noneMatch(line -> line.contains("has restarted from")));
  }

  private void runWithCheckpoints(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      run(100);
      groups.forEach(TestGroup::checkpoint);
    }
  }

  private static Set<String> keysSentBy(TestGroup group) {
    return group.services.get("pay").sent.stream()
        .map(it -> ((EffectCall.ThirdParty) it).idempotencyKey())
        .collect(Collectors.toSet());
  }

  private static int add(Transaction tx, String name, int amount) {
    int sum = tx.get(name, Integer.class).orElse(0) + amount;
    tx.put(name, sum);
    return sum;
  }

  /** Group 0 sends the command to a key in each of these groups. No time passes. */
  private GroupReply send(String command, int... targets) {
    List<String> keys = IntStream.of(targets).mapToObj(MessagesTest::keyIn).toList();
    CompletableFuture<GroupReply> reply =
        groups.get(0).submit(request(new Send(keys, command, "heard"), 0));
    run(0);
    return reply.getNow(null);
  }

  private GroupRequest request(Send send, long settleMillis) {
    String idempotencyKey = "key" + groups.get(0).random.nextLong();
    return new GroupRequest.Command(
        "shop", keyIn(0), "send", idempotencyKey, ValueJson.writePlain(send), settleMillis);
  }

  private int read(int group, String name) {
    return Integer.parseInt(
        TestGroup.body(
            groups
                .get(group)
                .ask(new GroupRequest.Query("shop", keyIn(group), "get", Map.of("name", name)))));
  }

  private List<MessageReport> list(int group, MessageState state) {
    return ((GroupReply.MessageList)
            groups.get(group).ask(new GroupRequest.ListMessages(state, null, 100)))
        .messages();
  }

  private MessageCounts counts(int group) {
    return groups.get(group).primary.report().messages();
  }

  private void newViews() {
    groups.forEach(TestGroup::newView);
  }

  private void run(int millis) {
    for (int passed = 0; ; passed += 10) {
      do {
        List<Batch> batches = travelling.stream().filter(it -> !deaf.contains(it.to)).toList();
        travelling.clear();
        delivered.addAll(batches);
        batches.forEach(it -> groups.get(it.to).primary.receive(it.from, it.bytes));
        groups.forEach(TestGroup::drain);
      } while (!travelling.isEmpty());
      if (passed >= millis) {
        return;
      }
      groups.forEach(TestGroup::tick);
    }
  }

  private static String keyIn(int group) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "key" + i)
        .filter(key -> KeyGroups.groupOf(key, GROUPS) == group)
        .findFirst()
        .orElseThrow();
  }
}
