package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.primary.port.CallRun;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One destination's {@link Slot}s, with their counts and their memory. A slot leaves by {@link
 * #close} after a success, and else only by one of the {@code promote} methods.
 */
public final class SlotTable {
  private static final int PAGE_SIZE = 64;

  /** Makes whole effects of slots that have just left the table. */
  public interface Door {
    /** They are in order of sequence. */
    void onUnsent(List<Slot> slots);

    void onSending(Slot slot);

    /** {@code isTaken} is whether its handler has it. */
    void onAnswered(Slot slot, boolean isTaken);
  }

  private static final class Page {
    final @Nullable Slot[] slots = new Slot[PAGE_SIZE];

    /** A bit for each place that holds a slot. */
    long used;
  }

  private final OpenCommands commands;
  private final MemoryShare memory;

  /** In order of sequence. Only the last may be empty. */
  private final Long2ObjectLinkedOpenHashMap<Page> pages = new Long2ObjectLinkedOpenHashMap<>();

  private Page lastPage = new Page();
  private long lastPageNumber = -1;

  private final ArrayDeque<SlotRun> unsentRuns = new ArrayDeque<>();

  /** The answered slots whose handlers have not been given them, oldest first. */
  private final ArrayDeque<Slot> waiting = new ArrayDeque<>();

  private @Nullable Slot taken;
  private @Nullable Door door;
  private int unsent;
  private int sending;

  SlotTable(OpenCommands commands, MemoryShare memory) {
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
    return waiting.size() + (taken == null ? 0 : 1);
  }

  public @Nullable Slot get(long sequence) {
    Page page = pageOf(sequence);
    return page == null ? null : page.slots[placeOf(sequence)];
  }

  /** In order of sequence. */
  public Stream<Slot> all() {
    return pages.values().stream()
        .flatMap(page -> Arrays.stream(page.slots).filter(Objects::nonNull));
  }

  void addSequencesTo(RangeList open) {
    for (Long2ObjectLinkedOpenHashMap.Entry<Page> page : pages.long2ObjectEntrySet()) {
      for (long left = page.getValue().used; left != 0; left &= left - 1) {
        open.add(page.getLongKey() * PAGE_SIZE + Long.numberOfTrailingZeros(left));
      }
    }
  }

  /** The command of the first slot. A later slot may belong to an earlier command. */
  long firstCommandId() {
    for (Page page : pages.values()) {
      if (page.used != 0) {
        return requireNonNull(page.slots[Long.numberOfTrailingZeros(page.used)]).commandId();
      }
    }
    return Long.MAX_VALUE;
  }

  long leastCommandIdWithHandler() {
    long least = Long.MAX_VALUE;
    for (Page page : pages.values()) {
      for (Slot slot : page.slots) {
        least = slot != null && slot.hasHandler() ? Math.min(least, slot.commandId()) : least;
      }
    }
    return least;
  }

  void forEach(Consumer<Slot> action) {
    for (Page page : pages.values()) {
      for (long left = page.used; left != 0; left &= left - 1) {
        action.accept(requireNonNull(page.slots[Long.numberOfTrailingZeros(left)]));
      }
    }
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
    long number = slot.sequence() / PAGE_SIZE;
    if (number != lastPageNumber) {
      if (lastPage.used == 0) {
        pages.remove(lastPageNumber);
      } else {
        lastPage = new Page();
      }
      lastPageNumber = number;
      pages.put(number, lastPage);
    }
    lastPage.slots[placeOf(slot.sequence())] = slot;
    lastPage.used |= 1L << placeOf(slot.sequence());
    unsent++;
    slot.run.bytes += slot.bytes;
    memory.add(slot.bytes);
    commands.add(slot.commandId());
  }

  /** Notes that the first unsent run is being sent, and returns its calls. */
  public CallRun sendFirstRun() {
    SlotRun run = unsentRuns.remove();
    CallRun calls = run.calls();
    run.onSent();
    unsent -= calls.size();
    sending += calls.size();
    memory.addActive(run.bytes);
    return calls;
  }

  public void onSucceeded(Slot slot, ServiceAnswer answer, long nowNanos) {
    Invariant.check(slot.isSending(), "a result belongs to a call in flight");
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

  /** The next answered slot. The caller must close or promote it before it takes another. */
  public @Nullable Slot take() {
    Invariant.check(taken == null, "one handler runs at a time");
    taken = waiting.poll();
    return taken;
  }

  /** Whether this is the slot that {@link #take} gave, and is still no whole effect. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isTaken(Outcome outcome) {
    return outcome == taken;
  }

  /** Drops the taken slot, and returns whether a client may wait for the command that it ends. */
  public boolean close() {
    Slot slot = requireNonNull(taken);
    taken = null;
    return remove(slot);
  }

  /** Makes a whole effect of this sequence if it is a slot, and of any that wait beside it. */
  public void promote(long sequence) {
    Slot slot = get(sequence);
    if (slot == null) {
      return;
    } else if (!slot.run.isSent()) {
      promoteUnsent();
    } else if (slot.isSending()) {
      sending--;
      remove(slot);
      requireNonNull(door).onSending(slot);
    } else if (isTaken(slot)) {
      close();
      requireNonNull(door).onAnswered(slot, true);
    } else {
      promoteAnswered();
    }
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

  /** Leaves out the one that is taken. */
  public void promoteAnswered() {
    for (Slot slot; (slot = waiting.poll()) != null; ) {
      remove(slot);
      requireNonNull(door).onAnswered(slot, false);
    }
  }

  private boolean remove(Slot slot) {
    Page page = requireNonNull(pageOf(slot.sequence()));
    int place = placeOf(slot.sequence());
    Invariant.check((page.used >>> place & 1) != 0, "a slot leaves once");
    page.slots[place] = null;
    page.used &= ~(1L << place);
    if (page.used == 0 && slot.sequence() / PAGE_SIZE != lastPageNumber) {
      pages.remove(slot.sequence() / PAGE_SIZE);
    }
    memory.add(-slot.bytes);
    if (slot.isAnswered()) {
      memory.addAnswer(-slot.answer().body().length);
    }
    if (slot.isAnswered() || slot.run.isSent()) {
      memory.addActive(-slot.bytes);
    }
    return commands.remove(slot.commandId());
  }

  private @Nullable Page pageOf(long sequence) {
    long number = sequence / PAGE_SIZE;
    return number == lastPageNumber ? lastPage : pages.get(number);
  }

  private static int placeOf(long sequence) {
    return (int) (sequence % PAGE_SIZE);
  }
}
