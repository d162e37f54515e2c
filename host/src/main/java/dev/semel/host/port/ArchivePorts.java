package dev.semel.host.port;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Loans;
import dev.semel.format.Deployment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A node's archive, and how it is used.
 *
 * @param checkpointBytes a group's checkpoint is uploaded after at least this much log
 * @param loans by history, the parts that its first checkpoints may borrow
 * @param workers may block on the store for any time, and so give each task a thread at once
 */
public record ArchivePorts(
    Archive archive,
    String url,
    boolean effectsWait,
    Duration retention,
    long checkpointBytes,
    Describer describer,
    Ancestry ancestry,
    Function<String, Loans> loans,
    Executor workers) {
  /** Names the histories that restores have led from to this one, oldest first. */
  public interface Ancestry {
    List<String> before(String history) throws IOException;
  }

  /** Says what a manifest lists of the cluster, and first stores the jars that it names. */
  public interface Describer {
    HistoryManifest.Description describe(ArchivedHistory history, int groups) throws IOException;

    /** Whether the node may have jars that the archive lacks. Its stream then waits for those. */
    default boolean owesJars() {
      return false;
    }

    /** Stores the jars of a deployment that is yet to be committed. */
    default void storeNewJars(Deployment next, ArchivedHistory history) throws IOException {}

    /** A deployment goes ahead although the archive has not taken its jars. */
    default void oweNewJars(Deployment next) {}
  }
}
