package dev.semel.app.codec;

import dev.semel.app.json.ApplicationTypes;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Codecs for arrays, collections and maps, of which only the elements are stored. */
final class Containers {
  /** The types that a field may declare. Jackson can construct each. */
  private static final Set<Class<?>> KNOWN =
      Set.of(
          Collection.class,
          List.class,
          ArrayList.class,
          LinkedList.class,
          Queue.class,
          Deque.class,
          ArrayDeque.class,
          Set.class,
          HashSet.class,
          LinkedHashSet.class,
          SequencedSet.class,
          SequencedCollection.class,
          SortedSet.class,
          NavigableSet.class,
          TreeSet.class,
          EnumSet.class,
          Map.class,
          HashMap.class,
          LinkedHashMap.class,
          SequencedMap.class,
          SortedMap.class,
          NavigableMap.class,
          TreeMap.class,
          EnumMap.class);

  /**
   * Whether the collections of a class may have a comparator. It refuses those with other state.
   */
  private static final ClassValue<Boolean> IS_SORTED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          if (type == PriorityQueue.class
              || type == PriorityBlockingQueue.class
              || type == IdentityHashMap.class
              || addsFields(type)) {
            throw new NotStorable(
                "has a " + type.getName() + ", which is more than its elements",
                "Copy those into a List, a Set or a Map");
          }
          return SortedSet.class.isAssignableFrom(type) || SortedMap.class.isAssignableFrom(type);
        }
      };

  private Containers() {}

  static boolean isKnown(Class<?> type) {
    return KNOWN.contains(type);
  }

  static ValueCodec array(ValueCodec elements) {
    return (array, out) -> {
      out.open('[');
      for (int i = 0; i < Array.getLength(array); i++) {
        elements.writeOrNull(array instanceof Object[] all ? all[i] : Array.get(array, i), out);
      }
      out.close(']');
    };
  }

  /**
   * A collection.
   *
   * @param elementsMayClash whether it is a set in which two elements can have the same JSON, as 1
   *     and 1L have
   */
  static ValueCodec collection(ValueCodec elements, boolean elementsMayClash) {
    return (collection, out) -> {
      requireOnlyElements(collection);
      Set<ByteBuffer> written = elementsMayClash && out.isRecord() ? new HashSet<>() : null;
      out.open('[');
      for (Object element : (Collection<?>) collection) {
        int start = out.size();
        elements.writeOrNull(element, out);
        if (written != null && !written.add(out.since(start))) {
          throw new NotStorable(
              "has a set in which two elements would read back as one", "Use a List");
        }
      }
      out.close(']');
    };
  }

  /** A codec for a {@code List} or a {@code Set}, which {@code empty} makes. */
  static ValueCodec readable(
      ValueCodec elements, boolean elementsMayClash, Supplier<Collection<@Nullable Object>> empty) {
    return new ValueCodec.WithReader(
        collection(elements, elementsMayClash),
        in -> {
          Collection<@Nullable Object> all = empty.get();
          for (boolean more = in.open('[', ']'); more; more = in.next(']')) {
            JsonInput.require(all.add(element(in, elements)));
          }
          return all;
        });
  }

  /**
   * A map.
   *
   * @param keysMayClash whether its keys may be of several classes, as 42 and "42" are
   */
  record Entries(Function<Object, String> keys, boolean keysMayClash, ValueCodec values)
      implements ValueCodec {
    @Override
    public void write(Object map, JsonOutput out) {
      out.open('{');
      writeFields(map, keysMayClash ? new HashSet<>() : null, out);
      out.close('}');
    }

    /** Only for a {@code Map} with strings as keys. */
    Object readMap(JsonInput in) {
      Map<String, @Nullable Object> all = new LinkedHashMap<>();
      for (boolean more = in.open('{', '}'); more; more = in.next('}')) {
        int before = all.size();
        all.put(in.name(), element(in, values));
        JsonInput.require(all.size() > before);
      }
      return all;
    }

    /** Adds each name to {@code taken}, unless that is null. */
    void writeFields(Object map, @Nullable Set<String> taken, JsonOutput out) {
      requireOnlyElements(map);
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
        if (entry.getKey() == null) {
          throw new NotStorable("has a map with the key null", "Use another key");
        }
        out.checkRegion(entry.getKey());
        String name = keys.apply(entry.getKey());
        if (taken != null && !taken.add(name)) {
          throw new NotStorable("would have two entries named " + name, "Use another key");
        }
        out.name(name);
        values.writeOrNull(entry.getValue(), out);
      }
    }
  }

  private static @Nullable Object element(JsonInput in, ValueCodec codec) {
    return in.isRecord && in.takesNull() ? null : codec.read(in);
  }

  private static void requireOnlyElements(Object container) {
    if (container.getClass() != ArrayList.class
        && IS_SORTED.get(container.getClass())
        && (container instanceof SortedSet<?> set
                ? set.comparator()
                : ((SortedMap<?, ?>) container).comparator())
            != null) {
      throw new NotStorable(
          "has a collection with a comparator", "Copy it into a List or a LinkedHashMap");
    }
  }

  /**
   * Whether the class extends one of the JDK's whole collections, and has fields. Those of any
   * other collection, such as Guava's, are taken to hold its elements.
   */
  private static boolean addsFields(Class<?> type) {
    boolean hasFields = false;
    Class<?> base = type;
    for (; !ApplicationTypes.of(base).isEmpty(); base = base.getSuperclass()) {
      for (Field field : base.getDeclaredFields()) {
        hasFields |=
            !field.isSynthetic()
                && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0;
      }
    }
    return hasFields && base != Object.class && !Modifier.isAbstract(base.getModifiers());
  }
}
