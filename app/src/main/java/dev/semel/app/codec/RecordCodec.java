package dev.semel.app.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.semel.app.codec.RecordFields.Part;
import dev.semel.app.codec.RecordFields.Role;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a Java record from its fields, so that no accessor can stand in for one. */
final class RecordCodec implements ValueCodec {
  private final Class<?> type;
  private RecordFields fields = RecordFields.NONE;

  /** Every name that a reader takes as one of this record's, with those of its unwrapped parts. */
  private final Set<String> names = new HashSet<>();

  RecordCodec(Class<?> type) {
    this.type = type;
  }

  /** Called once, apart from the constructor, since a field's codec may be this one. */
  void define(RecordFields vetted) {
    fields = vetted;
  }

  /** Refuses two fields of one name. All the records that this one holds have been defined. */
  void checkNames() {
    Set<String> ignored = new HashSet<>();
    collectNames(names, ignored, new HashSet<>());
    for (String name : ignored) {
      if (!names.add(name)) {
        throw new NotStorable(
                "names its own field " + name + " in @JsonIgnoreProperties", "Remove one of them")
            .at(type.getName());
      }
    }
  }

  boolean hasName(String name) {
    return names.contains(name);
  }

  boolean isObject() {
    return !fields.isWhole();
  }

  /** The names that the JSON of each of its values has. */
  Stream<String> namesAlwaysWritten() {
    return fields.all().stream().filter(it -> it.role() == Role.ALWAYS).map(Part::name);
  }

  private void collectNames(Set<String> taken, Set<String> ignored, Set<RecordCodec> owners) {
    boolean isNew = owners.add(this);
    ignored.addAll(fields.ignored());
    for (Part field : fields.all()) {
      if (field.role() == Role.UNWRAPPED) {
        if (!isNew
            || !(field.codec() instanceof RecordCodec part && part.isObject())
            || hasRest()
            || part.hasRest()) {
          throw new NotStorable("has @JsonUnwrapped", "Unwrap only a plain record into another")
              .at(field.place());
        }
        part.collectNames(taken, ignored, owners);
      }
      for (String name : field.namesRead()) {
        if (!taken.add(name)) {
          throw new NotStorable("shares the name " + name + " with another field", "Rename one")
              .at(field.place());
        }
      }
    }
  }

  private boolean hasRest() {
    return fields.all().stream().anyMatch(field -> field.role() == Role.REST);
  }

  @Override
  public void write(Object record, JsonGenerator out) throws IOException {
    if (fields.isWhole()) {
      writeFields(record, out);
    } else {
      out.writeStartObject();
      writeFields(record, out);
      out.writeEndObject();
    }
  }

  void writeFields(Object record, JsonGenerator out) throws IOException {
    List<Part> all = fields.all();
    @Nullable Object[] arguments = new Object[fields.components()];
    for (int i = 0; i < all.size(); i++) {
      Part field = all.get(i);
      Object value = field.valueIn(record);
      if (i < arguments.length) {
        arguments[i] = value;
      }
      try {
        writeField(field, value, out);
      } catch (NotStorable e) {
        throw e.at(field.place());
      }
    }
    checkConstructor(arguments);
  }

  private void writeField(Part field, @Nullable Object value, JsonGenerator out)
      throws IOException {
    switch (field.role()) {
      case ALWAYS, UNLESS_NULL -> {
        if (value != null || field.role() == Role.ALWAYS) {
          out.writeFieldName(field.name());
          field.codec().writeOrNull(value, out);
        }
      }
      case WHOLE -> field.codec().write(present(value), out);
      case UNWRAPPED -> ((RecordCodec) field.codec()).writeFields(present(value), out);
      case REST -> {
        if (value != null) {
          ((Containers.Entries) field.codec()).writeFields(value, new HashSet<>(names), out);
        }
      }
      case IGNORED -> {}
    }
  }

  private static Object present(@Nullable Object value) {
    if (value == null) {
      throw new NotStorable("is null, and has no name in the JSON", "Give it a value");
    }
    return value;
  }

  /**
   * Each read runs the constructor on what was stored. One that multiplies an amount, or that
   * refuses a list which has changed since, would spoil the record, and only a call can show that.
   */
  private void checkConstructor(@Nullable Object[] arguments) {
    Object copy;
    try {
      copy = fields.construct(arguments);
    } catch (RuntimeException e) {
      throw new NotStorable(
              "has fields that its constructor refuses (" + e + ")",
              "Change no value after it is constructed")
          .at(type.getName());
    }
    for (int i = 0; i < arguments.length; i++) {
      Part field = fields.all().get(i);
      Object again = field.valueIn(copy);
      if (!Objects.equals(again, arguments[i])
          && !Arrays.equals(field.codec().toJson(again), field.codec().toJson(arguments[i]))) {
        throw new NotStorable(
                "is changed by its record's constructor at each read",
                "Make that change in a factory method")
            .at(field.place());
      }
    }
  }
}
