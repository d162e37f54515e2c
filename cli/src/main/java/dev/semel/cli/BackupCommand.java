package dev.semel.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.verify.Verification;
import dev.semel.cli.backup.ArchiveSummary;
import dev.semel.cli.backup.ConfiguredArchive;
import dev.semel.cli.terminal.Output;
import dev.semel.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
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
        "Exits with 0 if all are complete, 3 if one that no restore has sealed is incomplete, and 1 if one cannot be restored."
      })
  int status() throws IOException {
    ClusterFile file = config.read();
    return ArchiveSummary.print(
        ConfiguredArchive.open(file), Objects.requireNonNull(file.backup()).url(), output);
  }

  @Command(
      name = "verify",
      description = {
        "Reads the archive back, and names every damaged, missing or foreign object.",
        "It changes nothing, so it can be stopped and run again at any time. Exits with 1 if it finds a fault."
      })
  int verify(
      @Option(
              names = "--latest",
              description = "Read only what a restore to the archive's end needs.")
          boolean onlyLatest)
      throws IOException {
    Archive archive = ConfiguredArchive.open(config.read());
    Set<String> faults = new LinkedHashSet<>();
    long checks = 0;
    for (String name : archive.histories()) {
      Verification verification =
          new Verification(
              archive.history(name),
              fault -> {
                if (faults.add(fault)) {
                  output.progress(fault);
                }
              });
      try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        timer.scheduleWithFixedDelay(
            () ->
                output.progress(
                    "history %s: %,d of %,d checks"
                        .formatted(name, verification.done(), verification.total())),
            2,
            2,
            SECONDS);
        verification.run(onlyLatest);
      }
      checks += verification.done();
    }
    output.result(
        Map.of("checks", checks, "faults", faults),
        faults.isEmpty()
            ? "The archive is sound: %,d checks passed.".formatted(checks)
            : "Faults found: %,d. A restore that needs one of those objects is refused."
                .formatted(faults.size()));
    return faults.isEmpty() ? 0 : 1;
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
        "A restore from the archive may then repeat actions."
      })
  int detach() throws IOException {
    return change(
        "detach",
        """
        Detached %d groups: their effects no longer wait for the archive.
        An archive that is out of reach learns that only when it returns. Until then it looks complete,
        so restore from it only with --incomplete.""");
  }

  @Command(name = "attach", description = "Undoes `semel backup detach`.")
  int attach() throws IOException {
    return change(
        "attach",
        "The effects of %d groups wait for the archive again once it has caught up; see `semel status`.");
  }

  private int change(String verb, String text) throws IOException {
    try (GroupRequests requests = new GroupRequests(config.read())) {
      GroupRequests.Round<Integer> round =
          requests.askEach(
              requests.groups(List.of()),
              group -> GroupRequests.Request.post("/v1/groups/" + group + "/archive/" + verb));
      round.throwIfAllRefused();
      output.result(
          Map.of("groups", round.answers().keySet(), "failures", round.failures()),
          text.formatted(round.answers().size()) + round.describeFailures("in groups"));
      return round.exitCode();
    }
  }
}
