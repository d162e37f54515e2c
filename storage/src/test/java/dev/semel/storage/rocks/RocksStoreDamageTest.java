package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.NewerFormat;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

@Timeout(300)
class RocksStoreDamageTest {
  @TempDir Path folder;
  private final Model model = new Model(5);
  private Path intact;
  private int copies;

  @BeforeEach
  void fill() throws Exception {
    intact = folder.resolve("intact");
    try (RocksStore store = RocksStore.open(intact)) {
      for (int i = 0; i < 3; i++) {
        model.writeNext(store, 0);
        store.flush();
      }
    }
  }

  @Test
  void aFlippedBitIsReportedAsDamageOrChangesNoAnswer() throws Exception {
    Random random = new Random(1);
    int reported = 0;
    for (Path file : vitalFiles()) {
      for (int i = 0; i < 12; i++) {
        Path data = copy();
        byte[] bytes = Files.readAllBytes(data.resolve(file));
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        Files.write(data.resolve(file), bytes);
        try (RocksStore store = RocksStore.open(data);
            StateStore.Snapshot snapshot = store.openSnapshot(0)) {
          model.check(store, 0);
          model.checkSnapshot(snapshot);
        } catch (DamagedDisk | CorruptStore damage) {
          reported++;
        }
      }
    }
    assertThat(reported).isGreaterThan(vitalFiles().size() * 6);
  }

  @Test
  void aMissingOrShortenedFileIsDamage() throws Exception {
    for (Path file : vitalFiles()) {
      Path missing = copy();
      Files.delete(missing.resolve(file));
      assertThatThrownBy(() -> RocksStore.open(missing), "%s", file)
          .isInstanceOf(DamagedDisk.class);

      Path cut = copy();
      byte[] bytes = Files.readAllBytes(cut.resolve(file));
      Files.write(cut.resolve(file), Arrays.copyOf(bytes, bytes.length * 3 / 4));
      assertThatThrownBy(() -> RocksStore.open(cut), "%s", file).isInstanceOf(DamagedDisk.class);
    }
  }

  @Test
  void damageIsToldByAnErrorsCodeAndNotByItsWords() {
    assertThat(RocksFailures.isDamage(ioError(Status.SubCode.Undefined, "Datei nicht gefunden")))
        .isTrue();
    assertThat(
            RocksFailures.isDamage(
                ioError(Status.SubCode.NoSpace, "/No such file or directory/1.sst")))
        .isFalse();
  }

  @Test
  void aFileThatCannotBeOpenedForAnotherReasonIsNoDamage() throws Exception {
    Path data = copy();
    Files.deleteIfExists(data.resolve("rocksdb/LOCK"));
    Files.createDirectory(data.resolve("rocksdb/LOCK"));

    assertThatThrownBy(() -> RocksStore.open(data)).isExactlyInstanceOf(IOException.class);
  }

  private static RocksDBException ioError(Status.SubCode subCode, String text) {
    return new RocksDBException(text, new Status(Status.Code.IOError, subCode, text));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rotInRowsThatNobodyReadsKeepsAStoreFromOpening(int file) throws Exception {
    Path data = folder.resolve("new");
    try (RocksStore store = RocksStore.open(data)) {
      fillAndRot(store, data, file);
    }
    assertThatThrownBy(() -> RocksStore.open(data)).isInstanceOf(DamagedDisk.class);
  }

  @Test
  @Timeout(60)
  void rotThatSetsInWhileTheStoreIsOpenIsFoundWithoutARead() throws Exception {
    Scrubber.Pace restless = new Scrubber.Pace(Duration.ZERO, Duration.ofMillis(1));
    try (RocksStore store =
        RocksStore.open(folder.resolve("new"), RocksStore.Memory.DEFAULT, restless)) {
      fillAndRot(store, folder.resolve("new"), 2);
      assertThatThrownBy(
              () -> {
                while (true) {
                  store.flush();
                  Thread.sleep(1);
                }
              })
          .isInstanceOf(CorruptStore.class);
    }
  }

  @Test
  void filesThatGoWhileAPassRunsAreNotDamage() throws Exception {
    Scrubber.Pace restless = new Scrubber.Pace(Duration.ZERO, Duration.ZERO);
    try (RocksStore store = RocksStore.open(intact, RocksStore.Memory.DEFAULT, restless)) {
      for (int i = 0; i < 100; i++) {
        model.writeNext(store, 0);
        store.flush();
      }
      model.check(store, 0);
    }
  }

  @Test
  void refusesANewerFormatAndLeavesItAlone() throws Exception {
    byte[] newer = ChecksummedFile.wrap(Manifest.VERSION + 1, out -> out.text("anything"));
    Files.write(intact.resolve(Manifest.NAME), newer);
    List<Path> files = vitalFiles();
    assertThatThrownBy(() -> RocksStore.open(intact))
        .isInstanceOf(NewerFormat.class)
        .hasMessageContaining("catalog has format version " + (Manifest.VERSION + 1));
    assertThat(vitalFiles()).isEqualTo(files);
  }

  @Test
  void decodesAnyManifestWithAValidChecksumOrCallsItDamaged() throws Exception {
    byte[] file = Files.readAllBytes(intact.resolve(Manifest.NAME));
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] body = Arrays.copyOfRange(file, 1, 2 + random.nextInt(file.length));
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      try {
        byte[] again =
            Manifest.decode(ChecksummedFile.wrap(1, out -> out.raw(body, 0, body.length))).encode();
        assertThat(Manifest.decode(again).encode()).isEqualTo(again);
      } catch (DamagedDisk damaged) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 19_999);
  }

  /** Writes three files of many blocks, and flips a bit in the middle of one. */
  private void fillAndRot(RocksStore store, Path data, int which) throws IOException {
    for (byte flush = 1; flush <= 3; flush++) {
      byte prefix = flush;
      List<Change> rows =
          IntStream.range(0, 100)
              .mapToObj(
                  i ->
                      new Change(
                          new byte[] {prefix, (byte) i},
                          new byte[4000],
                          Row.PERMANENT,
                          Change.NOTHING))
              .toList();
      store.write(0, Model.checkpoint(flush), rows, 0);
      store.flush();
    }
    try (Stream<Path> files = Files.list(data.resolve("rocksdb"));
        RandomAccessFile file =
            new RandomAccessFile(
                files.filter(this::isTable).sorted().toList().get(which).toFile(), "rw")) {
      file.seek(file.length() / 2);
      int was = file.read();
      file.seek(file.length() / 2);
      file.write(was ^ 1);
    }
  }

  private List<Path> vitalFiles() throws IOException {
    try (Stream<Path> files = Files.walk(intact)) {
      return files
          .filter(
              file -> isTable(file) || file.toString().matches(".*(catalog|CURRENT|MANIFEST-\\d+)"))
          .map(intact::relativize)
          .sorted()
          .toList();
    }
  }

  private boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  private Path copy() throws IOException {
    Path copy = folder.resolve("copy" + copies++);
    try (Stream<Path> files = Files.walk(intact)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(intact.relativize(file)));
      }
    }
    return copy;
  }
}
