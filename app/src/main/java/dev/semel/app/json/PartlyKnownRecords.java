package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
 * record, so no such field goes into another record. Only the handler's thread may use this.
 */
public final class PartlyKnownRecords {
  /**
   * One version of a record, as one class.
   *
   * @param deletions how often the run had deleted the record before
   */
  private record Read(String name, StoredRecord<?> record, int deletions) {}

  /** The fields of one object that was read, which its successor is to keep. */
  private record Unknown(Read read, Object instance, Map<String, TokenBuffer> fields) {
    List<String> withValues() {
      return UnknownFields.namesWithValues(fields);
    }
  }

  /** A record that no run holds, and the classes of its objects. */
  public record Unheld<T>(T value, Set<Class<?>> classes, boolean isPartlyKnown) {}

  private static final String IF_REMOVED =
      "if a field was removed on purpose, name it in @JsonIgnoreProperties";

  /** Each version of a record that was read, once for each class. */
  private final List<Read> allReads = new ArrayList<>();

  /** The latest by name, and then by class, since a handler may read a record as several types. */
  private final Map<String, Map<Class<?>, Read>> reads = new HashMap<>();

  private final Set<String> readAsBytes = new HashSet<>();
  private @Nullable RepeatedReads repeats;

  /** How often each record has been deleted. */
  private final Map<String, Integer> deletions = new HashMap<>();

  /** The read that each object came from. It is null until some read is only partly known. */
  private @Nullable IdentityHashMap<Object, Read> origins;

  private final GivenObjects given = new GivenObjects();

  private boolean isReadOnly;

  /** Says that the run will write nothing, so that its reads need not be remembered. */
  public void onReadOnly() {
    isReadOnly = true;
  }

  /** Binds a record. The array must not change afterwards, unless it is the value itself. */
  public <T> T read(String name, byte[] json, Class<T> type) {
    if (type == byte[].class) {
      readAsBytes.add(name);
      return type.cast(json);
    }
    StoredRecord<T> record = new StoredRecord<>(json, type);
    if (isReadOnly) {
      return record.value();
    }
    Map<Class<?>, Read> sameName = reads.computeIfAbsent(name, _ -> new LinkedHashMap<>());
    Read earlier = sameName.get(record.value().getClass());
    if (earlier != null && !isDeleted(earlier) && earlier.record.isRepeatedBy(record)) {
      repeats = repeats == null ? new RepeatedReads() : repeats;
      repeats.add(earlier.record, record);
      return record.value();
    }
    Read read = new Read(name, record, deletions.getOrDefault(name, 0));
    sameName.put(record.value().getClass(), read);
    allReads.add(read);
    if (origins != null) {
      index(read, origins);
    } else if (record.isPartlyKnown()) {
      IdentityHashMap<Object, Read> all = new IdentityHashMap<>();
      allReads.forEach(each -> index(each, all));
      origins = all;
    }
    return record.value();
  }

  /** Binds a record that no run holds. */
  public static <T> Unheld<T> bindOnly(byte[] json, Class<T> type) {
    StoredRecord<T> record = new StoredRecord<>(json, type);
    Set<Class<?>> classes = new HashSet<>();
    record.objects().forEach(object -> classes.add(object.getClass()));
    return new Unheld<>(record.value(), classes, record.isPartlyKnown());
  }

  /** Whether a value might be the next version of a record that was read as these classes. */
  public static boolean mayContinue(Object value, Set<Class<?>> classes) {
    return classes.stream().anyMatch(type -> StoredRecord.isRewrittenBy(type, value))
        || hasObjectOf(value, classes);
  }

