package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Model;
import dev.semel.storage.NewerFormat;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.blocks.FlushRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
class StoreFolderDamageTest {
  private static final BlockStore.Settings THOROUGH =
      new BlockStore.Settings(500, 1 << 20, 1 << 30, 0);

  /** Checks nothing at boot, and then all the time. */
  private static final BlockStore.Settings RESTLESS = new BlockStore.Settings(500, 1 << 20, 0, 0);

  private static final String VITAL = ".*(catalog|checkpoints|\\.blocks|CURRENT|MANIFEST-\\d+)";

  @TempDir Path folder;
  private final Model model = new Model(5);
  private Path intact;
  private int copies;

  @BeforeEach
  void fill() throws Exception {
    intact = folder.resolve("intact");
    for (int i = 0; i < 3; i++) {
      try (StoreFolder opened = open(intact)) {
        model.write(opened.store(), 0, 1);
        opened.store().flush();
      }
    }
    open(intact).close(); // A boot deletes the files that no checkpoint needs.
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
        try (StoreFolder opened = open(data);
            StoreFolder other = open(folder.resolve("other" + copies))) {
          model.check(opened.store(), 0);
          Model.copy(opened.store(), other.store(), 0);
          model.check(other.store(), 0);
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
      assertThatThrownBy(() -> open(missing), "%s", file).isInstanceOf(DamagedDisk.class);

      Path cut = copyCutShort(file, Files.size(intact.resolve(file)) * 3 / 4);
      assertThatThrownBy(() -> open(cut), "%s", file).isInstanceOf(DamagedDisk.class);
    }
  }

  /** RocksDB takes a manifest without its end for a crash, and forgets its last tables. */
  @Test
  void aManifestThatIsCutAnywhereIsDamageOrChangesNoAnswer() throws Exception {
    Path manifest = vitalFiles().stream().filter(this::isManifest).findFirst().orElseThrow();
    int reported = 0;
    for (long length = Files.size(intact.resolve(manifest)); length > 0; length -= 11) {
      try (StoreFolder opened = open(copyCutShort(manifest, length))) {
        model.check(opened.store(), 0);
      } catch (DamagedDisk damage) {
        reported++;
      }
    }
    assertThat(reported).isPositive();
  }

