package dev.semel.app.json;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps the instances that a run got by reading a record again to those of its first read, so that
 * both count as one object. The later ones are held weakly, since a loop may read without bound.
 */
final class RepeatedReads {
  private final Map<Instance, Object> firsts = new HashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  /** Both must be bindings of the same bytes to the same type. */
  void add(StoredRecord<?> first, StoredRecord<?> again) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      firsts.remove(gone);
    }
    for (int i = 0; i < first.objects().size(); i++) {
      Object original = first.objects().get(i);
      Object repeat = again.objects().get(i);
      firsts.put(new Instance(repeat, collected), original);
      if (first.isPartlyKnown()) {
        addLabels(Labels.of(original).all(), Labels.of(repeat).all());
      }
    }
  }

  /** The handler may have changed the labels of the first read's object. */
  private void addLabels(List<@Nullable Object> originals, List<@Nullable Object> repeats) {
    for (int i = 0; i < Math.min(originals.size(), repeats.size()); i++) {
      Object repeat = repeats.get(i);
      Object original = originals.get(i);
      if (repeat != null && repeat.equals(original)) {
        firsts.put(new Instance(repeat, collected), original);
      }
    }
  }

  /** The instance itself, unless it came from a repeated read. */
  Object firstOf(Object instance) {
    return firsts.isEmpty()
        ? instance
        : firsts.getOrDefault(new Instance(instance, null), instance);
  }

  private static final class Instance extends WeakReference<Object> {
    private final int hash;

    Instance(Object instance, @Nullable ReferenceQueue<Object> queue) {
      super(instance, queue);
      hash = System.identityHashCode(instance);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      Object instance = get();
      return this == other
          || (instance != null && other instanceof Instance that && that.refersTo(instance));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
