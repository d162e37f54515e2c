package dev.semel.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One handler for the outcomes of several effects. Each outcome reaches exactly one of its join's
 * handlers, once. After a purge of the key no handler runs, and each open effect leaves a note for
 * an operator, since another may have succeeded unheard.
 */
public final class Join {
  /** The most effects of one join. */
  public static final int MOST_EFFECTS = 32;

  /** That of its outcome handler. */
  private final String name;

  private final boolean waitsForAll;

  private Join(String name, boolean waitsForAll) {
    this.name = "~join/" + name;
    this.waitsForAll = waitsForAll;
  }

  /**
   * Declares a join that breaks at its first failure, so that nothing then waits for a call that
   * hangs. It must stay declared while it has effects.
   *
   * @param onSuccess runs once if every effect succeeds, with the outcomes in order of emission
   * @param otherwise gets each outcome of a broken join: the first failure, then those that came
   *     before it, and later the others as they come. So it must be ready to undo a success.
   */
  public static Join declare(
      Registry registry,
      String name,
      BiConsumer<Transaction, List<Outcome>> onSuccess,
      OutcomeHandler otherwise) {
    Join join = new Join(name, false);
    registry.outcome(
        join.name,
        (tx, last) -> {
          Outcome.Joined joined = last.joined();
          if (joined.succeeded()) {
            onSuccess.accept(tx, joined.outcomes());
          } else {
            handOnSingly(tx, joined.failuresFirst(), outcome -> otherwise.handle(tx, outcome));
          }
        });
    return join;
  }

  /**
   * Declares a join that waits for every outcome, failures too. It must stay declared while it has
   * effects.
   *
   * @param handler runs once, with the outcomes in order of emission
   */
  public static Join declare(
      Registry registry, String name, BiConsumer<Transaction, List<Outcome>> handler) {
    Join join = new Join(name, true);
    registry.outcome(
        join.name,
        (tx, last) -> {
          if (!last.joined().isWhole()) {
            throw new IllegalStateException(
                "the join " + name + " has broken, and needs its handler for that back");
          }
          handler.accept(tx, last.joined().outcomes());
        });
    return join;
  }

  /** It stops at a purge, since the later handlers would bring the key's data back. */
  static <O extends Outcome> void handOnSingly(
      Transaction tx, List<O> outcomes, Consumer<O> handler) {
    Queue<O> left = new ArrayDeque<>(outcomes);
    tx.afterPurge(left::clear);
    while (!left.isEmpty()) {
      O next = left.remove();
      tx.turnTo(next.index());
      handler.accept(next);
    }
  }

  /** Emits from 1 to {@link #MOST_EFFECTS} calls and messages, which take no {@code then}. */
  public void emit(Transaction tx, List<Effect> effects) {
    emit(tx, effects, "");
  }

  /**
   * The same, with a {@linkplain Outcome#context context} of up to 2,048 characters for each of the
   * outcomes.
   */
  public void emit(Transaction tx, List<Effect> effects, String context) {
    List<Effect> members = new ArrayList<>(effects.size());
    for (Effect effect : effects) {
      if (effect.handler() != null) {
        throw new IllegalArgumentException("a join's effect takes no then");
      }
      members.add(effect.then(name, context));
    }
    tx.emitJoined(members, waitsForAll);
  }
}
