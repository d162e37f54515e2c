package dev.semel.vsr;

import org.jspecify.annotations.Nullable;

/**
 * What a replica is doing in its current view. A role owns the state that ends with it, and sees
 * only messages of that view. {@link Replica} alone moves from one role to the next.
 */
sealed interface Role permits Recovery, ViewChange, Backup, Leadership, Stopped {
  /** Sends whatever is due, after a tick or after a write has become durable. */
  void proceed();

  /** Why this view should end, or null if it is doing well. */
  @Nullable String complaint();

  /** Null unless this replica is trying to become its view's primary. */
  default @Nullable Candidacy candidacy() {
    return null;
  }

  /** The member that this replica, as its view's primary, now gives the group up to. */
  default @Nullable Member successor() {
    return null;
  }
}
