package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.forwardsTo;
import static dev.semel.simulator.world.World.MICRO;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.RequestQueue;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.HostStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.ScriptedLoad.Tally;
import dev.semel.simulator.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Admission, balance and health on whole hosts whose tasks cost time, in simulated time. */
class LoadScriptsTest {
  private static final int GROUPS = 10;
  private static final int RATE = 300;
  private static final int OVERLOAD_COMMANDS = 12_000;

  private final ScriptedCluster semel = new ScriptedCluster(5, GROUPS, 1, HostSettings.DEFAULTS, 0);
  private final ScriptedLoad load = new ScriptedLoad(semel, RATE);
  private final Machine victim = semel.cluster.machine(1);

  @BeforeEach
  void awaitBalance() {
    semel.await(
        "the groups are spread",
        () -> semel.cluster.machines().stream().allMatch(it -> leads(it) == 2));
    load.run(SECOND);
  }

  @Test
  void aStarvedNodesGroupsAreServedElsewhereInThreeSecondsAndComeBackAfterwards() {
    starve(victim, 20 * SECOND, 20 * MILLI);
    load.run(3 * SECOND);
    assertThat(leads(victim)).isZero();

    long views = viewChanges();
    Tally away = load.run(17 * SECOND);
    assertThat(away.refused).isZero();
    assertThat(away.longestWaitNanos).isLessThan(100 * MILLI);
    assertThat(viewChanges()).isEqualTo(views);
    semel.await("its groups come back", () -> leads(victim) == 2);
  }

  /** The others lose a quarter of their time, and the starved node three quarters. */
  @Test
  void aStarvedNodesGroupsMoveInThreeSecondsThoughItsPeersLagToo() {
    semel.cluster.machines().stream()
        .filter(machine -> !machine.equals(victim))
        .forEach(machine -> pauseInEachPeriod(machine, 5 * SECOND, 60 * MILLI, 15 * MILLI));
    starve(victim, 5 * SECOND, 20 * MILLI);
    load.run(3 * SECOND);
    assertThat(leads(victim)).isZero();
  }

  @Test
  void aNodeThatWasJustStarvedAsksForNoGroupsThoughItLooksIdle() {
    starve(victim, 3 * SECOND, 20 * MILLI);
    load.run(3 * SECOND);
    assertThat(leads(victim)).isZero();

    load.run(3 * SECOND);
    assertThat(status(victim).nodeHealth().canLead()).isTrue();
    assertThat(status(victim).nodeHealth().stable()).isFalse();
  }

  @Test
  void aNodeThatFillsItsOwnMachineKeepsItsGroupsUntilOthersTakeTheCores() {
    long views = viewChanges();
    for (long passed = 0; passed < 6 * SECOND; passed += 20 * MILLI) {
      semel.world.after(passed, () -> requireNonNull(victim.process()).chargeCpu(4 * 20 * MILLI));
    }
    load.run(SECOND);
    starve(victim, 10 * SECOND, 20 * MILLI);
    load.run(5 * SECOND);
    assertThat(viewChanges()).isEqualTo(views);

    load.run(3 * SECOND);
    assertThat(leads(victim)).isZero();
  }

  @Test
  void hiccupsOfOneNodeMoveNothing() {
    long views = viewChanges();
    for (int hiccup = 0; hiccup < 20; hiccup++) {
      requireNonNull(victim.process()).pause(60 * MILLI);
      assertThat(load.run(SECOND / 2).refused).isZero();
    }
    assertThat(viewChanges()).isEqualTo(views);
  }

  @Test
  void nothingMovesWhileMostNodesAreStarved() {
    long views = viewChanges();
    semel.cluster.machines().stream()
        .limit(4)
        .forEach(machine -> starve(machine, 10 * SECOND, 20 * MILLI));
    load.run(12 * SECOND);
    assertThat(viewChanges()).isEqualTo(views);
  }

  @Test
  void aFreezeOfHalfASecondCostsANodeItsGroupsOnlyIfItsPeersAreRested() {
    long views = viewChanges();
    semel.cluster.machines().forEach(machine -> starve(machine, 5 * SECOND, 39 * MILLI));
    load.run(3 * SECOND);
    requireNonNull(victim.process()).pause(500 * MILLI);
    load.run(7 * SECOND);
    assertThat(viewChanges()).isEqualTo(views);

    requireNonNull(victim.process()).pause(500 * MILLI);
    load.run(500 * MILLI);
    assertThat(viewChanges()).isEqualTo(views + 2);
  }

  @Test
  void aNodeWithASlowProcessorShedsWhatItCannotServe() {
    requireNonNull(victim.process()).slowDown(1_200 * MICRO, 20 * SECOND);
    load.run(5 * SECOND);
    assertThat(leads(victim)).isLessThan(2);
    assertThat(load.run(10 * SECOND).refused).isZero();
  }

