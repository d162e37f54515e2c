package dev.semel.vsr;

import static dev.semel.vsr.Invariant.check;

import dev.semel.vsr.Message.Gap;
import dev.semel.vsr.Message.PrepareOk;
import dev.semel.vsr.Message.TakeSnapshot;
import dev.semel.vsr.ReplicaHost.Health;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Normal operation at the primary, from its view-start entry to the end of its view. */
public final class Leadership implements Role, Term {
  private static final long NEVER = Long.MAX_VALUE;

  /** A backup this close to the end of the log is up to date within a round trip or two. */
  private static final int CAUGHT_UP_FRACTION_OF_WINDOW = 2;

  private final Seat seat;
  private final long view;

  /** Acknowledgements below the view-start entry say nothing about what later views will keep. */
  private final long viewStartOp;

  private final boolean restoring;

  /** The other members, then the newcomer if there is one. */
  private final List<Feed> feeds = new ArrayList<>();

  private final long[] votes;
  private final Cadence heartbeats = new Cadence(Timeouts.RESEND_NANOS);

  /** The last round started. Every prepare carries it. */
  private long round;

  private boolean roundWanted;
  private long confirmedRound;
  private boolean termStarted;
  private boolean ended;

  /** The uncommitted reconfiguration in the log. The epoch's commit number stops there. */
  private long reconfigurationOp = NEVER;

  private @Nullable Member successor;
  private long handOverNanos = NEVER;

  /**
   * @param restoreView if not 0, this view serves nobody, and only takes the group to that epoch
   * @param afterRestarts the log was chosen among restarted disks, with a member absent
   */
  Leadership(Seat seat, long restoreView, boolean afterRestarts) {
    check(seat.isViewDurable(), "a view is durable before it is led");
    this.seat = seat;
    view = seat.view();
    votes = new long[seat.members().size()];
    ReplicaLog log = seat.log;
    for (Entry entry : log.between(log.commit(), log.lastOp())) {
      if (entry.kind() == Entry.Kind.RECONFIGURATION) {
        reconfigurationOp = entry.op();
      }
    }
    for (Member member : seat.members().slots()) {
      if (!member.equals(seat.self)) {
        feeds.add(new Feed(seat, member, log.lastOp()));
      }
    }
    restoring = restoreView != 0;
    viewStartOp =
        log.append(
            afterRestarts && !restoring
                ? Entry.viewStartAfterRestarts(log.lastOp() + 1, view, log.lastStamp())
                : Entry.viewStart(log.lastOp() + 1, view, log.lastStamp(), restoring));
    // After an inherited reconfiguration, the next epoch's first primary does this instead.
    if (restoring && reconfigurationOp == NEVER) {
      reconfigure(seat.members().in(Members.epochOf(restoreView)));
    }
    requestRound();
  }

  @Override
  public long view() {
    return view;
  }

  @Override
  public long lastOp() {
    return seat.log.lastOp();
  }

  @Override
  public long commit() {
    return seat.log.commit();
  }

  @Override
  public long append(byte[] body) {
    check(isServing(), "decisions are appended only by a serving primary");
    seat.host.requestFlush();
    return seat.log.append(view, Entry.Kind.DECISIONS, body);
  }

  @Override
  public long uncommittedBytes() {
    return seat.log.bytesAfter(commit());
  }

  @Override
  public long requestRound() {
    roundWanted = true;
    seat.host.requestFlush();
    return round + 1;
  }

  @Override
  public long confirmedRound() {
    return confirmedRound;
  }

  @Override
  public boolean inContact() {
    return seat.majorityLooksAtLeast(Health.SLOW_DISK) && silenceNanos() < Timeouts.CONTACT_NANOS;
  }

  /** Whether the term has started, and neither a hand-over nor a reconfiguration is ending it. */
  public boolean isServing() {
    return termStarted && !ended && successor == null && reconfigurationOp == NEVER;
  }

  /** The replica that is catching up without a vote, if any. */
  public @Nullable Member newcomer() {
    return feeds.size() == votes.length ? feeds.getLast().backup() : null;
  }

  /** Starts to feed a newcomer, in place of any other; null stops. */
  public void setNewcomer(@Nullable Member newcomer) {
    feeds.subList(votes.length - 1, feeds.size()).clear();
    if (newcomer != null) {
      check(!seat.members().contains(newcomer), "a newcomer is not yet a member");
      feeds.add(new Feed(seat, newcomer, lastOp()));
    }
  }

  /** Whether a member or the newcomer is answering, and has nearly the whole log. */
  public boolean isCaughtUp(Member replica) {
    Feed feed = feedTo(replica);
    return feed == null
        ? replica.equals(seat.self)
        : feed.acknowledgedOp() >= viewStartOp
            && seat.log.canServeAfter(feed.acknowledgedOp())
            && feed.wasHeardWithin(Timeouts.CONTACT_NANOS)
            && seat.log.bytesAfter(feed.acknowledgedOp())
                <= seat.settings.windowBytes() / CAUGHT_UP_FRACTION_OF_WINDOW;
  }

