package dev.semel.outbox.schedule;

import dev.semel.base.Invariant;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.limit.Line;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One destination's effects that are ready to be sent. New effects go in order for as long as calls
 * keep up with them. Once calls are <i>scarce</i>, the effects that wait may be the cause, so keys
 * take turns. Only the newest few effects of keys that have none waiting then pass the others.
 * journal/decisions/effects/turns-among-keys.md has the reasons.
 */
public final class ReadyQueues {
  /** Few effects pass the others, because they all go at once when a service returns. */
  private static final int MOST_PASSING = 32;

  /**
   * No more new effects than this wait for a limit. Earlier ones become old, and keys take turns.
   */
  private static final int MOST_WAITING = 128;

  /** After this many attempts, an effect has reached the longest back-off. */
  private static final int FEW_ATTEMPTS = 8;

  /** A new effect that has been passed for so long takes its key's turn, so none waits for ever. */
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(13);

  private final DecisionLog log;
  private final BacklogSearch search;

  /** Emitted in this view, in order of sequence, and not yet known to be committed and archived. */
  private final ArrayDeque<OpenEffect> emitted = new ArrayDeque<>();

  /** The same, once they are. */
  private final ArrayDeque<OpenEffect> fresh = new ArrayDeque<>();

  /** Inherited, loaded from the store, or held up. */
  private final KeyTurns old = new KeyTurns();

  /**
   * The newest few effects that have failed only a few times, and never waited in line. They get
   * every other retry, because at the rate of an outage they could otherwise wait for hours.
   */
  private final TreeSet<OpenEffect> newestRetries =
      new TreeSet<>(Comparator.comparingLong(effect -> effect.sequence));

  private final KeyTurns retries = new KeyTurns();
  private int retryTurn;

  /** Effects from a sequence on that were spilled unarchived. They come back without their ops. */
  private record Unarchived(long fromSequence, long lastOp) {}

  /** The first stays as it is, so that it is reached however far the archive lags. */
  private final ArrayDeque<Unarchived> unarchived = new ArrayDeque<>();

  private int size;

  public ReadyQueues(DecisionLog log, BacklogSearch search) {
    this.log = log;
    this.search = search;
  }

  public void addFresh(OpenEffect effect) {
    enter(effect);
    emitted.add(effect);
  }

  /** Puts the new effects in order again, after some have come late from their slots. */
  public void sortEmitted() {
    List<OpenEffect> sorted =
        emitted.stream().sorted(Comparator.comparingLong(effect -> effect.sequence)).toList();
    emitted.clear();
    emitted.addAll(sorted);
  }

  /** How many new effects wait for their first calls, committed or not. */
  public int newCount() {
    return emitted.size() + fresh.size();
  }

  public void addOld(OpenEffect effect) {
    enter(effect);
    old.addLast(effect);
  }

  public void addRetry(OpenEffect effect) {
    enter(effect);
    if (effect.attempts() >= FEW_ATTEMPTS || effect.hasWaitedInLine()) {
      putInLine(effect);
    } else if (newestRetries.add(effect) && newestRetries.size() > MOST_PASSING) {
      putInLine(newestRetries.removeFirst());
    }
  }

  private void putInLine(OpenEffect retry) {
    retry.onInLine();
    retries.addLast(retry);
  }

  private void enter(OpenEffect effect) {
    effect.queue();
    size++;
  }

  public int size() {
    return size;
  }

  public int oldCount() {
    return old.size();
  }

  public int retryCount() {
    return newestRetries.size() + retries.size();
  }

  /**
   * How many effects wait in a line, or 0 if the next of them may not leave yet. A backlog whose
   * head fails waits among the retries, behind other groups' backlogs.
   */
  public int sendable(Line line) {
    return switch (line) {
      case NEW -> !fresh.isEmpty() || hasFresh() ? fresh.size() : 0;
      case BACKLOG ->
          !search.headFails()
              ? sendable(old)
              : search.isPromising() && mayLeave(search.queuedSample()) ? 1 : 0;
      case RETRY ->
          (newestMayLeave() ? newestRetries.size() : 0)
              + sendable(retries)
              + (search.headFails() ? sendable(old) : 0);
    };
  }

  private int sendable(KeyTurns queue) {
    return queue.size() > 0 && mayLeave(queue.peek()) ? queue.size() : 0;
  }

  /** Notes how the first call for an old effect has ended. */
  public void onOldTried(long sequence, boolean answered) {
    search.onTried(sequence, answered);
  }

  /** See {@link BacklogSearch#pick}. */
  public long pickSample(long issued, long nowNanos) {
    return search.pick(issued, nowNanos);
  }

