package dev.semel.engine.command;

import dev.semel.engine.request.GroupReply;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.RowRef;
import dev.semel.engine.state.RowWaiter;
import dev.semel.engine.state.ViewFailures;
import java.util.List;
import java.util.function.Consumer;

/** The clients' requests that wait for a row from the disk. They have changed nothing so far. */
final class PendingFetches {
  private final PendingState pending;
  private int waiting;

  PendingFetches(PendingState pending) {
    this.pending = pending;
  }

  int waiting() {
    return waiting;
  }

  /** The rows in {@code keep} are still in memory when the request runs again. */
  void await(RowRef ref, List<RowRef> keep, Runnable again, Consumer<GroupReply> then) {
    waiting++;
    pending.whenLoaded(
        ref,
        keep,
        new RowWaiter() {
          @Override
          public void run() {
            waiting--;
            again.run();
          }

          @Override
          public boolean abandon() {
            waiting--;
            then.accept(ViewFailures.NOT_PRIMARY);
            return true;
          }
        });
  }
}
