package dev.semel.engine.outbox.backlog;

import dev.semel.base.Invariant;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Stage;
import dev.semel.engine.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One destination's effects that are ready to be sent. New effects, old ones and retries wait in
 * separate queues, which are served in weighted round-robin order.
 */
public final class ReadyQueues {
  private final DecisionLog log;

  /** Emitted in this view, in order of sequence. The last of them may not have committed. */
  private final ArrayDeque<OpenEffect> fresh = new ArrayDeque<>();

  /** Inherited from an earlier view, or loaded from the store. */
  private final ArrayDeque<OpenEffect> old = new ArrayDeque<>();

  private final ArrayDeque<OpenEffect> retries = new ArrayDeque<>();

  /**
   * The round-robin order. New effects get six turns in eight. The {@link Throttle} slows down when
   * a quarter of calls fail, so with this share old effects and retries that keep failing do not
   * slow new effects that succeed.
   */
  private final List<ArrayDeque<OpenEffect>> all =
      List.of(fresh, fresh, fresh, old, fresh, fresh, fresh, retries);

  private int turn;

  public ReadyQueues(DecisionLog log) {
    this.log = log;
  }

  public void addFresh(OpenEffect effect) {
    fresh.add(effect);
  }

  public void addOld(OpenEffect effect) {
    effect.stage = Stage.QUEUED;
    old.add(effect);
  }

  public void addRetry(OpenEffect effect) {
    effect.stage = Stage.QUEUED;
    retries.add(effect);
  }

  public int size() {
    return fresh.size() + old.size() + retries.size();
  }

  public int oldCount() {
    return old.size();
  }

  int retryCount() {
    return retries.size();
  }

  /**
   * The next committed effect, or null. It stays until {@link #remove()}.
   *
   * @param anyEffect if false, only an effect that is already in doubt will do
   */
  public @Nullable OpenEffect peek(boolean anyEffect) {
    for (int i = 0; i < all.size(); i++, turn = (turn + 1) % all.size()) {
      OpenEffect head = all.get(turn).peek();
      if (head != null && log.isCommitted(head.op) && (anyEffect || head.isInDoubt())) {
        return head;
      }
    }
    return null;
  }

  public void remove() {
    all.get(turn).remove();
    turn = (turn + 1) % all.size();
  }

  /** Removes an effect from whichever queue holds it. */
  public void withdraw(OpenEffect effect) {
    Invariant.check(
        fresh.remove(effect) || old.remove(effect) || retries.remove(effect),
        "a queued effect is in one of the queues");
  }

  /** The oldest new effect, if more than {@code keep} wait and a checkpoint has stored it. */
  public @Nullable OpenEffect pollSurplus(int keep, long checkpointOp) {
    return fresh.size() > keep && fresh.getFirst().op <= checkpointOp ? fresh.remove() : null;
  }
}
