package dev.semel.api;

/**
 * Effects that leave a key in the order of their emission. Each is sent only once the one before it
 * has its final answer, so an effect that is stuck holds up the later ones of its key, and no
 * others.
 */
public final class Sequence {
  /** It exists while an effect is open. Those from {@code next} to before {@code end} wait. */
  record Queue(long next, long end) {}

  /** How many spent calls one run drops, so that it stays within every limit. */
  private static final int MOST_DROPPED = 8;

  /** That of its queue's record, and of its outcome handler. */
  private final String name;

  private Sequence(String name) {
    this.name = ReservedNames.SEQUENCE + name;
  }

  /**
   * Declares a sequence, which must stay declared while it has effects.
   *
   * @param handler gets each outcome, in order. A refusal does not hold up the next effect, unless
   *     the handler throws.
   */
  public static Sequence declare(Registry registry, String name, OutcomeHandler handler) {
    if (name.contains("/")) {
      throw new IllegalArgumentException("the name of the sequence " + name + " has a /");
    }
    Sequence sequence = new Sequence(name);
    registry.outcome(
        sequence.name,
        (tx, outcome) -> {
          sequence.advance(tx);
          handler.handle(tx, outcome);
        });
    registry.internal(sequence.name + "/pass", Boolean.class, (tx, ignored) -> true);
    registry.outcome(sequence.name + "/passed", (tx, ignored) -> sequence.advance(tx));
    return sequence;
  }

  /**
   * Emits a call or a message in its turn. It takes no {@code then} or {@code named}. A {@code
   * once} name counts as emitted from now on, and one that is taken is refused with a conflict. A
   * call without one is given one as it is queued, so that its idempotency key does not depend on
   * which run emits it.
   *
   * <p>The body has at most 256 KiB. A purge erases the effects that earlier runs have queued, and
   * later ones may overtake the open one.
   */
  public void emit(Transaction tx, Effect effect) {
    emit(tx, effect, "");
  }

  /** The same, with a {@linkplain Outcome#context context} for the sequence's handler. */
  public void emit(Transaction tx, Effect effect, String context) {
    enqueue(tx, WaitingEffect.of(tx, effect, name, context, tx.newOrigin()));
  }

  private void enqueue(Transaction tx, WaitingEffect stored) {
    String once = stored.onceName();
    Refusal.conflictIf(stored.isSpent(tx), "this key has already emitted the action " + once);
    Queue queue = tx.get(name, Queue.class).orElse(null);
    if (queue == null) {
      tx.put(name, new Queue(0, 0));
      stored.emit(tx, name);
    } else {
      if (once != null) {
        OnceMarks.queue(tx, once);
      }
      tx.put(name, new Queue(queue.next, queue.end + 1));
      tx.put(name + "/" + queue.end, stored);
    }
    tx.afterPurge(() -> enqueue(tx, stored));
  }

  /** Only a call that was queued with no mark, below feature level 13, can be spent by its turn. */
  private void advance(Transaction tx) {
    Queue queue = tx.get(name, Queue.class).orElse(new Queue(0, 0));
    for (long number = queue.next; number < queue.end; number++) {
      if (number == queue.next + MOST_DROPPED) {
        // A message that does nothing takes this turn, so that an effect is open as ever.
        tx.actFor(tx.newOrigin());
        tx.emit(
            Effect.send(ReservedNames.OWN_APPLICATION, tx.key(), name + "/pass", true)
                .then(name + "/passed"));
        tx.put(name, new Queue(number, queue.end));
        return;
      }
      WaitingEffect first = tx.get(name + "/" + number, WaitingEffect.class).orElseThrow();
      tx.delete(name + "/" + number);
      String once = first.onceName();
      if (once != null) {
        OnceMarks.dequeue(tx, once);
      }
      if (!first.isSpent(tx)) {
        first.emit(tx, name);
        tx.put(name, new Queue(number + 1, queue.end));
        return;
      }
    }
    tx.delete(name);
  }
}
