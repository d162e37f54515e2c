package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.StateStore;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RocksStoreCrashTest {
  private static final long SEED = 11;
  private static final long OP = 9;

  @TempDir Path folder;

  @Test
  void aFlushThatDiesAfterAnyOfItsStepsCountsWholeOrNotAtAll() throws Exception {
    int files = flushPartly(folder.resolve("staged only"), false, 0);
    assertThat(files).isGreaterThan(2);
    check(folder.resolve("staged only"), OP - 1);
    for (int ingested = 0; ingested <= files; ingested++) {
      Path each = folder.resolve("ingested " + ingested);
      flushPartly(each, true, ingested);
      check(each, OP);
    }
  }

  @Test
  void aKilledProcessKeepsWhatItFlushed() throws Exception {
    killAgainAndAgain(Writer.class);
  }

  @Test
  void aKilledProcessKeepsASnapshotWholeOrNotAtAll() throws Exception {
    killAgainAndAgain(Installer.class);
  }

  private void killAgainAndAgain(Class<?> program) throws Exception {
    Random random = new Random(SEED);
    Path data = folder.resolve("data");
    for (int life = 0; life < 8; life++) {
      Process writer =
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "--enable-native-access=ALL-UNNAMED",
                  "-Djava.io.tmpdir=" + folder,
                  "-cp",
                  System.getProperty("java.class.path"),
                  program.getName(),
                  data.toString())
              .redirectErrorStream(true)
              .start();
      long flushed = 0;
      try (BufferedReader ops = writer.inputReader(UTF_8)) {
        for (int lines = random.nextInt(1, 12); lines > 0; lines--) {
          flushed = Long.parseLong(ops.readLine());
        }
        LockSupport.parkNanos(random.nextInt(20_000_000));
      } finally {
        writer.destroyForcibly().waitFor();
      }
      try (RocksStore store = RocksStore.open(data)) {
        long op = store.checkpoints().get(0).op();
        assertThat(op).isGreaterThanOrEqualTo(flushed);
        Model.at(SEED, op).check(store, 0);
      }
    }
    assertThat(folder.toFile().list()).as("no temporary file is left").containsExactly("data");
  }

  /** Writes and flushes for ever, and prints each op once it is flushed. */
  static final class Writer {
    private Writer() {}

    static void main(String[] args) throws Exception {
      RocksStore store = RocksStore.open(Path.of(args[0]));
      Model model =
          Model.at(SEED, store.checkpoints().isEmpty() ? 0 : store.checkpoints().get(0).op());
      while (!System.out.checkError()) {
        model.writeNext(store, 0);
        store.flush();
        System.out.println(model.op());
      }
    }
  }

  /** Installs ever later snapshots, and prints the op of each. */
  static final class Installer {
    private Installer() {}

    static void main(String[] args) throws Exception {
      RocksStore store = RocksStore.open(Path.of(args[0]));
      long op = store.checkpoints().isEmpty() ? 0 : store.checkpoints().get(0).op();
      while (!System.out.checkError()) {
        StateStore.Install install = store.beginInstall(0);
        install.add(Model.at(SEED, ++op).rows());
        install.commit(Model.checkpoint(op));
        System.out.println(op);
      }
    }
  }

  /**
   * Leaves a folder as a process would that died in the flush of {@link #OP}, and returns how many
   * files it staged. Those that it ingested stay staged too, as if their removal had been lost.
   */
  private static int flushPartly(Path data, boolean committed, int ingested) throws Exception {
    Model model = new Model(SEED);
    try (RocksStore store = RocksStore.open(data)) {
      while (model.op() < OP - 1) {
        model.writeNext(store, 0);
      }
      store.flush();
    }
    Manifest before = Manifest.read(data);
    GroupState state =
        before.groups().get(0).plus(new Memtable(model.advance()), OP).at(Model.checkpoint(OP));
    try (Database database = Database.open(data.resolve("rocksdb"), false)) {
      new Staging(data.resolve("staged"), database).stage(2, List.of(state));
      if (committed) {
        new Manifest(2, before.nextGeneration(), Map.of(0, state)).write(data);
      }
      List<Path> files = staged(data);
      for (Path file : files.subList(0, ingested)) {
        long bucket = Long.parseLong(file.getFileName().toString().substring("2-".length()));
        database
            .findOrCreate(bucket)
            .ingest(Files.copy(file, data.resolve("copy")), database.tuning());
      }
      return files.size();
    }
  }

  private static void check(Path data, long op) throws Exception {
    try (RocksStore store = RocksStore.open(data)) {
      Model model = Model.at(SEED, op);
      model.check(store, 0);
      assertThat(staged(data)).isEmpty();
      model.writeNext(store, 0);
      store.flush();
      model.check(store, 0);
    }
  }

  private static List<Path> staged(Path data) throws Exception {
    try (Stream<Path> files = Files.list(data.resolve("staged"))) {
      return files.sorted().toList().reversed();
    }
  }
}
