package dev.semel.storage.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.BucketPage;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.RowHash;
import dev.semel.storage.Model;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketScanTest {
  private static final int ROWS = 3000;

  /**
   * Each page is followed by more writes than it held. Rewrites of one key make files be repacked.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanEndsWithEveryRowThoughWritesOutrunIt(boolean rewrites) throws Exception {
    StoreRig rig = new StoreRig(rewrites ? 12 << 20 : 1 << 20, 1 << 20);
    write(rig, 1, 1_000, number -> "old" + number);
    Set<String> found = new HashSet<>();

    BucketPage page = new BucketPage(List.of(), BucketPage.FIRST, new byte[0]);
    for (int op = 2; page.bucket() != BucketPage.END; op += 2) {
      assertThat(op).isLessThan(100);
      page = rig.store.rows(0).expiringRows(page.bucket(), page.position(), _ -> true);
      page.rows().forEach(row -> found.add(new String(row.key(), UTF_8)));
      int round = op;
      if (!rewrites || op < 10) {
        write(rig, op, 1_000, number -> rewrites ? "hot" : round + "a" + number);
      }
      write(rig, op + 1, 1_000 + op, number -> round + "b" + number);
    }

    assertThat(found.stream().filter(key -> key.contains("old")).count()).isEqualTo(ROWS);
  }

  /** Each block rewrites rows of ten earlier ones, as an order's outcomes do its progress. */
  @Test
  void aScanReadsOnceForEachBlockAndLiveRowAndNotForEachOldVersion() throws Exception {
    StoreRig rig = new StoreRig(12 << 20, 1 << 20);
    write(rig, 1, 1_000, number -> "row" + (number / 100 * 20 + number % 100 * 7 % 20));
    long readsBefore = rig.disk.reads();

    int rows = 0;
    BucketPage page = new BucketPage(List.of(), BucketPage.FIRST, new byte[0]);
    while (page.bucket() != BucketPage.END) {
      page = rig.store.rows(0).expiringRows(page.bucket(), page.position(), _ -> true);
      rows += page.rows().size();
    }

    assertThat(rows).isEqualTo(ROWS / 5 + 1);
    assertThat(rig.disk.reads() - readsBefore).isLessThan((ROWS / 10 + rows) * 11L / 10);
  }

  private static void write(StoreRig rig, int op, long bucket, IntFunction<String> names) {
    Random random = new Random(op);
    BlockWriter writer = new BlockWriter(new RowHash(9, -1));
    List<Block> blocks = new ArrayList<>();
    byte[] value = new byte[1000];
    for (int number = 1; number <= ROWS; number++) {
      random.nextBytes(value);
      writer.add(("\2\1a\1kr" + names.apply(number)).getBytes(UTF_8), value);
      if (number % 10 == 0) {
        blocks.add(writer.seal(op, bucket, BlockCompressor.PLAIN));
      }
    }
    rig.store.write(0, Model.checkpoint(op), new GroupChanges(List.of(), blocks, 0));
  }
}
