package dev.semel.host.status;

import static dev.semel.primary.port.AgreedTime.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.AgreedTime;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.Echoes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time at node 1, the primary of five. A clock's error is null while its node is down. */
class TimedRoundsTest {
  private static final long DAY = 86_400_000;
  private static final Members MEMBERS =
      new Members(0, IntStream.rangeClosed(1, 5).mapToObj(node -> new Member(node, node)).toList());

  private long trueMillis = 1_800_000_000_000L;
  private long nanos = Long.MAX_VALUE - 3_000_000_000L; // A monotonic clock may wrap.
  private Long[] errors = {0L, 0L, 0L, 0L, 0L};
  private int wanted;

  private final Rounds primary = new Rounds();
  private final MemberClocks clocks = new MemberClocks(1, () -> clock(1), () -> nanos);
  private final TimedRounds rounds =
      new TimedRounds(
          primary,
          MEMBERS.slots().getFirst(),
          MEMBERS,
          clocks,
          member -> errors[member.node() - 1] != null,
          () -> wanted++);

  @ParameterizedTest
  @ValueSource(longs = {DAY, -DAY, 2_000, -3_000})
  void twoWrongClocksMoveNothingEvenIfOneIsThePrimarys(long error) {
    run(error, error, 0L, 0L, 0L);
    assertOnTime();
    run(0L, error, error, 0L, 0L);
    assertOnTime();
  }

  @Test
  void aMachineThatHasStoodStillUsesNoNewConnectionBeforeARoundShowsTheTime() {
    run(0L, 0L, 0L, 0L, 0L);
    standStill(DAY);
    long openedNanos = nanos;
    int[] woken = {0};
    assertThat(rounds.isConfirmedAfter(openedNanos, () -> woken[0]++)).isFalse();

    pass(1);
    rounds.review();
    flush();
    echo(2, 3, 4, 5); // No heartbeat has come yet.

    assertThat(woken[0]).isOne();
    assertThat(rounds.isConfirmedAfter(openedNanos, () -> {})).isTrue();
    assertThat(rounds.time().mayHavePassed(trueMillis - 2)).isTrue();
  }

  @Test
  void aRoundThatBeganBeforeAConnectionOpenedDoesNotClearIt() {
    run(0L, 0L, 0L, 0L, 0L);
    pass(250);
    primary.requestRound();
    flush();
    pass(1);
    long openedNanos = nanos;
    pass(1);
    echo(2, 3, 4, 5);

    assertThat(rounds.isConfirmedAfter(openedNanos, () -> {})).isFalse();
  }

  /** Its server may close it soon, and the next connection would meet a round under way too. */
  @Test
  void aConnectionThatOpensWhileARoundIsUnderWayWaitsOnlyOneRoundTrip() {
    run(0L, 0L, 0L, 0L, 0L);
    long[] openedNanos = new long[3];
    long[] numbers = new long[3];
    Runnable again = () -> {};
    for (int connection = 0; connection < 3; connection++) {
      pass(10);
      openedNanos[connection] = nanos;
      assertThat(rounds.isConfirmedAfter(nanos, again)).isFalse();
      assertThat(wanted).isEqualTo(connection + 1);
      pass(1);
      rounds.review();
      flush();
      numbers[connection] = primary.round;
    }

    for (int answered = 0; answered < 3; answered++) {
      pass(11);
      echoRound(numbers[answered], 2, 3);
      for (int connection = 0; connection < 3; connection++) {
        assertThat(rounds.isConfirmedAfter(openedNanos[connection], again))
            .isEqualTo(connection <= answered);
      }
      assertThat(rounds.time().mayHavePassed(trueMillis - 1)).isTrue();
      rounds.review();
      assertThat(primary.isWanted).as("a round is under way for each").isFalse();
    }
  }

