package dev.semel.app.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each object of a record's next version, the object of the stored version that it
 * continues. The very object that was read is certain. One that the handler has made continues one
 * that is gone if it is a copy of it, or has its {@link Labels}.
 */
final class Predecessors {
  private record Place(@Nullable WrittenObject owner, List<Object> path, Class<?> type) {}

  record Form(Class<?> type, JsonNode json) {
    @Override
    public int hashCode() {
      return Trees.hashInAnyOrder(json);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Form form && type == form.type && json.equals(form.json);
    }
  }

  private record Key(Class<?> type, List<?> values) {}

  private final List<WrittenObject> stored;
  private final List<WrittenObject> made = new ArrayList<>();
  private final Function<WrittenObject, Object> asRead;
  private final UnaryOperator<Object> firstOf;
  private final Set<WrittenObject> gone;
  private final Map<WrittenObject, WrittenObject> found = new HashMap<>();
  private final Map<Place, WrittenObject> byPlace = new HashMap<>();
  private final Map<WrittenObject, Labels> labels = new HashMap<>();

  /**
   * Does the search.
   *
   * @param asRead the instance that the handler was given for a stored object
   * @param firstOf what {@link RepeatedReads} maps an object or a label to
   * @param isForeign whether an instance came from elsewhere, and so continues no stored object
   */
  Predecessors(
      List<WrittenObject> stored,
      Function<WrittenObject, Object> asRead,
      List<WrittenObject> next,
      UnaryOperator<Object> firstOf,
      Predicate<Object> isForeign) {
    this.stored = stored;
    this.asRead = asRead;
    this.firstOf = firstOf;
    gone = new LinkedHashSet<>(stored);
    IdentityHashMap<Object, WrittenObject> byInstance = new IdentityHashMap<>();
    for (WrittenObject old : stored) {
      byInstance.put(asRead.apply(old), old);
      byPlace.put(new Place(old.owner, old.path, old.type()), old);
    }
    for (WrittenObject object : next) {
      Object instance = firstOf.apply(object.value);
      if (byInstance.containsKey(instance)) {
        link(object, byInstance.get(instance));
      } else if (!isForeign.test(instance)) {
        made.add(object);
      }
    }
    // From the surest sign to the least sure.
    pass(_ -> null);
    pass(copied());
    pass(builtFrom());
    pass(object -> inItsPlace(object, old -> isEdit(old, object)));
  }

  @Nullable WrittenObject of(WrittenObject object) {
    return found.get(object);
  }

  /**
   * A stored object that matters and is gone, although an object that the handler has made might be
   * its edited version; or null.
   */
  @Nullable WrittenObject inDoubt(Predicate<WrittenObject> matters) {
    if (gone.stream().noneMatch(matters)) {
      return null;
    }
    Set<WrittenObject> displaced = new HashSet<>();
    Set<Form> equalElements = new HashSet<>();
    Map<Key, Set<Place>> holdersOfNew = new HashMap<>();
    Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    for (WrittenObject object : made) {
      WrittenObject old = found.get(object);
      if (old == null) {
        displaced.add(inItsPlace(object, _ -> true));
        holdersOfNew
            .computeIfAbsent(labelledKeyOf(object), _ -> new HashSet<>())
            .add(holderOf(object, found.getOrDefault(object.owner, object.owner)));
        instances.addAll(instancesAmong(labelsOf(object).all()));
      } else if (old.isInAList()) {
        equalElements.add(formOf(old));
      }
    }
    for (WrittenObject old : gone.stream().filter(matters).toList()) {
      Set<Place> holders = holdersOfNew.getOrDefault(labelledKeyOf(old), Set.of());
      // Two entries of one map, or two fields of one object, are told apart by their names.
      boolean hasNamesake =
          old.isInAList()
              ? !holders.isEmpty() || equalElements.contains(formOf(old))
              : holders.size() > (holders.contains(holderOf(old, old.owner)) ? 1 : 0);
      if (hasNamesake
          || displaced.contains(old)
          || instancesAmong(Labels.of(asRead.apply(old)).all()).stream()
              .anyMatch(instances::contains)) {
        return old;
      }
    }
    return null;
  }

  /** The list, map or object in which this one stands. */
  private static Place holderOf(WrittenObject object, @Nullable WrittenObject owner) {
    List<Object> path = object.path;
    return new Place(owner, path.subList(0, Math.max(0, path.size() - 1)), object.type());
  }

