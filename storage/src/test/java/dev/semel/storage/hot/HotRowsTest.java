package dev.semel.storage.hot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.wal.FakeDisk;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotRowsTest {
  private static final int KEYS = 60;

  private final FakeDisk disk = new FakeDisk(Runnable::run);
  private final BlockFolder folder = new BlockFolder(disk);
  private final Map<Byte, String> ordered = new HashMap<>();
  private HotRows rows = HotRows.NONE;
  private int orderedWrites;

  /** With two bits of a tag, nearly every key is hidden by another. */
  @ParameterizedTest
  @CsvSource({"2, 800", "2, 20000", "37, 800", "37, 20000"})
  void everyKeyReadsAsItWasLastWritten(int tagBits, int logBytes) {
    rows = new HotRows(null, null, -1L << -tagBits);
    Random random = new Random(1);
    Map<Byte, String> model = new HashMap<>();
    for (int round = 0; round < 200; round++) {
      List<Change> changes =
          random.ints(9, 0, KEYS).distinct().mapToObj(key -> draw(key, random)).toList();
      write(changes, logBytes);
      changes.forEach(change -> apply(change, model));

      Map<Byte, String> snapshot = new HashMap<>(ordered);
      rows.files().rows(folder).forEach(change -> apply(change, snapshot));
      assertThat(snapshot).isEqualTo(model);
      for (byte key = 0; key < KEYS; key++) {
        byte[] found = rows.find(key(key), folder);
        assertThat(found == null ? ordered.get(key) : HexFormat.of().formatHex(found))
            .isEqualTo(model.get(key));
      }
    }
  }

  @Test
  void rowsThatAreOnlyRewrittenNeverReachTheOrderedStoreAndKeepTheLogShort() {
    for (int round = 0; round < 3_000; round++) {
      write(List.of(new Change(key(round % KEYS), new byte[24], Row.PERMANENT)), 40_000);
      assertThat(rows.files().rowLog().length()).isLessThan(3 * KEYS * 32);
    }
    assertThat(orderedWrites).isZero();
  }

  /** The rows that stay are the log's largest, so its average row understates them. */
  @ParameterizedTest
  @CsvSource({"0, true", "2, true", "5, false"})
  void deletionsShrinkTheLogOnAFullDiskIfTheRestHasRoomToBeCopied(int kept, boolean shrinks) {
    for (int key = 0; key < KEYS; key++) {
      write(List.of(new Change(key(key), new byte[key < kept ? 240 : 40], Row.PERMANENT)), 40_000);
    }
    int length = rows.files().rowLog().length();
    disk.setFreeBytes(length);
    write(
        IntStream.range(kept, KEYS)
            .mapToObj(it -> new Change(key(it), null, Row.PERMANENT))
            .toList(),
        40_000);
    write(List.of(), 40_000);

    long left = rows.files().all().stream().mapToLong(BlockFile::bytes).sum();
    assertThat(left < length).isEqualTo(shrinks);
    for (int key = 0; key < KEYS; key++) {
      assertThat(rows.find(key(key), folder)).isEqualTo(key < kept ? new byte[240] : null);
    }
  }

  @Test
  void aLookUpThatACheckpointOvertakesSurvivesANewKeyWithTheSameTag() {
    rows = new HotRows(null, null, 0);
    write(List.of(new Change(key(0), new byte[] {7}, Row.PERMANENT)), 20_000);
    HotRows overtaken = rows;
    for (int key = 1; key <= 2; key++) {
      write(List.of(new Change(key(key), new byte[1], Row.PERMANENT)), 20_000);
    }
    assertThat(overtaken.find(key(0), folder)).containsExactly(7);
  }

  private void write(List<Change> changes, int logBytes) {
    HotRows.Next next =
        rows.cleaned(folder, logBytes, 0.5, this::commit)
            .write(changes, List.of(), folder, logBytes, key -> ordered.containsKey(key[1]));
    commit(next.ordered());
    next.publish().run();
    rows = next.rows();
  }

  private void commit(List<Change> changes) {
    orderedWrites += changes.size();
    changes.forEach(change -> apply(change, ordered));
  }

  /** A tenth are deletions, and a tenth lie about the largest size that the log takes. */
  private static Change draw(int key, Random random) {
    byte[] value = new byte[random.nextInt(10) == 0 ? random.nextInt(246, 252) : random.nextInt(9)];
    random.nextBytes(value);
    return new Change(key(key), random.nextInt(10) == 0 ? null : value, Row.PERMANENT);
  }

  private static byte[] key(int number) {
    return new byte[] {Row.APPLICATION, (byte) number};
  }

  private static void apply(Change change, Map<Byte, String> to) {
    byte[] value = change.value();
    to.compute(change.key()[1], (_, _) -> value == null ? null : HexFormat.of().formatHex(value));
  }
}
