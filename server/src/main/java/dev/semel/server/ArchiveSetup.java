package dev.semel.server;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.host.port.ArchivePorts;
import dev.semel.primary.port.Destination;
import dev.semel.server.config.BackupSettings;
import dev.semel.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the cluster file's {@code [backup]} into what a host needs. */
final class ArchiveSetup {
  /** A restore replays about this much of each group's log at most, unless its rows are larger. */
  private static final long CHECKPOINT_BYTES = 128 << 20;

  private ArchiveSetup() {}

  /** Null if the file names no archive. */
  static @Nullable ArchivePorts portsFor(ClusterFile file, List<Destination> declared) {
    BackupSettings backup = file.backup();
    return backup == null
        ? null
        : new ArchivePorts(
            backup.open(),
            backup.url(),
            backup.effectsWait(),
            backup.retention(),
            CHECKPOINT_BYTES,
            (history, groups) ->
                new HistoryManifest.Description(
                    backup.url(), groups, addresses(declared), jars(file, history)),
            Executors.newFixedThreadPool(
                ArchivePorts.WORKERS, Thread.ofPlatform().name("archive-", 1).daemon().factory()));
  }

  private static Map<String, String> addresses(List<Destination> declared) {
    return declared.stream()
        .collect(Collectors.toMap(Destination::name, it -> String.join(" ", it.addresses())));
  }

  private static Map<String, String> jars(ClusterFile file, ArchivedHistory history)
      throws IOException {
    Map<String, String> digests = new TreeMap<>();
    for (Path jar : file.applications()) {
      if (Files.isRegularFile(jar)) {
        digests.put(jar.getFileName().toString(), history.putJar(Files.readAllBytes(jar)));
      }
    }
    return digests;
  }
}