  @Test
  void oneRoundServesEveryCallAndConnectionThatWaits() {
    run(0L, 0L, 0L, 0L, 0L);
    long before = primary.round;
    Runnable again = () -> {};
    for (int connection = 0; connection < 100; connection++) {
      assertThat(rounds.isConfirmedAfter(++nanos, again)).isFalse();
    }
    long lastOpenedNanos = nanos;
    step();

    assertThat(wanted).isOne();
    assertThat(primary.round).isEqualTo(before + 1);
    assertThat(rounds.isConfirmedAfter(lastOpenedNanos, again)).isTrue();
  }

  @Test
  void aSleepingGroupStartsNoRoundAndStillKnowsTheTime() {
    run(0L, 0L, 0L, 0L, 0L);
    long before = primary.round;
    for (int beat = 0; beat < 4_000; beat++) {
      step();
      assertOnTime();
    }
    assertThat(primary.round).isEqualTo(before);
  }

  /**
   * At most two of the five clocks are left behind. The other heard ones ran, or were corrected.
   */
  @ParameterizedTest
  @CsvSource({
    "-40000, -40000, 0, 0",
    "-40000, -40000, 0,",
    "0, -40000, 0,",
    "0, -40000, -40000,",
    "-40000, 0, 0,"
  })
  void membersThatLeftAsAStandstillBeganCountForNothingOnceOneRightClockIsHeard(
      long own, long second, long third, Long fourth) {
    run(0L, 0L, 0L, 0L, 0L);
    trueMillis += 40_000;
    errors = new Long[] {own, second, third, fourth, null};
    hear();
    pass(1);
    assertThat(present()).isEqualTo(UNKNOWN);

    for (int beat = 0; beat < 200; beat++) {
      assertThat(rounds.time().mayHavePassed(trueMillis - 2)).isTrue();
      step();
    }
  }

  @Test
  void aStandstillIsNoticedThoughAMemberThatLeftWithItWasAlreadySlow() {
    run(0L, 0L, 0L, -6_000L, -6_000L);
    standStill(40_000);
    errors[3] = null;
    errors[4] = null;
    step();
    assertThat(rounds.time().mayHavePassed(trueMillis - 2)).isTrue();
  }

  @Test
  void aMachineThatWasSuspendedAndHasCorrectedItsClockWaitsForARound() {
    run(0L, 0L, 0L, 0L, 0L);
    trueMillis += 60_000;
    pass(1);
    assertThat(rounds.time().latestMillis()).isEqualTo(UNKNOWN);
    step();
    assertOnTime();
  }

  @Test
  void aPrimaryWhoseClockWasJustSetBackStartsNoOverdueCall() {
    run(0L, 0L, 0L, 0L, 300_000L);
    errors[0] = -1_800_000L;
    step();
    assertOnTime();
  }

  @Test
  void aBackupsClockThatGoesOnJumpingAheadCostsOneRoundEachTime() {
    run(0L, 0L, 0L, 0L, 0L);
    long before = primary.round;
    for (int beat = 0; beat < 200; beat++) {
      errors[1] = 6_000L * (1 + beat / 10);
      step();
      assertOnTime();
    }
    assertThat(primary.round - before).isEqualTo(20);
  }

  @Test
  void aFastClockAmongTheFirstToAnswerDoesNotHideTheTime() {
    run(0L, DAY, 0L, 0L, 0L);
    pass(250);
    hear();
    primary.requestRound();
    flush();
    echo(2, 3);
    assertOnTime();
    echo(4);
    assertOnTime();
  }

  @Test
  void anEchoCountsEvenAfterItsRoundHasStoppedWaiting() {
    run(0L, DAY, 0L, 0L, 0L);
    pass(250);
    primary.requestRound();
    flush();
    echo(2, 3);
    pass(300);
    hear();
    rounds.review();
    assertThat(present()).isEqualTo(UNKNOWN);

    echo(4);
    assertThat(present()).isEqualTo(trueMillis);
  }

