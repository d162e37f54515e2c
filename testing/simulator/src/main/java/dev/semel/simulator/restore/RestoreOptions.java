package dev.semel.simulator.restore;

import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.world.Violation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an operator adds to {@code semel restore}. */
record RestoreOptions(@Nullable Long atMillis, @Nullable String history, Trust trust) {
  static final RestoreOptions NONE = new RestoreOptions(null, null, Trust.AS_FOUND);

  static RestoreOptions of(RestoreRequest request) {
    return new RestoreOptions(request.atMillis(), request.history(), request.trust());
  }

  RestoreOptions asIncomplete() {
    return new RestoreOptions(atMillis, history, Trust.INCOMPLETE);
  }

  /** No command from before this time may be dropped. */
  long cutMillis() {
    return history != null ? 0 : Objects.requireNonNullElse(atMillis, Long.MAX_VALUE);
  }

  /**
   * The options with which an operator obeys a refusal. It throws if the world has given no cause
   * for one.
   *
   * @param isIntact whether no restore so far has had a reason to doubt the archive
   */
  RestoreOptions after(String refusal, boolean isIntact, boolean hasPruned) {
    boolean isToEnd = cutMillis() == Long.MAX_VALUE;
    if (refusal.contains("--incomplete") && trust != Trust.INCOMPLETE && !(isToEnd && isIntact)) {
      return asIncomplete();
    } else if (isToEnd
        || !(refusal.contains("the times that can be restored")
            || refusal.contains("--at can restore a time")
            || hasPruned)) {
      throw new Violation(
          "a restore is refused only for what the archive lacks", this + ": " + refusal);
    }
    return new RestoreOptions(null, null, trust);
  }
}
