package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A primary's named effects that are in memory. */
public final class NamedEffects {
  private final Map<EffectName, List<OpenEffect>> byName = new HashMap<>();

  /** The list changes as effects come and go. */
  public List<OpenEffect> get(EffectName name) {
    return byName.getOrDefault(name, List.of());
  }

  void add(OpenEffect effect) {
    EffectName name = EffectName.of(effect.row());
    if (name != null) {
      byName.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(effect);
    }
  }

  void remove(OpenEffect effect) {
    EffectName name = EffectName.of(effect.row());
    if (name != null && get(name).remove(effect) && get(name).isEmpty()) {
      byName.remove(name);
    }
  }
}