  /** Whether a value would be stored with an object of one of these classes. */
  public static boolean hasObjectOf(Object value, Set<Class<?>> classes) {
    try {
      return WrittenObject.treeOf(value).objects().stream()
          .anyMatch(object -> classes.contains(object.value.getClass()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean holds(String name) {
    return reads.containsKey(name);
  }

  /** Whether it holds a read of this record, since its last delete, that lacks a part of it. */
  public boolean isPartlyKnown(String name) {
    return reads.getOrDefault(name, Map.of()).values().stream().anyMatch(this::isToBeContinued);
  }

  private boolean isToBeContinued(Read read) {
    return read.record.isPartlyKnown() && !isDeleted(read);
  }

  private boolean isDeleted(Read read) {
    return read.deletions < deletions.getOrDefault(read.name, 0);
  }

  private Object firstOf(Object instance) {
    return repeats == null ? instance : repeats.firstOf(instance);
  }

  private static void index(Read read, IdentityHashMap<Object, Read> origins) {
    read.record.objects().forEach(object -> origins.put(object, read));
  }

  public void onGiven(Object value) {
    given.add(value);
  }

  public void onDeleted(String name) {
    deletions.merge(name, 1, Integer::sum);
  }

  /** The JSON of a value that is to be stored, with the unknown fields of its objects. */
  public byte[] write(String name, Object value) {
    byte[] json = ValueJson.writeRecord(value);
    try {
      return origins == null || !holds(name) || value instanceof byte[]
          ? json
          : complete(name, value, origins);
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
    KeptFields kept = new KeptFields(next.bytes());
    for (WrittenObject object : next.objects()) {
      WrittenObject old = predecessors == null ? null : predecessors.of(object);
      Object instance = firstOf(object.value);
      Read origin = origins.get(instance);
      if (old != null && replaced != null) {
        keep(kept, object, unknownFields(replaced, old));
      } else if (origin != null && origin.name.equals(name) && !isDeleted(origin)) {
        keep(kept, object, unknownFields(origin, instance));
      }
    }
    return kept.toJson();
  }

  private void keep(KeptFields kept, WrittenObject object, Unknown unknown) throws IOException {
    Map<String, TokenBuffer> fields = new LinkedHashMap<>(unknown.fields);
    fields.keySet().removeIf(object.json()::has);
    List<String> inDoubt = otherReadsOf(unknown.read).inDoubt(unknown.instance, fields);
    if (!inDoubt.isEmpty()) {
      throw new IOException(
          "a stored %s has the unknown field %s, and was also read as a map, as bytes or as a class with no getters, so it is not clear whether that field was migrated; %s"
              .formatted(unknown.instance.getClass().getName(), inDoubt.getFirst(), IF_REMOVED));
    }
    requireRewritable(unknown.read);
    for (var field : fields.entrySet()) {
      kept.add(object, field.getKey(), field.getValue());
    }
  }

  private static void requireRewritable(Read read) throws IOException {
    String why = read.record.whyNotRewritable();
    if (why != null) {
      throw new IOException(why);
    }
  }

  /** The read whose next version this is, if it is only partly known. */
  private @Nullable Read replacedBy(String name, Object value) {
    return reads.getOrDefault(name, Map.of()).values().stream()
        .filter(
            it ->
                isToBeContinued(it)
                    && StoredRecord.isRewrittenBy(it.record.value().getClass(), value))
        .findFirst()
        .orElse(null);
  }

  private Predecessors search(
      Read read, WrittenObject.Tree next, IdentityHashMap<Object, Read> origins)
      throws IOException {
    requireRewritable(read);
    List<WrittenObject> stored = read.record.unchanged().objects();
    for (Object instance : read.record.placeless()) {
      failIfAny(unknownFields(read, instance));
    }
    Set<WrittenObject> withFields = new HashSet<>();
    for (WrittenObject old : stored) {
      if (!unknownFields(read, old).withValues().isEmpty()) {
        withFields.add(old);
      }
    }
    Predecessors predecessors =
        new Predecessors(
            stored,
            read.record::instanceOf,
            next.objects(),
            this::firstOf,
            it -> origins.containsKey(it) || given.contains(it));
    WrittenObject doubtful = predecessors.inDoubt(withFields::contains);
    if (doubtful != null) {
      failIfAny(unknownFields(read, doubtful));
    }
    return predecessors;
  }

  private static void failIfAny(Unknown unknown) throws IOException {
    if (!unknown.withValues().isEmpty()) {
      throw new IOException(
          "a stored %s has the unknown fields %s, and it is not clear whether it was edited or replaced; %s"
              .formatted(unknown.instance.getClass().getName(), unknown.withValues(), IF_REMOVED));
    }
  }

  /** A class may write a field that it does not read, and that is no field of a newer jar. */
  private Unknown unknownFields(Read read, WrittenObject old) throws IOException {
    Unknown unknown = unknownFields(read, read.record.instanceOf(old));
    unknown.fields.keySet().removeIf(old.json()::has);
    return unknown;
  }

  private Unknown unknownFields(Read read, Object instance) throws IOException {
    return new Unknown(read, instance, otherReadsOf(read).toKeep(instance));
  }

  private OtherReads otherReadsOf(Read read) {
    return new OtherReads(
        read.record,
        reads.getOrDefault(read.name, Map.of()).values().stream()
            .<StoredRecord<?>>map(other -> other.record)
            .filter(other -> other.value().getClass() != read.record.value().getClass())
            .toList(),
        readAsBytes.contains(read.name));
  }
}
