package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Sequence;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An effect that was stored before a history was lost, and that the lost history has emitted. */
class StoredEffectsTest extends ThreeGroups {
  private static final MessageCut WHOLE =
      new MessageCut(Collections.nCopies(GROUPS, Long.MAX_VALUE));

  /** It leads to one call. */
  private Effect stored = Effect.send("shop", keyIn(1), "pay", 1);

  private int commandsSent;

  @Override
  void declare(Registry registry) {
    Saga saga = Saga.declare(registry, "trip", (_, _) -> {});
    Saga.Step step = saga.step("book", (_, _) -> stored, (_, _) -> {});
    registry.outcome("quoted", (tx, _) -> tx.emit(Effect.call("pay", "/charges", 1)));
    Sequence events = Sequence.declare(registry, "events", (_, _) -> {});
    registry.command(
        "flow",
        String.class,
        Set.of("pay"),
        (tx, verb) -> {
          switch (verb) {
            case "book" -> step.start(tx, Effect.send("shop", keyIn(2), "add", 1));
            case "cancel" -> saga.undo(tx);
            case "queue" -> {
              events.emit(tx, Effect.send("shop", keyIn(2), "add", 1));
              events.emit(tx, stored);
            }
            case "block" -> events.emit(tx, Effect.send("shop", keyIn(2), "add", 1));
            case "order" -> {
              events.emit(tx, Effect.send("shop", keyIn(2), "add", 1));
              tx.emit(Effect.send("shop", keyIn(1), "add", 1).then("quoted"));
            }
            default -> {
              saga.undo(tx);
              tx.emit(Effect.call("pay", "/apologies", 2));
            }
          }
          return 0;
        });
  }

  @ParameterizedTest
  @CsvSource({
    "FENCED,false",
    "AT_MOST_ONCE,false",
    "IDEMPOTENCY_KEY,false",
    "IDEMPOTENCY_KEY,true"
  })
  void anUndoMessageThatADroppedCommandSentDoesNotActAgain(DestinationKind kind, boolean stable) {
    groups.forEach(it -> it.limits = it.limits.withStableNames(stable));
    restore(undoAfterAMoment(kind));
    flow("cancel");

    assertThat(actions()).isOne();
    assertThat(unknown()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"FENCED,true", "IDEMPOTENCY_KEY,true", "FENCED,false", "AT_MOST_ONCE,false"})
  void norDoesAnUndoThatAnIncompleteArchiveLacks(DestinationKind kind, boolean isMessage) {
    stored = isMessage ? stored : Effect.call("pay", "/refunds", 1);
    book(kind);
    List<TestRestore> shorter = incompleteArchives();
    flow("cancel");

    shorter.forEach(TestRestore::run);
    release();
    flow("cancel");

    assertThat(actions()).isOne();
    assertThat(unknown()).isOne();
  }

  @Test
  void norDoesAnUndoCallWhoseDroppedNameHasExpired() {
    groups.forEach(it -> it.limits = it.limits.withIdempotencyRetention(Duration.ofMinutes(1)));
    stored = Effect.call("pay", "/refunds", 1);
    restore(undoAfterAMoment(DestinationKind.AT_MOST_ONCE));
    for (int i = 0; i < 3; i++) {
      groups.get(0).runSeconds(400);
      groups.get(0).checkpoint();
    }
    flow("cancel");

    assertThat(actions()).isOne();
    assertThat(unknown()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_MOST_ONCE", "IDEMPOTENCY_KEY"})
  void norDoesAnUndoMessageAfterEveryDiskIsPutBack(DestinationKind kind) {
    book(kind);
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    flow("cancel");

    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(1000);
    flow("cancel");

    assertThat(read(1, "sum")).as("the message has run in this history").isOne();
    assertThat(actions()).isOne();
    assertThat(keysSentBy(groups.get(1))).as("the service may go by sequences").hasSize(1);
  }

  @Test
  void norDoesASequencesMessage() {
    groups.forEach(it -> it.startWithPay(DestinationKind.FENCED));
    deaf.add(2);
    flow("queue");
    long millis = moment();
    deaf.clear();
    run(15_000);

    restore(millis);

    assertThat(actions()).isOne();
    assertThat(unknown()).isOne();
  }

  @Test
  void whetherAnEffectMustWaitChangesNoKeyOfItsCommandsChain() {
    groups.forEach(it -> it.limits = it.limits.withStableNames(true));
    groups.forEach(it -> it.startWithPay(DestinationKind.IDEMPOTENCY_KEY));
    List<TestRestore> shorter = incompleteArchives();
    flow("order", "retried");

    shorter.forEach(TestRestore::run);
    deaf.add(2);
    flow("block");
    flow("order", "retried");
    release();

    assertThat(keysSentBy(groups.get(0))).hasSize(1);
    assertThat(actions()).isOne();
  }

  @Test
  void theOtherCallsOfTheCommandThatEmitsItAreSent() {
    restore(undoAfterAMoment(DestinationKind.FENCED));
    flow("cancel with an apology");

    assertThat(actions()).isEqualTo(2);
    assertThat(unknown()).isOne();
  }

  @Test
  void anUndoThatWasStoredAfterTheRestoreIsSent() {
    restore(undoAfterAMoment(DestinationKind.FENCED));
    flow("book");
    flow("cancel");

    assertThat(actions()).as("the dropped undo, and the new step's").isEqualTo(2);
    assertThat(unknown()).as("the first step's undo").isOne();
  }

  private void book(DestinationKind kind) {
    groups.forEach(it -> it.startWithPay(kind));
    flow("book");
  }

  private long undoAfterAMoment(DestinationKind kind) {
    book(kind);
    long millis = moment();
    flow("cancel");
    assertThat(actions()).isOne();
    return millis;
  }

  private List<TestRestore> incompleteArchives() {
    return groups.stream()
        .map(it -> new TestRestore(it, List.copyOf(it.log)).among(WHOLE).incomplete())
        .toList();
  }

  private long moment() {
    long millis = groups.get(0).wallMillis;
    run(1000);
    return millis;
  }

  private void restore(long millis) {
    groups.forEach(
        it ->
            new TestRestore(it, it.log)
                .among(WHOLE)
                .retaining(Duration.ofMinutes(1))
                .at(millis)
                .run());
    release();
  }

  private void release() {
    groups.forEach(TestGroup::release);
    run(60_000);
  }

  /** Each is a new command, and no retry. */
  private void flow(String verb) {
    flow(verb, "id-" + commandsSent++);
  }

  private void flow(String verb, String id) {
    byte[] input = ('"' + verb + '"').getBytes(UTF_8);
    groups.get(0).ask(new GroupRequest.Command("shop", "ann", "flow", id, input, 0));
    run(3000);
  }

  private int actions() {
    return groups.stream().mapToInt(it -> it.services.get("pay").actions.size()).sum();
  }

  private long unknown() {
    return groups.stream().mapToLong(TestGroup::unknownEffects).sum();
  }
}
