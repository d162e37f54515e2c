package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.Slot.Holder;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.primary.port.CallRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One destination's {@link Slot}s, with their counts and their memory. A slot leaves by {@link
 * #close} after a success, and else only by one of the {@code promote} methods.
 */
public final class SlotTable {
  /** Makes whole effects of slots that have just left the table. */
  public interface Door {
    /** They are in order of sequence. */
    void onUnsent(List<Slot> slots);

    void onSending(Slot slot);

    /** {@code isTaken} is whether its handler has it. */
    void onAnswered(Slot slot, boolean isTaken);
  }

  private final OpenCommands commands;
  private final NamedEffects named;
  private final MemoryShare memory;

  private final LongConsumer promoter = this::promote;
  private final SlotPages pages = new SlotPages();
  private final ArrayDeque<SlotRun> unsentRuns = new ArrayDeque<>();

  /** The answered slots whose handlers have not been given them, oldest first. */
  private final ArrayDeque<Slot> waiting = new ArrayDeque<>();

  private @Nullable Door door;
  private int unsent;
  private int sending;
  private int taken;
  private int held;
  private boolean mayHold = true;

  /** Runs are sent in order, so this tells a sent slot without a look at its run. */
  private long sentThrough;

  SlotTable(OpenCommands commands, NamedEffects named, MemoryShare memory) {
    this.named = named;
    this.commands = commands;
    this.memory = memory;
  }

  public void promoteThrough(Door only) {
    door = only;
  }

  public int unsent() {
    return unsent;
  }

  public int sending() {
    return sending;
  }

  public int answered() {
    return waiting.size() + taken;
  }

  /** These wait for other calls, so they are not among the {@link #answered}. */
  public int held() {
    return held;
  }

  public @Nullable Slot get(long sequence) {
    return pages.get(sequence);
  }

  void addSequencesTo(RangeList open) {
    pages.forEachSequence(open::add);
  }

  /** The command of the first slot. A later slot may belong to an earlier command. */
  long firstCommandId() {
    Slot first = pages.first();
    return first == null ? Long.MAX_VALUE : first.commandId();
  }

  long leastCommandIdWithHandler() {
    long[] least = {Long.MAX_VALUE};
    pages.forEach(
        slot -> least[0] = Math.min(least[0], slot.hasHandler() ? slot.commandId() : least[0]));
    return least[0];
  }

  void forEachRow(Consumer<EffectRow> action) {
    pages.forEach(slot -> action.accept(slot.row()));
  }

  public @Nullable SlotRun firstUnsentRun() {
    return unsentRuns.peekFirst();
  }

  public @Nullable SlotRun lastUnsentRun() {
    return unsentRuns.peekLast();
  }

  public void begin(SlotRun run) {
    unsentRuns.add(run);
  }

  /** Adds a slot of the last run. */
  public void add(Slot slot) {
    pages.add(slot);
    unsent++;
    slot.run.bytes += slot.bytes;
    memory.add(slot.bytes);
    commands.add(slot.commandId(), slot.row());
    if (slot.hasTerms) {
      named.add(slot.row(), new NamedEffects.NamedSlot(promoter, slot.sequence()));
    }
  }

  /** Notes that the first unsent run is being sent, and returns its calls. */
  public CallRun sendFirstRun() {
    SlotRun run = unsentRuns.remove();
    CallRun calls = run.calls();
    run.onSent();
    sentThrough = calls.sequence(calls.size() - 1);
    unsent -= calls.size();
    sending += calls.size();
    memory.addActive(run.bytes);
    return calls;
  }

  public void onSucceeded(Slot slot, ServiceAnswer answer, long nowNanos) {
    Invariant.check(isSent(slot) && !slot.isAnswered(), "a result belongs to a call in flight");
    slot.answer = answer;
    slot.answeredNanos = nowNanos;
    sending--;
    memory.addAnswer(answer.body().length);
    waiting.add(slot);
  }

  /** The answered slots that {@link #take} will give, in that order. Do not change it. */
  public ArrayDeque<Slot> waiting() {
    return waiting;
  }

