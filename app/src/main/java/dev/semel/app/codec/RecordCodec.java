package dev.semel.app.codec;

import dev.semel.app.codec.RecordFields.Part;
import dev.semel.app.codec.RecordFields.Role;
import dev.semel.app.json.RequiredFields;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a Java record from its fields, so that no accessor can stand in for one. */
final class RecordCodec implements ValueCodec {
  /** A field, with what each write and read of it needs. */
  private static final class Slot {
    final Part field;
    final Token name;

    /** Jackson writes a reply from the accessors, which may differ from the fields. */
    final MethodHandle accessor;

    final boolean mayBeNull;
    final boolean mayBeNullInInput;

    Slot(Part field) {
      RecordComponent component = field.component();
      this.field = field;
      name = JsonOutput.encodeName(field.name());
      accessor = component == null ? field.getter() : RecordFields.accessorOf(component);
      mayBeNull = component != null && !component.getType().isPrimitive();
      mayBeNullInInput = component != null && mayBeNull && RequiredFields.isOptional(component);
    }
  }

  private final Class<?> type;
  private Slot[] slots = {};
  private boolean hasParts;

  /**
   * The slots that have names in the JSON: its own, and in their places those of unwrapped parts.
   */
  private Slot[] named = {};

  private RecordFields fields = RecordFields.NONE;

  /** Each gives the values of all slots, for a stored record and for a message. */
  private MethodHandle fieldValues = RecordFields.allOf(Stream.of());

  private MethodHandle accessorValues = fieldValues;

  /** Every name that a reader takes as one of this record's, with those of its unwrapped parts. */
  private final Set<String> names = new HashSet<>();

  RecordCodec(Class<?> type) {
    this.type = type;
  }

  /** Called once, apart from the constructor, since a field's codec may be this one. */
  void define(RecordFields vetted) {
    fields = vetted;
    slots = vetted.all().stream().map(Slot::new).toArray(Slot[]::new);
    fieldValues = RecordFields.allOf(Stream.of(slots).map(slot -> slot.field.getter()));
    accessorValues = RecordFields.allOf(Stream.of(slots).map(slot -> slot.accessor));
    hasParts = vetted.all().stream().anyMatch(field -> field.role() == Role.UNWRAPPED);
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
    named = namedSlots().toArray(Slot[]::new);
  }

  private Stream<Slot> namedSlots() {
    return Stream.of(slots)
        .flatMap(it -> it.field.role() == Role.UNWRAPPED ? partIn(it).namedSlots() : Stream.of(it));
  }

  private static RecordCodec partIn(Slot unwrapped) {
    return (RecordCodec) unwrapped.field.codec();
  }

  @Override
  public Object read(JsonInput in) {
    return fields.isWhole()
        ? fields.construct(new Object[] {slots[0].field.codec().read(in)})
        : readFields(in, in.open('{', '}'));
  }

  Object readFields(JsonInput in, boolean hasAny) {
    @Nullable Object[] values = new Object[named.length];
    JsonInput.require(named.length <= Long.SIZE);
    long seen = 0;
    int index = 0;
    for (boolean more = hasAny; more; more = in.next('}')) {
      // Fields nearly always come in the order of the components.
      for (int tried = 1; !in.takes(named[index].name); tried++) {
        JsonInput.require(tried < named.length);
        index = (index + 1) % named.length;
      }
      JsonInput.require((seen & (1L << index)) == 0);
      seen |= 1L << index;
      values[index] = in.takesNull() ? null : CommonScalar.readAny(named[index].field.codec(), in);
      index = index + 1 == named.length ? 0 : index + 1;
    }
    for (int i = 0; i < values.length; i++) {
      JsonInput.require(
          values[i] != null || (in.isRecord ? named[i].mayBeNull : named[i].mayBeNullInInput));
    }
    return hasParts ? construct(values, 0) : fields.construct(values);
  }

  private Object construct(@Nullable Object[] values, int from) {
    @Nullable Object[] arguments = new Object[slots.length];
    for (int i = 0, next = from; i < slots.length; i++) {
      if (slots[i].field.role() == Role.UNWRAPPED) {
        arguments[i] = partIn(slots[i]).construct(values, next);
        next += partIn(slots[i]).named.length;
      } else {
        arguments[i] = values[next++];
      }
    }
    return fields.construct(arguments);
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
  public void write(Object record, JsonOutput out) {
    if (fields.isWhole()) {
      writeFields(record, out);
    } else {
      out.open('{');
      writeFields(record, out);
      out.close('}');
    }
  }

  void writeFields(Object record, JsonOutput out) {
    if (!out.refused.isEmpty() && out.refused.containsKey(type)) {
      throw new IllegalStateException(out.refused.get(type));
    }
    @Nullable Object[] values = valuesOf(out.isRecord ? fieldValues : accessorValues, record);
    for (int i = 0; i < slots.length; i++) {
      try {
        writeField(slots[i], values[i], out);
      } catch (NotStorable e) {
        throw e.at(slots[i].field.place());
      }
    }
    if (out.isRecord) {
      int count = fields.components();
      checkConstructor(count == values.length ? values : Arrays.copyOf(values, count));
    }
  }

  private static @Nullable Object[] valuesOf(MethodHandle getters, Object record) {
    return (Object[]) Objects.requireNonNull(RecordFields.call(getters, record));
  }

  private void writeField(Slot slot, @Nullable Object value, JsonOutput out) {
    Part field = slot.field;
    switch (field.role()) {
      case ALWAYS, UNLESS_NULL -> {
        if (value != null || field.role() == Role.ALWAYS) {
          out.name(slot.name);
          CommonScalar.writeAny(field.codec(), value, out);
        }
      }
      case WHOLE -> field.codec().write(present(value), out);
      case UNWRAPPED -> partIn(slot).writeFields(present(value), out);
      case REST -> {
        if (value != null) {
          ((Containers.Entries)
                  (field.codec() instanceof WithReader it ? it.writer() : field.codec()))
              .writeFields(value, new HashSet<>(names), out);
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
    @Nullable Object[] copied = valuesOf(fieldValues, copy);
    for (int i = 0; i < arguments.length; i++) {
      Part field = slots[i].field;
      Object again = copied[i];
      if (!Objects.equals(again, arguments[i])
          && !Arrays.equals(
              field.codec().toJson(again, true), field.codec().toJson(arguments[i], true))) {
        throw new NotStorable(
                "is changed by its record's constructor at each read",
                "Make that change in a factory method")
            .at(field.place());
      }
    }
  }
}
