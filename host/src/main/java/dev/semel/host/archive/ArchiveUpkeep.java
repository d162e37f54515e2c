package dev.semel.host.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.Retention;
import dev.semel.base.Interval;
import dev.semel.format.Attachment;
import dev.semel.format.FeatureLevel;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.port.HostPorts;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.ArchiveNews.Reached;
import dev.semel.primary.port.AgreedTime;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Uploads checkpoints, and prunes the archive. It lives on the control loop. */
final class ArchiveUpkeep {
  private static final int UPLOADS_AT_ONCE = 2;

  /** Calls wait for a bridge, whose upload is dozens of requests, one after another. */
  private static final int BRIDGES_AT_ONCE = 8;

  /** Each group has this many checkpoints in a retention, so that little older data is kept. */
  private static final int CHECKPOINTS_A_RETENTION = 8;

  private static final long LONGEST_PRUNE_PAUSE_MILLIS = 600_000;

  /**
   * A restore reads every segment since the oldest group's checkpoint, up to 40 a second a node.
   */
  static final long LONGEST_PERIOD_MILLIS = 30 * 60_000;

  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /**
   * A replica's word that its store has reached an op.
   *
   * @param neededOp a checkpoint at this op or later must bridge a gap; or -1
   * @param comparedView that of the primary which asks for the bridge, and may upload; or -1
   * @param bytesAnOp the size of its recent entries
   * @param wallMillis the time by the members' clocks, or {@link AgreedTime#UNKNOWN}
   */
  record Candidate(
      int group, long op, long neededOp, long comparedView, long bytesAnOp, long wallMillis) {}

  /**
   * What decides when a group's next checkpoint is due.
   *
   * @param notedOps the ops up to which notes say that objects may have been lost
   */
  private record Latest(
      Reached reached, long wallMillis, long uploadedBytes, boolean borrows, List<Long> notedOps) {
    static Latest of(int group, ArchivedCheckpoint stored, List<Long> notedOps) {
      return new Latest(
          new Reached(
              group, stored.op(), stored.checkpoint().hash(), Reached.CHECKPOINT, stored.number()),
          stored.wallMillis(),
          stored.parts().stream()
              .filter(part -> part.owner() == stored.number() && !part.isBorrowed())
              .mapToLong(ArchivedCheckpoint.Part::bytes)
              .sum(),
          stored.borrows(),
          notedOps);
    }
  }

  private final KnownCluster cluster;
  private final ArchivePorts ports;
  private final ArchivedHistory history;
  private final ArchiveTasks tasks;
  private final StateStore store;
  private final long periodMillis;
  private final Interval prunes;

  private final Map<Integer, Latest> latest = new HashMap<>();
  private final LinkedHashMap<Integer, Candidate> waiting = new LinkedHashMap<>();
  private final Set<Integer> uploading = new HashSet<>();
  private boolean pruning;

  /** The archive that {@code latest} describes. */
  private @Nullable KnownArchive latestIn;

  private volatile @Nullable String uploadError;
  private volatile @Nullable String pruneError;

  ArchiveUpkeep(
      KnownCluster cluster,
      ArchivePorts ports,
      ArchivedHistory history,
      ArchiveTasks tasks,
      HostPorts host) {
    this.cluster = cluster;
    this.ports = ports;
    this.history = history;
    this.tasks = tasks;
    store = host.store();
    periodMillis =
        Math.min(ports.retention().toMillis() / CHECKPOINTS_A_RETENTION, LONGEST_PERIOD_MILLIS);
    prunes = new Interval(MILLISECONDS.toNanos(Math.min(periodMillis, LONGEST_PRUNE_PAUSE_MILLIS)));
  }

  /** From any thread. */
  @Nullable String error() {
    return uploadError == null && cluster.leadsHere(0) ? pruneError : uploadError;
  }

  void consider(Candidate candidate, KnownArchive archive) {
    if (!archive.equals(latestIn)) {
      latestIn = archive;
      latest.clear();
      waiting.clear();
    }
    if (candidate.neededOp() >= 0) {
      waiting.putFirst(candidate.group(), candidate);
    } else if (isDue(candidate, latest.get(candidate.group()))) {
      waiting.putIfAbsent(candidate.group(), candidate);
    }
    startUploads(archive);
  }

  /** Goes by a time that most of these members' clocks have reached, and waits if there is none. */
  void pruneIfDue(long nowNanos, Members members, boolean hasOpenedStream) {
    long now = cluster.clocks().passedAmong(members);
    if (cluster.leadsHere(0) && now != AgreedTime.UNKNOWN && !pruning && prunes.take(nowNanos)) {
      pruning = true;
      tasks.run(
          () -> {
            if (!hasOpenedStream && (history.manifests().last() == 0 || history.isImported())) {
              return false; // This cluster has not written here.
            }
            var description = ports.describer().describe(history, cluster.groupCount());
            if (Retention.prune(history, description, now, now - ports.retention().toMillis())) {
              for (String ancestor : ports.ancestry().before(historyName())) {
                ports.archive().standby(ancestor).forget();
                ports.archive().history(ancestor).expire();
              }
            }
            return true;
          },
          _ -> {
            pruning = false;
            pruneError = null;
          },
          failure -> {
            pruneError = ArchiveTasks.reason(failure);
            prunes.expedite();
            tasks.loop().schedule(5 * RETRY_NANOS, () -> pruning = false);
          });
    }
  }

