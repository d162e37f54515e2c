package dev.semel.host.status;

import static dev.semel.primary.port.AgreedTime.UNKNOWN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.Echoes;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows one view's timed rounds past their majority, until every member has shown its clock or is
 * silent. Most members may have stood still together, and then only the others know the time.
 * {@link #isAfter} and {@link #timeSince} are for any thread, and the rest for the group's loop.
 */
final class Witnesses {
  /**
   * A member is not awaited once it has been silent for this long while this machine ran. It may
   * have dialled just before this machine could answer, and dials again about 1.1 s later.
   */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(1_500);

  /** No call waits this long for its write. Later, heartbeats know better than an old echo. */
  private static final long ECHO_NANOS = SECONDS.toNanos(3);

  private record Round(long number, long beganNanos) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
  private record Witnessed(long beganNanos, long[] clocks) {}

  private final Echoes echoes;
  private final Member self;
  private final Members members;
  private final MemberClocks clocks;
  private final Set<Runnable> waiters = Collections.synchronizedSet(new LinkedHashSet<>());

  /** Those that a majority has answered, oldest first. */
  private final Queue<Round> open = new ArrayDeque<>();

  private volatile @Nullable Witnessed last;

  Witnesses(Echoes echoes, Member self, Members members, MemberClocks clocks) {
    this.echoes = echoes;
    this.self = self;
    this.members = members;
    this.clocks = clocks;
  }

  void onAnswered(long number, long beganNanos) {
    open.add(new Round(number, beganNanos));
  }

  /** Call it at each tick, and after each echo. */
  void review() {
    Round newest = null;
    while (!open.isEmpty() && hasEveryClock(open.element())) {
      newest = open.remove();
    }
    if (newest == null) {
      return;
    }
    long[] shown = new long[members.size()];
    for (int slot = 0; slot < shown.length; slot++) {
      shown[slot] = echoOf(members.slots().get(slot), newest);
    }
    last = new Witnessed(newest.beganNanos, shown);
    for (Runnable waiter : waiters.toArray(new Runnable[0])) {
      waiters.remove(waiter);
      waiter.run();
    }
  }

  /**
   * A member that does not echo shows its clock by a heartbeat, once those that queued are read.
   */
  private boolean hasEveryClock(Round round) {
    for (Member member : members.slots()) {
      if (!member.equals(self) && echoOf(member, round) == UNKNOWN) {
        long heardNanos = clocks.leads().heardNanos(member.node());
        if (heardNanos - round.beganNanos < MemberLeads.DRAINED_NANOS
            && clocks.nanos() - heardNanos < SILENT_NANOS) {
          return false;
        }
      }
    }
    return true;
  }

  private long echoOf(Member member, Round round) {
    return !member.equals(self) && echoes.hasEchoed(member, round.number)
        ? echoes.clockSince(member, round.number)
        : UNKNOWN;
  }

  /** Whether a round that began after this time has ended. If not, {@code again} runs later. */
  boolean isAfter(long nanos, Runnable again) {
    if (isAfter(nanos)) {
      return true;
    }
    waiters.add(again);
    return isAfter(nanos);
  }

  private boolean isAfter(long nanos) {
    Witnessed round = last;
    return round != null && round.beganNanos - nanos > 0;
  }

  /** The latest of the members' times. See {@link MemberLeads#timeSince}. */
  long timeSince(long sinceMillis, long agreedMillis) {
    Witnessed round = last;
    long ageNanos = round == null ? ECHO_NANOS : clocks.nanos() - round.beganNanos;
    long latestMillis = agreedMillis;
    for (int slot = 0; slot < members.size(); slot++) {
      long echoedMillis =
          round == null || ageNanos >= ECHO_NANOS || round.clocks[slot] == UNKNOWN
              ? UNKNOWN
              : round.clocks[slot] + NANOSECONDS.toMillis(ageNanos);
      int node = members.slots().get(slot).node();
      latestMillis =
          Math.max(
              latestMillis,
              clocks.leads().timeSince(sinceMillis, node, echoedMillis, agreedMillis));
    }
    return latestMillis;
  }
}
