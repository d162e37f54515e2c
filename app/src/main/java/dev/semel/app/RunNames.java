package dev.semel.app;

import dev.semel.api.Effect;
import dev.semel.api.OnceMarks;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code once} names that one run asks about, takes or {@linkplain OnceMarks marks}. See
 * journal/decisions/effects/a-name-lasts-while-it-is-needed.md.
 */
final class RunNames {
  private final ConfinedRun run;
  private final Transaction tx;
  private final RunOwner<?> owner;
  private final Decision<?> decision;
  private final Set<String> asked = new HashSet<>();

  /** Those that may be both emitted and watched by the end of the run. */
  private final Set<String> changed = new LinkedHashSet<>();

  RunNames(ConfinedRun run, Transaction tx, RunOwner<?> owner, Decision<?> decision) {
    this.run = run;
    this.tx = tx;
    this.owner = owner;
    this.decision = decision;
  }

  /** Whether a call has taken the name, in this run or an earlier one. A mark does not count. */
  boolean wasEmitted(String name) {
    OnceRules.checkName(name);
    if (asked.add(name)) {
      run.spend(OnceRules.BYTES_A_NAME + name.length());
    }
    return decision.effects.stream().anyMatch(it -> name.equals(it.onceName()))
        || run.askOwner(() -> owner.isTaken(name));
  }

  /** Whether a call waits in a sequence with this name, which {@link #wasEmitted} has denied. */
  boolean isQueued(String name) {
    boolean isQueued = OnceMarks.isQueued(tx, name);
    if (isQueued) {
      run.askOwner(
          () -> {
            owner.onFoundQueued(name);
            return name;
          });
    }
    return isQueued;
  }

  /**
   * Fails the run unless the call may have its name.
   *
   * @param origin null unless the call has waited in a record. Its library has then looked at the
   *     mark, unless it is from before marks, and would leave that behind.
   */
  void take(Effect call, String name, @Nullable RunOrigin origin) {
    if (wasEmitted(name) || (origin == null && isQueued(name))) {
      throw run.violated(OnceRules.secondEmission(name));
    } else if (origin == null || !name.equals(origin.name())) {
      changed.add(name);
      if (origin != null && ReservedNames.isOfSequence(call.handler())) {
        OnceMarks.dequeue(tx, name);
      }
    }
  }

  void onWritten(String record) {
    if (record.startsWith(OnceMarks.MARK)) {
      changed.add(record.substring(OnceMarks.MARK.length()));
    }
  }

  /** Call it once the handler has returned. */
  void keepWatched() {
    for (String name : changed) {
      if (OnceMarks.isWatched(tx, name) && wasEmitted(name)) {
        decision.keptNames.add(name);
      }
    }
  }
}