  @Test
  void aGroupThatNoNodeCanServeNeverMoves() {
    load.sendOnlyTo(0);
    Machine primary = semel.primary(0);
    semel.cluster.machines().stream()
        .map(machine -> requireNonNull(machine.process()))
        .forEach(process -> process.slowDown(1_200 * MICRO, 60 * SECOND));
    for (int second = 0; second < 25; second++) {
      load.run(SECOND);
      assertThat(forwardsTo(primary, 0)).isEqualTo(primary.node());
    }
    long handOvers = handOvers();
    assertThat(load.run(25 * SECOND).done).isPositive();
    assertThat(handOvers()).isEqualTo(handOvers);
  }

  @Test
  void anOverloadIsRefusedWithoutAViewChangeAndNoRefusedCommandRuns() {
    load.setRate(1);
    load.sendOnlyTo(1);
    Machine primary = semel.primary(0);
    List<GroupReply> replies = overload(primary);
    for (int step = 0; step < 100; step++) {
      load.run(100 * MILLI);
      assertThat(forwardsTo(primary, 0)).isEqualTo(primary.node());
    }

    long done = replies.stream().filter(GroupReply.Done.class::isInstance).count();
    assertThat(replies).hasSize(OVERLOAD_COMMANDS);
    assertThat(replies.contains(RequestQueue.BUSY)).isTrue();
    assertThat(semel.count(0)).isEqualTo(done + 1);
  }

  @Test
  void aFailOverInAnOverloadAnswersEachRequestOnceAndRunsNoRefusedCommand() {
    load.setRate(1);
    load.sendOnlyTo(1);
    Machine primary = semel.primary(0);
    List<GroupReply> replies = overload(primary);
    load.run(4 * SECOND);
    requireNonNull(primary.process()).pause(SECOND);
    load.run(900 * MILLI);
    assertThat(semel.cluster.machines()).anyMatch(it -> forwardsTo(it, 0) != primary.node());
    load.run(10 * SECOND);

    long done = replies.stream().filter(GroupReply.Done.class::isInstance).count();
    long refused = replies.stream().filter(RequestQueue.BUSY::equals).count();
    assertThat(replies.size()).isEqualTo(OVERLOAD_COMMANDS);
    assertThat(refused).isPositive();
    assertThat(semel.count(0) - 1).isBetween(done, OVERLOAD_COMMANDS - refused);
  }

  /** Only reading a request takes time here, so a refusal would cost as much as an answer. */
  @Test
  void aFloodOfCommandsThatCostNothingToRunIsServedWithoutAViewChange() {
    load.setRate(1);
    load.sendOnlyTo(1);
    Machine primary = semel.primary(0);
    List<GroupReply> replies = flood(primary);
    for (int step = 0; step < 100; step++) {
      load.run(100 * MILLI);
      assertThat(forwardsTo(primary, 0)).isEqualTo(primary.node());
    }

    assertThat(replies).hasSize(OVERLOAD_COMMANDS).hasOnlyElementsOfType(GroupReply.Done.class);
    assertThat(semel.count(0)).isEqualTo(OVERLOAD_COMMANDS + 1L);
  }

  private List<GroupReply> overload(Machine primary) {
    semel.onCount = requireNonNull(primary.process())::chargeRun;
    return flood(primary);
  }

  private List<GroupReply> flood(Machine primary) {
    requireNonNull(primary.process()).slowDown(400 * MICRO, 8 * SECOND);
    List<GroupReply> replies = new ArrayList<>();
    for (int sent = 0; sent < OVERLOAD_COMMANDS; sent++) {
      GroupRequest command =
          new GroupRequest.Command("ballast", "counter", "count", "n" + sent, new byte[] {'1'}, 0);
      semel.world.after(
          sent * 400L * MICRO,
          () -> primary.withHandler(it -> it.submit(0, command, replies::add)));
    }
    return replies;
  }

  @Test
  void requestsThatWaitForTheirLoopAreAnsweredWhenTheHostCloses() {
    Machine primary = semel.primary(0);
    List<GroupReply> replies = new ArrayList<>();
    int commands = 1_000;
    primary.withHandler(
        handler -> {
          for (int sent = 0; sent < commands; sent++) {
            byte[] step = {'1'};
            handler.submit(
                0,
                new GroupRequest.Command("ballast", "counter", "count", "n" + sent, step, 0),
                replies::add);
          }
        });
    while (replies.isEmpty()) {
      semel.world.step();
    }
    requireNonNull(requireNonNull(primary.process()).host()).close();
    semel.run(SECOND);
    assertThat(replies.size()).isEqualTo(commands);
  }

