package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.disk.DurablePosition;
import dev.semel.processes.JavaProcess;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.FolderFingerprint;
import dev.semel.server.data.Inspection;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** This version opens the files of every release. {@code bin/freeze} adds a release's. */
@Timeout(300)
public class FrozenDataTest {
  private static final Path RELEASES = Path.of("src/test/frozen");

  /** Where {@code bin/freeze} finds what this version writes. */
  private static final Path CANDIDATE = Path.of("target/frozen.zip");

  private static final Pattern LEFT_OUT =
      Pattern.compile("/(cluster\\.toml|node-[0-9]+\\.log|LOG|stamp|ballast)$");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static List<Path> releases() throws IOException {
    try (Stream<Path> files = Files.list(RELEASES)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void whatAReleaseWroteOpensWhole(Path release) throws Exception {
    unpack(release, folder);
    List<Path> nodes = nodeFolders();
    for (Path node : nodes) {
      try (DataFolder data = DataFolder.openExisting(node)) {
        assertThat(Inspection.of(data).replicas())
            .as("replicas with something in the store, and more in the log")
            .allMatch(replica -> replica.checkpoint() > 0)
            .anyMatch(replica -> replica.op() > replica.checkpoint());
      }
    }
    try (Specimen specimen = new Specimen(folder, nodes.size())) {
      specimen.checkEverything();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void whatAReleaseWroteCanBeImportedAndRestored(Path release) throws Exception {
    unpack(release, folder);

    try (Specimen specimen = new Specimen(folder, nodeFolders().size())) {
      specimen.withArchive().checkImported();
    }
  }

  @Test
  void whatThisVersionWritesOpensWhole() throws Exception {
    Path written = folder.resolve("written");
    try (Specimen specimen = new Specimen(written, Specimen.NODES)) {
      specimen.write();
    }
    pack(written, CANDIDATE);

    Path reopened = folder.resolve("reopened");
    unpack(CANDIDATE, reopened);
    try (Specimen specimen = new Specimen(reopened, Specimen.NODES)) {
      specimen.checkEverything();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster-map", "current/log/log.index", "current/store/catalog"})
  void aNewerFormatStopsTheNodeAndIsLeftInPlace(String name) throws Exception {
    unpack(releases().getLast(), folder);
    Path file = folder.resolve("node-1").resolve(name);
    byte[] newer = ChecksummedFile.wrap(99, out -> out.text("from the future"));
    Files.write(file, newer);

    try (Specimen specimen = new Specimen(folder, nodeFolders().size())) {
      JavaProcess node = specimen.cluster.start(1);

      assertThat(node.process().waitFor()).isEqualTo(1);
      assertThat(node.output())
          .contains(file.getFileName() + " has format version 99", "the newer release")
          .doesNotContain("\tat ");
      assertThat(file).hasBinaryContent(newer);
    }
  }

  private List<Path> nodeFolders() throws IOException {
    try (Stream<Path> parts = Files.list(folder)) {
      return parts.filter(part -> part.getFileName().toString().matches("node-[0-9]+")).toList();
    }
  }

  static void pack(Path from, Path archive) throws IOException {
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      copy(from, zip.getPath("/"));
    }
  }

  /** Gives each node the stamp that its release had left beside these very files. */
  public static void unpack(Path archive, Path to) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copy(zip.getPath("/"), to);
    }
    try (Stream<Path> tree = Files.walk(to)) {
      for (Path log : tree.filter(it -> it.endsWith("current/log")).toList()) {
        if (!StoreFolder.isOfFirstRelease(log.resolveSibling("store"))) {
          FolderFingerprint.renew(log, DurablePosition.NONE);
        }
      }
    }
  }

  /**
   * Leaves out the cluster file, the nodes' output, the ballast and RocksDB's diary, which are no
   * part of the format, and the stamp. That would show the files to be a copy, and this test is
   * about nodes that are upgraded on their own files.
   */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path source : tree.filter(path -> !LEFT_OUT.matcher(path.toString()).find()).toList()) {
        Path target = to.resolve(from.relativize(source).toString());
        if (Files.isDirectory(source)) {
          Files.createDirectories(target);
        } else {
          Files.copy(source, target);
        }
      }
    }
  }
}
