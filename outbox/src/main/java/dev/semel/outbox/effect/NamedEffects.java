package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** A primary's named effects that are in memory. */
public final class NamedEffects {
  private final Map<EffectName, List<OpenEffect>> byName = new HashMap<>();
  private final Map<EffectName, List<NamedSlot>> slotsByName = new HashMap<>();

  /** A slot, and what makes a whole effect of it. */
  record NamedSlot(LongConsumer promoter, long sequence) {}

  /** The name's slots become whole effects first. The list changes as effects come and go. */
  public List<OpenEffect> get(EffectName name) {
    for (NamedSlot slot : List.copyOf(slotsByName.getOrDefault(name, List.of()))) {
      slot.promoter.accept(slot.sequence);
    }
    return byName.getOrDefault(name, List.of());
  }

  void add(OpenEffect effect) {
    add(byName, effect.row(), effect);
  }

  void remove(OpenEffect effect) {
    remove(byName, effect.row(), effect);
  }

  void add(EffectRow row, NamedSlot slot) {
    add(slotsByName, row, slot);
  }

  void remove(EffectRow row, NamedSlot slot) {
    remove(slotsByName, row, slot);
  }

  private static <T> void add(Map<EffectName, List<T>> index, EffectRow row, T item) {
    EffectName name = EffectName.of(row);
    if (name != null) {
      index.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(item);
    }
  }

  private static <T> void remove(Map<EffectName, List<T>> index, EffectRow row, T item) {
    EffectName name = EffectName.of(row);
    if (name != null) {
      index.computeIfPresent(name, (_, all) -> all.remove(item) && all.isEmpty() ? null : all);
    }
  }
}
