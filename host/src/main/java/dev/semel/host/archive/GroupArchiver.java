package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.Mark;
import dev.semel.base.Interval;
import dev.semel.engine.GroupEngine;
import dev.semel.format.Attachment;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.host.status.Room;
import dev.semel.host.wire.ArchiveNews.Reached;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.vsr.Replica;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the archive. It lives on the group's loop.
 *
 * <p>In each view a primary first reads the archive, and compares it with its log. It then offers
 * its committed entries from where the archive is known to end. If those have left its memory, it
 * goes on from the oldest that it has, and bridges the gap with a checkpoint. So an outage of any
 * length holds on to no log. A checkpoint that has borrowed parts is followed at once by one that
 * borrows none.
 */
public final class GroupArchiver {
  private static final int FULL_OFFER_BYTES = 2 << 20;

  /** Entries that only log the clock are uploaded once nothing has been for this long. */
  private static final long IDLE_NANOS = SECONDS.toNanos(60);

  /** There are then at most this many. */
  private static final int IDLE_ENTRIES = 12;

  /** Such an entry is smaller than this. */
  private static final int IDLE_BYTES = 64;

  /** Checkpoints wait this long for the archive to take an entry. A longer outage leaves a gap. */
  private static final long LONGEST_CARRY_NANOS = SECONDS.toNanos(15);

  /** Half of what a primary may always decide between checkpoints. */
  private static final long MOST_CARRIED_BYTES = 2 << 20;

  private final @Nullable Archiver archiver;
  private final long cluster;
  private final int group;
  private final GroupTasks tasks;
  private final Replica replica;
  private final ReplicaLog log;
  private final Runnable onStored;
  private final Interval bridges = new Interval(SECONDS.toNanos(1));

  /** The archive in which this replica has stored {@code gapOp < op <= sentOp}. */
  private @Nullable KnownArchive archive;

  /** The view in which it has asked to read that archive, and the result once that has come. */
  private long readView = -1;

  private @Nullable LogComparison comparison;

  private long gapOp;
  private long sentOp;
  private long sentNanos;
  private @Nullable Mark offered;
  private boolean agreed;

  /** Whether most members have been seen to read what this node stores. */
  private boolean shared;

  /** The highest op before which a stored mark of this replica's calls the archive incomplete. */
  private long markedOp;

  private long behindSinceNanos = -1;
  private long behindOp;

  /**
   * The commit number that the archive has yet to reach, of an earlier checkpoint, and its time.
   */
  private long carriedOp;

  private long carriedSinceNanos;

  /** A view and its count of commands, and the op that covers those once all are answered. */
  private List<Long> drainMoment = List.of();

  private long drainOp;

  /** The archiver is null on a node with no archive, whose groups may still wait for one. */
  public GroupArchiver(
      @Nullable Archiver archiver,
      long cluster,
      GroupTasks tasks,
      Replica replica,
      Runnable onStored) {
    this.archiver = archiver;
    this.cluster = cluster;
    this.tasks = tasks;
    this.replica = replica;
    this.onStored = onStored;
    group = tasks.group();
    log = replica.log();
  }

  public ArchiveProgress progress() {
    if (archiver == null) {
      return ArchiveProgress.NONE;
    }
    KnownArchive known = known();
    if (known == null) {
      return new ArchiveProgress(archiver.use(), 0, false, -1, false, true);
    }
    shared = shared || archiver.sharing.isReadByMost(replica.members());
    Reached reached = known.of(group);
    LogComparison compared = comparisonWith(archiver, known);
    boolean forked = compared != null && compared.differsWith(reached, log);
    return new ArchiveProgress(
        archiver.use(),
        known.id,
        sharedOrigins(known),
        agreed,
        compared == null || forked || reached.op() > log.commit() ? -1 : reached.op(),
        forked,
        compared == null ? ArchiveProgress.UNREAD : compared.unmatchedOp(),
        archiver.error() != null);
  }

