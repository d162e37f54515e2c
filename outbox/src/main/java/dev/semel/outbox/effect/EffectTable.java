package dev.semel.outbox.effect;

import dev.semel.base.Invariant;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.limit.MemoryShare;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One destination's open effects in memory, by sequence. Consecutive sequences share a page. They
 * open and close at about the same time, so this saves the cache miss of a hash lookup for each.
 *
 * <p>Most are only {@link Slot}s. Whoever asks for one of those here gets it as a whole effect.
 */
public final class EffectTable {

  private static final int PAGE_SIZE = 64;

  private static final class Page {
    final @Nullable OpenEffect[] effects = new OpenEffect[PAGE_SIZE];

    /** A bit for each place that holds an effect. */
    long used;
  }

  private final OpenCommands commands;
  private final NamedEffects named;
  private final MemoryShare memory;
  private final SlotTable slots;
  private final EffectCounts counts = new EffectCounts();

  /** No page is empty. */
  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();

  public EffectTable(OpenCommands commands, NamedEffects named, MemoryShare memory) {
    this.commands = commands;
    this.named = named;
    this.memory = memory;
    this.slots = new SlotTable(commands, named, memory);
  }

  public SlotTable slots() {
    return slots;
  }

  public EffectCounts counts() {
    return counts;
  }

  public MemoryShare memory() {
    return memory;
  }

  /** Null if the effect is only in the store, or closed. */
  public @Nullable OpenEffect get(long sequence) {
    slots.promote(sequence);
    Page page = pages.get(sequence / PAGE_SIZE);
    return page == null ? null : page.effects[placeOf(sequence)];
  }

  /** In order of sequence: the slots that are picked, and every other effect. */
  public Stream<OpenEffect> effects(Predicate<Slot> isPicked) {
    slots.promote(isPicked);
    return wholeEffects();
  }

  /** Gives each effect that is not a kept refusal. */
  public void forEachOpenRow(Consumer<EffectRow> action) {
    slots.forEachRow(action);
    wholeEffects().filter(it -> !it.isKeptRefusal()).forEach(it -> action.accept(it.row()));
  }

  private Stream<OpenEffect> wholeEffects() {
    return pages
        .keySet()
        .longStream()
        .sorted()
        .mapToObj(pages::get)
        .flatMap(EffectTable::effectsOf);
  }

  public void add(OpenEffect effect) {
    Page page = pages.computeIfAbsent(effect.sequence / PAGE_SIZE, (long _) -> new Page());
    long bit = 1L << placeOf(effect.sequence);
    Invariant.check((page.used & bit) == 0, "an effect has one object");
    page.used |= bit;
    page.effects[placeOf(effect.sequence)] = effect;
    recount(effect);
    if (effect.hasTerms) {
      named.add(effect);
    }
    if (!effect.isKeptRefusal()) {
      commands.add(effect.commandId, effect.row());
    }
  }

  /** Counts an effect at its present size, which grows when its row gets an answer. */
  public void recount(OpenEffect effect) {
    memory.add(effect.remeasure());
  }

  /** Returns whether a client may wait for the command that this has ended. */
  public boolean remove(OpenEffect effect) {
    Page page = pages.get(effect.sequence / PAGE_SIZE);
    int place = placeOf(effect.sequence);
    Invariant.check(effect.equals(page.effects[place]), "an effect has one object");
    page.effects[place] = null;
    page.used &= ~(1L << place);
    if (page.used == 0) {
      pages.remove(effect.sequence / PAGE_SIZE);
    }
    memory.add(-effect.bytes());
    if (effect.hasTerms) {
      named.remove(effect);
    }
    return !effect.isKeptRefusal() && commands.remove(effect.commandId, effect.row());
  }

  /**
   * Adds the sequences whose answers are not in the log.
   *
   * @param anyAnswered if false, no effect is looked at, which saves two cache misses for each
   */
  public void addUnanswered(RangeList open, boolean anyAnswered) {
    slots.addSequencesTo(open);
    for (long number : pages.keySet().longStream().sorted().toArray()) {
      Page page = pages.get(number);
      for (long left = page.used; left != 0; left &= left - 1) {
        int place = Long.numberOfTrailingZeros(left);
        if (!anyAnswered || !Objects.requireNonNull(page.effects[place]).isAnswered()) {
          open.add(number * PAGE_SIZE + place);
        }
      }
    }
  }

  /** About the group time of the oldest command here. It asks only the first effect. */
  public long oldestSeconds() {
    long first =
        wholeEffects()
            .filter(effect -> !effect.isKeptRefusal())
            .findFirst()
            .map(effect -> effect.commandId)
            .orElse(Long.MAX_VALUE);
    long least = Math.min(first, slots.firstCommandId());
    return least == Long.MAX_VALUE ? least : CommandId.seconds(least);
  }

  /** The group time of the oldest command that has an effect with a handler here. */
  public long oldestWithHandlerSeconds() {
    long least = slots.leastCommandIdWithHandler();
    for (Page page : pages.values()) {
      for (OpenEffect effect : page.effects) {
        if (effect != null && effect.hasHandler) {
          least = Math.min(least, effect.commandId);
        }
      }
    }
    return least == Long.MAX_VALUE ? least : CommandId.seconds(least);
  }

  private static Stream<OpenEffect> effectsOf(Page page) {
    return Arrays.stream(page.effects).filter(Objects::nonNull);
  }

  private static int placeOf(long sequence) {
    return (int) (sequence % PAGE_SIZE);
  }
}
