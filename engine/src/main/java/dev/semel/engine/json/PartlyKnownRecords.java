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
 * an older jar does not drop what a newer one has added. A class may also be a smaller view of a
 * record, so its fields go into another record only with a move. Only the handler's thread may use
 * this.
 */
public final class PartlyKnownRecords {
  private record Read(String name, StoredRecord<?> record) {}

  /** Each version of a record that was read, once for each class. */
  private final List<Read> allReads = new ArrayList<>();

  /** The latest by name, and then by class, since a handler may read a record as several types. */
  private final Map<String, Map<Class<?>, Read>> reads = new HashMap<>();

  private @Nullable RepeatedReads repeats;

  private final Set<String> deleted = new HashSet<>();

  /** The reads whose records the run has since put or deleted, so that their objects may move. */
  private final Set<Read> superseded = new HashSet<>();

  /** By the name under which the value was put. */
  private final Map<String, BorrowedFields<Read>> borrowed = new HashMap<>();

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
    Read earlier = sameName.get(record.value().getClass());
    deleted.remove(name);
    if (earlier != null && earlier.record.isRepeatedBy(record)) {
      repeats = repeats == null ? new RepeatedReads() : repeats;
      repeats.add(earlier.record, record);
      return record.value();
    }
    sameName.put(record.value().getClass(), read);
    allReads.add(read);
    if (origins != null) {
      index(read, origins);
    } else if (record.hasUnknownFields()) {
      IdentityHashMap<Object, Read> all = new IdentityHashMap<>();
      allReads.forEach(each -> index(each, all));
      origins = all;
    }
    return record.value();
  }

  private Object firstOf(Object instance) {
    return repeats == null ? instance : repeats.firstOf(instance);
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
    onWritten(name);
  }

  private void onWritten(String name) {
    if (origins != null) {
      superseded.addAll(reads.getOrDefault(name, Map.of()).values());
      borrowed.remove(name);
    }
  }

  /** The JSON of a value that is to be stored, with the unknown fields of its objects. */
  public byte[] write(String name, Object value) {
    byte[] json = ValueJson.writeRecord(value);
    try {
      if (origins == null || value instanceof byte[]) {
        onWritten(name);
        return json;
      }
      return complete(name, value, origins);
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
    BorrowedFields<Read> fromOthers = new BorrowedFields<>(next.json());
    for (WrittenObject object : next.objects()) {
      WrittenObject old = predecessors == null ? null : predecessors.of(object);
      Object instance = firstOf(object.value);
      Read origin = origins.get(instance);
      if (old != null && replaced != null) {
        add(object, unknownFields(replaced, old));
      } else if (origin != null && origin.name.equals(name)) {
        add(object, deleted.contains(name) ? Map.of() : unknownFields(origin, instance));
      } else if (origin != null && !isSummary(origin, instance, object)) {
        add(object, unknownFields(origin, instance))
            .forEach(field -> fromOthers.add(origin, object.json(), field));
      }
    }
    onWritten(name);
    if (!fromOthers.isEmpty()) {
      borrowed.put(name, fromOthers);
    }
    return Trees.write(next.json());
  }

  /** A whole record that is put inside another stands for it there, as its class shows it. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSummary(Read origin, Object instance, WrittenObject object) {
    return instance == origin.record.value() && !object.isTheRecord();
  }

  /** Returns the names of the fields that the object did not have. */
  private static List<String> add(WrittenObject object, Map<String, TokenBuffer> fields) {
    List<String> added = fields.keySet().stream().filter(it -> !object.json().has(it)).toList();
    added.forEach(field -> object.json().putPOJO(field, fields.get(field)));
    return added;
  }

  /**
   * Ends the run, after the handler has returned, with no application code. A record that stays as
   * it was read gives no unknown field to another.
   *
   * @return the final JSON of each value that was written with another record's fields, by name
   */
  public Map<String, byte[]> finish() {
    Map<String, byte[]> values = new HashMap<>();
    try {
      for (var value : borrowed.entrySet()) {
        values.put(value.getKey(), Trees.write(value.getValue().onlyFrom(superseded)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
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
            this::firstOf,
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
      if (other.record.value().getClass() != read.record.value().getClass()) {
        for (String field : List.copyOf(fields.keySet())) {
          if (read.record.isKnownTo(other.record, instance, field)) {
            fields.remove(field);
          }
        }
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