  /** Null until a reading has ended that began in this view. An earlier one may lack a lost log. */
  private @Nullable LogComparison comparisonWith(Archiver in, KnownArchive known) {
    long view = replica.view();
    if (replica.primaryRole() == null) {
      return null; // The log of a view that has yet to start may be too short.
    } else if (readView != view) {
      readView = view;
      comparison = null;
      in.read(group, known, ends -> tasks.execute(() -> onRead(known, view, ends)));
    }
    return comparison;
  }

  private void onRead(KnownArchive known, long view, ArchiveReader.Ends ends) {
    if (known.equals(archive) && view == replica.view() && replica.primaryRole() != null) {
      ArchivedCheckpoint latest = ends.checkpoint();
      if (latest != null) {
        known.learnParts(group, latest.number(), latest.borrows());
      }
      comparison = LogComparison.of(ends, log);
      onStored.run();
    }
  }

  private List<Long> sharedOrigins(KnownArchive known) {
    return shared ? known.origins : List.of();
  }

  /** Called at each tick of a primary. */
  public void tick(GroupEngine engine) {
    if (archiver != null && group == 0) {
      archiver.timekeepers = replica.members();
    }
    KnownArchive known = known();
    Attachment attachment = engine.attachment();
    agreed =
        archiver != null
            && known != null
            && attachment != null
            && shared
            && attachment.waitsFromOp(cluster, known.id, known.origins) == 0
            && archiver.isAgreed(replica.members(), known);
    offer(engine);
    if (archiver != null
        && known != null
        && attachment != null
        && attachment.op() <= log.commit()) {
      archiver.notes.review(known, group, attachment, log.lastOp());
    }
    if (archiver != null && attachment != null && archiver.drain.number() != 0) {
      reportTo(archiver.drain, engine, attachment);
    }
  }

  /** Timers and outcomes go on during a drain, so it waits only for the last command. */
  private void reportTo(Drain drain, GroupEngine engine, Attachment attachment) {
    PrimaryReport report = engine.report();
    List<Long> moment = List.of(report.view(), report.commands());
    if (!moment.equals(drainMoment)) {
      drainMoment = moment;
      drainOp = Long.MAX_VALUE;
    }
    if (report.waitingRequests() == 0) {
      drainOp = Math.min(drainOp, engine.decidedOp());
    }
    ArchiveProgress progress = progress();
    State state = state(attachment, progress);
    if (state != State.FORKED
        && state != State.ELSEWHERE
        && !attachment.hasAbandoned(progress.archive())
        && (progress.archivedOp() >= drainOp || !progress.stalled())) {
      drain.report(group, progress.archivedOp() >= drainOp);
    }
  }

  /** Offers what a primary has committed, and the archive lacks. */
  public void offer(GroupEngine engine) {
    KnownArchive known = known();
    Attachment attachment = engine.attachment();
    if (archiver == null || known == null || attachment == null) {
      return;
    }
    Reached reached = known.of(group);
    LogComparison compared = comparisonWith(archiver, known);
    if (compared == null
        || compared.differsWith(reached, log)
        || reached.op() > log.commit()
        || !attachment.allowsEntries(known.id, sharedOrigins(known), log.commit())) {
      withdraw();
      return;
    }
    long startOp = Math.max(log.baseOp(), reached.op());
    if (sentOp < startOp) {
      gapOp = startOp;
      sentOp = startOp;
      offered = null;
    }
    boolean joined = reached.op() >= gapOp;
    if ((joined ? !known.ownsParts(group) : log.checkpoint().op() >= gapOp)
        && bridges.take(tasks.nanos())) {
      archiver.consider(
          new ArchiveUpkeep.Candidate(
              group,
              log.checkpoint().op(),
              joined ? -1 : gapOp,
              replica.view(),
              0,
              archiver.agreedMillis(replica.members())),
          known);
    }
    long waitsFromOp = waitsFromOp(attachment, known);
    if (waitsFromOp > Math.max(Math.max(reached.op(), attachment.op()), markedOp)) {
      // The archive may have lost its end. Only entries that mend that may delay the mark.
      offerEntries(
          archiver, known, joined ? null : reached, waitsFromOp, joined ? FULL_OFFER_BYTES : 0);
    } else if (sentOp < Math.min(engine.decidedOp(), log.commit())
        || (sentOp < log.commit() && tasks.nanos() - sentNanos >= IDLE_NANOS)
        || (joined && reached.op() < sentOp)) {
      offerEntries(archiver, known, joined ? null : reached, waitsFromOp, FULL_OFFER_BYTES);
    } else {
      withdraw();
    }
  }

