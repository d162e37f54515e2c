package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.read.HistoryReader;
import dev.semel.base.Digests;
import dev.semel.cli.system.FrozenDataTest;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.Inspection;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Imports the frozen folders of releases. {@code FrozenDataTest} goes on to restore them. */
class ImportTest {
  private static final Path LATEST = Path.of("src/test/frozen/2521bc68.zip");

  @TempDir Path folder;
  private Path data;
  private Path config;
  private Path scratch;

  @BeforeEach
  void writeClusterFile() throws IOException {
    data = folder.resolve("last night's copies");
    scratch = Files.createDirectory(folder.resolve("scratch"));
    config =
        Files.writeString(
            folder.resolve("cluster.toml"),
            """
            nodes = [{ id = 1, http = "127.0.0.1:1", peer = "127.0.0.1:2" }]
            backup = { url = "archive", key = "a key of at least thirty-two characters" }
            """);
  }

  @ParameterizedTest
  @MethodSource("dev.semel.cli.system.FrozenDataTest#releases")
  void theArchiveReachesTheNewestLogAndTheFoldersStayAsTheyWere(Path release) throws Exception {
    FrozenDataTest.unpack(release, data);
    List<String> before = contentsOf(data);

    run(data).succeeded();

    assertThat(contentsOf(data)).isEqualTo(before);
    assertThat(scratch).isEmptyDirectory();
    assertArchiveIsWholeAndIncomplete();
  }

  @Test
  void oneFolderIsEnoughButMayLackTheLastCommands() throws Exception {
    FrozenDataTest.unpack(LATEST, data);

    Run run = run(data.resolve("node-2"), data.resolve("node-1/../node-2/")).succeeded();

    assertThat(run.out()).contains("fewer than a majority", "held: kept");
    assertThat(run.err()).contains("Archived 2 of 2 groups");
  }

  @Test
  void anInterruptedImportRestoresNothingUntilItIsRunAgain() throws Exception {
    FrozenDataTest.unpack(LATEST, data);
    run(data).succeeded();
    Path history = folder.resolve("archive/histories").resolve(archive().histories().getFirst());
    for (String lastWritten : List.of("manifests", "groups/1/checkpoints")) {
      Folders.delete(history.resolve(lastWritten));
    }
    assertThatThrownBy(() -> new HistoryReader(history())).hasMessageContaining("has not finished");

    run(data).succeeded();
    List<String> finished = contentsOf(history);
    run(data).succeeded();

    assertArchiveIsWholeAndIncomplete();
    assertThat(contentsOf(history)).isEqualTo(finished);
  }

  @Test
  void neitherOtherFoldersNorTheClusterItselfAddToAnImport() throws Exception {
    FrozenDataTest.unpack(Path.of("src/test/upgrade/recovered-2521bc68.zip"), data);
    run(data.resolve("node-3")).succeeded();

    assertThat(run(data.resolve("node-1")).exitedWith(2).err()).contains("an empty place");
    assertThatThrownBy(() -> new StreamWriter(history(), 1)).hasMessageContaining("has an import");
  }

  @Test
  void twoHistoriesNeedAChoice() throws Exception {
    FrozenDataTest.unpack(Path.of("src/test/upgrade/recovered-2521bc68.zip"), data);
    Path one = data.resolve("node-1");
    Path three = data.resolve("node-3");

    for (Run run : List.of(run(data), run(data, "--keep", one, "--keep", three))) {
      assertThat(run.exitedWith(2).err())
          .contains(
              "--keep %s --keep %s\n  --keep %s".formatted(one, data.resolve("node-2"), three));
    }
    assertThat(folder.resolve("archive")).doesNotExist();

    assertThat(run(data, "--keep", three).succeeded().out())
        .containsPattern("node-1 .*dropped: another history");
  }

  @Test
  void foldersOfTwoClustersAreRefused() throws Exception {
    FrozenDataTest.unpack(LATEST, data);
    FrozenDataTest.unpack(Path.of("src/test/frozen/1.0.0.zip"), folder.resolve("other"));

    assertThat(run(data, folder.resolve("other")).exitedWith(2).err())
        .contains("different clusters", "other/node-1");
  }

  @Test
  void aFolderThatIsDamagedOrEmptyOrNoneIsNamed() throws Exception {
    FrozenDataTest.unpack(LATEST, data);
    Files.delete(data.resolve("node-2/current/log/log.index"));
    Folders.delete(data.resolve("node-3/current"));
    Folders.delete(data.resolve("node-1/current/store/permanent"));

    assertThat(run(data).exitedWith(1).err()).contains("node-2 is damaged", "leave it out");
    assertThat(run(data.resolve("node-3")).exitedWith(2).err())
        .contains("no folder holds groups [0, 1]");
    assertThat(run(data.resolve("node-9")).exitedWith(2).err())
        .contains("not a node's data folder");
    assertThat(run(data.resolve("node-1")).exitedWith(1).err()).contains("node-1 is damaged");
    assertThat(history().manifests().last()).isZero();
  }

  private void assertArchiveIsWholeAndIncomplete() throws IOException {
    long[] ends = new long[2];
    try (Stream<Path> nodes = Files.list(data)) {
      for (Path node : nodes.filter(DataFolder::isAt).toList()) {
        try (DataFolder opened = DataFolder.openExisting(node)) {
          Inspection.of(opened)
              .replicas()
              .forEach(it -> ends[it.group()] = Math.max(ends[it.group()], it.op()));
        }
      }
    }
    HistoryReader reader = new HistoryReader(history());
    long[] starts = {reader.end(0).latest().op(), reader.end(1).latest().op()};

    assertThat(reader.replayAvailable(starts, ends, _ -> {})).isEqualTo(ends);
    for (int group = 0; group < ends.length; group++) {
      assertThat(reader.end(group).op()).isEqualTo(ends[group]);
      assertThat(reader.end(group).complete()).isFalse();
    }
  }

  private Archive archive() throws IOException {
    return ClusterFile.read(config).backup().open();
  }

  private ArchivedHistory history() throws IOException {
    return archive().history(archive().histories().getFirst());
  }

  private Run run(Object... arguments) {
    return Run.of(
        Stream.concat(
                Stream.of("backup", "import", "--config", config, "--scratch", scratch),
                Stream.of(arguments))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  private static List<String> contentsOf(Path top) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> tree = Files.walk(top)) {
      for (Path path : tree.sorted().toList()) {
        byte[] bytes = Files.isDirectory(path) ? new byte[0] : Files.readAllBytes(path);
        contents.add(
            path
                + " "
                + Files.getLastModifiedTime(path)
                + " "
                + HexFormat.of().formatHex(Digests.sha256().digest(bytes)));
      }
    }
    return contents;
  }
}