  /** All the objects of a class that has no labels have the same one. */
  private Key labelledKeyOf(WrittenObject object) {
    return new Key(object.type(), labelsOf(object).key());
  }

  private void pass(Function<WrittenObject, @Nullable WrittenObject> sign) {
    for (WrittenObject object : made) {
      if (!found.containsKey(object)) {
        // An index says less than a name, since elements shift.
        WrittenObject old =
            inItsPlace(
                object,
                it -> object.isInAList() ? it.json().equals(object.json()) : isEdit(it, object));
        link(object, old == null ? sign.apply(object) : old);
      }
    }
  }

  private void link(WrittenObject object, @Nullable WrittenObject old) {
    if (old != null) {
      found.put(object, old);
      gone.remove(old);
    }
  }

  private @Nullable WrittenObject inItsPlace(WrittenObject object, Predicate<WrittenObject> fits) {
    WrittenObject owner = found.get(object.owner);
    WrittenObject old = byPlace.get(new Place(owner, object.path, object.type()));
    return (owner != null || object.owner == null) && gone.contains(old) && fits.test(old)
        ? old
        : null;
  }

  /** For two objects in one place. The record itself is always the same thing: it has a name. */
  private boolean isEdit(WrittenObject old, WrittenObject object) {
    return object.isTheRecord()
        || (labelsOf(old).all().equals(labelsOf(object).all())
            && (!object.isInAList() || keyOf(old).equals(keyOf(object))));
  }

  private Function<WrittenObject, @Nullable WrittenObject> copied() {
    Map<Form, List<WrittenObject>> byForm = new HashMap<>();
    for (WrittenObject old : new ArrayList<>(gone).reversed()) {
      byForm.computeIfAbsent(formOf(old), _ -> new ArrayList<>()).add(old);
    }
    return object -> {
      List<WrittenObject> equal = byForm.getOrDefault(formOf(object), List.of());
      while (!equal.isEmpty() && !gone.contains(equal.getLast())) {
        equal.removeLast();
      }
      return equal.isEmpty() ? null : equal.getLast();
    };
  }

  /** Finds the object whose key a new one was given, as by {@code new Line(old.item(), 2)}. */
  private Function<WrittenObject, @Nullable WrittenObject> builtFrom() {
    var sources = byKeyInstance(stored, old -> Labels.of(asRead.apply(old)));
    var heirs = byKeyInstance(made, this::labelsOf);
    return object -> {
      for (Object instance : instancesAmong(labelsOf(object).key())) {
        WrittenObject old = only(sources.get(instance), object.type(), _ -> true);
        if (old != null
            && gone.contains(old)
            && keyOf(old).equals(keyOf(object))
            && only(heirs.get(instance), object.type(), it -> !found.containsKey(it)) != null) {
          return old;
        }
      }
      return null;
    };
  }

  private IdentityHashMap<Object, List<WrittenObject>> byKeyInstance(
      List<WrittenObject> objects, Function<WrittenObject, Labels> labels) {
    IdentityHashMap<Object, List<WrittenObject>> index = new IdentityHashMap<>();
    for (WrittenObject object : objects) {
      for (Object instance : instancesAmong(labels.apply(object).key())) {
        index.computeIfAbsent(instance, _ -> new ArrayList<>()).add(object);
      }
    }
    return index;
  }

  private static @Nullable WrittenObject only(
      @Nullable List<WrittenObject> objects, Class<?> type, Predicate<WrittenObject> counts) {
    List<WrittenObject> two =
        Objects.requireNonNullElse(objects, List.<WrittenObject>of()).stream()
            .filter(it -> it.type() == type && counts.test(it))
            .limit(2)
            .toList();
    return two.size() == 1 ? two.getFirst() : null;
  }

  private List<Object> instancesAmong(List<@Nullable Object> labels) {
    return Labels.instancesAmong(labels).stream().map(firstOf).toList();
  }

  private Labels labelsOf(WrittenObject object) {
    return labels.computeIfAbsent(object, it -> Labels.of(it.value));
  }

  /** An object has no labels if it is all amounts. Its first field then tells it from others. */
  private Key keyOf(WrittenObject object) {
    List<?> key = labelsOf(object).key();
    return new Key(
        object.type(), key.isEmpty() ? object.json().valueStream().limit(1).toList() : key);
  }

  private static Form formOf(WrittenObject object) {
    return new Form(object.type(), object.json());
  }
}
