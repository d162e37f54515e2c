package dev.semel.calls.explore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.calls.explore.Scenario.Need;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rules keep their promises in every order of events. {@link Violation} lists them. */
class ExplorationTest {
  /** What happens to calls when nothing fails. */
  private static final Set<Trouble> EVERY_DAY =
      EnumSet.of(
          Trouble.TIME_PASSES,
          Trouble.CANCELLATION,
          Trouble.SPILL,
          Trouble.BUSY,
          Trouble.INVALID,
          Trouble.NO_REPLAYS,
          Trouble.BAD_CLOCKS,
          Trouble.HAND_OVER,
          Trouble.MOVE);

  private static Set<Trouble> everyDayAnd(Trouble more) {
    Set<Trouble> troubles = EnumSet.copyOf(EVERY_DAY);
    troubles.add(more);
    return troubles;
  }

  /** Explores a call with a deadline and one with none, side by side. */
  private static int explore(Service.Kind kind, Set<Trouble> troubles, Need mayNeed) {
    int worlds =
        Stream.of(false, true)
            .parallel()
            .mapToInt(
                it -> Explorer.explore(new Rules(), new Scenario(kind, it, troubles, mayNeed)))
            .sum();
    System.out.printf("%,d worlds of a %s call that may need %s%n", worlds, kind, mayNeed);
    return worlds;
  }

  @ParameterizedTest
  @EnumSource
  void underEveryFaultACallActsOnceAndEndsWithATrueOutcome(Service.Kind kind) {
    assertThat(explore(kind, EnumSet.allOf(Trouble.class), Need.A_DECISION)).isGreaterThan(50_000);
  }

  @ParameterizedTest
  @EnumSource
  void aRunWithNoFaultNeedsNoOperator(Service.Kind kind) {
    assertThat(explore(kind, EVERY_DAY, Need.NOTHING)).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void powerCutsBetweenAttemptsNeedOnlyARelease(Service.Kind kind) {
    assertThat(explore(kind, everyDayAnd(Trouble.POWER_CUT), Need.A_RELEASE)).isGreaterThan(500);
  }

  @Test
  void aFencedCallNeedsNoOperatorForLossesAndFailOvers() {
    Set<Trouble> troubles = everyDayAnd(Trouble.LOSS);
    troubles.add(Trouble.FAIL_OVER);
    assertThat(explore(Service.Kind.FENCED, troubles, Need.NOTHING)).isGreaterThan(1_000);
  }

  @Test
  void norDoesAKeyedOneWhileItsKeyIsYoungAndItsProviderMarksReplays() {
    Set<Trouble> troubles =
        EnumSet.of(
            Trouble.CANCELLATION,
            Trouble.SPILL,
            Trouble.BUSY,
            Trouble.LOSS,
            Trouble.HAND_OVER,
            Trouble.FAIL_OVER);
    assertThat(explore(Service.Kind.KEYED, troubles, Need.NOTHING)).isGreaterThan(300);
  }
}
