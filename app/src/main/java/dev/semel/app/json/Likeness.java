package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with what it read back as, field by field. An {@code equals} method would not
 * do: many classes have none, and that of a set or a map ignores its order.
 */
final class Likeness {
  /**
   * Each object with the copy that it is being compared with, or has been found alike. So a cycle
   * ends, and an object that many others share is compared once. A pair that was compared only in
   * part counts only under the field that left the rest out; the others are under null.
   */
  private final Map<@Nullable Property, Map<Object, @Nullable Object>> pairs = new HashMap<>();

  static @Nullable Comparator<?> comparatorOf(Object value) {
    return switch (value) {
      case SortedMap<?, ?> map -> map.comparator();
      case SortedSet<?> set -> set.comparator();
      case PriorityQueue<?> queue -> queue.comparator();
      case PriorityBlockingQueue<?> queue -> queue.comparator();
      default -> null;
    };
  }

  /** Whether the copy is the value, as far as the field that holds it lets it be. */
  @SuppressWarnings("ReferenceEquality")
  boolean holds(@Nullable Object value, @Nullable Object copy, @Nullable Property holder) {
    if (value == null) {
      return copy == null;
    } else if (copy == null) {
      return isEmpty(value); // @JsonInclude may leave an empty value out.
    } else if (value == copy) {
      return true;
    } else if (losesItsOrdering(value, copy)) {
      return false;
    }
    boolean sameClass = value.getClass() == copy.getClass();
    if (value instanceof Map<?, ?> map && copy instanceof Map<?, ?> other) {
      // The wrapper is not sequenced, so its entries may come back in any order.
      Map<?, ?> own = holder != null && holder.sortsMaps() ? Collections.unmodifiableMap(map) : map;
      return !HiddenFields.addsStateToACollection(value)
          && alike(own.entrySet(), other.entrySet(), holder);
    } else if (value instanceof Collection<?> all && copy instanceof Collection<?> other) {
      return !HiddenFields.addsStateToACollection(value) && alike(all, other, holder);
    } else if (value instanceof Object[] all && copy instanceof Object[] other) {
      return alike(Arrays.asList(all), Arrays.asList(other), holder);
    } else if (copy.getClass().isInstance(value)
        && !(value instanceof Enum)
        && !ApplicationTypes.of(copy.getClass()).isEmpty()) {
      return (sameClass || addsNothingTo(value, copy)) && fieldsAlike(value, copy, holder);
    } else if (value instanceof Map.Entry<?, ?> entry && copy instanceof Map.Entry<?, ?> other) {
      return holds(entry.getKey(), other.getKey(), null)
          && holds(entry.getValue(), other.getValue(), holder);
    } else if (sameClass && value.getClass().getName().equals("java.net.URL")) {
      // Its equals method looks up its host, which can take longer than a run may. It is told by
      // name, because the engine links to no class that can use the network.
      return value.toString().equals(copy.toString());
    }
    JsonFormat format = holder == null ? null : holder.format();
    return Objects.deepEquals(value, copy)
        || (sameClass ? isNear(value, copy, format) : isPlainFormOf(value, copy));
  }