  /** The archive is complete if it reaches this op, and never if that is 0. */
  private long waitsFromOp(Attachment attachment, KnownArchive known) {
    long op = attachment.waitsFromOp(cluster, known.id, known.origins);
    return op == 0 || op > log.commit() ? 0 : Math.max(op, attachment.sighting().archivedOp());
  }

  private void offerEntries(
      Archiver to,
      KnownArchive known,
      @Nullable Reached beforeGap,
      long waitsFromOp,
      int bytesWanted) {
    long last = offered == null ? sentOp : offered.lastOp();
    while (last < log.commit() && log.bytesThrough(last) - log.bytesThrough(sentOp) < bytesWanted) {
      last++;
    }

    Mark mark =
        new Mark(
            group,
            last,
            log.commit(),
            beforeGap == null ? last : Math.max(0, beforeGap.op()),
            beforeGap == null ? log.hashAt(last) : beforeGap.hash(),
            waitsFromOp);
    if (!mark.equals(offered)) {
      offered = mark;
      long afterOp = sentOp;
      List<Entry> entries = log.between(afterOp, last);
      long bytes = log.bytesThrough(last) - log.bytesThrough(afterOp);
      to.stream.offer(
          group,
          new StreamUploader.Offer(
              known,
              entries,
              bytes,
              mark,
              () -> tasks.execute(() -> onStored(known, afterOp, mark))));
    }
  }

  private void onStored(KnownArchive known, long afterOp, Mark mark) {
    if (known.equals(archive) && afterOp <= sentOp) {
      sentOp = Math.max(sentOp, mark.lastOp());
      sentNanos = tasks.nanos();
      markedOp = mark.waitsFromOp();
    }
    offered = null;
    onStored.run();
  }

  /** Whether a primary awaits nothing of the archive, so that it need not look at each tick. */
  public boolean isSettled(GroupEngine engine) {
    Attachment attachment = engine.attachment();
    if (archiver == null || attachment == null) {
      return true;
    }
    ArchiveProgress progress = progress();
    return offered == null
        && progress.archivedOp() >= Math.max(gapOp, engine.decidedOp())
        && (!attachment.holdsEffects() || attachment.names(progress.archive(), progress.origins()))
        && state(attachment, progress) != State.ATTACHING
        && !borrows();
  }

  private boolean borrows() {
    KnownArchive known = known();
    return known != null && comparison != null && !known.ownsParts(group);
  }

  /** Takes back this replica's offer, as it must when its view has ended. */
  public void withdraw() {
    if (archiver != null) {
      archiver.stream.offer(group, null);
    }
    offered = null;
  }

  /**
   * Where a checkpoint should end. It leaves unarchived entries in the log, so that a restart opens
   * no gap. Only a checkpoint frees their memory, so it leaves none if they are too large or too
   * old.
   */
  public long checkpointLimit(long mostBytes) {
    long op = log.commit();
    long archivedOp = neededOp();
    if (archivedOp >= op || archivedOp < log.checkpoint().op()) {
      return op;
    }
    LongSummaryStatistics sizes =
        log.between(archivedOp, op).stream().mapToLong(Room::plainBytesOf).summaryStatistics();
    if (sizes.getCount() <= 2 * IDLE_ENTRIES && sizes.getMax() <= IDLE_BYTES) {
      return archivedOp;
    } else if (archivedOp >= carriedOp) {
      carriedOp = op;
      carriedSinceNanos = tasks.nanos();
    }
    return sizes.getSum() <= Math.min(mostBytes, MOST_CARRIED_BYTES)
            && tasks.nanos() - carriedSinceNanos < LONGEST_CARRY_NANOS
        ? archivedOp
        : op;
  }

