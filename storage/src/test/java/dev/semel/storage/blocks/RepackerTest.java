package dev.semel.storage.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.RowHash;
import dev.semel.storage.Model;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RepackerTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int KEY_BYTES = 100_000;
  private static final int KEYS = 1_500;

  @Test
  void aFileWhoseKeysUnpackToMoreThanTheHeapIsRepacked() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                InSmallHeap.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
  }

  static final class InSmallHeap {
    static void main() throws Exception {
      List<Block> blocks = new ArrayList<>();
      BlockWriter writer = new BlockWriter(new RowHash(9, -1));
      for (int number = 0; number < KEYS; number++) {
        writer.add(key(number), new byte[1]);
        blocks.add(writer.seal(1, 1_000, BlockCompressor.PLAIN));
      }
      byte[] noise = new byte[20_000];
      for (int version = 0; version < FILE_BYTES / noise.length; version++) {
        new Random(version).nextBytes(noise);
        writer.add(key(0), noise);
        blocks.add(writer.seal(1, 1_000, BlockCompressor.PLAIN));
      }
      StoreRig rig = new StoreRig(FILE_BYTES, 1 << 20);
      rig.store.write(0, Model.checkpoint(1), new GroupChanges(List.of(), blocks, 0));
      rig.letSparesGo();

      assertThat(rig.store.bytesOnDisk()).isLessThan(FILE_BYTES / 2);
      assertThat(rig.store.rows(0).get(key(0)).value()).isEqualTo(noise);
      assertThat(rig.store.rows(0).get(key(KEYS - 1))).isNotNull();
    }

    private static byte[] key(int number) {
      return ("\2\1a\1kr" + number + "x".repeat(KEY_BYTES)).getBytes(UTF_8);
    }
  }
}
