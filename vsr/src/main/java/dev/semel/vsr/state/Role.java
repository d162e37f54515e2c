package dev.semel.vsr.state;

import dev.semel.vsr.log.Member;
import org.jspecify.annotations.Nullable;

/**
 * What a replica is doing in its current view. A role owns the state that ends with it, and sees
 * only messages of that view. {@code Roles} alone moves from one role to the next.
 */
public interface Role {
  /** Sends whatever is due, after a tick or after a write has become durable. */
  void proceed();

  /** Why this view should end, or null if it is doing well. */
  @Nullable String viewChangeReason();

  /** The member that this replica, as its view's primary, now gives the group up to. */
  default @Nullable Member successor() {
    return null;
  }
}