  private String historyName() {
    return HexFormat.of().toHexDigits(cluster.id, 12);
  }

  /** A large checkpoint waits for as much log, so checkpoints at most double what is uploaded. */
  private boolean isDue(Candidate candidate, @Nullable Latest last) {
    if (last == null || candidate.neededOp() >= 0) {
      return last == null || last.reached().op() < candidate.neededOp();
    }
    long ops = candidate.op() - last.reached().op();
    return last.borrows()
        || last.notedOps().stream().anyMatch(op -> last.reached().op() < op && op <= candidate.op())
        || ops * candidate.bytesAnOp() >= Math.max(ports.checkpointBytes(), last.uploadedBytes())
        || (ops > 0
            && candidate.wallMillis() != AgreedTime.UNKNOWN
            && Math.abs(candidate.wallMillis() - last.wallMillis()) >= periodMillis);
  }

  /** What replaces borrowed parts is a whole group, so it leaves room for what calls wait for. */
  private boolean hasRoomFor(Candidate candidate) {
    if (candidate.neededOp() >= 0) {
      return uploading.size() < BRIDGES_AT_ONCE;
    }
    Latest last = latest.get(candidate.group());
    boolean isWhole = last != null && last.borrows();
    return uploading.size() < (isWhole ? 1 : UPLOADS_AT_ONCE);
  }

  private void startUploads(KnownArchive archive) {
    while (!waiting.isEmpty() && hasRoomFor(waiting.firstEntry().getValue())) {
      Candidate candidate = waiting.pollFirstEntry().getValue();
      int group = candidate.group();
      Runnable next =
          () -> {
            uploading.remove(group);
            startUploads(requireNonNull(latestIn));
          };
      if (uploading.add(group)) {
        tasks.run(
            () -> upload(candidate, archive),
            stored -> {
              uploadError = null;
              stored.filter(_ -> archive.equals(latestIn)).ifPresent(it -> latest.put(group, it));
              stored.ifPresent(
                  it -> {
                    archive.learnParts(group, it.reached().object(), it.borrows());
                    archive.learn(it.reached());
                  });
              next.run();
            },
            failure -> {
              uploadError = ArchiveTasks.reason(failure);
              tasks
                  .loop()
                  .schedule(
                      RETRY_NANOS,
                      () -> {
                        if (archive.equals(latestIn)) {
                          waiting.putIfAbsent(group, candidate);
                        }
                        next.run();
                      });
            });
      }
    }
  }

  /** On a worker. Another node may have uploaded a checkpoint since this one last looked. */
  private Optional<Latest> upload(Candidate candidate, KnownArchive known) throws IOException {
    int group = candidate.group();
    if (ports.archive().id() != known.id
        || !known.origins.contains(ports.archive().origins().present())
        || history.isSealed()) {
      return Optional.empty();
    }
    CheckpointShelf shelf = history.checkpoints(group);
    List<Long> notedOps =
        history.shortfalls(List.of()).stream()
            .filter(it -> !it.ops().isEmpty())
            .map(it -> it.ops().get(group))
            .toList();
    Optional<Latest> last =
        Optional.ofNullable(shelf.series().latest()).map(it -> Latest.of(group, it, notedOps));
    // A damaged segment's note names only its first op, and a backup may lag behind its last. So
    // the archive passes a note only by what the primary offers, or by the bridge that it asks for.
    long archivedOp = known.of(group).op();
    boolean wouldEndANote =
        notedOps.stream().anyMatch(op -> archivedOp < op && op <= candidate.op());
    if ((wouldEndANote && candidate.neededOp() < 0) || !isDue(candidate, last.orElse(null))) {
      return last;
    }
    try (StateStore.Snapshot snapshot =
        store.openSnapshot(group, StateStore.noInventory(), false)) {
      if (snapshot == null) {
        return last;
      }
      // These rows may be later than the snapshot, which can only make it count as incomplete, and
      // as younger.
      GroupMetadata metadata = GroupMetadata.read(store.rows(group));
      Attachment attachment = Attachment.of(metadata.fields());
      long view = snapshot.checkpoint().view();
      if (view > candidate.comparedView()
          && !attachment.allowsCheckpoint(known.id, known.origins, view)) {
        return last;
      }
      // Calls wait for a bridge, so it borrows. Its primary then asks for one that does not.
      boolean mayBorrow =
          candidate.neededOp() >= 0 && metadata.featureLevel() >= FeatureLevel.FEWER_CHOICES;
      return Optional.of(
          Latest.of(
              group,
              shelf.upload(
                  snapshot,
                  Math.max(candidate.wallMillis(), metadata.time().wallMillis()),
                  attachment.waitsFromOp(cluster.id, known.id, known.origins),
                  mayBorrow ? ports.loans().apply(historyName()).of(group) : List.of()),
              notedOps));
    }
  }
}