  /** The next answered slot. The caller must close, hold or promote it before it takes another. */
  public @Nullable Slot take() {
    Invariant.check(taken == 0, "one handler runs at a time");
    Slot slot = waiting.poll();
    if (slot != null) {
      slot.holder = Holder.RUN;
      taken++;
    }
    return slot;
  }

  /** Finding a held slot takes a visit to all, so none is held that would be promoted at once. */
  public boolean mayHold() {
    return mayHold;
  }

  public void setMayHold(boolean may) {
    mayHold = may;
  }

  /** Sets a taken slot aside, until {@link #takeHeld} or a promotion. */
  public void hold(Slot slot) {
    release(slot);
    slot.holder = Holder.JOIN;
    held++;
  }

  /** Null if it has been promoted since. */
  public @Nullable Slot takeHeld(long sequence) {
    Slot slot = get(sequence);
    if (slot == null) {
      return null;
    }
    Invariant.check(slot.holder == Holder.JOIN, "an answer goes to one run");
    held--;
    slot.holder = Holder.RUN;
    taken++;
    return slot;
  }

  /** Whether a run has this slot, and it is still no whole effect. */
  public boolean isTaken(Slot slot) {
    return slot.holder == Holder.RUN;
  }

  /** Drops a taken slot, and returns whether a client may wait for the command that it ends. */
  public boolean close(Slot slot) {
    release(slot);
    return remove(slot);
  }

  private void release(Slot slot) {
    Invariant.check(slot.holder == Holder.RUN, "only its run lets go of a slot");
    slot.holder = null;
    taken--;
  }

  /** Makes a whole effect of this sequence if it is a slot, and of any that wait beside it. */
  public void promote(long sequence) {
    Slot slot = get(sequence);
    if (slot == null) {
      return;
    } else if (!isSent(slot)) {
      promoteUnsent();
    } else if (!slot.isAnswered()) {
      sending--;
      remove(slot);
      requireNonNull(door).onSending(slot);
    } else if (slot.holder == Holder.RUN) {
      close(slot);
      requireNonNull(door).onAnswered(slot, true);
    } else if (slot.holder == Holder.JOIN) {
      slot.holder = null;
      held--;
      remove(slot);
      requireNonNull(door).onAnswered(slot, false);
    } else {
      promoteWaiting();
    }
  }

  void promote(Predicate<Slot> isPicked) {
    List<Slot> all = new ArrayList<>();
    pages.forEach(all::add);
    all.stream().filter(isPicked).forEach(slot -> promote(slot.sequence()));
  }

  public void promoteUnsent() {
    if (unsent > 0) {
      List<Slot> slots = new ArrayList<>(unsent);
      for (SlotRun run : unsentRuns) {
        for (int i = 0; i < run.calls().size(); i++) {
          slots.add(requireNonNull(get(run.calls().sequence(i))));
        }
      }
      unsentRuns.clear();
      unsent = 0;
      slots.forEach(this::remove);
      requireNonNull(door).onUnsent(slots);
    }
  }

  /** Leaves out those that are taken. */
  public void promoteAnswered() {
    promoteHeld(_ -> true);
    promoteWaiting();
  }

  public void promoteHeld(Predicate<Slot> isPicked) {
    if (held > 0) {
      promote(slot -> slot.holder == Holder.JOIN && isPicked.test(slot));
    }
  }

  private void promoteWaiting() {
    for (Slot slot; (slot = waiting.poll()) != null; ) {
      remove(slot);
      requireNonNull(door).onAnswered(slot, false);
    }
  }

  private boolean isSent(Slot slot) {
    return slot.sequence() <= sentThrough;
  }

  private boolean remove(Slot slot) {
    pages.remove(slot.sequence());
    memory.add(-slot.bytes);
    if (slot.hasTerms) {
      named.remove(slot.row(), new NamedEffects.NamedSlot(promoter, slot.sequence()));
    }
    if (slot.isAnswered()) {
      memory.addAnswer(-slot.answer().body().length);
    }
    if (isSent(slot)) {
      memory.addActive(-slot.bytes);
    }
    return commands.remove(slot.commandId(), slot.row());
  }
}
