package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills real processes that use the real store. */
@Timeout(300)
class StoreFolderCrashTest {
  private static final long SEED = 11;
  private static final BlockStore.Settings SMALL =
      new BlockStore.Settings(500, 1 << 20, 1 << 30, 0);

  @TempDir Path folder;
  private final Random random = new Random(SEED);

  @Test
  void aKilledProcessKeepsWhatItFlushed() throws Exception {
    killAgainAndAgain(Writer.class);
  }

  @Test
  void aKilledProcessKeepsASnapshotWholeOrNotAtAll() throws Exception {
    killAgainAndAgain(Installer.class);
  }

  @Test
  void aMigrationThatIsKilledAgainAndAgainLosesNothing() throws Exception {
    List<Model> models = IntStream.range(0, 40).mapToObj(i -> Model.at(i, 5 + i % 9)).toList();
    Path data = folder.resolve("data");
    OldLayout.write(data, models);

    // Each process gets further, as its files show. The last may be killed after its commit.
    for (String reached : List.of("permanent", "blocks/0.blocks", "blocks/30.blocks", "")) {
      Process process = start(Opener.class, data);
      try {
        while (process.isAlive() && !hasReached(data, reached)) {
          LockSupport.parkNanos(200_000);
        }
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertThat(StoreFolder.checkpointsIn(data)).hasSize(models.size());
    }

    try (StoreFolder opened = StoreFolder.open(data, SMALL)) {
      IntStream.range(0, models.size()).forEach(i -> models.get(i).check(opened.store(), i));
    }
    assertThat(data.toFile().list()).containsExactlyInAnyOrder("catalog", "blocks", "permanent");
  }

  private static boolean hasReached(Path data, String file) throws Exception {
    return file.isEmpty()
        ? Files.readAllBytes(data.resolve("catalog"))[0] == StoreFolder.VERSION
        : Files.exists(data.resolve(file));
  }

  private void killAgainAndAgain(Class<?> program) throws Exception {
    Path data = folder.resolve("data");
    for (int life = 0; life < 8; life++) {
      Process writer = start(program, data);
      long flushed = 0;
      try (BufferedReader ops = writer.inputReader(UTF_8)) {
        for (int lines = random.nextInt(1, 12); lines > 0; lines--) {
          flushed = Long.parseLong(ops.readLine());
        }
        LockSupport.parkNanos(random.nextInt(20_000_000));
      } finally {
        writer.destroyForcibly().waitFor();
      }
      try (StoreFolder opened = StoreFolder.open(data, SMALL)) {
        Model model = Model.asIn(opened.store(), 0, SEED);
        assertThat(model.op()).isGreaterThanOrEqualTo(flushed);
        model.check(opened.store(), 0);
      }
    }
    assertThat(folder.toFile().list()).as("no temporary file").isSubsetOf("data", "data-source");
  }

  private Process start(Class<?> program, Path data) throws Exception {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + folder,
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            data.toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Writes and flushes for ever, and prints each op once it is flushed. */
  static final class Writer {
    private Writer() {}

    static void main(String[] args) throws Exception {
      StateStore store = StoreFolder.open(Path.of(args[0]), SMALL).store();
      Model model = Model.asIn(store, 0, SEED);
      while (!System.out.checkError()) {
        model.write(store, 0, 1);
        model.write(store, 0, 2);
        store.flush();
        System.out.println(model.op());
      }
    }
  }

  /** Installs ever later snapshots, and prints the op of each. */
  static final class Installer {
    private Installer() {}

    static void main(String[] args) throws Exception {
      StateStore store = StoreFolder.open(Path.of(args[0]), SMALL).store();
      StateStore source = StoreFolder.open(Path.of(args[0] + "-source"), SMALL).store();
      Model model = Model.asIn(source, 0, SEED);
      while (!System.out.checkError()) {
        model.write(source, 0, 2);
        Model.copy(source, store, 0);
        System.out.println(model.op());
      }
    }
  }

  /** Opens a store, and so migrates it. */
  static final class Opener {
    private Opener() {}

    static void main(String[] args) throws Exception {
      StoreFolder.open(Path.of(args[0]), SMALL).close();
    }
  }
}
