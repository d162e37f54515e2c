package dev.semel.format.entry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.RowHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SealedBlocksTest {
  private final byte[] alone = entries(null);

  @Test
  void entriesAreTheSameWhoeverCompressesTheirBlocks() {
    assertThat(entries(Runnable::run)).isEqualTo(alone);
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      assertThat(entries(threads)).isEqualTo(alone);
    }
  }

  @Test
  void threadsThatAreHeldUpDelayNoEntryAndAreGivenFewBlocks() {
    List<Runnable> neverRun = new ArrayList<>();

    assertThat(entries(neverRun::add)).isEqualTo(alone);
    assertThat(neverRun).hasSize(SealedBlocks.MOST_WAITING);
  }

  /** Their blocks range from a few bytes to more than LZ takes. */
  private static byte[] entries(@Nullable Executor spareCore) {
    Random random = new Random(1);
    SealedBlocks sealed = new SealedBlocks();
    BlockWriter writer = new BlockWriter(new RowHash(1, -1));
    BlockCompressor compressor = BlockCompressor.withLz();
    ByteWriter tail = new ByteWriter();
    ByteWriter out = new ByteWriter();
    for (int block = 0; block < 200; block++) {
      tail.truncate(0);
      for (int rows = random.nextInt(1, 900); rows > 0; rows--) {
        byte[] value = ("{\"id\":\"" + random.nextLong() + "\"}").getBytes(UTF_8);
        writer.add(("key" + rows).getBytes(UTF_8), value);
        tail.raw(value, 0, block % 3 == 0 ? 0 : value.length);
      }
      sealed.add(writer, 8, tail, compressor, spareCore).varint(block);
      if (block % 5 == 4) {
        sealed.moveTo(out);
      }
    }
    return out.toArray();
  }
}
