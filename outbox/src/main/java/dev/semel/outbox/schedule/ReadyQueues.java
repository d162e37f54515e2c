package dev.semel.outbox.schedule;

import dev.semel.base.Invariant;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One destination's effects that are ready to be sent. New effects go in order for as long as calls
 * keep up with them. Once calls are <i>scarce</i>, the effects that wait may be the cause, so keys
 * take turns. Only the newest few effects of keys that have none waiting then pass the others.
 * journal/turns-among-keys.md has the reasons.
 */
public final class ReadyQueues {
  // New effects get six turns in eight. The node slows down when a quarter of calls fail, so with
  // this share old effects and retries that keep failing do not slow new effects that succeed.
  private static final int TURNS = 8;
  private static final int TURN_OF_THE_OLD = 3;
  private static final int TURN_OF_RETRIES = 7;

  /** Few effects pass the others, because they all go at once when a service returns. */
  private static final int MOST_PASSING = 32;

  /** A new effect that has been passed for so long takes its key's turn, so none waits for ever. */
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(10);

  // More effects than these have gathered in an outage, and the drain paces them.
  private static final int FEW_OLD = 512;
  private static final int FEW_RETRIES = 64;

  private final DecisionLog log;
  private final Drain drain;

  /** Emitted in this view, in order of sequence, and not yet known to be committed and archived. */
  private final ArrayDeque<OpenEffect> emitted = new ArrayDeque<>();

  /** The same, once they are. */
  private final ArrayDeque<OpenEffect> fresh = new ArrayDeque<>();

  /** Inherited, loaded from the store, or held up. */
  private final KeyTurns old = new KeyTurns();

  // The retries of effects that keep failing, and the others. The two take turns, because at the
  // rate of an outage an effect that has failed only once could otherwise wait for hours.
  private final KeyTurns stuckRetries = new KeyTurns();
  private final KeyTurns earlyRetries = new KeyTurns();
  private boolean stuckGoesNext;

  /** Whether the old effects are part of a backlog. They remain so until none is left. */
  private boolean backlog;

  /** Effects from a sequence on that were spilled unarchived. They come back without their ops. */
  private record Unarchived(long fromSequence, long lastOp) {}

  /** The first stays as it is, so that it is reached however far the archive lags. */
  private final ArrayDeque<Unarchived> unarchived = new ArrayDeque<>();

  private int size;
  private int turn;

  public ReadyQueues(DecisionLog log, Drain drain) {
    this.log = log;
    this.drain = drain;
  }

  public void addFresh(OpenEffect effect) {
    enter(effect);
    emitted.add(effect);
  }

  void addOld(OpenEffect effect, boolean goesNext) {
    enter(effect);
    if (goesNext) {
      old.addNext(effect);
    } else {
      old.addLast(effect);
    }
    backlog = true;
  }

  /** Moves the old effect that is this far through them to the front, and returns it. */
  public @Nullable OpenEffect bringForward(double fraction) {
    OpenEffect effect = old.at(fraction);
    if (effect != null) {
      old.remove(effect);
      old.addNext(effect);
    }
    return effect;
  }

  public void addRetry(OpenEffect effect) {
    enter(effect);
    (effect.keepsFailing() ? stuckRetries : earlyRetries).addLast(effect);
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
    return stuckRetries.size() + earlyRetries.size();
  }

  private KeyTurns nextRetries() {
    return earlyRetries.size() == 0 || (stuckGoesNext && stuckRetries.size() > 0)
        ? stuckRetries
        : earlyRetries;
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
  public void holdUp() {
    while (hasFresh() && fresh.size() > MOST_PASSING) {
      old.addLast(fresh.remove());
    }
    backlog |= old.size() > FEW_OLD;
  }

  /** While a rate limit is reached, holds effects up once enough wait to be a backlog. */
  public void holdUpIfMany() {
    if (fresh.size() > FEW_OLD) {
      holdUp();
    }
  }

  /**
   * Holds effects up, and returns the one that passes the others, if any. An effect whose key has
   * old ones waits for that key's turn, in which it goes first.
   */
  public @Nullable OpenEffect passing(long nowNanos) {
    holdUp();
    while (!fresh.isEmpty() && nowNanos - fresh.getFirst().dueNanos() > OVERDUE_NANOS) {
      old.addLast(fresh.remove());
    }
    while (!fresh.isEmpty() && old.hasKeyOf(fresh.getLast())) {
      old.addFirst(fresh.removeLast());
    }
    return fresh.peekLast();
  }

  /** Removes the effect that {@link #passing} has found. */
  public OpenEffect takePassing() {
    size--;
    return fresh.removeLast();
  }

  /**
   * Moves to the next turn that has a committed effect, and returns false if there is none.
   *
   * @param anyRetry if false, retries lose their turn
   */
  public boolean seek(boolean anyRetry) {
    boolean anyFresh = !fresh.isEmpty() || hasFresh();
    for (int i = 0; i < TURNS; i++, turn = (turn + 1) % TURNS) {
      boolean found =
          switch (turn) {
            case TURN_OF_THE_OLD -> isDue(old);
            case TURN_OF_RETRIES -> anyRetry && isDue(nextRetries());
            default -> anyFresh;
          };
      if (found) {
        return true;
      }
    }
    return false;
  }

  /** Removes an effect for the turn that {@link #seek} found. */
  public OpenEffect take(boolean scarce) {
    KeyTurns queue = turn == TURN_OF_THE_OLD ? old : turn == TURN_OF_RETRIES ? nextRetries() : null;
    stuckGoesNext ^= turn == TURN_OF_RETRIES;
    turn = (turn + 1) % TURNS;
    size--;
    if (queue == null) {
      return scarce ? fresh.removeLast() : fresh.removeFirst();
    } else if (isPaced(queue)) {
      drain.spend();
    }
    OpenEffect effect = queue.remove();
    effect.onKeyTurn();
    backlog &= old.size() > 0;
    return effect;
  }

  private boolean isDue(KeyTurns queue) {
    return mayLeave(queue.peek()) && (!isPaced(queue) || drain.hasCredit());
  }

  private boolean isPaced(KeyTurns queue) {
    return queue.equals(old) ? backlog : retryCount() > FEW_RETRIES;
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
    Invariant.check(
        old.remove(effect)
            || stuckRetries.remove(effect)
            || earlyRetries.remove(effect)
            || fresh.remove(effect)
            || emitted.remove(effect),
        "a queued effect is in one of the queues");
    size--;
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

  /** Offers every retry to {@code spill}, and drops those that it takes. */
  void spillRetries(Predicate<OpenEffect> spill) {
    size -= stuckRetries.offerEach(spill) + earlyRetries.offerEach(spill);
  }
}
