package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backlog of charges, each of which leads to a shipment. */
class DrainTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  /** Leaves the destination paused. */
  private void gather(int charges, int shipmentBytes) {
    app.onOutcome = (tx, _) -> tx.emit(Effect.call("ship", "", new byte[shipmentBytes]));
    group.newView();
    group.ask(new GroupRequest.SetPaused("pay", true));
    for (int i = 0; i < charges / 50; i++) {
      charge(50, "old");
    }
    group.runSeconds(1);
    group.checkpoint();
  }

  private void charge(int count, String body) {
    group.ask(
        app.command(
            tx -> {
              for (int i = 0; i < count; i++) {
                tx.emit(Effect.call("pay", "", body).then(Scripted.OUTCOME, ""));
              }
              return 0;
            }));
  }

  private void resume() {
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.run(Duration.ofMillis(500));
  }

  private int callsInASecond() {
    int before = pay.calls.size();
    group.runSeconds(1);
    return pay.calls.size() - before;
  }

  @ParameterizedTest
  @CsvSource({"0, 3900", "0.5, 1950", "1, 937"})
  void aDrainGoesByTheLoopsIdleTimeAndHasAFloor(double busyShare, int perSecond) {
    gather(20_000, 1);
    group.busyShare = busyShare;
    resume();
    assertThat(callsInASecond()).isCloseTo(perSecond, withinPercentage(3));
    assertThat(callsInASecond())
        .as("a second later")
        .isCloseTo(perSecond + (int) (3000 * (1 - busyShare)), withinPercentage(3));
  }

  @Test
  void aDrainFallsToItsFloorWhileCommitsAreLate() {
    gather(30_000, 1);
    resume();
    group.runSeconds(2);
    assertThat(callsInASecond()).isGreaterThan(9_000);

    group.backupsAnswer = false;
    group.backupsConfirm = true;
    group.runSeconds(1);
    assertThat(callsInASecond()).isBetween(900, 1_000);
  }

  /** It takes 7 ms for each call in turn, even for one whose caller has stopped waiting. */
  @Test
  void aBacklogDrainsIntoASmallReceiverThatQueuesItsCalls() {
    gather(3_000, 1);
    long timeoutMillis = Destination.fenced("pay").timeout().toMillis();
    AtomicLong freeMillis = new AtomicLong();
    LongSupplier waitMillis = () -> freeMillis.get() - group.runningMillis();
    pay.instead =
        _ -> {
          freeMillis.set(Math.max(freeMillis.get(), group.runningMillis()) + 7);
          return waitMillis.getAsLong() > timeoutMillis ? FakeServices.TIMED_OUT : null;
        };
    pay.delayMillis = _ -> Math.min(waitMillis.getAsLong(), timeoutMillis);
    resume();
    for (int step = 1; step <= 3_000; step++) {
      charge(5, "new"); // These take 70% of its time, so the backlog needs 70 s of the 150.
      group.run(Duration.ofMillis(50));
    }

    assertThat(group.report("pay").open()).isLessThan(100);
  }

  @Test
  void theRetriesOfCallsThatAllTimedOutAreABacklogToo() {
    app.onOutcome = (_, _) -> {};
    pay.instead = _ -> FakeServices.TIMED_OUT;
    pay.delayMillis = _ -> 1_000;
    group.newView();
    for (int i = 0; i < 160; i++) {
      charge(50, "old");
    }
    group.runSeconds(10);

    pay.instead = _ -> null;
    pay.delayMillis = _ -> 0;
    group.busyShare = 1;
    for (int second = 0; second < 15; second++) {
      assertThat(callsInASecond()).isLessThan(1_100);
    }
    assertThat(pay.actions).hasSize(8_000);
  }

  @Test
  void aNewEffectPassesTheBacklog() {
    gather(10_000, 1);
    group.busyShare = 1;
    resume();
    charge(50, "new");
    assertThat(pay.calls).filteredOn("\"new\""::equals).hasSize(50);
    assertThat(pay.calls).hasSizeLessThan(700);
  }

  @Test
  void aDrainWaitsForTheServiceThatItFeeds() {
    group.destinations =
        List.of(Destination.fenced("pay"), Destination.fenced("ship").withCallsPerSecond(3_000));
    gather(40_000, 1);
    resume();
    group.runSeconds(5);
    assertThat(callsInASecond()).isBetween(2_000, 3_500);
    assertThat(group.report("ship").open()).isLessThan(1_000);
  }

  @Test
  void aDrainDoesNotWaitForFollowOnsThatOnlyAwaitTheLoopsNextTurn() {
    gather(40_000, 1);
    group.callsOnlyInTicks = true;
    resume();
    group.runSeconds(1);
    assertThat(callsInASecond()).isGreaterThan(3_800);
  }

  @Test
  void aDrainDoesNotWaitForAServiceThatItDoesNotFeed() {
    gather(40_000, 1);
    app.onOutcome = (_, _) -> {};
    group.ask(new GroupRequest.SetPaused("ship", true));
    resume();
    group.ask(group.command("flood", "1"));
    assertThat(callsInASecond()).isGreaterThan(3_800);
  }

  @Test
  void outcomesWaitForACheckpointOnceMemoryIsSpent() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 16 << 20, 0);
    gather(200, 500_000);
    group.ask(new GroupRequest.SetPaused("ship", true));
    resume();
    group.runSeconds(5);
    assertThat(group.report("ship").open()).as("the blank pages in 16 MiB").isBetween(30L, 34L);

    group.ask(new GroupRequest.SetPaused("ship", false));
    for (int i = 0; i < 20; i++) {
      group.checkpoint();
      group.runSeconds(1);
    }
    assertThat(ship.actions).hasSize(200);
  }
}
