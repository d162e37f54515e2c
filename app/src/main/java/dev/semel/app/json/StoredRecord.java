package dev.semel.app.json;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record that a handler has read, with the fields that its classes lack. */
final class StoredRecord<T> {
  private final byte[] json;
  private final Class<T> type;
  private final List<Object> objects;
  private final boolean hasUnknownFields;
  private final T value;
  private final @Nullable String misfit;

  /** By the instance that the handler was given. They are bound only once they are needed. */
  private @Nullable IdentityHashMap<Object, Map<String, TokenBuffer>> unknownFields;

  private WrittenObject.@Nullable Tree unchanged;

  /** For each object of {@link #unchanged}, the instance that the handler was given. */
  private final IdentityHashMap<Object, Object> instances = new IdentityHashMap<>(0);

  /** Instances with unknown fields whose places in the record cannot be found. */
  private final List<Object> placeless = new ArrayList<>(0);

  /** For each instance that the handler was given, its object in {@link #unchanged}. */
  private final IdentityHashMap<Object, WrittenObject> places = new IdentityHashMap<>(0);

  private @Nullable FieldPaths storedPaths;
  private @Nullable FieldsRead fieldsRead;
  private @Nullable Boolean survives;

  /** Binds a record. The array must not change afterwards. */
  StoredRecord(byte[] json, Class<T> type) {
    this.json = json;
    this.type = type;
    RecordBinding<T> binding = RecordBinding.of(json, type, false);
    value = binding.value();
    objects = binding.unknown().objects();
    hasUnknownFields = !binding.unknown().isEmpty();
    misfit = binding.misfit();
  }

  T value() {
    return value;
  }

  List<Object> objects() {
    return objects;
  }

  /** Whether its classes lack some field, constant or type that it has. */
  boolean isPartlyKnown() {
    return hasUnknownFields || misfit != null;
  }

  /** Why its classes would overwrite a part of it with a fallback; or null. */
  @Nullable String whyNotRewritable() throws IOException {
    if (misfit != null && survives == null) {
      // A default class may carry the type ID, and write it back.
      JsonNode rewritten = unchanged().json();
      Set<String> kept = new HashSet<>();
      objects.forEach(object -> kept.addAll(unknownFieldsOf(object).keySet()));
      survives = Trees.survives(Trees.parse(json), rewritten, kept);
    }
    return Boolean.FALSE.equals(survives)
        ? "a stored %s has a value that its classes would overwrite: %s"
            .formatted(type.getName(), misfit)
        : null;
  }

  Map<String, TokenBuffer> unknownFieldsOf(Object instance) {
    if (unknownFields == null && hasUnknownFields) {
      var _ = bindAgain();
    }
    return unknownFields == null ? Map.of() : unknownFields.getOrDefault(instance, Map.of());
  }

  private RecordBinding<T> bindAgain() {
    RecordBinding<T> binding = RecordBinding.of(json, type, true);
    unknownFields = new IdentityHashMap<>();
    for (int i = 0; i < binding.unknown().objects().size(); i++) {
      unknownFields.put(objects.get(i), binding.unknown().of(binding.unknown().objects().get(i)));
    }
    return binding;
  }

  /** Whether both bound the same bytes to objects of the same classes. */
  boolean isRepeatedBy(StoredRecord<?> other) {
    return Arrays.equals(json, other.json)
        && isPartlyKnown() == other.isPartlyKnown()
        && objects.size() == other.objects.size()
        && IntStream.range(0, objects.size())
            .allMatch(i -> objects.get(i).getClass() == other.objects.get(i).getClass());
  }

  FieldsRead fieldsRead() throws IOException {
    if (fieldsRead == null) {
      JsonNode stored = Trees.parse(json);
      try {
        fieldsRead = FieldsRead.of(value.getClass(), stored, unchanged());
      } catch (JsonMappingException _) {
        fieldsRead =
            FieldsRead.ofUnwritable(value.getClass(), stored, unknownFieldsOf(value).keySet());
      }
    }
    return fieldsRead;
  }

  /** Whether an instance's unknown field is among those of another read of the record. */
  boolean isAmong(FieldPaths other, Object instance, String field) throws IOException {
    if (storedPaths == null) {
      try {
        unchanged();
      } catch (JsonMappingException _) {
        // The objects of a class that is only ever read have no known places.
      }
      storedPaths = FieldPaths.of(Trees.parse(json));
    }
    WrittenObject place = places.get(instance);
    // An alias may have given the instance another place than the one in which it is stored.
    return (place != null && storedPaths.has(place.names(), field))
        ? other.has(place.names(), field)
        : other.hasAnywhere(field);
  }

  /** Whether {@code next} is a later version of a value of this class, and of no other kind. */
  static boolean isRewrittenBy(Class<?> read, Object next) {
    return next.getClass() == read
        || (Object[].class.isAssignableFrom(read) && next instanceof Collection);
  }

  Object instanceOf(WrittenObject object) {
    return instances.getOrDefault(object.value, object.value);
  }

  List<Object> placeless() {
    return placeless;
  }

  /** The handler may have changed the value that it was given, so the record is bound again. */
  WrittenObject.Tree unchanged() throws IOException {
    if (unchanged == null) {
      RecordBinding<T> binding = bindAgain();
      UnknownFields again = binding.unknown();
      unchanged = WrittenObject.treeOf(binding.value());
      for (int i = 0; i < again.objects().size(); i++) {
        instances.put(again.objects().get(i), objects().get(i));
      }
      if (hasUnknownFields) {
        findCopies(again, unchanged.objects());
        unchanged.objects().forEach(object -> places.put(instanceOf(object), object));
      }
    }
    return unchanged;
  }

  /** A constructor or a getter may have put copies in the place of the objects that were bound. */
  private void findCopies(UnknownFields bound, List<WrittenObject> written) throws IOException {
    IdentityHashMap<Object, Object> replaced = new IdentityHashMap<>(instances);
    written.forEach(object -> replaced.remove(object.value));
    if (replaced.keySet().stream().allMatch(object -> bound.of(object).isEmpty())) {
      return;
    }
    List<WrittenObject> originals = new ArrayList<>();
    for (Object object : bound.objects()) {
      if (replaced.containsKey(object)) {
        WrittenObject.treeOf(object).objects().stream()
            .limit(1)
            .filter(it -> replaced.containsKey(it.value))
            .forEach(originals::add);
      }
    }
    Predecessors copied =
        new Predecessors(originals, it -> it.value, written, it -> it, instances::containsKey);
    for (WrittenObject copy : written) {
      WrittenObject original = copied.of(copy);
      if (original != null) {
        instances.put(copy.value, replaced.remove(original.value));
      }
    }
    replaced.values().stream().filter(it -> !unknownFieldsOf(it).isEmpty()).forEach(placeless::add);
  }
}