  /** A backup that is a day fast looks the same as a primary and a backup that are a day slow. */
  @ParameterizedTest
  @CsvSource({"0, 86400000", "86400000, 0", "0, -86400000", "-86400000, 0"})
  void aBareMajorityWithAWrongClockKnowsOnlyARangeThatHoldsTheTime(long own, long second) {
    run(0L, 0L, 0L, 0L, 0L);
    run(own, second, 0L, null, null);

    AgreedTime time = rounds.time();
    assertThat(trueMillis).isBetween(time.earliestMillis(), time.latestMillis());
    assertThat(time.latestMillis() - time.earliestMillis()).isBetween(DAY, DAY + 10);
    assertThat(present()).isEqualTo(UNKNOWN);
    long openedNanos = nanos;
    rounds.isConfirmedAfter(openedNanos, () -> {});
    step();
    assertThat(rounds.isConfirmedAfter(openedNanos, () -> {})).isTrue();
  }

  @Test
  void noHeartbeatStandsInForTheEchoOfAReleaseThatSendsClocks() {
    primary.losesClocks = true;
    run(0L, 0L, 0L, 0L, 0L);
    assertThat(rounds.time().latestMillis()).isEqualTo(UNKNOWN);

    primary.losesClocks = false;
    run(0L, 0L, 0L, 0L, 0L);
    assertOnTime();
  }

  private void assertOnTime() {
    assertThat(rounds.time().mayHavePassed(trueMillis - 1)).isTrue();
    assertThat(rounds.time().mayHavePassed(trueMillis + 5)).isFalse();
    assertThat(present()).isBetween(trueMillis - 1, trueMillis + 5);
  }

  private long present() {
    return rounds.time().presentMillis(clock(1));
  }

  /** Lets ten seconds pass, with a round every 250 ms. */
  private void run(Long... clockErrors) {
    errors = clockErrors;
    for (int beat = 0; beat < 200; beat++) {
      if (beat % 5 == 0) {
        primary.requestRound();
      }
      step();
    }
  }

  /** A heartbeat of each node that is up, a tick, and the echoes of any round that it starts. */
  private void step() {
    pass(50);
    hear();
    rounds.review();
    flush();
    echo(IntStream.rangeClosed(2, 5).filter(node -> errors[node - 1] != null).toArray());
  }

  private void flush() {
    rounds.beforeFlush();
    primary.round = Math.max(primary.round, primary.roundAboutToStart());
    primary.isWanted = false;
  }

  private void hear() {
    for (int node = 2; node <= 5; node++) {
      if (errors[node - 1] != null) {
        clocks.onHeartbeat(node, clock(node));
      }
    }
  }

  private void echo(int... nodes) {
    echoRound(primary.round, nodes);
  }

  private void echoRound(long round, int... nodes) {
    Arrays.stream(nodes)
        .filter(node -> primary.echoed[node] < round)
        .forEach(
            node -> {
              primary.echoed[node] = round;
              primary.shown[node] = primary.losesClocks ? 0 : clock(node);
              rounds.countEchoes();
            });
  }

  private long clock(int node) {
    return trueMillis + errors[node - 1];
  }

  private void standStill(long millis) {
    trueMillis += millis;
    errors[0] -= millis;
  }

  private void pass(long millis) {
    trueMillis += millis;
    nanos += millis * 1_000_000;
  }

  private static final class Rounds implements Echoes {
    final long[] echoed = new long[6];
    final long[] shown = new long[6];
    long round;
    boolean isWanted;
    boolean losesClocks;

    @Override
    public long requestRound() {
      isWanted = true;
      return round + 1;
    }

    @Override
    public long roundAboutToStart() {
      return isWanted ? round + 1 : 0;
    }

    @Override
    public boolean hasEchoed(Member backup, long since) {
      return echoed[backup.node()] >= since;
    }

    @Override
    public long clockSince(Member backup, long since) {
      return hasEchoed(backup, since) ? shown[backup.node()] : 0;
    }
  }
}
