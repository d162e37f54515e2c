package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Erasure;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.storage.Model;
import dev.semel.storage.blocks.BlockStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values are random, so that no compression hides them from a search of the files. */
class StoreErasureTest {
  private static final byte[] SECRET = randomBytes(1, 16_000);
  private static final byte[] FAMILY = {2, 1, 'a', 1, 'x', 0};
  private static final byte[] PURGED_KEY = {2, 1, 'a', 1, 'x', 0, 'r'};
  private static final Change ERASURE = put(new Erasure(1, FAMILY).rowKey(), new byte[0]);

  @TempDir Path folder;
  private StoreFolder opened;
  private BlockStore store;
  private int op;

  @BeforeEach
  void open() throws Exception {
    opened = StoreFolder.open(folder, BlockStore.Settings.DEFAULT, /* tablePerGroup= */ false);
    store = opened.store();
  }

  @AfterEach
  void close() throws IOException {
    opened.close();
  }

  @Test
  void anErasureEndsThoughTheGroupHasCallsInFlight() throws Exception {
    write(0, List.of(), put(key(1), SECRET));
    write(0, List.of(), put(Row.transientKey(), new byte[10]), put(key(1), null), ERASURE);
    assertThat(filesHoldTheSecret()).isTrue();
    erase();

    assertThat(Erasure.oldestIn(store.rows(0), 1)).isEmpty();
    assertThat(filesHoldTheSecret()).isFalse();
  }

  @Test
  void aFileWhoseOtherBlocksTheCallsInFlightShareIsErasedToo() throws Exception {
    BlockWriter writer = new BlockWriter(RowHash.UNKEYED);
    writer.add(PURGED_KEY, SECRET);
    Block purged = writer.seal(1, 64, BlockCompressor.PLAIN);
    writer.add(key(2), randomBytes(2, 100_000));
    Block shared = writer.seal(1, 64, BlockCompressor.PLAIN);
    writer.add(PURGED_KEY, null);
    List<Block> blocks = List.of(purged, shared, writer.seal(1, 64, BlockCompressor.PLAIN));
    Change recent = put(Row.transientKey(), shared.bytes());
    var repeated = List.of(new GroupChanges.Repeat(shared, shared.payloadOffset()));
    store.write(
        0, Model.checkpoint(++op), new GroupChanges(List.of(recent, ERASURE), blocks, 0, repeated));
    store.flush();
    assertThat(store.groupBytes().get(0)).as("the block is shared").isLessThan(150_000);
    assertThat(filesHoldTheSecret()).isTrue();
    erase();

    assertThat(filesHoldTheSecret()).isFalse();
    assertThat(store.rows(0).get(Row.transientKey()).value()).isEqualTo(shared.bytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatHasLeftLeavesNothingInFilesThatItShared(boolean restarts) throws Exception {
    for (int group = 0; group < 3; group++) {
      store.write(
          group,
          Model.checkpoint(++op),
          new GroupChanges(List.of(put(key(1), randomBytes(group, SECRET.length))), List.of(), 0));
    }
    store.flush();
    assertThat(filesHoldTheSecret()).isTrue();
    store.drop(1);
    if (restarts) {
      close();
      open();
    }
    erase();

    assertThat(filesHoldTheSecret()).isFalse();
    assertThat(store.rows(2).get(key(1)).value()).isEqualTo(randomBytes(2, SECRET.length));
  }

  @Test
  void aDictionaryGoesEvenIfItsBlocksThenNeedSeveralFiles() throws Exception {
    byte[] value = randomBytes(2, 16_000);
    var compressor = new BlockCompressor((text(SECRET) + text(value)).getBytes(ISO_8859_1));
    BlockWriter writer = new BlockWriter(RowHash.UNKEYED);
    List<Block> blocks =
        IntStream.range(0, 1_200)
            .mapToObj(
                it -> {
                  writer.add(key(it), value);
                  return writer.seal(1, 64, compressor);
                })
            .toList();
    write(0, blocks, ERASURE);
    assertThat(store.bytesOnDisk()).isLessThan(10 << 20);
    assertThat(filesHoldTheSecret()).isTrue();
    erase();

    assertThat(filesHoldTheSecret()).isFalse();
    assertThat(store.groupBytes().get(0)).isGreaterThan(16 << 20);
    IntStream.range(0, 1_200)
        .forEach(it -> assertThat(store.rows(0).get(key(it)).value()).isEqualTo(value));
  }

  private void write(int group, List<Block> blocks, Change... changes) {
    store.write(group, Model.checkpoint(++op), new GroupChanges(List.of(changes), blocks, 0));
    store.flush();
  }

  private void erase() {
    for (int step = 0; step < 12; step++) {
      store.erase(1, 0);
    }
    store.flush();
  }

  /** Opening the store again deletes the files that it no longer needs. */
  private boolean filesHoldTheSecret() throws Exception {
    close();
    open();
    close();
    boolean found = false;
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        found |= text(Files.readAllBytes(file)).contains(text(SECRET).substring(100, 132));
      }
    }
    open();
    return found;
  }

  private static byte[] key(int number) {
    return new byte[] {Row.APPLICATION, 1, 'a', 2, (byte) (number >> 8), (byte) number, 0};
  }

  private static Change put(byte[] key, byte[] value) {
    return new Change(key, value, Row.PERMANENT);
  }

  private static byte[] randomBytes(int seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
