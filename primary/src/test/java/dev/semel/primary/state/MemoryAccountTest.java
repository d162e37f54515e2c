package dev.semel.primary.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final MemoryBudget budget = new MemoryBudget(100);
  private final MemoryAccount account = new MemoryAccount(budget);

  @Test
  void reservesOnlyWhatFits() {
    assertThat(account.tryReserve(60)).isTrue();
    assertThat(account.tryReserve(41)).isFalse();
    assertThat(account.tryReserve(40)).isTrue();
    assertThat(budget.usedBytes()).isEqualTo(100);
  }

  @Test
  void anEmptyAccountGetsOneItemFromASpentBudget() {
    budget.use(100);
    assertThat(account.tryReserve(500)).isTrue();
    assertThat(account.tryReserve(1)).isFalse();
  }

  @Test
  void workThatEndsAfterItsAccountClosedIsNotCounted() {
    account.add(30);
    account.close();
    account.release(30);
    assertThat(budget.usedBytes()).isZero();
  }
}
