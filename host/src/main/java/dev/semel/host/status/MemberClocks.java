package dev.semel.host.status;

import static java.util.Objects.requireNonNull;

import dev.semel.primary.port.AgreedTime;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * This node's wall clock, and its peers' as their heartbeats show them. It gives each group the
 * median, so that no minority of wrong clocks moves a timer. Thread-safe.
 *
 * <p>Between heartbeats a peer's clock is only estimated, and a clock that was set back looks like
 * a delay. So a time counts as reached only by readings that were really sent.
 *
 * <p>The options are weighed in journal/decisions/applications/timers.md.
 */
public final class MemberClocks {
  /**
   * A heartbeat's delay makes its sender's clock look slow. So this node's own counts as right
   * while it is at most this far ahead of the median, and clocks that are this close count as
   * agreeing.
   */
  private static final long TOLERANCE_MILLIS = 5_000;

  /** A peer's clock is taken from the least delayed of its heartbeats in the last two spans. */
  private static final long SPAN_MILLIS = 1_000;

  private static final AgreedTime UNKNOWN = new AgreedTime(AgreedTime.UNKNOWN, AgreedTime.UNKNOWN);

  private static final long NO_DOUBT = Long.MIN_VALUE;

  /**
   * An <i>offset</i> is a wall clock minus this node's monotonic one.
   *
   * @param shown the reading in the peer's last heartbeat
   * @param doubtEnd the peer does not count until a heartbeat comes at this monotonic time or later
   */
  private record Samples(
      long shown, long spanStart, long offset, long earlierOffset, long ownOffset, long doubtEnd) {
    /** If this node's two clocks have moved apart, it may have been suspended for that long. */
    boolean holdsAt(long ownOffsetNow) {
      return Math.abs(ownOffsetNow - ownOffset) <= TOLERANCE_MILLIS;
    }

    boolean countsAt(long now, long ownMillis) {
      return doubtEnd == NO_DOUBT
          && holdsAt(ownMillis - now)
          && now >= spanStart
          && now - spanStart <= TOLERANCE_MILLIS;
    }

    /** Adds one heartbeat, which is given as a span of its own. */
    Samples then(Samples beat) {
      long doubt = beat.spanStart < doubtEnd ? doubtEnd : NO_DOUBT;
      if (!holdsAt(beat.ownOffset)) {
        // Heartbeats that have queued up come first, so the peer counts only a span later.
        return new Samples(
            beat.shown,
            beat.spanStart + SPAN_MILLIS,
            beat.offset,
            beat.offset,
            beat.ownOffset,
            doubt);
      }
      return beat.spanStart - spanStart < SPAN_MILLIS
          ? new Samples(
              beat.shown,
              spanStart,
              Math.max(beat.offset, offset),
              earlierOffset,
              beat.ownOffset,
              doubt)
          : new Samples(beat.shown, beat.spanStart, beat.offset, offset, beat.ownOffset, doubt);
    }

    Samples doubtedUntil(long end) {
      return new Samples(shown, spanStart, offset, earlierOffset, ownOffset, end);
    }

    long clockAt(long now) {
      return now + Math.max(offset, earlierOffset);
    }
  }

  /** A clock's offset has stayed near this one since that monotonic time. */
  private record Steady(long offset, long since) {}

  /** The clock of a member that is heard, and the last reading that it has really shown. */
  private record Heard(int node, long clock, long shown) {}

  private final int self;
  private final LongSupplier wallMillis;
  private final LongSupplier nanoTime;
  private final Map<Integer, Samples> peers = new ConcurrentHashMap<>();
  private final Map<Integer, Steady> steady = new ConcurrentHashMap<>();

  public MemberClocks(int self, LongSupplier wallMillis, LongSupplier nanoTime) {
    this.self = self;
    this.wallMillis = wallMillis;
    this.nanoTime = nanoTime;
  }

  public long ownMillis() {
    return wallMillis.getAsLong();
  }

  /**
   * This node's time, unless most of the clocks that it hears lie far to one side. Then it is their
   * median.
   */
  public long likeliestMillis() {
    long now = monotonicMillis();
    long own = ownMillis();
    long[] clocks =
        LongStream.concat(
                LongStream.of(own),
                peers.values().stream()
                    .filter(it -> it.countsAt(now, own))
                    .mapToLong(it -> it.clockAt(now)))
            .sorted()
            .toArray();
    long median = Math.clamp(own, clocks[(clocks.length - 1) / 2], clocks[clocks.length / 2]);
    return Math.abs(median - own) <= TOLERANCE_MILLIS ? own : median;
  }

  /** Takes the wall time at which a peer sent a heartbeat that has just arrived. */
  public void onHeartbeat(int node, long sentMillis) {
    long now = monotonicMillis();
    long offset = sentMillis - now - 1; // Less 1, since both readings are rounded down.
    long ownOffset = ownMillis() - now;
    noteOffset(self, ownOffset, now);
    Samples beat = new Samples(sentMillis, now, offset, offset, ownOffset, NO_DOUBT);
    long clock = requireNonNull(peers.merge(node, beat, Samples::then)).clockAt(now);
    if (noteOffset(node, clock - now, now)) {
      // This machine may have stood still, and with it the clocks of peers that have left since.
      // Those that are left behind must be heard again, after any heartbeats that have queued up.
      peers.replaceAll(
          (_, it) ->
              clock - it.clockAt(now) > TOLERANCE_MILLIS ? it.doubtedUntil(now + SPAN_MILLIS) : it);
    }
  }

