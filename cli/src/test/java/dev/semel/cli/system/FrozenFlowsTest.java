package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.backup.ConfiguredArchive;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * This version ends the flows that every release left open. {@code bin/freeze} adds a release's.
 * The worker needs Node.js, and the package that {@code npm test} in typescript/ builds.
 */
@Tag("external")
@Timeout(400)
class FrozenFlowsTest {
  private static final Path RELEASES = Path.of("src/test/frozen-flows");

  /** Where {@code bin/freeze} finds what this version writes. */
  private static final Path CANDIDATE = Path.of("target/frozen-flows.zip");

  private static final Path SDK = Path.of("../typescript");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static List<Path> releases() throws IOException {
    try (Stream<Path> files = Files.list(RELEASES)) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void whatAReleaseLeftOpenEndsRightly(Path release) throws Exception {
    try (FlowSpecimen specimen = open(release, SDK)) {
      specimen.checkFinishing();
    }
  }

  @Test
  void aWorkerOfThePreviousReleaseEndsItsFlows() throws Exception {
    Process build =
        new ProcessBuilder("../testing/previous-release", "--with-typescript")
            .redirectError(Redirect.INHERIT)
            .start();
    Path previous = Path.of(new String(build.getInputStream().readAllBytes(), UTF_8).strip());
    assertThat(build.waitFor()).isZero();
    String name = previous.getFileName().toString().replace("release-", "");

    try (FlowSpecimen specimen =
        open(RELEASES.resolve(name + ".zip"), previous.resolve("typescript"))) {
      specimen.checkFinishing();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aReleasesArchiveHasItsOpenFlows(Path release) throws Exception {
    try (FlowSpecimen specimen = open(release, SDK)) {
      FrozenArchiveTest.forgetAddresses(ConfiguredArchive.open(specimen.cluster.file()));
      specimen.checkRestoring();
    }
  }

  @Test
  void whatThisVersionLeavesOpenEndsRightly() throws Exception {
    Path written = folder.resolve("written");
    try (FlowSpecimen specimen = new FlowSpecimen(written, SDK)) {
      specimen.write();
    }
    FrozenDataTest.pack(written, CANDIDATE);

    whatAReleaseLeftOpenEndsRightly(CANDIDATE);
  }

  private FlowSpecimen open(Path release, Path sdk) throws IOException {
    Path opened = folder.resolve("opened");
    FrozenDataTest.unpack(release, opened);
    return new FlowSpecimen(opened, sdk);
  }
}
