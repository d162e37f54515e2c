package dev.semel.engine.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.semel.engine.json.KeptFields.Doubt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records that one run has read, as classes that may lack some of their fields. Such a field
 * belongs to the object that it was read with, and is written with that object or its successor. So
 * an older jar does not drop what a newer one has added. A class may also be a smaller view of a
 * record, so its fields go into another record only with a move. Only the handler's thread may use
 * this.
 */
public final class PartlyKnownRecords {
  /** One version of a record, as one class. */
  private static final class Read {
    final String name;
    final StoredRecord<?> record;

    /** How often the run had deleted the record before. */
    final int deletions;

    /** By field, if the run has put this version with fields that it borrowed. */
    final Map<String, Set<Read>> lenders;

    /** The instances whose fields other records have borrowed. */
    final List<Object> lent = new ArrayList<>(0);

    Read(String name, StoredRecord<?> record, int deletions, Map<String, Set<Read>> lenders) {
      this.name = name;
      this.record = record;
      this.deletions = deletions;
      this.lenders = lenders;
    }
  }

  /** The fields of one object that was read, which its successor is to keep. */
  private record Unknown(Read read, Object instance, Map<String, TokenBuffer> fields) {
    List<String> withValues() {
      return UnknownFields.namesWithValues(fields);
    }
  }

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

  /** By name, the reads since the run last put or deleted it. */
  private final Map<String, List<Read>> current = new HashMap<>();

  /** The reads whose records the run has since put or deleted, so that their objects may move. */
  private final Set<Read> superseded = new HashSet<>();

  /** By the name under which the value was put. */
  private final Map<String, KeptFields<Read>> borrowed = new HashMap<>();

  /** The read that each object came from. It is null until some read is only partly known. */
  private @Nullable IdentityHashMap<Object, Read> origins;

  private final GivenObjects given = new GivenObjects();

  /** Fields that a borrower was read without, before it was put again or deleted. */
  private final Set<Doubt<Read>> leftBehind = new LinkedHashSet<>();

  /** By name, what the run has put since some read was only partly known. */
  private final Map<String, byte[]> written = new HashMap<>();

  private final Loans<Read> loans = new Loans<>();
  private final RecentLenders recentLenders = new RecentLenders();

  private boolean isReadOnly;

