package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.primary.port.Limits;
import dev.semel.storage.blocks.BlockStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTest {
  private static final long FILES = 65_536;

  @Test
  void aHeapOf4GbGetsTheDefaultSizes() {
    Budget budget = new Budget(4L << 30, FILES);

    assertThat(budget.fit(Limits.DEFAULT)).isEqualTo(Limits.DEFAULT);
    assertThat(budget.fit(HostSettings.DEFAULTS)).isEqualTo(HostSettings.DEFAULTS);
    assertThat(budget.fit(BlockStore.Settings.DEFAULT)).isEqualTo(BlockStore.Settings.DEFAULT);
    assertThat(budget.connections()).isEqualTo(10_000);
  }

  /** For a node that leads 13 groups on three loops, as one of five does by default. */
  @ParameterizedTest
  @ValueSource(longs = {256, 512, 1024, 2048, 4096, 4608, 8192, 32_768})
  void allTheSizesTogetherFitInTheHeap(long mebibytes) {
    Budget budget = new Budget(mebibytes << 20, FILES);
    Limits limits = budget.fit(Limits.DEFAULT);
    HostSettings host = budget.fit(HostSettings.DEFAULTS);
    BlockStore.Settings store = budget.fit(BlockStore.Settings.DEFAULT);

    long log = host.spareBytes() * 5 / 4 + 4 * host.checkpointBytes();
    long engine = limits.memoryBytes() * 5 / 4 + 13 * limits.uncommittedBytes();
    assertThat(log + engine + store.keyMapBytes() + budget.requestBytes(3))
        .isBetween(budget.heapBytes() / 3, budget.heapBytes());
  }

  @Test
  void aLargerHeapMakesCachesLargerAndQueuesNoLonger() {
    Limits limits = new Budget(12L << 30, FILES).fit(Limits.DEFAULT);

    assertThat(limits.cacheBytes()).isGreaterThan(3 * Limits.DEFAULT.cacheBytes());
    assertThat(limits.uncommittedBytes()).isEqualTo(Limits.DEFAULT.uncommittedBytes());
  }

  /** Programs count on these, which the manual of an earlier release states for 8 GB. */
  @Test
  void keyMapsTakeNothingFromWhatAProgramMayUse() {
    Budget budget = new Budget(8L << 30, FILES);

    assertThat(budget.fit(Limits.DEFAULT).memoryBytes() >> 20).isGreaterThanOrEqualTo(2116);
    assertThat(budget.requestBytes(3) >> 20).isGreaterThanOrEqualTo(529);
    assertThat((budget.fit(HostSettings.DEFAULTS).spareBytes() * 5 / 4) >> 20)
        .isGreaterThanOrEqualTo(1653);
  }

  @Test
  void connectionsFollowWhicheverIsScarcerOfHeapAndFileDescriptors() {
    assertThat(new Budget(4L << 30, 1024).connections()).isEqualTo(384);
    assertThat(new Budget(1L << 30, FILES).connections()).isEqualTo(2000);
  }

  @Test
  void groupsGetTablesOfTheirOwnOnlyIfDescriptorsAreToSpare() {
    assertThat(new Budget(4L << 30, 1024).allowsTablePerGroup(1024)).isFalse();
    assertThat(new Budget(4L << 30, 4096).allowsTablePerGroup(1024)).isFalse();
    assertThat(new Budget(4L << 30, 4096).allowsTablePerGroup(64)).isTrue();
    assertThat(new Budget(4L << 30, 65_536).allowsTablePerGroup(1024)).isTrue();
  }
}
