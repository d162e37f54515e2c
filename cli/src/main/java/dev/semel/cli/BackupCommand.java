package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.backup.layout.Archive;
import dev.semel.cli.backup.ArchiveSummary;
import dev.semel.cli.backup.ArchiveVerification;
import dev.semel.cli.backup.ConfiguredArchive;
import dev.semel.cli.backup.DetachmentEnd;
import dev.semel.cli.backup.DetachmentLine;
import dev.semel.cli.terminal.Output;
import dev.semel.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that look after the archive. */
@Command(
    name = "backup",
    description = "Looks after the archive that [backup] names in the cluster file.")
public final class BackupCommand {
  private static final int KEY_BYTES = 32;

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Command(
      name = "import",
      description = {
        "Makes an archive at backup.url from the data folders of stopped nodes, and changes none of them.",
        "One whole node's folder is enough, but give all that you have. If it is interrupted, run it again."
      })
  void importFolders(@Mixin ImportCommand command) throws IOException {
    command.run(config.read(), output);
  }

  @Command(
      name = "status",
      description = {
        "Shows what each history in the archive can restore. It needs no running cluster.",
        "Exits with 0 if all are complete, 3 if one that no restore has sealed is incomplete, and 1 if one cannot be restored and no later one replaces it."
      })
  int status() throws IOException {
    ClusterFile file = config.read();
    return ArchiveSummary.print(
        ConfiguredArchive.open(file),
        Objects.requireNonNull(file.backup()).url(),
        file.detached(),
        output);
  }

  @Command(
      name = "verify",
      description = {
        "Reads the archive back, and names every damaged, missing or foreign object, and every gap.",
        "It changes nothing, so it can be stopped and run again at any time. Exits with 1 if it finds a fault."
      })
  int verify(
      @Option(
              names = "--latest",
              description = "Read only what a restore to the archive's end needs.")
          boolean onlyLatest)
      throws IOException {
    return ArchiveVerification.run(ConfiguredArchive.open(config.read()), onlyLatest, output);
  }

  @Command(
      name = "forget-standby",
      description = "Ends the warnings about a standby that you have stopped for good.")
  void forgetStandby() throws IOException {
    Archive archive = ConfiguredArchive.open(config.read());
    for (String history : archive.histories()) {
      archive.standby(history).forget();
    }
    output.result(
        Map.of(), "The standby is forgotten. A node of it that still follows shows again.");
  }

  @Command(
      name = "key",
      description = "Writes a new random key for backup.key to a file that does not exist yet.")
  int key(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new IllegalArgumentException(
          file + " exists, and an archive may need it; name another file");
    }
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, HexFormat.of().formatHex(key) + "\n", StandardOpenOption.SYNC);
    output.result(
        Map.of("file", file.toString()),
        """
        Wrote a new key to %s. Give it to every node, and keep a copy away from them.
        It is stored nowhere else, and without it the archive cannot be restored."""
            .formatted(file));
    return 0;
  }

  @Command(
      name = "detach",
      description = {
        "Lets effects go on without waiting for the archive, until `semel backup attach`.",
        "A restore from the archive may then repeat actions. If the archive cannot record that, the cluster file does."
      })
  int detach(
      @Option(
              names = "--noted",
              paramLabel = "NAME",
              description = "You have put this new `detached` line into the cluster file yourself.")
          @Nullable String noted)
      throws IOException {
    ClusterFile file = config.read();
    if (noted != null && !noted.equals(file.detached())) {
      throw new IllegalArgumentException(
          config.path() + " does not begin with " + new DetachmentLine(noted).text());
    }
    try (GroupRequests requests = new GroupRequests(file)) {
      String text = "Detached %d groups: their effects no longer wait for the archive.";
      GroupRequests.Round<Integer> round =
          noted == null ? ask(requests, "detach", "") : ask(requests, "detach-noted", noted);
      if (noted != null || round.failures().isEmpty()) {
        return report(round, text, "");
      }
      DetachmentLine line = DetachmentLine.newIn(requests.clusterStatus().map().cluster());
      try {
        line.writeTo(config.path());
      } catch (IOException e) {
        throw new IOException(
            "effects wait until the archive or the cluster file has recorded the detachment, and neither could (%s). Begin the file with the line %s, and run this again with --noted %s"
                .formatted(e, line.text(), line.name()),
            e);
      }
      return report(
          ask(requests, "detach-noted", line.name()),
          text,
          "\nThe archive could not record that, so "
              + config.path()
              + " now begins with\n  "
              + line.text()
              + "\nPut that line at the top of every copy of the file. Without it, a restore takes the archive for complete.");
    }
  }

  @Command(name = "attach", description = "Undoes `semel backup detach`.")
  int attach() throws IOException {
    ClusterFile file = config.read();
    try (GroupRequests requests = new GroupRequests(file)) {
      DetachmentEnd end = new DetachmentEnd(file, requests.clusterStatus().map());
      GroupRequests.Round<Integer> round = ask(requests, "attach", end.name());
      if (round.failures().isEmpty()) {
        end.note(round.answers().values().stream().map(it -> it.required("op").asLong()).toList());
      }
      return report(
          round,
          "The effects of %d groups wait for the archive again once it has caught up; see `semel status`.",
          "");
    }
  }

  private static GroupRequests.Round<Integer> ask(
      GroupRequests requests, String verb, String name) {
    GroupRequests.Round<Integer> round =
        requests.askEach(
            requests.groups(List.of()),
            group ->
                new GroupRequests.Request(
                    "POST", "/v1/groups/" + group + "/archive/" + verb, name.getBytes(UTF_8)));
    round.throwIfAllRefused();
    return round;
  }

  private int report(GroupRequests.Round<Integer> round, String format, String more) {
    output.result(
        Map.of("groups", round.answers().keySet(), "failures", round.failures()),
        format.formatted(round.answers().size()) + more + round.describeFailures("in groups"));
    return round.exitCode();
  }
}
