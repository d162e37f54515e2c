package dev.semel.outbox.schedule;

import dev.semel.outbox.effect.OpenEffect;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue in which keys take turns, so that one key's many effects keep no other key waiting. */
final class KeyTurns {
  /** The key whose turn it is comes first. No key's queue is empty. */
  private final Object2ObjectLinkedOpenHashMap<String, ArrayDeque<OpenEffect>> byKey =
      new Object2ObjectLinkedOpenHashMap<>();

  private int size;

  int size() {
    return size;
  }

  boolean hasKeyOf(OpenEffect effect) {
    return size > 0 && byKey.containsKey(keyOf(effect));
  }

  /** Adds an effect that goes before its key's others. */
  void addFirst(OpenEffect effect) {
    queueFor(effect).addFirst(effect);
  }

  void addLast(OpenEffect effect) {
    queueFor(effect).addLast(effect);
  }

  private ArrayDeque<OpenEffect> queueFor(OpenEffect effect) {
    size++;
    return byKey.computeIfAbsent(keyOf(effect), _ -> new ArrayDeque<>(1));
  }

  @Nullable OpenEffect peek() {
    return size == 0 ? null : Objects.requireNonNull(byKey.get(byKey.firstKey())).getFirst();
  }

  OpenEffect remove() {
    ArrayDeque<OpenEffect> effects = byKey.getAndMoveToLast(byKey.firstKey());
    if (effects.size() == 1) {
      byKey.removeLast();
    }
    size--;
    return effects.remove();
  }

  boolean remove(OpenEffect effect) {
    ArrayDeque<OpenEffect> effects = byKey.get(keyOf(effect));
    if (effects == null || !effects.remove(effect)) {
      return false;
    } else if (effects.isEmpty()) {
      byKey.remove(keyOf(effect));
    }
    size--;
    return true;
  }

  /**
   * Offers each effect to {@code take}, and returns how many it took. The rest keep their order.
   */
  int offerEach(Predicate<OpenEffect> take) {
    List<OpenEffect> all = byKey.values().stream().flatMap(ArrayDeque::stream).toList();
    byKey.clear();
    size = 0;
    all.stream().filter(take.negate()).forEach(this::addLast);
    return all.size() - size;
  }

  private static String keyOf(OpenEffect effect) {
    return effect.row().appKey().key();
  }
}