  @Test
  void aBackupThatIsCopiedOverALaterStoreOpensAsItWas() throws Exception {
    Path backup = copy();
    for (int boot = 0; boot < 2; boot++) {
      try (StoreFolder opened = open(intact)) {
        Model.asIn(opened.store(), 0, 5).write(opened.store(), 0, 20);
        opened.store().flush();
      }
    }

    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(intact.resolve(backup.relativize(file)), Files.readAllBytes(file));
      }
    }

    try (StoreFolder opened = open(intact)) {
      model.check(opened.store(), 0);
    }
  }

  @Test
  void damageIsToldByAnErrorsCodeAndNotByItsWords() {
    assertThat(RocksFailures.translate(ioError(Status.SubCode.Undefined, "Datei nicht gefunden")))
        .isInstanceOf(CorruptStore.class);
    assertThat(
            RocksFailures.translate(
                ioError(Status.SubCode.NoSpace, "/No such file or directory/1.sst")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aFileThatCannotBeOpenedForAnotherReasonIsNoDamage() throws Exception {
    Path data = copy();
    Files.deleteIfExists(data.resolve("permanent/LOCK"));
    Files.createDirectory(data.resolve("permanent/LOCK"));

    assertThatThrownBy(() -> open(data)).isExactlyInstanceOf(IOException.class);
  }

  private static RocksDBException ioError(Status.SubCode subCode, String text) {
    return new RocksDBException(text, new Status(Status.Code.IOError, subCode, text));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rotInPermanentRowsThatNobodyReadsKeepsAStoreFromOpening(int file) throws Exception {
    Path data = withLargeTables();
    rot(data, file);

    assertThatThrownBy(() -> open(data)).isInstanceOf(DamagedDisk.class);
  }

  @Test
  @Timeout(60)
  void rotThatSetsInWhileTheStoreIsOpenIsFoundWithoutARead() throws Exception {
    Path data = withLargeTables();
    try (StoreFolder opened = StoreFolder.open(data, RESTLESS)) {
      rot(data, 2);
      assertThatThrownBy(
              () -> {
                while (true) {
                  opened.store().flush();
                  Thread.sleep(10);
                }
              })
          .isInstanceOf(CorruptStore.class);
    }
  }

  @Test
  void filesThatGoWhileAPassRunsAreNotDamage() throws Exception {
    try (StoreFolder opened = StoreFolder.open(intact, RESTLESS)) {
      for (int i = 0; i < 100; i++) {
        model.write(opened.store(), 0, 1);
        opened.store().flush();
      }
      model.check(opened.store(), 0);
    }
  }

  @Test
  void refusesANewerFormatAndLeavesItAlone() throws Exception {
    byte[] newer = ChecksummedFile.wrap(StoreFolder.VERSION + 1, out -> out.text("anything"));
    Files.write(intact.resolve(StoreFolder.CATALOG), newer);
    List<Path> files = vitalFiles();
    assertThatThrownBy(() -> open(intact))
        .isInstanceOf(NewerFormat.class)
        .hasMessageContaining("catalog has format version " + (StoreFolder.VERSION + 1));
    assertThat(vitalFiles()).isEqualTo(files);
  }

  @Test
  void decodesAnyFlushRecordWithAValidChecksumOrCallsItDamaged() throws Exception {
    byte[] file = Files.readAllBytes(intact.resolve(StoreFolder.BLOCKS).resolve(FlushRecord.NAME));
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] body = Arrays.copyOfRange(file, 1, 2 + random.nextInt(file.length));
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      try {
        byte[] again =
            FlushRecord.decode(ChecksummedFile.wrap(1, out -> out.raw(body, 0, body.length)))
                .encode();
        assertThat(FlushRecord.decode(again).encode()).isEqualTo(again);
      } catch (DamagedDisk damaged) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 19_999);
  }

  @Test
  void anOldStoreThatHasLostItsLastFlushIsNotMigrated() throws Exception {
    Path data = folder.resolve("old");
    OldLayout.write(data, List.of(model));
    Files.delete(data.resolve("staged/7-0"));

    assertThatThrownBy(() -> open(data)).isInstanceOf(DamagedDisk.class);
  }

  private static StoreFolder open(Path data) throws DamagedDisk, IOException {
    return StoreFolder.open(data, THOROUGH);
  }

  /** A store with three tables of many blocks. */
  private Path withLargeTables() throws Exception {
    Path data = folder.resolve("large");
    for (byte op = 1; op <= 3; op++) {
      byte prefix = op;
      List<Change> rows =
          IntStream.range(0, 100)
              .mapToObj(i -> new byte[] {prefix, (byte) i})
              .map(key -> new Change(key, new byte[4000], Row.PERMANENT))
              .toList();
      try (StoreFolder opened = open(data)) {
        opened.store().write(0, Model.checkpoint(op), new GroupChanges(rows, List.of(), 0));
        opened.store().flush();
      }
    }
    return data;
  }

  /** Flips a bit in the middle of one table. */
  private void rot(Path data, int which) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("permanent"));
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
          .filter(file -> isTable(file) || file.toString().matches(VITAL))
          .map(intact::relativize)
          .sorted()
          .toList();
    }
  }

  private boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  private boolean isManifest(Path file) {
    return file.toString().contains("MANIFEST");
  }

  private Path copyCutShort(Path file, long length) throws IOException {
    Path cut = copy();
    Files.write(
        cut.resolve(file), Arrays.copyOf(Files.readAllBytes(cut.resolve(file)), (int) length));
    return cut;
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
