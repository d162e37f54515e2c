package dev.semel.server;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.format.Deployment;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.primary.port.Destination;
import dev.semel.server.config.BackupSettings;
import dev.semel.server.deploy.JarFiles;
import dev.semel.server.deploy.RunningJars;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the cluster file's {@code [backup]} into what a host needs. */
final class ArchiveSetup {
  /** A restore replays about this much of each group's log at most, unless its rows are larger. */
  private static final long CHECKPOINT_BYTES = 128 << 20;

  private ArchiveSetup() {}

  /** Null if the file names no archive. */
  static @Nullable ArchivePorts portsFor(
      NodeOptions options, Ports ports, List<Destination> declared) {
    BackupSettings backup = options.file().backup();
    if (backup == null) {
      return null;
    }
    Archive archive = backup.open(ports::archive);
    return new ArchivePorts(
        archive,
        backup.url(),
        backup.effectsWait(),
        backup.retention(),
        CHECKPOINT_BYTES,
        new NodeDescriber(archive, backup.url(), options, declared),
        history -> Planner.ancestorsOf(history, archive),
        history -> Planner.loansOf(history, archive),
        Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 1).daemon().factory()));
  }

  /**
   * Publishes a manifest with this node's jars. A deployment waits for that wherever effects would.
   * An archive that is known to fail is not asked, since one that hangs outlasts the caller.
   */
  static void storeJars(
      Deployment next,
      @Nullable ArchivePorts archive,
      @Nullable ClusterMap map,
      @Nullable ArchiveStatus status)
      throws IOException {
    if (archive == null || map == null || map.drill() || status == null) {
      return;
    }
    try {
      if (status.error() != null) {
        throw new IOException(status.error());
      }
      ArchivedHistory history = archive.archive().history(map.cluster());
      archive.describer().storeNewJars(next, history);
      history.redescribe(
          archive.describer().describe(history, map.groups()), System.currentTimeMillis());
    } catch (IOException e) {
      if (archive.effectsWait() && !status.groups().containsKey(ArchiveStatus.State.DETACHED)) {
        throw new IOException(
            "the archive did not take the jars ("
                + e.getMessage()
                + "); mend it, or run `semel backup detach`",
            e);
      }
      archive.describer().oweNewJars(next);
    }
  }

  private static final class NodeDescriber implements ArchivePorts.Describer {
    private final Archive archive;
    private final String url;
    private final NodeOptions options;
    private final RunningJars running;
    private final List<Destination> declared;

    /** It went ahead without the archive, and may not have committed yet. */
    private volatile Deployment owed = Deployment.NONE;

    /**
     * What was owed when the archive last took every jar. Null after a failure, and at first, since
     * the node may have stopped before it had stored a jar.
     */
    private volatile @Nullable Deployment stored;

    NodeDescriber(Archive archive, String url, NodeOptions options, List<Destination> declared) {
      this.archive = archive;
      this.url = url;
      this.options = options;
      this.declared = declared;
      running = new RunningJars(new JarFiles(options.data()), options.file().applications());
    }

    @Override
    public synchronized HistoryManifest.Description describe(ArchivedHistory history, int groups)
        throws IOException {
      try {
        String place = archive.placeAt(url);
        Deployment due = owed;
        storeNewJars(due, history);
        Map<String, String> jars = running.putInto(history);
        stored = due;
        return new HistoryManifest.Description(
            place,
            groups,
            addresses(declared),
            jars,
            options.file().nodes().stream()
                .collect(Collectors.toMap(it -> it.id(), it -> it.http().toString())));
      } catch (IOException failure) {
        stored = null;
        throw failure;
      }
    }

    @Override
    public boolean owesJars() {
      return !owed.equals(stored);
    }

    @Override
    public void storeNewJars(Deployment next, ArchivedHistory history) throws IOException {
      var _ = running.put(next.jars(), history);
    }

    @Override
    public void oweNewJars(Deployment next) {
      owed = next;
    }
  }

  private static Map<String, String> addresses(List<Destination> declared) {
    return declared.stream()
        .collect(Collectors.toMap(Destination::name, it -> String.join(" ", it.addresses())));
  }
}
