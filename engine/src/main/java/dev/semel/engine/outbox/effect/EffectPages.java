package dev.semel.engine.outbox.effect;

import dev.semel.base.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one destination's effects, by sequence. Consecutive sequences share a page. They
 * open and close at about the same time, so this saves the cache miss of a hash lookup for each.
 */
final class EffectPages {
  private static final int PAGE_SIZE = 32;

  private static final class Page {
    final @Nullable OpenEffect[] effects = new OpenEffect[PAGE_SIZE];
    int count;
  }

  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();

  @Nullable OpenEffect get(long sequence) {
    Page page = pages.get(sequence / PAGE_SIZE);
    return page == null ? null : page.effects[placeOf(sequence)];
  }

  /** Adds an effect whose sequence is not in the table. */
  void add(OpenEffect effect) {
    Page page = pages.computeIfAbsent(effect.sequence / PAGE_SIZE, (long _) -> new Page());
    Invariant.check(page.effects[placeOf(effect.sequence)] == null, "an effect has one object");
    page.effects[placeOf(effect.sequence)] = effect;
    page.count++;
  }

  /** Removes an effect that is in the table. */
  void remove(OpenEffect effect) {
    Page page = pages.get(effect.sequence / PAGE_SIZE);
    Invariant.check(
        effect.equals(page.effects[placeOf(effect.sequence)]), "an effect has one object");
    page.effects[placeOf(effect.sequence)] = null;
    if (--page.count == 0) {
      pages.remove(effect.sequence / PAGE_SIZE);
    }
  }

  /** The sequences in the table, in no particular order. */
  LongArrayList sequences() {
    LongArrayList sequences = new LongArrayList();
    pages.forEach(
        (number, page) -> {
          for (int place = 0; place < PAGE_SIZE; place++) {
            if (page.effects[place] != null) {
              sequences.add(number * PAGE_SIZE + place);
            }
          }
        });
    return sequences;
  }

  private static int placeOf(long sequence) {
    return (int) (sequence % PAGE_SIZE);
  }
}
