package dev.semel.outbox.withdraw;

import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Slot;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The effects of all of a group's destinations. */
public interface CancellableEffects {
  /** So many reads of names, and so many of effects, may be under way. */
  int AT_ONCE = 128;

  boolean anyStored();

  /** The slots that are picked, which become whole effects, and all other effects in memory. */
  Stream<OpenEffect> inMemory(Predicate<Slot> isPicked);

  /** Notes in the effect's row that it is cancelled, if it is open, and runs {@code then}. */
  void cancel(int destination, long sequence, Runnable then);
}
