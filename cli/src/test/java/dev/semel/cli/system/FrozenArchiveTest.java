package dev.semel.cli.system;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.cli.backup.ConfiguredArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * This version restores the archive of every release, and finishes a restore that the release
 * began. {@code bin/freeze} adds a release's.
 */
@Timeout(300)
class FrozenArchiveTest {
  private static final Path RELEASES = Path.of("src/test/frozen-archives");

  /** Where {@code bin/freeze} finds what this version writes. */
  private static final Path CANDIDATE = Path.of("target/frozen-archive");

  private static final String ARCHIVED = "archived.zip";
  private static final String UNRELEASED = "unreleased.zip";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static List<Path> releases() throws IOException {
    try (Stream<Path> folders = Files.list(RELEASES)) {
      return folders.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aReleasesArchiveRestoresWhole(Path release) throws Exception {
    FrozenDataTest.unpack(release.resolve(ARCHIVED), folder);

    try (Specimen specimen = specimenIn(folder)) {
      forgetAddresses(ConfiguredArchive.open(specimen.cluster.file()));
      specimen.restore();
      specimen.checkRestored();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aRestoreThatAReleaseBeganCanBeFinished(Path release) throws Exception {
    FrozenDataTest.unpack(release.resolve(UNRELEASED), folder);

    try (Specimen specimen = specimenIn(folder)) {
      specimen.reopen();
      // What was unpacked is a copy. Only this release logged no origin, and so adopts it.
      if (!release.endsWith("e93facdb")) {
        specimen.attachCopy();
      }
      specimen.checkRestored();
    }
  }

  @Test
  void whatThisVersionArchivesRestoresWhole() throws Exception {
    Path written = folder.resolve("written");
    Files.createDirectories(CANDIDATE);
    try (Specimen specimen = specimenIn(written)) {
      specimen.write();
    }
    FrozenDataTest.pack(written, CANDIDATE.resolve(ARCHIVED));
    Path restored = folder.resolve("restored");
    FrozenDataTest.unpack(CANDIDATE.resolve(ARCHIVED), restored);
    try (Specimen specimen = specimenIn(restored)) {
      forgetAddresses(ConfiguredArchive.open(specimen.cluster.file()));
      specimen.restore();
    }
    FrozenDataTest.pack(restored, CANDIDATE.resolve(UNRELEASED));

    aRestoreThatAReleaseBeganCanBeFinished(CANDIDATE);
  }

  private static Specimen specimenIn(Path folder) throws IOException {
    return new Specimen(folder, Specimen.NODES).withArchive();
  }

  /** A restore asks the old nodes, whose ports may belong to other programs by now. */
  static void forgetAddresses(Archive archive) throws IOException {
    ArchivedHistory history = archive.history(archive.histories().getFirst());
    HistoryManifest last = history.manifests().latest();
    Description was = last.description();
    history.publish(
        new Description(was.place(), was.groups(), was.destinations(), was.jars(), Map.of()),
        last.wallMillis());
  }
}
