package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamNumbers;
import dev.semel.backup.store.BadArchive;
import dev.semel.host.status.KnownCluster;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes slowly through the older objects that a restore to the archive's end needs, which {@link
 * LossCheck} does not look at. It notes each loss, and a note calls for new checkpoints, after
 * which no such restore needs what was lost. It lives on the control loop.
 */
final class ArchiveAudit {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveAudit.class);

  private static final long NANOS_A_LISTING = SECONDS.toNanos(1);

  /** A stream grows by no more than this between two checkpoints of a group. */
  private static final long NEEDED_SEGMENTS =
      ArchiveUpkeep.LONGEST_PERIOD_MILLIS * 1_000_000 / StreamUploader.PACE_NANOS;

  private final KnownCluster cluster;
  private final ArchivedHistory history;
  private final LossCheck losses;
  private final ArchiveTasks tasks;
  private final StreamUploader uploader;

  /** The rest of this round. Each step returns about how many listings it made. */
  private final ArrayDeque<ArchiveTasks.Work<Integer>> steps = new ArrayDeque<>();

  ArchiveAudit(
      KnownCluster cluster, LossCheck losses, ArchiveTasks tasks, StreamUploader uploader) {
    this.cluster = cluster;
    this.history = losses.history();
    this.losses = losses;
    this.tasks = tasks;
    this.uploader = uploader;
  }

  void start() {
    rest(1);
  }

  private void rest(int listings) {
    tasks.loop().schedule(listings * NANOS_A_LISTING, this::takeStep);
  }

  /** The uploader reports an archive that fails, and the next round repeats the step. */
  private void takeStep() {
    KnownArchive known = uploader.known();
    if (steps.isEmpty() && known != null) {
      planRound(known);
    }
    if (steps.isEmpty()) {
      rest(1);
    } else {
      tasks.run(steps.remove(), this::rest, _ -> rest(1));
    }
  }

  /**
   * A node takes the groups that it leads and its streams. Absent nodes' streams go with group 0.
   */
  private void planRound(KnownArchive known) {
    known.streamEnds.forEach(
        (stream, last) -> {
          int node = StreamNumbers.nodeOf(stream);
          if (node == cluster.self.node()
              || (cluster.leadsHere(0) && !cluster.health().up().containsKey(node))) {
            for (long end = last;
                end > Math.max(0, last - NEEDED_SEGMENTS);
                end = Series.firstBeside(end) - 1) {
              long through = end;
              steps.add(() -> auditSegments(known, stream, through));
            }
          }
        });
    IntStream.range(0, cluster.groupCount())
        .filter(cluster::leadsHere)
        .forEach(
            group -> {
              long stored = known.lastCheckpoints.getOrDefault(group, 0L);
              steps.add(() -> auditCheckpoint(known, group, stored));
            });
  }

  private int auditSegments(KnownArchive known, int stream, long through) throws IOException {
    List<Long> lost = history.lostSegmentsBeside(stream, through);
    // An archive that has gone back as a whole is the uploader's to mend.
    if (!lost.isEmpty() && losses.isUnchanged(known) && !history.isSealed()) {
      note("stream-" + stream + "-" + lost.getLast(), known.ops());
      history.fillStream(stream, lost);
    }
    return 1;
  }

  private int auditCheckpoint(KnownArchive known, int group, long stored) throws IOException {
    HistoryManifest manifest = history.manifests().latest();
    if (manifest == null) {
      return 1;
    }
    CheckpointShelf shelf = history.checkpoints(group);
    ArchivedCheckpoint latest;
    try {
      latest = shelf.series().latest();
    } catch (BadArchive fault) {
      takeBackIfDamaged(known, group, manifest);
      return 3;
    }
    long number = latest == null ? 0 : latest.number();
    long op = latest == null ? 0 : latest.op();
    boolean isLost =
        number < Math.max(stored, manifest.checkpoints().get(group).last())
            || (latest != null && !shelf.isWhole(latest));
    if (isLost
        && shelf.series().last() == number
        && losses.isUnchanged(known)
        && !history.isSealed()) {
      noteCheckpoint(group, op, manifest);
    }
    return 3 + (latest == null ? 0 : latest.owners().size());
  }

  /**
   * No upload can follow a damaged checkpoint. It may have bridged any gap up to the archive's end.
   */
  private void takeBackIfDamaged(KnownArchive known, int group, HistoryManifest manifest)
      throws IOException {
    long last = history.checkpoints(group).series().last();
    if (history.isCheckpointDamaged(group, last)
        && losses.isUnchanged(known)
        && !history.isSealed()) {
      noteCheckpoint(group, Math.max(0, known.of(group).op()), manifest);
      history.takeBackCheckpoint(group, last, manifest);
    }
  }

  /** Calls for a checkpoint of the group beyond this op. */
  private void noteCheckpoint(int group, long op, HistoryManifest manifest) throws IOException {
    note(
        "checkpoint-" + group + "-" + op + "-" + manifest.number(),
        IntStream.range(0, cluster.groupCount())
            .mapToObj(each -> each == group ? op + 1 : -1)
            .toList());
  }

  private void note(String name, List<Long> ops) throws IOException {
    LOG.warn("the archive has lost a part of {}, so new checkpoints will be uploaded", name);
    history.note(name, Shortfall.ofLoss(ops));
  }
}
