package dev.semel.storage.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;
import dev.semel.storage.wal.FakeDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyMapTest {
  private final FakeDisk disk = new FakeDisk(Runnable::run);
  private final BlockFolder folder = new BlockFolder(disk);
  private RowHash hash = new RowHash(9, -1);

  @Test
  void aLookUpTriesJustTheFilesThatHaveItsKey() {
    List<IndexedFile> files = new ArrayList<>(List.of(fileOf(IntStream.of(0))));
    Bucket bucket = new Bucket(1, List.copyOf(files), null).mapped();
    while (files.size() < 200) {
      files.add(fileOf(IntStream.range(1, 200).filter(key -> files.size() % key == 0)));
      bucket = bucket.with(List.copyOf(files));
    }

    for (int key : IntStream.range(1, 300).toArray()) {
      assertThat(filesTriedFor(key, bucket).reversed())
          .isEqualTo(IntStream.range(1, 200).filter(at -> at % key == 0).boxed().toList());
    }
  }

  @Test
  void noFileIsRuledOutForAKeyThatItListsWhateverCollides() {
    // The hashes have only four marks, and the maps outgrow their slots several times.
    hash = new RowHash(9, ~0xFFFCL);
    Random random = new Random(1);
    int[][] keys = new int[500][];
    List<IndexedFile> files = new ArrayList<>();
    Bucket bucket = new Bucket(1, List.of(), List.of());
    for (int at = 0; at < keys.length; at++) {
      keys[at] = random.ints(5, 0, 2_000).distinct().toArray();
      files.add(fileOf(IntStream.of(keys[at])));
      bucket = bucket.with(List.copyOf(files));
    }

    for (int at = 0; at < keys.length; at++) {
      for (int key : keys[at]) {
        assertThat(filesTriedFor(key, bucket)).contains(at);
      }
    }
  }

  @Test
  void aLargeBucketGrowsWithoutReadingItsEarlierFiles() {
    List<IndexedFile> files = new ArrayList<>();
    while (files.size() < 10) {
      files.add(fileOf(IntStream.range(0, 90_000).map(key -> key * 10 + files.size())));
    }
    Bucket bucket = new Bucket(1, files.subList(0, 6), null).mapped();
    disk.failReads("0.blocks", Integer.MAX_VALUE);

    bucket = bucket.with(files);

    assertThat(filesTriedFor(770, bucket)).containsExactly(0);
    assertThat(filesTriedFor(779, bucket)).containsExactly(9);
    assertThat(bucket.mapBytes()).isLessThan(4_000_000);
  }

  @Test
  void aFileThatIsReplacedIsReadAgain() {
    IndexedFile last = fileOf(IntStream.of(2));
    Bucket bucket = new Bucket(1, List.of(fileOf(IntStream.of(1)), last), null).mapped();

    bucket = bucket.with(List.of(fileOf(IntStream.of(3)), last));

    assertThat(filesTriedFor(1, bucket)).isEmpty();
    assertThat(filesTriedFor(3, bucket)).containsExactly(0);
  }

  private List<Integer> filesTriedFor(int key, Bucket bucket) {
    long[] hashes = {ShortHash.of(hash.of(bytesOf(key)))};
    int last = bucket.lastThatMayName(hashes, bucket.files().size());
    return IntStream.iterate(last, at -> at >= 0, at -> bucket.lastThatMayName(hashes, at))
        .boxed()
        .toList();
  }

  private IndexedFile fileOf(IntStream keys) {
    BlockWriter block = new BlockWriter(hash);
    keys.forEach(key -> block.add(bytesOf(key), new byte[0]));
    FileAppender file = new FileAppender(folder, folder.create(1, hash), new OpenIndex());
    file.add(block.seal(1, 1, BlockCompressor.PLAIN));
    return file.seal();
  }

  private static byte[] bytesOf(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