  /**
   * The lowest op from which a backup can still be fed out of memory.
   *
   * @param silentToo whether backups that do not answer count
   */
  public long oldestNeededOp(boolean silentToo) {
    return feeds.stream()
        .filter(feed -> !feed.isOutOfReach())
        .filter(feed -> silentToo || feed.wasHeardWithin(Timeouts.SILENCE_NANOS))
        .mapToLong(Feed::neededOp)
        .filter(seat.log::canServeAfter)
        .min()
        .orElse(lastOp());
  }

  /** Ends the epoch, giving the leaver's slot to the newcomer. Nothing more may be appended. */
  public void swap(Member leaver, Member newcomer) {
    check(isServing(), "only a serving primary reconfigures");
    reconfigure(seat.members().swap(leaver, newcomer));
  }

  /** Ends the view in favour of a member, once the log has committed. Nothing more is appended. */
  public void handOverTo(Member member) {
    check(isServing(), "only a serving primary hands over");
    successor = member;
    handOverNanos = seat.now() + Timeouts.HAND_OVER_NANOS;
  }

  @Override
  public @Nullable Member successor() {
    return commit() == lastOp() || seat.now() >= handOverNanos ? successor : null;
  }

  void onPrepareOk(Member from, PrepareOk ok) {
    Feed feed = feedTo(from);
    if (feed != null) {
      feed.onPrepareOk(ok);
      countVotes();
      if (feed.hasUnsent()) {
        seat.host.requestFlush();
      }
    }
  }

  void onGap(Member from, Gap gap) {
    Feed feed = feedTo(from);
    if (feed != null && feed.onGap(gap, round + 1)) {
      requestRound();
    } else if (feed != null && feed.isOutOfReach()) {
      seat.host.send(from, new TakeSnapshot(view, isNeededForMajority(feed)));
    }
  }

  void flush() {
    if (roundWanted) {
      roundWanted = false;
      round++;
    }
    for (Feed feed : feeds) {
      feed.flush(round);
    }
    if (votes.length == 1) {
      countVotes();
    }
  }

  void end() {
    ended = true;
    if (termStarted) {
      seat.host.onTermEnd();
    }
  }

  @Override
  public void proceed() {
    countVotes();
    if (heartbeats.take(seat.now())) {
      requestRound();
    }
  }

  @Override
  public @Nullable String complaint() {
    return seat.majorityLooksAtLeast(Health.SLOW_DISK) && silenceNanos() < Timeouts.SILENCE_NANOS
        ? null
        : "the primary cannot hear a majority";
  }

  private void reconfigure(Members next) {
    ByteWriter body = new ByteWriter();
    next.writeTo(body);
    reconfigurationOp = seat.log.append(view, Entry.Kind.RECONFIGURATION, body.toArray());
    seat.host.requestFlush();
  }

  private void countVotes() {
    ReplicaLog log = seat.log;
    // Any majority of durable copies commits an entry, with or without the primary's own.
    long held = reachedByMajority(log.durableOp(), Feed::acknowledgedOp);
    long confirmed = reachedByMajority(round, Feed::echoedRound);
    long commit = held < viewStartOp ? log.commit() : Math.min(held, reconfigurationOp);
    if (restoring && commit < reconfigurationOp) {
      return; // A backup that saw this view commit would forget that the jump is still owed.
    }
    if (commit <= log.commit() && confirmed <= confirmedRound) {
      return;
    }
    log.commitTo(commit);
    confirmedRound = Math.max(confirmedRound, confirmed);
    if (termStarted) {
      seat.host.onTermProgress();
    } else if (log.commit() >= viewStartOp && !restoring) {
      termStarted = true;
      seat.onCaughtUp();
      seat.host.onTermStart(this);
    }
    if (log.commit() == reconfigurationOp) {
      // The last prepare of the epoch saves each backup from having to ask whether it has ended.
      round++;
      feeds.forEach(feed -> feed.flush(round));
    }
  }

  /** Of the members that need a snapshot, only the first few count: the rest have other groups. */
  private boolean isNeededForMajority(Feed lagging) {
    return feeds.subList(0, votes.length - 1).stream()
        .filter(feed -> feed.wasHeardWithin(Timeouts.CONTACT_NANOS))
        .sorted(Comparator.comparing(Feed::isOutOfReach))
        .limit(seat.members().majority() - 1)
        .anyMatch(lagging::equals);
  }

  private long silenceNanos() {
    long now = seat.now();
    return now - reachedByMajority(now, Feed::heardNanos);
  }

  /** The highest value that a majority of the members has reached. A newcomer does not count. */
  private long reachedByMajority(long own, ToLongFunction<Feed> valueOf) {
    votes[0] = own;
    for (int i = 1; i < votes.length; i++) {
      votes[i] = valueOf.applyAsLong(feeds.get(i - 1));
    }
    Arrays.sort(votes);
    return votes[votes.length - seat.members().majority()];
  }

  private @Nullable Feed feedTo(Member replica) {
    for (Feed feed : feeds) {
      if (feed.backup().equals(replica)) {
        return feed;
      }
    }
    return null;
  }
}
