package dev.semel.engine.json;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records that one run has read, as classes that may lack some of their fields. Such a field
 * belongs to the object that it was read with, and is written with that object or its successor. So
 * an older jar does not drop what a newer one has added. Only the handler's thread may use this.
 */
public final class PartlyKnownRecords {
  private record Read(String name, StoredRecord<?> record) {}

  /** By name, and then by class, since a handler may read one record as several types. */
  private final Map<String, Map<Class<?>, Read>> reads = new HashMap<>();

  private final Set<String> deleted = new HashSet<>();

  /** The read that each object came from. It is null until some read has an unknown field. */
  private @Nullable IdentityHashMap<Object, Read> origins;

  /** The values that came from outside: the input, or an outcome's body. */
  private final List<Object> given = new ArrayList<>(1);

  private @Nullable Set<Object> givenObjects;

  /** Binds a record. The array must not change afterwards. */
  public <T> T read(String name, byte[] json, Class<T> type) {
    StoredRecord<T> record = new StoredRecord<>(json, type);
    Read read = new Read(name, record);
    Map<Class<?>, Read> sameName = reads.computeIfAbsent(name, _ -> new LinkedHashMap<>());
    Read earlier = sameName.put(record.value().getClass(), read);
    if (origins != null) {
      if (earlier != null) {
        earlier.record.objects().forEach(origins::remove);
      }
      index(read, origins);
    } else if (record.hasUnknownFields()) {
      IdentityHashMap<Object, Read> all = new IdentityHashMap<>();
      reads.values().forEach(byClass -> byClass.values().forEach(each -> index(each, all)));
      origins = all;
    }
    deleted.remove(name);
    return record.value();
  }

  private static void index(Read read, IdentityHashMap<Object, Read> origins) {
    read.record.objects().forEach(object -> origins.put(object, read));
  }

  public void onGiven(Object value) {
    given.add(value);
    givenObjects = null;
  }

  public void onDeleted(String name) {
    deleted.add(name);
  }

  /** The JSON of a value that is to be stored, with the unknown fields of its objects. */
  public byte[] write(String name, Object value) {
    byte[] json = ValueJson.writeRecord(value);
    try {
      return origins == null || value instanceof byte[] ? json : complete(name, value, origins);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "a " + value.getClass().getName() + " cannot be written back: " + ValueJson.reason(e), e);
    }
  }

  private byte[] complete(String name, Object value, IdentityHashMap<Object, Read> origins)
      throws IOException {
    WrittenObject.Tree next = WrittenObject.treeOf(value);
    Read replaced = replacedBy(name, value);
    Predecessors predecessors = replaced == null ? null : search(replaced, next, origins);
    for (WrittenObject object : next.objects()) {
      WrittenObject old = predecessors == null ? null : predecessors.of(object);
      Read origin = origins.get(object.value);
      Map<String, TokenBuffer> fields = Map.of();
      if (old != null && replaced != null) {
        fields = unknownFields(replaced, old);
      } else if (origin != null && !(origin.name.equals(name) && deleted.contains(name))) {
        fields = unknownFields(origin, object.value);
      }
      fields.forEach(
          (field, json) -> object.json().putIfAbsent(field, object.json().pojoNode(json)));
    }
    return Trees.write(next.json());
  }

  /** The read whose next version this is, if it has unknown fields. */
  private @Nullable Read replacedBy(String name, Object value) {
    return reads.getOrDefault(name, Map.of()).values().stream()
        .filter(it -> it.record.hasUnknownFields() && it.record.isRewrittenBy(value))
        .findFirst()
        .filter(_ -> !deleted.contains(name))
        .orElse(null);
  }

  private Predecessors search(
      Read read, WrittenObject.Tree next, IdentityHashMap<Object, Read> origins)
      throws IOException {
    List<WrittenObject> stored = read.record.unchanged().objects();
    for (Object instance : read.record.placeless()) {
      failIfAny(instance.getClass(), unknownFields(read, instance));
    }
    Set<WrittenObject> withFields = new HashSet<>();
    for (WrittenObject old : stored) {
      if (!unknownFields(read, old).isEmpty()) {
        withFields.add(old);
      }
    }
    Predecessors predecessors =
        new Predecessors(
            stored,
            read.record::instanceOf,
            next.objects(),
            it -> origins.containsKey(it) || givenObjects().contains(it));
    WrittenObject doubtful = predecessors.inDoubt(withFields::contains);
    if (doubtful != null) {
      failIfAny(doubtful.type(), unknownFields(read, doubtful));
    }
    return predecessors;
  }

  private static void failIfAny(Class<?> type, Map<String, TokenBuffer> fields) throws IOException {
    if (!fields.isEmpty()) {
      throw new IOException(
          "a stored %s has the unknown fields %s, and it is not clear whether it was edited or replaced; if they were removed on purpose, name them in @JsonIgnoreProperties"
              .formatted(type.getName(), fields.keySet()));
    }
  }

  /** A class may write a field that it does not read, and that is no field of a newer jar. */
  private Map<String, TokenBuffer> unknownFields(Read read, WrittenObject old) throws IOException {
    Map<String, TokenBuffer> fields = unknownFields(read, read.record.instanceOf(old));
    fields.keySet().removeIf(old.json()::has);
    return fields;
  }

  /** A field that the run has read through another class is one that it is migrating from. */
  private Map<String, TokenBuffer> unknownFields(Read read, Object instance) throws IOException {
    Map<String, TokenBuffer> fields = new LinkedHashMap<>(read.record.unknownFieldsOf(instance));
    for (Read other : reads.getOrDefault(read.name, Map.of()).values()) {
      if (!other.equals(read) && !fields.isEmpty()) {
        var known = other.record.unchanged().json();
        fields.keySet().removeIf(field -> known.findValue(field) != null);
      }
    }
    return fields;
  }

  private Set<Object> givenObjects() {
    if (givenObjects == null) {
      givenObjects = Collections.newSetFromMap(new IdentityHashMap<>());
      addWithParts(given, givenObjects);
    }
    return givenObjects;
  }

  private static void addWithParts(@Nullable Object value, Set<Object> objects) {
    if (value != null && objects.add(value)) {
      var elements = RoundTrip.elementsOf(value);
      if (elements != null) {
        elements.forEach(each -> addWithParts(each, objects));
      }
      HiddenFields.ownState(value.getClass())
          .forEach(field -> addWithParts(HiddenFields.valueOf(field, value), objects));
    }
  }
}
