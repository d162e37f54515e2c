package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A primary's named effects that are in memory. */
public final class NamedEffects {
  private final Map<EffectName, List<OpenEffect>> byName = new HashMap<>();
  private final Map<EffectName, List<NamedSlot>> slotsByName = new HashMap<>();

  private record NamedSlot(SlotTable table, long sequence) {}

  /** The name's slots become whole effects first. The list changes as effects come and go. */
  public List<OpenEffect> get(EffectName name) {
    for (NamedSlot slot : List.copyOf(slotsByName.getOrDefault(name, List.of()))) {
      slot.table.promote(slot.sequence);
    }
    return byName.getOrDefault(name, List.of());
  }

  void add(OpenEffect effect) {
    add(byName, effect.row(), effect);
  }

  void remove(OpenEffect effect) {
    remove(byName, effect.row(), effect);
  }

  void add(SlotTable table, Slot slot) {
    add(slotsByName, slot.row(), new NamedSlot(table, slot.sequence()));
  }

  void remove(SlotTable table, Slot slot) {
    remove(slotsByName, slot.row(), new NamedSlot(table, slot.sequence()));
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
