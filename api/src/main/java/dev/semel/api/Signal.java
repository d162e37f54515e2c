package dev.semel.api;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Something that a flow awaits, such as a webhook that may overtake the answer which leads to the
 * wait. Exactly one of its two handlers ends each wait, unless that is cancelled.
 */
public final class Signal<T> {
  private static final String AWAITED = "~await/";
  private static final String KEPT = "~signal/";

  /** That of the record which marks a wait, and of the wait's timer and its command. */
  private final String name;

  /** That of the record which keeps a value that nobody has awaited. */
  private final String kept;

  private final Class<T> type;
  private final BiConsumer<Transaction, T> onValue;

  /** It may fail a run that gives a value while no wait is open. */
  private Consumer<Transaction> checkEarly = tx -> {};

  private Signal(String name, Class<T> type, BiConsumer<Transaction, T> onValue) {
    this.name = AWAITED + name;
    this.kept = KEPT + name;
    this.type = type;
    this.onValue = onValue;
  }

  /**
   * Declares a signal, which must stay declared while any key awaits it.
   *
   * @param onValue runs within {@link #await} or {@link #give}, whichever comes second
   * @param onTimeout runs as a timer's command. If it throws, even a refusal, the timer is stuck.
   * @param destinations those that {@code onTimeout} can lead to, as for a command
   */
  public static <T> Signal<T> declare(
      Registry registry,
      String name,
      Class<T> type,
      Set<String> destinations,
      BiConsumer<Transaction, T> onValue,
      Consumer<Transaction> onTimeout) {
    Signal<T> signal = new Signal<>(name, type, onValue);
    registry.internal(
        signal.name,
        Boolean.class,
        destinations,
        (tx, ignored) -> {
          tx.delete(signal.name);
          onTimeout.accept(tx);
          return true;
        });
    return signal;
  }

  /** Waits for a value, or takes the one that has come already. It replaces an open wait. */
  public void await(Transaction tx, Duration timeout) {
    Optional<byte[]> early = tx.get(kept, byte[].class);
    if (early.isPresent()) {
      tx.delete(kept);
      // A value that came now would also lack the fields that its class has since dropped.
      onValue.accept(tx, tx.bind(early.get(), Records.Json.RECORD, type));
    } else {
      tx.put(name, true);
      tx.schedule(name, timeout, name, true);
    }
  }

  /**
   * Ends the open wait with this value, and says whether there was one. If not, the first such
   * value is kept for the next wait.
   */
  public boolean give(Transaction tx, T value) {
    if (tx.get(name, Boolean.class).isPresent()) {
      cancel(tx);
      onValue.accept(tx, value);
      return true;
    }
    checkEarly.accept(tx);
    if (tx.get(kept, byte[].class).isEmpty()) {
      tx.put(kept, value);
    }
    return false;
  }

  /** Ends the open wait with neither handler, and forgets a kept value. */
  public void cancel(Transaction tx) {
    tx.delete(name);
    tx.delete(kept);
    tx.unschedule(name);
  }

  void beforeKeeping(Consumer<Transaction> check) {
    checkEarly = check;
  }

  /** Whether the key awaits a signal, which need not be declared. */
  static boolean isAwaited(Records records, String name) {
    return records.get(AWAITED + name, byte[].class).isPresent();
  }

  /** The value that a signal has kept for its next wait. */
  static Optional<byte[]> earlyValue(Records records, String name) {
    return records.get(KEPT + name, byte[].class);
  }
}
