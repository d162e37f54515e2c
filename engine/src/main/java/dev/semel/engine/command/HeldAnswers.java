package dev.semel.engine.command;

import dev.semel.format.effect.JoinPlace;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.Slot;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the early successes of a join wait as slots for the run of its last outcome. That only saves
 * their own runs and records: a held slot that meets any trouble, or waits for long, becomes a
 * whole effect, and has a run of its own after all.
 */
record HeldAnswers(Outbox outbox) {
  /** All of a run's answers may be logged in its one entry. */
  private static final int LARGEST_BODY_BYTES = 4 << 10;

  /** Holds an outcome that has just been taken, and returns true; unless it should run now. */
  boolean tryHold(AnsweredCall outcome, JoinPlace join) {
    LiveChain chain = outcome.chain();
    if (!(outcome instanceof Slot slot)
        || chain == null
        || slot.answer().body().length > LARGEST_BODY_BYTES
        || !outbox.slotsOf(slot.destination()).mayHold()
        || !chain.tryHold(new LiveChain.Held(slot.destination(), slot.sequence()), join)) {
      return false;
    }
    outbox.slotsOf(slot.destination()).hold(slot);
    return true;
  }

  /** Takes the held slots of a join for a run, which must close them or put them back. */
  List<Slot> take(LiveChain chain, JoinPlace join) {
    List<LiveChain.Held> places = chain.takeHeld(join);
    List<Slot> slots = new ArrayList<>(places.size());
    for (LiveChain.Held place : places) {
      Slot slot = outbox.slotsOf(place.destination()).takeHeld(place.sequence());
      if (slot != null) {
        slots.add(slot);
        chain.onHandled();
      }
    }
    return slots;
  }

  /** The run has decided nothing. */
  void putBack(LiveChain chain, List<Slot> slots) {
    for (Slot slot : slots) {
      chain.onEmitted();
      outbox.putBack(outbox.effectOf(slot));
    }
  }

  /**
   * The effect that has caused the run must close after this, in the same entry. It is of the same
   * command, so none of these settles that.
   */
  void close(List<Slot> slots) {
    for (int i = 0; i < slots.size(); i++) {
      var _ = outbox.close(slots.get(i));
    }
  }
}
