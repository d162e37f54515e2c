package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnBudgetTest {
  private final TurnBudget budget = new TurnBudget(3_000, 200, 6_000, Long.MAX_VALUE);

  @Test
  void outcomesBeforeTheSealComeOutOfTheTimeForAll() {
    budget.earlyOutcomes.spend(250);

    assertThat(budget.earlyOutcomes.leftNanos()).isNegative();
    assertThat(budget.outcomes.leftNanos()).isEqualTo(2_750);
    assertThat(budget.ranOut()).isFalse();
  }

  @Test
  void morePrimariesMakeATurnNoLongerAndNoneGetsNothing() {
    assertThat(budget.partOf(10_000_000, 5_000_000).leftNanos()).isEqualTo(5_000_000);
    budget.shareAmong(100);
    assertThat(100 * budget.partOf(10_000_000, 5_000_000).leftNanos()).isEqualTo(10_000_000);
    budget.shareAmong(Integer.MAX_VALUE);
    assertThat(budget.partOf(10_000_000, 5_000_000).leftNanos()).isPositive();
  }
}