  private boolean newestMayLeave() {
    return !newestRetries.isEmpty() && mayLeave(newestRetries.last());
  }

  /** For how long the oldest new effect has waited, or 0 if none has committed. */
  public long freshNanos(long nowNanos) {
    return hasFresh() ? nowNanos - fresh.getFirst().dueNanos() : 0;
  }

  /** Whether any effect waits only for its turn. */
  public boolean hasCommitted() {
    return size > emitted.size() || hasFresh();
  }

  /** Whether a new effect has committed and waits for its first call. */
  public boolean hasFresh() {
    while (mayLeave(emitted.peek())) {
      fresh.add(emitted.remove());
    }
    return !fresh.isEmpty();
  }

  /** While calls are scarce or stopped, makes old effects of all but the newest. */
  public void holdUp(boolean serviceIsWell) {
    while (hasFresh() && fresh.size() > (serviceIsWell ? MOST_WAITING : MOST_PASSING)) {
      old.addLast(fresh.remove());
    }
  }

  /**
   * Holds effects up, and also any that is overdue or whose key has old ones. That one waits for
   * its key's turn, in which it goes first.
   */
  public void holdUpByKey(boolean serviceIsWell, long nowNanos) {
    holdUp(serviceIsWell);
    while (freshNanos(nowNanos) > OVERDUE_NANOS) {
      old.addLast(fresh.remove());
    }
    while (!fresh.isEmpty() && old.hasKeyOf(fresh.getLast())) {
      old.addFirst(fresh.removeLast());
    }
  }

  /** Removes the next effect of a line that has a {@link #sendable} one. */
  public OpenEffect take(Line line, boolean scarce) {
    size--;
    return switch (line) {
      case NEW -> scarce ? fresh.removeLast() : fresh.removeFirst();
      case BACKLOG -> takeOld();
      case RETRY -> takeRetry();
    };
  }

  private OpenEffect takeOld() {
    OpenEffect sample = search.queuedSample();
    if (sample == null || !mayLeave(sample)) {
      return old.remove();
    }
    remove(sample);
    return sample;
  }

  /** A failing backlog gets every other turn, and the two queues of retries share the rest. */
  private OpenEffect takeRetry() {
    while (true) {
      retryTurn = (retryTurn + 1) % 4;
      if (retryTurn == 2 && newestMayLeave()) {
        return newestRetries.removeLast();
      } else if (retryTurn == 0 && sendable(retries) > 0) {
        return retries.remove();
      } else if (retryTurn % 2 == 1 && search.headFails() && sendable(old) > 0) {
        return takeOld();
      }
    }
  }

  private boolean mayLeave(@Nullable OpenEffect effect) {
    while (!unarchived.isEmpty() && log.mayLeave(unarchived.getFirst().lastOp())) {
      unarchived.removeFirst();
    }
    return effect != null
        && log.mayLeave(effect.op())
        && (unarchived.isEmpty() || effect.sequence < unarchived.getFirst().fromSequence());
  }

  /** Removes an effect from whichever queue holds it. */
  public void withdraw(OpenEffect effect) {
    remove(effect);
    size--;
  }

  private void remove(OpenEffect effect) {
    Invariant.check(
        old.remove(effect)
            || newestRetries.remove(effect)
            || retries.remove(effect)
            || fresh.remove(effect)
            || emitted.remove(effect),
        "a queued effect is in one of the queues");
  }

  /** Offers the oldest new effects to {@code spill}, until it declines or {@code keep} are left. */
  void spillFresh(int keep, Predicate<OpenEffect> spill) {
    while (hasFresh() && fresh.size() + emitted.size() > keep && spill.test(fresh.getFirst())) {
      fresh.remove();
      size--;
    }
    Unarchived spilled = unarchived.size() > 1 ? unarchived.removeLast() : null;
    while (emitted.size() > keep && spill.test(emitted.getFirst())) {
      OpenEffect effect = emitted.remove();
      spilled =
          new Unarchived(spilled == null ? effect.sequence : spilled.fromSequence(), effect.op());
      size--;
    }
    if (spilled != null) {
      unarchived.add(spilled);
    }
  }

  /** Offers every old effect to {@code spill}, and drops those that it takes. */
  void spillOld(Predicate<OpenEffect> spill) {
    size -= old.offerEach(spill);
  }

  /** Offers every retry to {@code take}, and drops those that it takes. */
  void offerRetries(Predicate<OpenEffect> take) {
    size -= retries.offerEach(take) + newestRetries.size();
    newestRetries.removeIf(take);
    size += newestRetries.size();
  }
}
