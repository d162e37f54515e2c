package dev.semel.engine.app;

import dev.semel.engine.request.Reply;
import dev.semel.engine.view.Refusals;
import dev.semel.engine.view.Slot;
import dev.semel.engine.view.Tip;
import java.util.List;
import java.util.function.Consumer;

/** The clients' requests that wait for a row from the disk. They have changed nothing so far. */
final class Fetches {
  private final Tip tip;
  private int waiting;

  Fetches(Tip tip) {
    this.tip = tip;
  }

  int waiting() {
    return waiting;
  }

  /** The rows in {@code keep} are still in memory when the request runs again. */
  void await(Slot slot, List<Slot> keep, Runnable again, Consumer<Reply> then) {
    waiting++;
    tip.whenLoaded(
        slot,
        keep,
        new Tip.Retry() {
          @Override
          public void run() {
            waiting--;
            again.run();
          }

          @Override
          public boolean abandon() {
            waiting--;
            then.accept(Refusals.NOT_PRIMARY);
            return true;
          }
        });
  }
}
