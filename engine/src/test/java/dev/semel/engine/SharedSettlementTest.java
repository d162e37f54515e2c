package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command is not settled while an effect that it has stored, or one that follows, is open. */
class SharedSettlementTest extends QueueFixture {
  SharedSettlementTest() {
    group.limits = group.limits.withIdempotencyRetention(Duration.ofHours(1));
  }

  /** After a fail-over, the calls that are stuck are only in the store. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aQueuedCallAndItsFollowOnAreAwaited(boolean isBusy, boolean failsOver) {
    onEvent = (tx, _) -> tx.emit(call("follow-on"));
    stuck.addAll(List.of("event", "follow-on"));
    group.newView();
    makeBusyIf(isBusy);
    GroupRequest.Command command = waiting("ann", tx -> events.emit(tx, call("event")));

    for (String next : List.of(HEAD, "event", "follow-on")) {
      assertThat(isSettled(command)).as("before " + next).isFalse();
      pass(20);
      if (failsOver) {
        group.newView();
      }
      assertThat(isSettled(command)).as("before " + next).isFalse();
      stuck.remove(next);
      pass(70);
    }

    assertThat(isSettled(command)).isTrue();
    assertThat(actions()).containsExactly("event", "follow-on");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatAnOutcomeHandlerQueuesIsAwaited(boolean isBusy) {
    app.onOutcome = (tx, _) -> events.emit(tx, call("event"));
    stuck.add("event");
    group.newView();
    makeBusyIf(isBusy);
    GroupRequest.Command command =
        waiting("ann", tx -> tx.emit(call("own").then(Scripted.OUTCOME)));

    assertThat(isSettled(command)).isFalse();
    unstick();

    assertThat(isSettled(command)).isTrue();
  }

  @Test
  void aCallBehindAStuckMessageIsAwaited() {
    later = _ -> assertThat(stuck).isEmpty();
    stuck.add("message");
    group.newView();
    app.run(tx -> events.emit(tx, Effect.send("shop", "ann", "later", 0)));
    GroupRequest.Command command = waiting("ann", tx -> events.emit(tx, call("event")));

    assertThat(isSettled(command)).isFalse();
    unstick();

    assertThat(isSettled(command)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancellationAwaitsItsUndos(boolean hasOpenStep) {
    group.services.get("pay").delayMillis = body -> body.equals("slow") ? 4_000 : 0;
    stuck.add("undo");
    group.newView();
    app.run(tx -> step.start(tx, call(hasOpenStep ? "slow" : "quick")));
    pass(1);
    GroupRequest.Command cancel = waiting("ann", tx -> saga.undo(tx));

    assertThat(isSettled(cancel)).isFalse();
    pass(5);
    assertThat(isSettled(cancel)).isFalse();
    unstick();

    assertThat(isSettled(cancel)).isTrue();
    assertThat(actions()).endsWith("undo");
  }

  @Test
  void aClientThatWaitsIsAnsweredOnceItsQueuedCallHasClosed() {
    group.services.get("pay").delayMillis = _ -> 500;
    group.newView();
    app.run(tx -> events.emit(tx, call("first")));

    GroupRequest.Command command = waiting("ann", tx -> events.emit(tx, call("second")));
    CompletableFuture<List<String>> doneByThen = group.submit(command).thenApply(_ -> actions());
    group.run(Duration.ofMillis(1_500));

    assertThat(doneByThen).isCompletedWithValue(List.of("first", "second"));
  }

  @Test
  void aStuckSequenceHoldsUpNeitherAPlainCommandNorAnotherKey() {
    group.newView();
    makeBusyIf(true);

    assertThat(isSettled(waiting("ann", tx -> tx.emit(call("plain"))))).isTrue();
    assertThat(isSettled(waiting("bob", tx -> events.emit(tx, call("event"))))).isTrue();
  }

  @Test
  void aBacklogIsSearchedOnlyForAKeyThatHasASharedEffectInIt() {
    pileUpABacklog();
    GroupRequest.Command behind = waiting("ann", tx -> events.emit(tx, call("behind")));
    assertThat(isSettled(behind)).isFalse();

    assertThat(isSettledWithNoSearch(tx -> events.emit(tx, call("event")))).isTrue();
  }

  /** The built-in outbox checks each of its calls. */
  @Test
  void aCheckThatNoLibraryMakesAwaitsNoSharedEffect() {
    group.newView();
    makeBusyIf(true);

    assertThat(isSettled(waiting("ann", tx -> tx.check(call("follower"))))).isTrue();
  }

  /** The sequences of "ann" and of a hundred other keys are open at a paused destination. */
  private void pileUpABacklog() {
    group.limits = group.limits.withLittleMemory(16);
    app.destinations = Set.of("pay", "ship");
    group.newView();
    group.ask(new GroupRequest.SetPaused("ship", true));
    for (int i = 0; i <= 100; i++) {
      group.ask(
          app.command(
              i == 50 ? "ann" : "key" + i,
              tx -> {
                events.emit(tx, Effect.call("ship", "/calls", 0));
                return 0;
              }));
    }
    pass(3);
  }

  /** No read of the store ends once the command has committed. */
  private boolean isSettledWithNoSearch(Consumer<Transaction> handler) {
    group.services.get("pay").delayMillis = _ -> 500;
    CompletableFuture<GroupReply> reply = group.submit(waiting("bob", handler));
    group.run(Duration.ofMillis(200));
    group.heldReads = new ArrayList<>();
    group.runSeconds(3);
    return !((GroupReply.Done) reply.getNow(null)).unsettled();
  }

  private GroupRequest.Command waiting(String key, Consumer<Transaction> handler) {
    GroupRequest.Command it =
        app.command(
            key,
            tx -> {
              handler.accept(tx);
              return 0;
            });
    return new GroupRequest.Command(
        it.app(), key, it.name(), it.idempotencyKey(), it.body(), 2_000);
  }

  private boolean isSettled(GroupRequest.Command command) {
    CompletableFuture<GroupReply> reply = group.submit(command);
    pass(3);
    assertThat(reply).isDone();
    return !((GroupReply.Done) reply.join()).unsettled();
  }
}
