package dev.semel.simulator.restore;

import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.restore.RestoreRun.Options;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;

/**
 * Restores one cluster again and again, with no time to settle in between. The operator returns to
 * any time and history, gives restores up, and finds out late that the archive has lost its end.
 * Clients also cancel orders.
 */
public final class Disasters {
  private final Prng prng;
  private final RestoreRun run;

  public Disasters(World world) {
    prng = world.prng();
    run = RestoreRun.ofDisasters(world);
  }

  public void play() {
    run.start();
    run.load(prng.between(8, 16));
    for (int left = prng.between(3, 6); left > 0; left--) {
      if (prng.chance(0.25)) {
        loseTheArchivesEnd();
      } else {
        run.takeOver(anyOptions());
      }
      run.load(prng.oneOf(0, 2, 6, 12, 20));
    }
    run.settle();
  }

  /** Until the second restore, only the fenced receivers stand between a retry and a repeat. */
  private void loseTheArchivesEnd() {
    if (run.loseClusterAndArchivesEnd()) {
      if (prng.chance(0.8) && run.takeOver(anyOptions())) {
        run.load(prng.between(2, 16));
      }
      run.takeOverAsIncomplete();
    }
  }

  private Options anyOptions() {
    return new Options(
        prng.chance(0.6) ? run.anyEventMillis() : null,
        prng.chance(0.2) ? run.anyHistory() : null,
        Trust.AS_FOUND);
  }
}
