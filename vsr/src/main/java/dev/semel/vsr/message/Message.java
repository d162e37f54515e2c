package dev.semel.vsr.message;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.util.List;

/** What the replicas of one group say to each other. Any may be lost, repeated or overtaken. */
public sealed interface Message {
  /**
   * The sender's view. Coming from a member of the same epoch, it proves that the view has risen.
   */
  long view();

  /** Whether the recipient may count this toward a majority, and so rely on the sender's disk. */
  default boolean isPromise() {
    return this instanceof Prepare
        || this instanceof PrepareOk
        || this instanceof Announce
        || this instanceof DoViewChange
        || this instanceof CopyReport;
  }

  /**
   * The primary's entries, which follow the given position in its log. Without entries it is a
   * heartbeat.
   *
   * @param round rises whenever the primary wants an answer that does not wait for a disk
   */
  record Prepare(
      long view,
      long previousOp,
      long previousView,
      long previousHash,
      List<Entry> entries,
      long commit,
      long round)
      implements Message {}

  /**
   * The backup durably holds the primary's log through {@code op}, and was still in this view when
   * it received {@code round}.
   *
   * @param wallMillis its clock at some moment after that, or {@link #NO_CLOCK}
   */
  record PrepareOk(long view, long op, long round, long wallMillis) implements Message {
    public static final long NO_CLOCK = 0;

    public PrepareOk(long view, long op, long round) {
      this(view, op, round, NO_CLOCK);
    }
  }

  /**
   * The primary has nothing to do, and starts no round after this one until it has. Its log ends at
   * {@code op}. Meanwhile its node's heartbeats and its loop's pulses speak for it.
   */
  record Sleep(long view, long op, long round) implements Message {}

  /** A prepare did not follow on from the backup's log. */
  record PrepareNack(long view, LogEnd end, long round) implements Message {}

  /** A pre-vote for view {@code wanted}. It is not a promise, and expires unless it is repeated. */
  record StartViewChange(long view, long wanted) implements Message {}

  /** The sender has entered the view durably, as have the slots whose bits are set. */
  record Announce(long view, int slots) implements Message {}

  /**
   * The end of the sender's durable log, for the view's primary.
   *
   * @param hashes those of the last committed entry, and of all that follow it
   * @param restarted the sender has held no entry of a new view since it booted. One that caught up
   *     and was then cut off says false, since its own disk is not in question.
   * @param vouches the sender has caught up with a primary since it booted, and has not been cut
   *     off since. Its node has therefore seen the durable positions of the disks that wrote since,
   *     and would have detected a rollback of any of them.
   */
  record DoViewChange(
      long view,
      long op,
      long lastNormalView,
      List<Long> hashes,
      boolean restarted,
      boolean vouches)
      implements Message {
    public long firstHashedOp() {
      return op - hashes.size() + 1;
    }

    public long hashAt(long hashedOp) {
      return hashes.get((int) (hashedOp - firstHashedOp()));
    }
  }

  /** The sender runs on copied files, so it is no part of a majority of reports. */
  record Abstain(long view) implements Message {}

  /**
   * The end of a copy's log. It may lack what the original acknowledged, so it is no part of a
   * majority.
   */
  record CopyReport(DoViewChange log) implements Message {
    @Override
    public long view() {
      return log.view();
    }
  }

  /** Two logs hold different entries that the recipient wrote with one op and view. */
  record Forked(long view) implements Message {}

  /** The sender's last committed entry, for the recipient to check against its own log. */
  record CommitPoint(long view, long op, long entryView, long hash) implements Message {}

  /** The sender has stopped, because a commit was lost. The recipient stops too. */
  record Diverged(long view, Divergence proof) implements Message {}

  /** The view's primary asks the holder of the best log for what it lacks. */
  record GetEntries(long view, LogEnd end) implements Message {}

  /** The answer to {@link GetEntries}. */
  record Entries(long view, List<Entry> entries) implements Message {}

  /** Nothing but the view: the answer to a stale message, and how a primary hands over. */
  record HigherView(long view) implements Message {}

  /** A replica that has booted, or a non-voter, asks for the group's view and members. */
  record RecoveryRequest(long view, long nonce) implements Message {}

  /**
   * The answer to a {@link RecoveryRequest}, or to any message from an earlier epoch.
   *
   * @param settled the epoch has committed an entry of its own, so it needs no leaver's copy
   * @param copy the sender runs on copied files, and may have forgotten views
   */
  record RecoveryResponse(long view, long nonce, Members members, boolean settled, boolean copy)
      implements Message {}

  /** A replica left behind in an earlier epoch asks for the committed entries after {@code op}. */
  record GetCommitted(long view, long op) implements Message {}

  /** The answer to {@link GetCommitted}. */
  record Committed(long view, List<Entry> entries) implements Message {}

  /**
   * The entries that the recipient needs are gone; it should take the sender's snapshot.
   *
   * @param urgent the group cannot commit without that replica
   */
  record FetchSnapshot(long view, boolean urgent) implements Message {}

  /**
   * Where to resume sending to a replica.
   *
   * @param agreedOp its log is known to match the sender's up to here
   * @param op its last entry, which may match too
   */
  record LogEnd(long agreedOp, long op, long view, long hash) {}
}
