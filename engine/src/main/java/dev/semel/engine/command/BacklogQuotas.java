package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds back the commands that can lead to a destination whose backlog is full. */
final class BacklogQuotas {
  private BacklogQuotas() {}

  /** Whether it emits a call, or a message whose outcome handler could. */
  static boolean mayGrowBy(Decision<?> decision) {
    for (Decision.Emitted effect : decision.effects()) {
      if (effect.target() == null || effect.intent().hasHandler()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Why one of the command's destinations can take no more, or null. One that is held until
   * clients' retries are over has no quota, since they could otherwise never be.
   */
  static @Nullable String overQuota(Outbox outbox, List<String> destinations) {
    for (String destination : destinations) {
      DestinationQueue queue = outbox.queue(destination);
      if (queue != null && queue.isFullOfRefusals()) {
        return "this group keeps too many refusals of "
            + destination
            + " that no operator has discarded";
      } else if (queue != null && queue.isOverQuota() && !queue.record().holds().awaitRetries()) {
        return "too many effects of this group wait for " + destination;
      }
    }
    return null;
  }
}