  /** The op after which the archive may yet need this replica's entries, or more than any. */
  public long neededOp() {
    KnownArchive known = known();
    long op = known == null ? -1 : Math.max(sentOp, known.of(group).op());
    if (archiver != null && op < 0) {
      return log.baseOp();
    }
    return op < log.baseOp() ? Long.MAX_VALUE : op;
  }

  /** The store has flushed a checkpoint, which the log has yet to hear of. */
  public void onCheckpoint(long op) {
    KnownArchive known = known();
    long before = log.checkpoint().op();
    if (archiver != null
        && known != null
        && op > before
        && isArchivedLog(known.of(group))
        && archiver.uploadsCheckpoints(group, replica.members(), replica.primary())) {
      long bytesAnOp = (log.bytesThrough(op) - log.bytesThrough(before)) / (op - before);
      archiver.consider(
          new ArchiveUpkeep.Candidate(
              group, op, -1, -1, bytesAnOp, archiver.agreedMillis(replica.members())),
          known);
    }
  }

  /** Null if the group has nothing to do with any archive. */
  public ArchiveStatus.@Nullable Report report(GroupEngine engine) {
    Attachment attachment = engine.attachment();
    if (attachment == null || (archiver == null && !attachment.holdsEffects())) {
      return null;
    }
    ArchiveProgress progress = progress();
    KnownArchive known = known();
    // Progress names no op early in a view, when the wait may be one that another primary has
    // ended.
    long archivedOp = known == null || progress.forked() ? -1 : known.of(group).op();
    if (behindSinceNanos < 0 || archivedOp >= behindOp) {
      behindOp = Math.min(engine.decidedOp(), log.commit());
      behindSinceNanos = tasks.nanos();
    }
    return new ArchiveStatus.Report(
        state(attachment, progress),
        TimeUnit.NANOSECONDS.toMillis(tasks.nanos() - behindSinceNanos));
  }

  private State state(Attachment attachment, ArchiveProgress progress) {
    KnownArchive known = known();
    if (attachment.mode() == Attachment.Mode.DETACHED
        || (!attachment.holdsEffects() && attachment.hasAbandoned(progress.archive()))) {
      return State.DETACHED;
    } else if (!attachment.holdsEffects()) {
      return progress.use() == Use.EFFECTS_WAIT ? State.ATTACHING : State.UNGATED;
    } else if (known == null) {
      return archiver == null ? State.ELSEWHERE : State.HELD;
    } else if (progress.origins().isEmpty() || !attachment.names(known.id, known.origins)) {
      return State.ELSEWHERE;
    } else if (attachment.mode() == Attachment.Mode.FORKED && attachment.op() <= log.commit()) {
      return State.FORKED;
    }
    if (progress.stalled() || progress.archivedOp() < gapOp) {
      return State.HELD;
    }
    return borrows() ? State.BORROWING : State.ATTACHED;
  }

  /** Whether the archive is proved to hold this log, and not one that the group has lost. */
  private boolean isArchivedLog(Reached reached) {
    return reached.op() >= log.baseOp()
        && reached.op() <= log.commit()
        && log.hashAt(reached.op()) == reached.hash();
  }

  private @Nullable KnownArchive known() {
    KnownArchive known = archiver == null ? null : archiver.stream.known();
    if (known != null && !known.equals(archive)) {
      archive = known;
      sentOp = -1;
      markedOp = 0;
      readView = -1;
      offered = null;
      agreed = false;
    }
    return known;
  }
}
