package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.FeatureLevel;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.FakeNetwork.Route;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A primary of five whose machine stands still, or whose clocks are wrong. Keys last 3 s. */
class PausedPrimaryScriptsTest {
  private static final long DAY_MILLIS = 86_400_000;

  private ScriptedCluster semel;
  private int group;
  private Machine primary;
  private List<Machine> backups;
  private int commands;
  private int messages;

  /** The true time of each call that has left for a third party. */
  private final List<Long> writtenNanos = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void aWokenMachineDoesNotSendACallThatItsSuccessorHasMade(int level) {
    start(level);
    semel.services.whenKeyedCallWaits(_ -> primary.standStill(20_000));
    call(Provider.CARDS, 0);
    semel.run(15 * SECOND);
    List<Long> bySuccessor = List.copyOf(writtenNanos);
    semel.run(15 * SECOND);

    assertThat(bySuccessor).isNotEmpty();
    assertThat(writtenNanos).isEqualTo(bySuccessor);
  }

  /** Its connection outlasts such a pause, so only the call's deadline stops it. */
  @Test
  void norDoesAWokenProcess() {
    start(FeatureLevel.HIGHEST);
    call(Provider.CARDS, 0);
    semel.run(SECOND);
    writtenNanos.clear();
    semel.services.whenKeyedCallWaits(_ -> primary.process().pause(20 * SECOND));
    call(Provider.CARDS, 0);
    semel.run(15 * SECOND);
    List<Long> bySuccessor = List.copyOf(writtenNanos);
    semel.run(15 * SECOND);

    assertThat(bySuccessor).isNotEmpty();
    assertThat(writtenNanos).isEqualTo(bySuccessor);
  }

