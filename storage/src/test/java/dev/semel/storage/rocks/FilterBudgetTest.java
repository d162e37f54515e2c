package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FilterBudgetTest {
  private static final int KEYS = 100_000;
  private static final long ABSENT = 42;

  private final BucketTable first = BucketTable.empty(1, 64, KEYS);
  private final BucketTable second = BucketTable.empty(2, 64, KEYS);
  private final long roomForOne = first.filterBytes() * 3 / 2;

  @Test
  void keepsTheFilterThatIsUsedWhenBothDoNotFit() {
    second.noteUse();
    assertThat(share(roomForOne).toBuild()).isEmpty();
    assertThat(second.mayContain(ABSENT)).isFalse();
    assertThat(first.mayContain(ABSENT)).as("with no filter, any key may be there").isTrue();
  }

  @Test
  void buildsAFilterAgainOnceItsTableIsUsedAndAnotherIsIdle() {
    second.noteUse();
    share(roomForOne);
    for (int i = 0; i < BucketTable.IDLE_FLUSHES; i++) {
      assertThat(share(roomForOne).toBuild()).isEmpty();
    }
    first.noteUse();
    assertThat(share(roomForOne).toBuild()).containsExactly(first);
    assertThat(second.hasGivenUpFilter()).isTrue();
  }

  @Test
  void scansNoIdleTableTwiceHoweverMuchRoomThereIs() {
    BucketTable found = BucketTable.found(3, 64);
    first.giveUpFilter();
    assertThat(FilterBudget.share(Long.MAX_VALUE, List.of(first, found)).toBuild())
        .containsExactly(found);
  }

  private FilterBudget share(long bytes) {
    return FilterBudget.share(bytes, List.of(first, second));
  }
}
