package dev.semel.primary.state;

import dev.semel.primary.request.GroupReply;
import java.util.function.Consumer;

/**
 * An answer that was computed from the pending state, and may not leave the node yet. Called once.
 */
public interface Waiter {
  /**
   * Called when all that the answer depends on has committed, and a majority has confirmed the view
   * since the request arrived.
   */
  void release();

  /**
   * Called when this primary can no longer learn whether the answer holds.
   *
   * @param mayCommit false if the entry that was open when the waiter came has been thrown away
   */
  void abandon(boolean mayCommit);

  /** A reply to a request that changed nothing. */
  static Waiter ofRead(GroupReply reply, Consumer<GroupReply> then) {
    return new Held(reply, false, then);
  }

  /** A reply to a request whose decisions are in the open entry. */
  static Waiter ofWrite(GroupReply reply, Consumer<GroupReply> then) {
    return new Held(reply, true, then);
  }

  /** The usual waiter: it sends a reply that is ready. */
  record Held(GroupReply reply, boolean wrote, Consumer<GroupReply> then) implements Waiter {
    @Override
    public void release() {
      then.accept(reply);
    }

    @Override
    public void abandon(boolean mayCommit) {
      then.accept(wrote && mayCommit ? ViewFailures.IN_DOUBT : ViewFailures.NOT_PRIMARY);
    }
  }
}