  /** A record as the run sees it: one that it has put has the fields that may yet move there. */
  public byte[] withBorrowedFields(String name, byte[] json, Class<?> type) {
    KeptFields<Read> kept = allBorrowedBy(name);
    try {
      return kept == null ? json : kept.shownTo(type, superseded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable KeptFields<Read> allBorrowedBy(String name) {
    loans.lendersTo(name).forEach(lender -> fetch(name, lender));
    return borrowed.get(name);
  }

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
    Read read = new Read(name, record, deletions.getOrDefault(name, 0), lendersOf(name));
    sameName.put(record.value().getClass(), read);
    allReads.add(read);
    current.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(read);
    if (origins != null) {
      index(read, origins);
    } else if (record.isPartlyKnown()) {
      IdentityHashMap<Object, Read> all = new IdentityHashMap<>();
      allReads.forEach(each -> index(each, all));
      origins = all;
    }
    return record.value();
  }

  /** Binds a record that no run holds, and tells of its objects and whether it is partly known. */
  public static <T> T bindOnly(
      byte[] json, Class<T> type, Consumer<Object> eachObject, Runnable ifPartlyKnown) {
    StoredRecord<T> record = new StoredRecord<>(json, type);
    record.objects().forEach(eachObject);
    if (record.isPartlyKnown()) {
      ifPartlyKnown.run();
    }
    return record.value();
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

  /** Whether some record that it holds is only partly known. */
  public boolean hasUnknownParts() {
    return origins != null;
  }

  private Map<String, Set<Read>> lendersOf(String name) {
    KeptFields<Read> kept = allBorrowedBy(name);
    try {
      return kept == null ? Map.of() : kept.lendersByName();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    onWritten(name);
  }

  private void onWritten(String name) {
    written.remove(name);
    KeptFields<Read> replaced = borrowed.remove(name);
    if (replaced != null) {
      leftBehind.addAll(replaced.withheld());
    }
    loans.lendersTo(name).forEach(lender -> loans.remove(name, lender));
    List<Read> ended = current.remove(name);
    if (origins != null && ended != null) {
      for (Read read : ended) {
        withdrawMigrated(read);
        superseded.add(read);
        loans.borrowersFrom(read).forEach(borrower -> fetch(borrower, read));
      }
    }
  }

  /** The run may have read a field through another class after it lent that field. */
  private void withdrawMigrated(Read read) {
    if (read.lent.isEmpty() || otherReadsOf(read).others().isEmpty()) {
      return;
    }
    Set<String> unknown = new HashSet<>();
    try {
      for (Object instance : read.lent) {
        unknown.addAll(otherReadsOf(read).toLend(instance).keySet());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    borrowed.values().forEach(kept -> kept.withdraw(read, name -> !unknown.contains(name)));
    leftBehind.removeIf(it -> it.lender().equals(read) && !unknown.contains(it.field()));
  }

  /** The JSON of a value that is to be stored, with the unknown fields of its objects. */
  public byte[] write(String name, Object value) {
    byte[] json = ValueJson.writeRecord(value);
    try {
      if (origins == null || value instanceof byte[]) {
        onWritten(name);
      } else {
        json = complete(name, value, origins);
      }
      if (origins != null) {
        written.put(name, json);
      }
      return json;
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
    KeptFields<Read> kept = new KeptFields<>(next.bytes());
    Map<Read, List<WrittenObject>> byLender = new LinkedHashMap<>();
    for (WrittenObject object : next.objects()) {
      WrittenObject old = predecessors == null ? null : predecessors.of(object);
      Object instance = firstOf(object.value);
      Read origin = origins.get(instance);
      if (old != null && replaced != null) {
        keep(kept, object, unknownFields(replaced, old), false);
      } else if (origin != null && origin.name.equals(name)) {
        if (!isDeleted(origin)) {
          keep(kept, object, unknownFields(origin, instance), false);
        }
      } else if (origin != null && origin.record.isPartlyKnown()) {
        byLender.computeIfAbsent(origin, _ -> new ArrayList<>()).add(object);
      }
    }
    onWritten(name);
    if (kept.dependsOnOtherRecords() || !byLender.isEmpty()) {
      borrowed.put(name, kept);
    }
    byLender.forEach((lender, objects) -> loans.add(name, lender, objects));
    byLender.keySet().stream().filter(superseded::contains).forEach(lender -> fetch(name, lender));
    return kept.onlyFrom(superseded);
  }

  /** This binds the lender again, so it waits for a move, or for a read of the borrower. */
  private void fetch(String borrower, Read lender) {
    KeptFields<Read> kept = requireNonNull(borrowed.get(borrower));
    try {
      borrow(kept, lender, loans.remove(borrower, lender));
    } catch (IOException | UncheckedIOException e) {
      kept.refuseMoveFrom(lender, String.valueOf(e.getMessage()));
    }
  }

  private void borrow(KeptFields<Read> kept, Read lender, List<WrittenObject> objects)
      throws IOException {
    recentLenders.onUse(lender.record);
    for (WrittenObject object : objects) {
      Object instance = firstOf(object.value);
      Unknown unknown =
          isSummary(lender, instance, object)
              ? new Unknown(lender, instance, Map.of())
              : new Unknown(lender, instance, otherReadsOf(lender).toLend(instance));
      keep(kept, object, unknown, true);
      if (!unknown.fields.isEmpty()) {
        lender.lent.add(instance);
      }
    }
  }

  /** A whole record that is put inside another stands for it there, as its class shows it. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSummary(Read origin, Object instance, WrittenObject object) {
    return instance == origin.record.value() && !object.isTheRecord();
  }

  private void keep(
      KeptFields<Read> kept, WrittenObject object, Unknown unknown, boolean isBorrowed)
      throws IOException {
    Read read = unknown.read;
    Map<String, TokenBuffer> fields = new LinkedHashMap<>(unknown.fields);
    fields.keySet().removeIf(object.json()::has);
    for (String field : otherReadsOf(read).inDoubt(unknown.instance, fields)) {
      if (!isBorrowed) {
        throw readAsAMap(unknown.instance, field);
      }
      kept.doubt(read, field);
    }
    String why = read.record.whyNotRewritable();
    if (why != null && isBorrowed) {
      kept.refuseMoveFrom(read, why);
    } else if (why != null) {
      throw new IOException(why);
    }
    for (var field : fields.entrySet()) {
      Set<Read> lenders =
          isBorrowed ? Set.of(read) : read.lenders.getOrDefault(field.getKey(), Set.of());
      kept.add(object, field.getKey(), field.getValue(), lenders);
    }
  }

  private static IOException readAsAMap(Object instance, String field) {
    return new IOException(
        "a stored %s has the unknown field %s, and was also read as a map, as bytes or as a class with no getters, so it is not clear whether that field was migrated; %s"
            .formatted(instance.getClass().getName(), field, IF_REMOVED));
  }

  /**
   * Ends the run, after the handler has returned, with no application code. A record that stays as
   * it was read gives no unknown field to another.
   *
   * @param store takes the name and the final JSON of each value that has another record's objects
   */
  public void finish(BiConsumer<String, byte[]> store) {
    try {
      Set<Doubt<Read>> doubts = new LinkedHashSet<>(leftBehind);
      borrowed.values().forEach(kept -> doubts.addAll(kept.doubts()));
      for (Doubt<Read> doubt : doubts) {
        Read lender = doubt.lender();
        byte[] next = written.get(lender.name);
        if (superseded.contains(lender)
            && (next == null || !lender.record.staysIn(next, doubt.field()))) {
          throw readAsAMap(lender.record.value(), doubt.field());
        }
      }
      for (var value : borrowed.entrySet()) {
        store.accept(value.getKey(), value.getValue().settle(superseded));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("an object cannot be moved: " + ValueJson.reason(e), e);
    }
  }

  /** The read whose next version this is, if it is only partly known. */
  private @Nullable Read replacedBy(String name, Object value) {
    return reads.getOrDefault(name, Map.of()).values().stream()
        .filter(it -> it.record.isPartlyKnown() && it.record.isRewrittenBy(value) && !isDeleted(it))
        .findFirst()
        .orElse(null);
  }

  private Predecessors search(
      Read read, WrittenObject.Tree next, IdentityHashMap<Object, Read> origins)
      throws IOException {
    String why = read.record.whyNotRewritable();
    if (why != null) {
      throw new IOException(why);
    }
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
