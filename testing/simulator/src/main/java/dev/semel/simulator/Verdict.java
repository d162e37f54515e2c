package dev.semel.simulator;

import dev.semel.simulator.world.Coverage;
import dev.semel.simulator.world.Violation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How one seed's run ended.
 *
 * @param violation null if it was clean
 * @param digest equal for two runs only if they took the same steps and sent the same frames
 */
public record Verdict(
    long seed,
    @Nullable Violation violation,
    long steps,
    long nanos,
    long digest,
    Coverage coverage) {

  @Override
  public String toString() {
    String run = String.format(Locale.ROOT, "seed %d, %.3f s, %d steps", seed, nanos / 1e9, steps);
    return violation == null
        ? run + ": clean"
        : "%s: %s%n  replay: bin/simulate --seed %d --trace"
            .formatted(run, violation.getMessage(), seed);
  }
}
