package dev.semel.outbox.send;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.PrimaryLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * The earlier primaries that have called a third party, and have not answered in a later view. One
 * that was paused after its last look at the clocks will write its call whenever it wakes.
 */
public final class FormerPrimaries {
  /**
   * A call may be written for this long after the view was last confirmed. A busy destination keeps
   * asking for confirmations, so a call that waits for a slow handshake does not miss its deadline.
   */
  static final long SEND_WINDOW_MILLIS = 2_000;

  /** Logged for the present primary, which may yet call for any sequence. */
  private static final long ANY = 0;

  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final DestinationState destinationState;

  /** The highest sequence for which each may have a call. */
  private final Map<Member, Long> silent = new LinkedHashMap<>();

  private final long leaseNanos;
  private long callsEndNanos;

  /** Whether the log names this primary. */
  private boolean calls;

  public FormerPrimaries(
      PrimaryLog primaryLog,
      DestinationState destinationState,
      long inheritedThrough,
      PrimaryPorts ports) {
    this.ports = ports;
    long millis = destinationState.record().leaseMillis();
    if (millis > 0 && millis < SEND_WINDOW_MILLIS) {
      // Format 1 did not log how long its calls may take.
      millis = SEND_WINDOW_MILLIS + destinationState.channel().destination().timeout().toMillis();
    }
    leaseNanos = Lease.outlastNanos(millis);
    callsEndNanos = ports.nanos() + leaseNanos;
    this.primaryLog = primaryLog;
    this.destinationState = destinationState;
    ByteReader in =
        new ByteReader(destinationState.record().fields().bytes(DestinationField.CALLERS));
    while (in.hasMore()) {
      Member member = new Member(in.varint32(), in.int64());
      long through = in.varint();
      silent.put(member, through == ANY ? inheritedThrough : through);
    }
  }

  /**
   * Logs this primary before its first call, and forgets those that have answered. One that has
   * left the group, as by healing, counts until its node is removed, or is heard and no longer
   * leads. Either sign shows that its view has ended, which stops the calls that had not begun.
   */
  public void advance(boolean busy, long nowNanos) {
    boolean forgot =
        !silent.isEmpty()
            && silent
                .keySet()
                .removeIf(
                    member -> !primaryLog.isSilent(member) && !ports.mayBePaused(member.node()));
    if (forgot || (busy && !calls)) {
      calls |= busy;
      ByteWriter out = new ByteWriter();
      silent.forEach((member, through) -> write(member, through, out));
      if (calls) {
        write(primaryLog.self(), ANY, out);
      }
      DestinationRecord record = destinationState.record();
      destinationState.update(
          record.withFields(record.fields().with(DestinationField.CALLERS, out.toArray())));
    }
    if (forgot) {
      callsEndNanos = nowNanos + leaseNanos;
    }
  }

  /**
   * Whether the calls have ended that began before this view, or before one of these last answered.
   */
  boolean haveCallsEnded(long nowNanos) {
    return nowNanos - callsEndNanos >= 0;
  }

  /**
   * Gives the nodes that may still call for a sequence, as of now. Any thread may use the result.
   */
  public LongFunction<List<Integer>> nodes() {
    Map<Member, Long> copy = Map.copyOf(silent);
    return sequence ->
        copy.entrySet().stream()
            .filter(each -> sequence <= each.getValue())
            .map(each -> each.getKey().node())
            .sorted()
            .toList();
  }

  private static void write(Member member, long through, ByteWriter out) {
    out.varint(member.node()).int64(member.disk()).varint(through);
  }
}
