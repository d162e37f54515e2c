package dev.semel.simulator.check;

import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.simulator.world.Violation;
import java.util.List;

/**
 * A primary counts each call in flight once, whether it is a slot or a whole effect, and only while
 * its effect is open. A count that drifts would use up the concurrency, or lift it.
 */
public final class TrueCounts {
  private TrueCounts() {}

  public static void check(List<PrimaryReport> primaries) {
    for (PrimaryReport primary : primaries) {
      for (DestinationReport queue : primary.destinations()) {
        if (queue.inFlight() < 0 || queue.inFlight() > queue.open()) {
          throw new Violation(
              "a call in flight belongs to an open effect",
              "group " + primary.group() + " reports " + queue);
        }
      }
    }
  }
}
