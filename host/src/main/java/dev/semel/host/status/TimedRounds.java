package dev.semel.host.status;

import static dev.semel.primary.port.AgreedTime.UNKNOWN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.Confirmations;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.Echoes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One view's confirmation rounds as readings of the time. A backup reads its clock after a round
 * has begun, so the time was no later than that reading when the round began. Any majority holds a
 * right clock, so a majority's readings bound the true time.
 *
 * <p>It times rounds that the primary starts anyway, and asks for one only while something waits.
 * {@link #time} and the {@link Confirmations} are for any thread, and the rest for the group's
 * loop. The attacks on it are in journal/decisions/effects/fresh-clocks.md.
 */
public final class TimedRounds implements Confirmations {
  /** Unless something waits, a round is timed once the last is this old. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

  /** While a majority's clocks disagree, a round waits this long for the other members. */
  private static final long STRAGGLERS_NANOS = MILLISECONDS.toNanos(250);

  /** Readings that are this close need no further witness, and may come from one steady clock. */
  private static final long CLOSE_MILLIS = 1_000;

  /** Every call asks for the time, so one answer serves this long. */
  private static final long REUSE_NANOS = MILLISECONDS.toNanos(1);

  /** Beyond this many rounds under way, a caller waits for one of them to end. */
  private static final int MOST_QUEUED = 256;

  private record Begun(long number, long nanos, long ownMillis) {}

  /**
   * A round that a majority has answered.
   *
   * @param clocks by slot, each no earlier than that clock was when the round began; or {@code
   *     UNKNOWN}
   * @param latestMillis a time that a majority's clocks had not passed then
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
  private record Answered(long beganNanos, long[] clocks, long latestMillis) {}

  private record Reading(@Nullable Answered round, long nanos, AgreedTime time) {}

  private final Echoes echoes;
  private final Member self;
  private final Members members;
  private final MemberClocks clocks;
  private final Witnesses witnesses;
  private final Predicate<Member> isUp;
  private final Runnable onWanted;
  private final Set<Runnable> waiters = Collections.synchronizedSet(new LinkedHashSet<>());

  /** Timed rounds whose echoes are counted once the open one is answered, oldest first. */
  private final Queue<Begun> queued = new ArrayDeque<>();

  /** When the newest timed round began, and whether a caller waits for a later one. */
  private volatile long newestNanos;

  private final AtomicBoolean needsNewer = new AtomicBoolean();

  // The round whose echoes are counted: its number or 0, when it began, and its readings so far by
  // slot.
  private long number;
  private long beganNanos;
  private final long[] readings;

  /** Whether that round has yet to become {@link #answered}. */
  private boolean isOpen;

  private volatile @Nullable Answered answered;
  private volatile @Nullable Reading reading;

  /**
   * @param onWanted has {@link #review} called soon. It runs on any thread.
   */
  public TimedRounds(
      Echoes echoes,
      Member self,
      Members members,
      MemberClocks clocks,
      Predicate<Member> isUp,
      Runnable onWanted) {
    this.echoes = echoes;
    this.self = self;
    this.members = members;
    this.clocks = clocks;
    this.isUp = isUp;
    this.onWanted = onWanted;
    witnesses = new Witnesses(echoes, self, members, clocks);
    readings = new long[members.size()];
    newestNanos = clocks.nanos();
  }

  public boolean belongsTo(Echoes primary) {
    return echoes.equals(primary);
  }

  @Override
  public boolean isConfirmedAfter(long nanos, Runnable again) {
    Answered round = answered;
    if (round != null && round.beganNanos - nanos > 0) {
      return true;
    }
    boolean isFirstToNeed = newestNanos - nanos <= 0 && !needsNewer.getAndSet(true);
    if (waiters.add(again) || isFirstToNeed) {
      onWanted.run();
    }
    return false;
  }

  @Override
  public boolean isWitnessedAfter(long nanos, Runnable again) {
    return isConfirmedAfter(nanos, again) && witnesses.isAfter(nanos, again);
  }

  @Override
  public long latestByAnyClock(long sinceMillis, AgreedTime time) {
    return time.latestMillis() == UNKNOWN
        ? UNKNOWN
        : witnesses.timeSince(sinceMillis, time.latestMillis());
  }

  @SuppressWarnings("ReferenceEquality") // A round that gains an echo is a new object.
  public AgreedTime time() {
    long nowNanos = clocks.nanos();
    Answered round = answered;
    Reading last = reading;
    if (last == null || last.round != round || nowNanos - last.nanos >= REUSE_NANOS) {
      long earliest = clocks.passedAmong(members);
      long latest =
          round == null || isOvertaken(round, nowNanos)
              ? UNKNOWN
              : Math.max(earliest, round.latestMillis + millisSince(round, nowNanos + REUSE_NANOS));
      last = new Reading(round, nowNanos, new AgreedTime(earliest, latest));
      reading = last;
    }
    return last.time;
  }

  /**
   * Whether a clock has since shown a later time than its echo allows. Either it has jumped, or
   * this machine has stood still, and only another round can tell which.
   */
  private boolean isOvertaken(Answered round, long nowNanos) {
    long slackMillis = millisSince(round, nowNanos) + CLOSE_MILLIS;
    for (int slot = 0; slot < round.clocks.length; slot++) {
      long shown = clocks.shownBy(members.slots().get(slot).node(), nowNanos);
      if (round.clocks[slot] != UNKNOWN && shown > round.clocks[slot] + slackMillis) {
        return true;
      }
    }
    return false;
  }

  /** It adds 2, since both a clock's reading and this length are rounded down. */
  private static long millisSince(Answered round, long nowNanos) {
    return NANOSECONDS.toMillis(nowNanos - round.beganNanos) + 2;
  }

  /** Call it just before the primary sends. Times the round that this starts, if one is due. */
  public void beforeFlush() {
    long next = echoes.roundAboutToStart();
    if (next == 0) {
      return;
    }
    boolean isNeeded = needsNewer.getAndSet(false) && queued.size() < MOST_QUEUED;
    long nowNanos = clocks.nanos();
    if (isNeeded || (!isOpen && (nowNanos - beganNanos >= PERIOD_NANOS || isWanted()))) {
      newestNanos = nowNanos;
      queued.add(new Begun(next, nowNanos, clocks.ownMillis()));
      countEchoes();
    }
  }

  /** Call it at each tick, and when asked to. Starts a round if one is wanted, or was lost. */
  public void review() {
    countEchoes();
    if (needsNewer.get()
        || (isOpen ? clocks.nanos() - beganNanos >= STRAGGLERS_NANOS : isWanted())) {
      echoes.requestRound();
    }
  }

  private boolean isWanted() {
    return !waiters.isEmpty() || time().latestMillis() == UNKNOWN;
  }

  /** Call it when an echo has brought a clock. Each one counts, also after a majority's. */
  public void countEchoes() {
    countPresentRound();
    while (!isOpen && !queued.isEmpty()) {
      Begun round = queued.remove();
      number = round.number;
      beganNanos = round.nanos;
      isOpen = true;
      Arrays.fill(readings, UNKNOWN);
      readings[members.slots().indexOf(self)] = round.ownMillis;
      countPresentRound();
    }
    witnesses.review();
  }

  private void countPresentRound() {
    boolean gained = false;
    boolean awaitsMore = false;
    for (int slot = 0; number != 0 && slot < readings.length; slot++) {
      if (readings[slot] == UNKNOWN) {
        Member backup = members.slots().get(slot);
        readings[slot] = readingOf(backup);
        gained |= readings[slot] != UNKNOWN;
        awaitsMore |= readings[slot] == UNKNOWN && isUp.test(backup);
      }
    }
    if (isOpen || gained) {
      publish(isOpen && awaitsMore && clocks.nanos() - beganNanos < STRAGGLERS_NANOS);
    }
  }

  private long readingOf(Member backup) {
    return echoes.hasEchoed(backup, number) ? echoes.clockSince(backup, number) : UNKNOWN;
  }

  private void publish(boolean mayWait) {
    long[] heard = Arrays.stream(readings).filter(it -> it != UNKNOWN).sorted().toArray();
    int majority = members.majority();
    if (heard.length < majority
        || (mayWait && heard[majority - 1] - heard[heard.length - majority] > CLOSE_MILLIS)) {
      return;
    }
    answered = new Answered(beganNanos, readings.clone(), heard[majority - 1]);
    if (isOpen) {
      isOpen = false;
      witnesses.onAnswered(number, beganNanos);
      for (Runnable waiter : waiters.toArray(new Runnable[0])) {
        waiters.remove(waiter);
        waiter.run();
      }
    }
  }
}
