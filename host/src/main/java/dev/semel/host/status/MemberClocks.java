package dev.semel.host.status;

import static dev.semel.primary.port.AgreedTime.TOLERANCE_MILLIS;
import static dev.semel.primary.port.AgreedTime.UNKNOWN;

import dev.semel.vsr.log.Members;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * This node's wall clock, and its peers' as their last heartbeats showed them. A heartbeat may have
 * been on its way for any length of time, so it proves only that a time <i>has</i> passed. {@link
 * TimedRounds} proves that one has not. Thread-safe.
 */
public final class MemberClocks {
  /** A reading counts for this long, so that clocks which were wrong in turn make no majority. */
  private static final long HEARD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Beat(long sentMillis, long heardNanos) {}

  private final int self;
  private final LongSupplier wallMillis;
  private final LongSupplier nanoTime;
  private final Map<Integer, Beat> peers = new ConcurrentHashMap<>();
  private final MemberLeads leads;

  public MemberClocks(int self, LongSupplier wallMillis, LongSupplier nanoTime) {
    this.self = self;
    this.wallMillis = wallMillis;
    this.nanoTime = nanoTime;
    leads = new MemberLeads(self, wallMillis, nanoTime);
  }

  public MemberLeads leads() {
    return leads;
  }

  public long ownMillis() {
    return wallMillis.getAsLong();
  }

  long nanos() {
    return nanoTime.getAsLong();
  }

  /** Takes the wall time at which a peer sent a heartbeat that has just arrived. */
  public void onHeartbeat(int node, long sentMillis) {
    peers.put(node, new Beat(sentMillis, nanos()));
  }

  /** A time that a majority of these members' clocks have shown, or {@code UNKNOWN}. */
  public long passedAmong(Members members) {
    long nowNanos = nanos();
    long[] shown = new long[members.size()];
    Arrays.setAll(shown, slot -> shownBy(members.slots().get(slot).node(), nowNanos));
    Arrays.sort(shown);
    return shown[shown.length - members.majority()];
  }

  /** A time that most of the clocks which this node hears have shown, its own among them. */
  public long passedMillis() {
    long[] shown = heard();
    return shown[(shown.length - 1) / 2];
  }

  /**
   * This node's time, unless most of the clocks that it hears lie far to one side. Then it is their
   * median.
   */
  public long likeliestMillis() {
    long own = ownMillis();
    long[] shown = heard();
    long median = Math.clamp(own, shown[(shown.length - 1) / 2], shown[shown.length / 2]);
    return Math.abs(median - own) <= TOLERANCE_MILLIS ? own : median;
  }

  /** A time that a node's clock has lately passed, or {@code UNKNOWN}. */
  long shownBy(int node, long nowNanos) {
    if (node == self) {
      return ownMillis();
    }
    Beat beat = peers.get(node);
    return beat == null || nowNanos - beat.heardNanos > HEARD_NANOS
        ? UNKNOWN
        : beat.sentMillis - 1; // A clock has passed what came before its reading.
  }

  private long[] heard() {
    long nowNanos = nanos();
    LongStream others = peers.keySet().stream().mapToLong(node -> shownBy(node, nowNanos));
    return LongStream.concat(LongStream.of(ownMillis()), others.filter(it -> it != UNKNOWN))
        .sorted()
        .toArray();
  }
}
