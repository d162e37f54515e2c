package dev.semel.outbox.send;

import dev.semel.calls.CallEvent;
import dev.semel.format.effect.EffectProgress;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.schedule.ReadyQueues;
import java.util.List;

/**
 * The one way from a slot to a whole effect. It takes the effect through the steps that the slot
 * stood for, and gives it to the part that would hold it by now. It logs nothing, so it may run
 * within a decision.
 */
public record SlotDoor(
    DestinationState destinationState,
    EffectTable table,
    ReadyQueues ready,
    Dispatcher dispatcher,
    Acknowledgements acknowledgements)
    implements SlotTable.Door {

  @Override
  public void onUnsent(List<Slot> slots) {
    for (Slot slot : slots) {
      OpenEffect effect = emitted(slot);
      if (slot.row().progress() instanceof EffectProgress.Marked) {
        dispatcher.awaitFirstMark(effect);
      } else {
        ready.addFresh(effect);
      }
    }
    ready.sortEmitted();
  }

  @Override
  public void onSending(Slot slot) {
    dispatcher.adopt(sent(slot), slot.run.sample);
  }

  @Override
  public void onAnswered(Slot slot, boolean isTaken) {
    OpenEffect effect = sent(slot);
    effect.onCallEnded(slot.answeredNanos());
    effect.tell(new CallEvent.Verdict(slot.answer()));
    if (isTaken) {
      acknowledgements.begin(effect);
    } else {
      acknowledgements.acknowledge(effect);
    }
  }

  private OpenEffect emitted(Slot slot) {
    OpenEffect sample = slot.run.sample;
    OpenEffect effect = new OpenEffect(destinationState, slot.sequence(), slot.row(), sample.op());
    effect.onEmitted(sample.dueNanos());
    effect.prepareHandler(slot.rowHashes(), slot.chain());
    table.add(effect);
    table.counts().promoted++;
    return effect;
  }

  private OpenEffect sent(Slot slot) {
    OpenEffect effect = emitted(slot);
    effect.queue();
    effect.onPermitted(Permit.EXEMPT);
    effect.startCall();
    effect.onCalled(slot.run.sample.calledNanos());
    return effect;
  }
}