  @Test
  void gapsThatKeepComingChangeNoMoreViewsAndTheirNodeIsRested() {
    Runnable gap =
        () -> {
          requireNonNull(victim.process()).pause(400 * MILLI);
          load.run(5 * SECOND);
        };
    gap.run();
    assertThat(leads(victim)).isEqualTo(2);
    gap.run();
    assertThat(leads(victim)).isZero();
    semel.await("its groups come back", () -> leads(victim) == 2);
    load.run(2 * SECOND);

    long views = viewChanges();
    gap.run();
    gap.run();
    assertThat(viewChanges()).isEqualTo(views);
  }

  @Test
  void aDistantNodeGivesItsGroupsAwayAndStaysReady() {
    semel.cluster.network().moveAway(victim.node(), 125 * MILLI);
    load.run(5 * SECOND);
    assertThat(leads(victim)).isZero();
    assertThat(status(victim).nodeHealth().canLead()).isTrue();
    assertThat(load.run(20 * SECOND).longestWaitNanos).isLessThan(100 * MILLI);
  }

  @Test
  void aSlowDiskCostsNoClientALongWait() {
    victim.drive().slowBy(500 * MILLI);
    Tally tally = load.run(4 * SECOND);

    assertThat(leads(victim)).isZero();
    assertThat(tally.refused).isZero();
    assertThat(tally.longestWaitNanos).isLessThan(100 * MILLI);
  }

  @Test
  void aSlowDiskCostsNoLongWaitThoughOtherNodesHaveRestartedInItsViews() {
    for (Machine other : List.of(semel.cluster.machine(2), semel.cluster.machine(3))) {
      other.kill();
      load.run(SECOND);
      other.start();
      load.run(5 * SECOND);
    }
    victim.drive().slowBy(2 * SECOND);
    Tally tally = load.run(4 * SECOND);

    assertThat(leads(victim)).isZero();
    assertThat(tally.longestWaitNanos).isLessThan(100 * MILLI);
  }

  @Test
  void nothingMovesWhileEveryDiskIsSlow() {
    long views = viewChanges();
    semel.cluster.machines().forEach(machine -> machine.drive().slowBy(500 * MILLI));
    assertThat(load.run(5 * SECOND).refused).isZero();
    semel.cluster.machines().forEach(machine -> machine.drive().slowBy(0));
    assertThat(load.run(5 * SECOND).refused).isZero();
    assertThat(viewChanges()).isEqualTo(views);
  }

  @Test
  void aRestartedNodeIsWarmOnlyOnceItHasServed() {
    load.setRate(3_000);
    victim.kill();
    load.run(2 * SECOND);
    victim.start();
    semel.await("it has caught up", () -> semel.isWhole(0));
    assertThat(status(victim).nodeHealth().warm()).isFalse();

    semel.await("it is warm", () -> status(victim).nodeHealth().warm());
    assertThat(leads(victim)).isPositive();
  }

  @Test
  void aColdNodeTakesNoGroupsOfFailedNodesWhileWarmOnesCan() {
    load.setRate(3_000);
    victim.kill();
    load.run(2 * SECOND);
    victim.start();
    semel.await("it has caught up", () -> semel.isWhole(0));
    load.run(100 * MILLI);
    semel.await("it offers to lead", () -> status(victim).nodeHealth().canLead());
    load.run(100 * MILLI);

    semel.cluster.machine(2).kill();
    semel.cluster.machine(3).kill();
    semel.await(
        "every group is led",
        () ->
            leads(victim) + leads(semel.cluster.machine(4)) + leads(semel.cluster.machine(5))
                == GROUPS);
    assertThat(leads(victim)).isZero();
  }

  /** Lets the machine run for only a quarter of each period. */
  private void starve(Machine machine, long nanos, long periodNanos) {
    pauseInEachPeriod(machine, nanos, periodNanos, periodNanos / 4 * 3);
  }

  private void pauseInEachPeriod(Machine machine, long nanos, long periodNanos, long pauseNanos) {
    for (long passed = 0; passed < nanos; passed += periodNanos) {
      semel.world.after(passed, () -> requireNonNull(machine.process()).pause(pauseNanos));
    }
  }

  private long handOvers() {
    return semel.cluster.machines().stream().mapToLong(it -> status(it).handOvers()).sum();
  }

  private long viewChanges() {
    return status(semel.cluster.machine(5)).viewChanges();
  }

  private static int leads(Machine machine) {
    return status(machine).nodeHealth().load().groups();
  }

  private static HostStatus status(Machine machine) {
    return requireNonNull(requireNonNull(machine.process()).host()).status();
  }
}