  /** The two that are left cannot change the view, so they confirm it when the primary wakes. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void norOneWhoseKeyHasLapsedThoughItsViewHasLasted(int level) {
    start(level);
    trouble(CallFault.LOST_REPLY);
    call(Provider.CARDS, 0);
    semel.await("the first attempt", () -> writtenNanos.size() == 1);
    standStillAtTheNextCallAsTwoBackupsDie();
    semel.run(30 * SECOND);

    assertThat(writtenNanos).hasSize(1);
    primary = semel.primary(group);
    assertThat(ScriptedCluster.status(primary, group).orElseThrow().report().destinations())
        .anyMatch(it -> it.unknown() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void norOneThatIsPastItsDeadline(int level) {
    start(level);
    standStillAtTheNextCallAsTwoBackupsDie();
    call(Provider.CARDS, 10_000);
    semel.run(25 * SECOND);
    assertThat(writtenNanos).isEmpty();

    primary = semel.primary(group);
    call(Provider.CARDS, 0);
    semel.await("a call with no deadline goes on", () -> !writtenNanos.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void norThatOneIfEchoesReachItBeforeAnyHeartbeat(int level) {
    start(level);
    semel.services.whenKeyedCallWaits(
        _ -> {
          Route heartbeats =
              (_, to, channel) -> to == primary.node() && channel == Network.HEARTBEAT_CHANNEL;
          semel.world.after(20_150 * MILLI, semel.cluster.network().sever(heartbeats));
          backups.subList(2, 4).forEach(Machine::cutPower);
          primary.standStill(20_000);
        });
    call(Provider.CARDS, 10_000);
    semel.run(25 * SECOND);

    assertThat(writtenNanos).isEmpty();
  }

  /** The two that have died were heard a moment ago, by the primary's monotonic clock. */
  @Test
  void aWokenMachineTellsNoOldTimeOnceItHasReadAHeartbeat() {
    start(FeatureLevel.HIGHEST);
    semel.run(50 * SECOND);
    backups.subList(2, 4).forEach(Machine::cutPower);
    primary.standStill(20_000);
    semel.run(20_020 * MILLI);

    assertThat(command("now", "0"))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class, it -> assertThat(it.detail()).contains("clocks"));
  }

  /** The third member alone has a right clock, and cannot change the view without them. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void twoOfThreeThatStoodStillDoNotRetryWithALapsedKey(int level) {
    start(level, 3);
    standStillAtTheRetry(1);
    assertNoRetry();
  }

  @Test
  void norFourOfFive() {
    start(FeatureLevel.HIGHEST);
    standStillAtTheRetry(3);
    assertNoRetry();
  }

  /** If one dial of a real link is lost, the next comes over a second later. */
  @ParameterizedTest
  @ValueSource(ints = {700, 1_250})
  void norIfTheThirdIsHeardLate(int millis) {
    start(FeatureLevel.HIGHEST, 3);
    standStillAtTheRetry(1);
    int third = backups.getLast().node();
    semel.world.after(
        (20_000 + millis) * MILLI, semel.cluster.network().sever((from, _, _) -> from == third));
    assertNoRetry();
  }

  @Test
  void norIfTheThirdWasPausedWithItsClocksRunning() {
    start(FeatureLevel.HIGHEST, 3);
    standStillAtTheRetry(1);
    backups.getLast().process().pause(20 * SECOND);
    assertNoRetry();
  }

  @Test
  void norOnceTheThirdHasDied() {
    start(FeatureLevel.HIGHEST, 3);
    standStillAtTheRetry(1);
    semel.world.after(20_400 * MILLI, backups.getLast()::kill);
    assertNoRetry();
  }

  @Test
  void norIfThePrimaryThenDies() {
    start(FeatureLevel.HIGHEST);
    standStillAtTheRetry(3);
    semel.world.after(19_990 * MILLI, primary::kill);
    assertNoRetry();
  }

  @Test
  void norIfTheThirdsClockWasFastAllAlong() {
    start(FeatureLevel.HIGHEST, 3);
    backups.getLast().setWallError(DAY_MILLIS);
    semel.run(SECOND);
    standStillAtTheRetry(1);
    assertNoRetry();
  }

  /** No member's clock has run, so the nodes see just what they would have seen with no pause. */
  @Test
  @ExpectedToFail("Known issue: every-machine-stands-still")
  void norIfAllThreeStoodStill() {
    start(FeatureLevel.HIGHEST, 3);
    standStillAtTheRetry(2);
    assertNoRetry();
  }

  /** The third member's clock stays ahead of theirs. */
  @Test
  void aKeyThatWasDatedAfterTheirStandstillIsRetried() {
    start(FeatureLevel.HIGHEST, 3);
    primary.standStill(20_000);
    backups.getFirst().standStill(20_000);
    semel.run(25 * SECOND);
    primary = semel.primary(group);
    loseTheFirstReply();
    assertIsRetried();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, -1", "false, 1", "false, -1"})
  void aClockThatIsSetWrongHoldsNoRetry(boolean isPrimarys, int days) {
    start(FeatureLevel.HIGHEST, 3);
    loseTheFirstReply();
    (isPrimarys ? primary : backups.getFirst()).setWallError(days * DAY_MILLIS);
    assertIsRetried();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void norDoesOneThatWasFastFromItsBootHoldASuccessors(int level) {
    start(level);
    backups.getLast().kill();
    backups.getLast().setWallError(DAY_MILLIS);
    backups.getLast().start();
    semel.run(10 * SECOND);
    primary = semel.primary(group);
    loseTheFirstReply();
    primary.kill();
    assertIsRetried();
  }

  @Test
  void aSuccessorThatHasRestartedRetries() {
    retryAtARestartedSuccessor(0);
  }

  @Test
  @ExpectedToFail("Known issue: fast-clock-holds-retries-after-a-restart")
  void evenBesideAClockThatWasFastAllAlong() {
    retryAtARestartedSuccessor(DAY_MILLIS);
  }

  private void retryAtARestartedSuccessor(long errorMillis) {
    start(FeatureLevel.HIGHEST);
    Machine next = semel.cluster.machine(4);
    backups.getFirst().setWallError(errorMillis);
    semel.run(SECOND);
    trouble(CallFault.LOST_REPLY);
    call(Provider.CARDS, 0);
    semel.await("the first attempt", () -> writtenNanos.size() == 1);
    next.kill();
    next.start();
    semel.run(700 * MILLI);
    primary.kill();
    int written = writtenNanos.size();
    semel.run(5 * SECOND);
    assertThat(successor()).isSameAs(next);
    assertThat(writtenNanos).hasSizeGreaterThan(written);
  }

  @Test
  void norDoesAMemberWhoseLoopsHang() {
    start(FeatureLevel.HIGHEST, 3);
    backups.getLast().process().stallLoops(20 * SECOND);
    loseTheFirstReply();
    assertIsRetried();
  }

  private void loseTheFirstReply() {
    var lost = new ServiceTrouble(Provider.CARDS, ServiceTrouble.ANY_NODE, CallFault.LOST_REPLY, 1);
    semel.services.begin(lost);
    call(Provider.CARDS, 0);
    semel.await("the first attempt", () -> writtenNanos.size() == 1);
    semel.run(50 * MILLI);
    semel.services.end(lost);
  }

  /** The primary and so many backups stand still for 20 s, from just after the retry is queued. */
  private void standStillAtTheRetry(int backupCount) {
    loseTheFirstReply();
    semel.services.whenKeyedCallWaits(
        _ -> {
          primary.standStill(20_000);
          backups.subList(0, backupCount).forEach(it -> it.standStill(20_000));
        });
    semel.await("the standstill", () -> primary.process().fakeProcess().isPaused());
  }

  private void assertNoRetry() {
    semel.run(30 * SECOND);
    assertThat(writtenNanos).hasSize(1);
    primary = semel.primary(group);
    assertThat(openEffects())
        .singleElement()
        .matches(it -> it.state() == EffectReport.State.UNKNOWN);
  }

  private void assertIsRetried() {
    semel.run(5 * SECOND);
    assertThat(writtenNanos).hasSizeGreaterThan(1);
  }

  @Test
  void aKeyThatAFastPrimaryDatedIsNotSentAgainOnceItHasLapsed() {
    start(FeatureLevel.HIGHEST);
    primary.setWallError(2_000);
    semel.run(SECOND);
    trouble(CallFault.LOST_REPLY);
    call(Provider.CARDS, 0);
    semel.await("the first attempt", () -> writtenNanos.size() == 1);
    // The group's own clock stands still while it has no primary.
    primary.kill();
    backups.forEach(it -> it.process().pause(3_100 * MILLI));
    semel.run(10 * SECOND);

    assertThat(writtenNanos).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST_WRITTEN, FeatureLevel.HIGHEST})
  void aSleepingGroupTellsTheTimeAtOnce(int level) {
    start(level);
    semel.run(50 * SECOND);
    long messagesBefore = messages;
    semel.run(2 * SECOND);
    assertThat(messages).isEqualTo(messagesBefore);

    assertTellsTheTime();
  }

  @Test
  void aClockThatKeepsJumpingAheadRefusesNoCommandThatAsksForTheTime() {
    start(FeatureLevel.HIGHEST);
    for (Machine jumping : List.of(backups.getFirst(), primary)) {
      for (int jump = 1; jump <= 100; jump++) {
        jumping.setWallError(jump * 6_000L);
        semel.run(jump % 7 * 20L * MILLI);
        assertTellsTheTime();
      }
    }
  }

  @Test
  void aBareMajorityWithAWrongClockRefusesThatCommandUntilTheClockIsMended() {
    start(FeatureLevel.HIGHEST);
    backups.subList(2, 4).forEach(Machine::kill);
    backups.getFirst().setWallError(DAY_MILLIS);
    semel.run(20 * SECOND);
    assertThat(((GroupReply.Failure) command("now", "0")).detail()).contains("clocks");

    semel.run(20 * SECOND);
    backups.getFirst().setWallError(0);
    semel.run(200 * MILLI);
    assertTellsTheTime();
  }

  @Test
  void aDeadlineThatABareMajorityDisputesWaitsAndSaysWhy() {
    start(FeatureLevel.HIGHEST);
    var down =
        new ServiceTrouble(
            Provider.CARDS, ServiceTrouble.ANY_NODE, CallFault.REFUSED_CONNECTION, 1);
    semel.services.begin(down);
    call(Provider.CARDS, 5_000);
    backups.subList(2, 4).forEach(Machine::kill);
    backups.getFirst().setWallError(-DAY_MILLIS);
    semel.run(10 * SECOND);
    semel.services.end(down);
    semel.run(30 * SECOND);
    assertThat(openEffects())
        .singleElement()
        .satisfies(it -> assertThat(it.detail()).contains("clocks"));

    backups.getFirst().setWallError(0);
    semel.run(5 * SECOND);
    assertThat(openEffects()).noneMatch(it -> it.state() == EffectReport.State.BACKING_OFF);
    assertThat(writtenNanos).isEmpty();
  }

  /** The other two members are connected and have right clocks, so either could decide it. */
  @Test
  @ExpectedToFail("Known issue: primary-with-a-wrong-clock-keeps-its-group")
  void aPrimaryWithAWrongClockAndACutLinkLetsADeadlineBeDecided() {
    start(FeatureLevel.HIGHEST, 3);
    trouble(CallFault.REFUSED_CONNECTION);
    call(Provider.CARDS, 5_000);
    Set<Integer> ends = Set.of(primary.node(), backups.getFirst().node());
    var _ =
        semel
            .cluster
            .network()
            .add(Hazard.cut((from, to, _) -> ends.contains(from) && ends.contains(to)));
    primary.setWallError(-DAY_MILLIS);
    semel.run(50 * SECOND);

    primary = semel.primary(group);
    assertThat(openEffects()).noneMatch(it -> it.detail().contains("clocks"));
  }

  private List<EffectReport> openEffects() {
    GroupRequest list = new GroupRequest.ListEffects(null, false, null, 10);
    return ((GroupReply.Effects) semel.ask(primary, group, list)).effects();
  }

  /** Its heartbeats go on, so only its silence in the new view shows that it may yet call. */
  @Test
  void noOperatorRepeatsACallWhileTheLoopThatWasToWriteItHangs() {
    start(FeatureLevel.HIGHEST);
    semel.services.beforeNextWrite(primary.node(), () -> primary.process().stallLoops(40 * SECOND));
    var effect = ((GroupReply.Done) call(Provider.SMS, 0)).effects().getFirst();
    semel.run(30 * SECOND);

    assertThat(semel.ask(successor(), group, new GroupRequest.RepeatEffect(effect, 0)))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.detail()).contains("nodes [" + primary.node() + "] led this"));
  }

  /** Outside the group it cannot answer in any view, and only its heartbeats speak for it. */
  @Test
  void norOnceTheGroupHasMovedOffThatNode() {
    start(FeatureLevel.HIGHEST, 6);
    semel.services.beforeNextWrite(primary.node(), () -> primary.process().stallLoops(50 * SECOND));
    var effect = ((GroupReply.Done) call(Provider.SMS, 0)).effects().getFirst();
    semel.run(5 * SECOND);
    List<Integer> others = backups.stream().map(Machine::node).toList();
    semel.assign(List.of(others, others), Set.of());
    semel.run(30 * SECOND);
    GroupRequest repeat = new GroupRequest.RepeatEffect(effect, 0);

    assertThat(ScriptedCluster.status(successor(), group).orElseThrow().members())
        .noneMatch(it -> it.node() == primary.node());
    assertThat(writtenNanos).isEmpty();
    assertThat(semel.ask(successor(), group, repeat))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.detail()).contains("nodes [" + primary.node() + "] led this"));

    semel.run(50 * SECOND);
    assertThat(writtenNanos).hasSize(1);
    assertThat(semel.ask(successor(), group, repeat)).isInstanceOf(GroupReply.Effects.class);
  }

  /** The group's new loop goes on, and answers in the next view. */
  @Test
  void norWhileALoopThatTheGroupHasLeftHangs() {
    start(FeatureLevel.HIGHEST, 5, 3);
    NodeProcess process = primary.process();
    process.host().move(group, 1);
    semel.run(MILLI);
    trouble(Provider.SMS, CallFault.SLOW_CONNECTION);
    semel.services.beforeNextWrite(primary.node(), () -> process.stallLoop(1, 40 * SECOND));
    boolean[] hasMoved = {false};
    semel.history.add(
        event -> {
          if (event instanceof Event.Sent && !hasMoved[0]) {
            hasMoved[0] = true;
            assertThat(process.host().loopOf(group)).isOne();
            process.host().move(group, 0);
          }
        });
    var effect = ((GroupReply.Done) call(Provider.SMS, 0)).effects().getFirst();
    semel.run(3 * SECOND);
    process.pause(3 * SECOND);
    semel.run(20 * SECOND);
    semel.ask(successor(), group, new GroupRequest.RepeatEffect(effect, 0));
    semel.run(40 * SECOND);

    assertThat(hasMoved[0]).isTrue();
    assertThat(writtenNanos).hasSize(1);
  }

  private Machine successor() {
    return backups.stream()
        .filter(it -> ScriptedCluster.status(it, group).map(GroupStatus::report).isPresent())
        .findAny()
        .orElseThrow();
  }

  private void start(int level) {
    start(level, 5);
  }

  private void start(int level, int nodes) {
    start(level, nodes, 1);
  }

  private void start(int level, int nodes, int loops) {
    var declared =
        List.of(FakeServices.declare(Provider.CARDS), FakeServices.declare(Provider.SMS));
    semel =
        new ScriptedCluster(
            nodes, 2, loops, HostSettings.DEFAULTS.withFeatureLevel(level), 0, declared);
    // The map's group is read every second, and so never sleeps.
    group = 1 - MapAuthority.groupIn(semel.cluster.machine(1).data().map());
    primary = semel.primary(group);
    backups = semel.cluster.machines().stream().filter(it -> !it.equals(primary)).toList();
    semel.history.add(
        event -> {
          if (event instanceof Event.Written) {
            writtenNanos.add(semel.world.now());
          } else if (event instanceof Event.MessageSent sent && sent.group() == group) {
            messages++;
          }
        });
  }

  private void standStillAtTheNextCallAsTwoBackupsDie() {
    semel.services.whenKeyedCallWaits(
        _ -> {
          backups.subList(2, 4).forEach(Machine::cutPower);
          primary.standStill(20_000);
        });
  }

  private void trouble(CallFault fault) {
    trouble(Provider.CARDS, fault);
  }

  private void trouble(Provider provider, CallFault fault) {
    semel.services.begin(new ServiceTrouble(provider, ServiceTrouble.ANY_NODE, fault, 1));
  }

  private void assertTellsTheTime() {
    long beforeMillis = Machine.WALL_ORIGIN_MILLIS + semel.world.now() / World.MILLI;
    GroupReply reply = command("now", "0");
    assertThat(reply).isInstanceOf(GroupReply.Done.class);
    assertThat(Long.parseLong(new String(((GroupReply.Done) reply).body(), UTF_8)))
        .isBetween(beforeMillis, beforeMillis + 100);
  }

  private GroupReply call(Provider provider, long patienceMillis) {
    return command(
        "call", "{\"provider\":\"%s\",\"patienceMillis\":%d}".formatted(provider, patienceMillis));
  }

  private GroupReply command(String name, String json) {
    byte[] body = json.getBytes(UTF_8);
    return semel.ask(
        primary, group, new GroupRequest.Command("dialler", "key", name, "" + commands++, body, 0));
  }
}