  /** Whether an object of a subclass has no fields of its own, and is equal to its parent's. */
  private static boolean addsNothingTo(Object value, Object copy) {
    return HiddenFields.ownState(value.getClass()).equals(HiddenFields.ownState(copy.getClass()))
        && copy.equals(value);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean fieldsAlike(Object value, Object copy, @Nullable Property holder) {
    List<Property> properties = HiddenFields.ownProperties(value.getClass());
    Property cut =
        holder != null && properties.stream().anyMatch(holder::leavesOut) ? holder : null;
    var paired = pairs.computeIfAbsent(cut, _ -> new IdentityHashMap<>(4));
    Object earlier = paired.put(value, copy);
    if (earlier == copy) {
      return true;
    }
    for (Property property : properties) {
      if ((cut == null || !cut.leavesOut(property)) && !fieldAlike(property, value, copy)) {
        paired.put(value, earlier);
        return false;
      }
    }
    return true;
  }

  /** A getter may give a default for a field that is unset. Storing that default loses nothing. */
  private boolean fieldAlike(Property property, Object value, Object copy) {
    Object own = HiddenFields.valueOf(property.field, value);
    Object copied = HiddenFields.valueOf(property.field, copy);
    return holds(own, copied, property)
        || (own == null && property.replacesNulls())
        || (isUnset(own) && holds(property.throughGetter(value), copied, property));
  }

  private static boolean isUnset(@Nullable Object value) {
    return value == null
        || isEmpty(value)
        || (value instanceof Number number && number.doubleValue() == 0);
  }

  private boolean alike(Collection<?> all, Collection<?> copies, @Nullable Property holder) {
    if (all.size() != copies.size()) {
      return false;
    }
    if (alikeInOrder(all, copies, holder)) {
      return true;
    } else if (all instanceof SequencedCollection && copies instanceof SequencedCollection) {
      return false;
    }
    // Likely pairs are tried first, since a search of all the copies takes quadratic time.
    Map<Integer, List<Object>> left = new HashMap<>();
    for (Object copy : copies) {
      left.computeIfAbsent(fingerprint(copy), _ -> new ArrayList<>()).add(copy);
    }
    return all.stream()
        .allMatch(
            each ->
                takeCopy(each, left.getOrDefault(fingerprint(each), List.of()), holder)
                    || left.values().stream().anyMatch(some -> takeCopy(each, some, holder)));
  }

  /** A stream would take several frames of the stack at each level of a deep record. */
  private boolean alikeInOrder(Collection<?> all, Collection<?> copies, @Nullable Property holder) {
    Iterator<?> next = copies.iterator();
    for (Object each : all) {
      if (!holds(each, next.next(), holder)) {
        return false;
      }
    }
    return true;
  }

  private boolean takeCopy(@Nullable Object value, List<Object> copies, @Nullable Property holder) {
    for (int i = copies.size() - 1; i >= 0; i--) {
      if (holds(value, copies.get(i), holder)) {
        copies.remove(i);
        return true;
      }
    }
    return false;
  }

  /** A number that a value and its copy nearly always share. A map's entry has its key's. */
  private static int fingerprint(@Nullable Object element) {
    Object value = element instanceof Map.Entry<?, ?> entry ? entry.getKey() : element;
    if (value instanceof String || value instanceof Long || value instanceof Integer) {
      return value.toString().hashCode();
    } else if (value != null && Property.hasAnIdentity(value.getClass())) {
      // Its JSON would hold every object that it leads to.
      return Labels.of(value).key().hashCode();
    }
    try {
      return Trees.hashInAnyOrder(Trees.parse(Mappers.RECORDS.write(value)));
    } catch (IOException _) {
      return 0; // It can be written only as a part of its record.
    }
  }

  /** For two unequal values of one of the JDK's classes. A format may round a time. */
  private static boolean isNear(Object value, Object copy, @Nullable JsonFormat format) {
    if (format == null && value instanceof Calendar calendar) {
      // UTC has several names, and a calendar reads back with one of them.
      Calendar renamed = (Calendar) ((Calendar) copy).clone();
      renamed.setTimeZone(calendar.getTimeZone());
      return calendar.equals(renamed)
          && !TimePatterns.dropsZone(JsonFormat.Value.empty(), value, copy);
    } else if (format == null || !isTime(value)) {
      // Some classes, such as AtomicLong, have no equals method. A bare Object is a lock.
      return value.getClass() == Object.class || value.toString().equals(copy.toString());
    } else if (value instanceof Duration length) {
      return ((Duration) copy).abs().compareTo(length.abs()) <= 0;
    } else if (TimePatterns.dropsZone(JsonFormat.Value.from(format), value, copy)) {
      return false;
    }
    JsonFormat.Value rounding = JsonFormat.Value.from(format);
    if (rounding.hasPattern()) {
      return TimePatterns.onlyRounds(rounding, value, copy);
    }
    // It drops at most a fraction of a second, or what the class's own text lacks, as in java.sql.
    return TimePatterns.onlyRounds(rounding.withPattern("s"), value, copy)
        || value.toString().equals(copy.toString());
  }

  private static boolean isTime(Object value) {
    return value instanceof Temporal
        || value instanceof Duration
        || value instanceof Date
        || value instanceof Calendar;
  }

  /** A field of type {@code Object}, or of a type variable, gives back what JSON itself has. */
  private static boolean isPlainFormOf(Object value, Object copy) {
    return copy instanceof Map
        || copy instanceof List
        || copy instanceof String
        || copy instanceof Boolean
        || copy instanceof Integer
        || copy instanceof Long
        || copy instanceof BigInteger
        || copy instanceof BigDecimal
        || copy.equals(value);
  }

  /**
   * A plain set or map keeps the order of a sorted one, but not a comparator's idea of which keys
   * are the same. A plain queue does not even keep the order of a priority queue.
   */
  private static boolean losesItsOrdering(Object value, Object copy) {
    Comparator<?> comparator = comparatorOf(value);
    if (copy instanceof SortedMap || copy instanceof SortedSet || isPriorityQueue(copy)) {
      return (comparator == null) != (comparatorOf(copy) == null);
    } else if (isPriorityQueue(value)) {
      return copy instanceof Queue;
    }
    return comparator != null
        && (copy instanceof Map || copy instanceof Set)
        && !comparator.equals(Comparator.naturalOrder())
        && !comparator.equals(Comparator.reverseOrder());
  }

  private static boolean isPriorityQueue(Object value) {
    return value instanceof PriorityQueue || value instanceof PriorityBlockingQueue;
  }

  private static boolean isEmpty(Object value) {
    return switch (value) {
      case Collection<?> collection -> collection.isEmpty();
      case Map<?, ?> map -> map.isEmpty();
      case String text -> text.isEmpty();
      default -> value.getClass().isArray() && Array.getLength(value) == 0;
    };
  }
}