  /** Returns whether the clock has jumped. */
  private boolean noteOffset(int node, long offset, long now) {
    Steady old = steady.get(node);
    boolean hasJumped = old != null && Math.abs(offset - old.offset) > TOLERANCE_MILLIS;
    if (old == null || hasJumped) {
      steady.put(node, new Steady(offset, now));
    }
    return hasJumped;
  }

  public AgreedTime agreedAmong(Members members) {
    long now = monotonicMillis();
    long own = ownMillis();
    long[] clocks = new long[members.size()];
    long[] shown = new long[members.size()];
    int heard = 0;
    for (Member member : members.slots()) {
      Samples peer = peers.get(member.node());
      if (member.node() == self) {
        shown[heard] = own;
        clocks[heard++] = own;
      } else if (peer != null && peer.countsAt(now, own)) {
        shown[heard] = peer.shown - 1; // A clock has passed what came before its reading.
        clocks[heard++] = peer.clockAt(now);
      }
    }
    if (heard < members.majority()) {
      return UNKNOWN;
    }
    // Any majority holds a right clock, so the true time lies between these two.
    Arrays.sort(clocks, 0, heard);
    long earliest = clocks[heard - members.majority()];
    long latest = clocks[members.majority() - 1];
    Arrays.sort(shown, 0, heard);
    long reached = shown[heard - members.majority()];
    boolean ownIsRight = Math.abs(own - earliest) <= TOLERANCE_MILLIS;
    if (latest - earliest <= TOLERANCE_MILLIS) {
      return new AgreedTime(reached, ownIsRight ? Math.max(own, latest) : latest);
    }
    // The absent members may be behind those that they agree with.
    long vouched =
        vouchedFor(members, now, own).stream()
            .mapToLong(it -> it.shown - TOLERANCE_MILLIS)
            .min()
            .orElse(AgreedTime.UNKNOWN);
    return new AgreedTime(reached, AgreedTime.UNKNOWN, vouched, latest - earliest);
  }

  /**
   * Whether the true time may be past this one. It is not while a majority's clocks say so, since
   * any majority holds a right clock. This node's clock alone proves nothing, but can object if it
   * is close to theirs, which look slow by a heartbeat's delay.
   */
  public boolean mayHavePassed(Members members, long millis) {
    long now = monotonicMillis();
    long own = ownMillis();
    int notPast = 0;
    int notFarBehind = 0;
    for (int slot = 0; slot < members.size(); slot++) {
      int node = members.slots().get(slot).node();
      Samples peer = node == self ? null : peers.get(node);
      if (peer == null ? node == self : peer.countsAt(now, own)) {
        long clock = peer == null ? own : peer.clockAt(now);
        notPast += clock <= millis ? 1 : 0;
        notFarBehind += own - clock <= TOLERANCE_MILLIS ? 1 : 0;
      }
    }
    int majority = members.majority();
    if (notPast >= majority) {
      return own > millis && notFarBehind >= majority;
    }
    List<Heard> vouched = vouchedFor(members, now, own);
    return vouched.isEmpty() || vouched.stream().anyMatch(it -> it.clock > millis);
  }

  /**
   * The clocks to go by when a majority is heard and disagrees, or none. They agree with each
   * other, and with enough absent members to make a majority, whose clocks are run on from their
   * last heartbeats.
   */
  private List<Heard> vouchedFor(Members members, long now, long own) {
    List<Heard> heard = new ArrayList<>();
    List<Samples> absent = new ArrayList<>();
    for (Member member : members.slots()) {
      Samples peer = peers.get(member.node());
      if (member.node() == self) {
        heard.add(new Heard(self, own, own));
      } else if (peer != null && peer.countsAt(now, own)) {
        heard.add(new Heard(member.node(), peer.clockAt(now), peer.shown - 1));
      } else if (peer != null) {
        absent.add(peer);
      }
    }
    for (Heard candidate : heard.size() < members.majority() ? List.<Heard>of() : heard) {
      LongPredicate agrees = clock -> Math.abs(clock - candidate.clock) <= TOLERANCE_MILLIS;
      List<Heard> agreeing = heard.stream().filter(it -> agrees.test(it.clock)).toList();
      long since = runningSince(heard, candidate);
      long vouching =
          absent.stream()
              .filter(it -> it.spanStart >= since && agrees.test(it.clockAt(now)))
              .count();
      if (agreeing.size() + vouching >= members.majority()) {
        return agreeing;
      }
    }
    return List.of();
  }

  /**
   * The monotonic time since which this machine's clocks have not both stood still. A standstill
   * makes the absent members look as slow as every clock that shared it, and adds to the lead of
   * the others, this node's too once it is corrected. The heartbeats that come just after it may
   * have been sent before it.
   */
  private long runningSince(List<Heard> heard, Heard candidate) {
    return heard.stream()
        .filter(it -> it.clock - candidate.clock > TOLERANCE_MILLIS)
        .mapToLong(it -> requireNonNull(steady.get(it.node)).since + TOLERANCE_MILLIS)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private long monotonicMillis() {
    return Math.floorDiv(nanoTime.getAsLong(), 1_000_000);
  }
}
