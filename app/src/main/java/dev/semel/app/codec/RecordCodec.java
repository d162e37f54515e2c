package dev.semel.app.codec;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.semel.app.codec.RecordCompiler.Compiled;
import dev.semel.app.codec.RecordFields.Part;
import dev.semel.app.codec.RecordFields.Role;
import dev.semel.app.json.WriterNotes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes a Java record from its fields, so that no accessor can stand in for one. */
final class RecordCodec implements ValueCodec {
  /** A record that many others hold is compiled once, by Semel and by the JVM. */
  private static final ClassValue<AtomicReference<@Nullable Compiled>> SHARED =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable Compiled> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  private final Class<?> type;
  private RecordFields fields = RecordFields.NONE;
  private boolean isWhole;
  private boolean hasAliases;
  private @Nullable Compiled compiled;

  /** Every name that a reader takes as one of this record's, with those of its unwrapped parts. */
  private final Set<String> names = new HashSet<>();

  RecordCodec(Class<?> type) {
    this.type = type;
  }

  /** Called once, apart from the constructor, since a field's codec may be this one. */
  void define(RecordFields vetted) {
    fields = vetted;
    isWhole = vetted.isWhole();
    hasAliases = vetted.all().stream().anyMatch(it -> it.namesRead().size() > 1);
  }

  /** Refuses two fields of one name. All the records that this one holds have been defined. */
  void checkNames() {
    Set<String> ignored = new HashSet<>();
    collectNames(names, ignored, new HashSet<>());
    for (String name : ignored) {
      if (!names.add(name)
          && components().stream()
              .noneMatch(it -> it.role() == Role.IGNORED && it.name().equals(name))) {
        throw new NotStorable(
                "names its own field " + name + " in @JsonIgnoreProperties", "Remove one of them")
            .at(type.getName());
      }
    }
  }

  /** All the records that this one holds have had their names checked. */
  void compile() {
    compiled =
        requireNonNullElseGet(
            SHARED.get(type).get(),
            () ->
                new RecordCompiler(
                        type, fields, this::writerOf, it -> ((RecordCodec) it.codec()).fields)
                    .compile());
  }

  /** All the records that this one holds have been compiled. */
  void share() {
    if (type.getTypeParameters().length == 0) {
      SHARED.get(type).compareAndSet(null, compiled);
    }
  }

  @Override
  public Object read(JsonInput in) {
    return readFields(in, isWhole || in.open('{', '}'));
  }

  Object readFields(JsonInput in, boolean hasAny) {
    return requireNonNull(compiled).readFields(in, hasAny);
  }

  boolean hasName(String name) {
    return names.contains(name);
  }

  boolean isObject() {
    return !isWhole;
  }

  /** Its components, in the order in which they are written. */
  List<Part> components() {
    return fields.all().subList(0, fields.components());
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
    if (isWhole) {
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
    out.omitsGetters = true;
    if (hasAliases && out.isStored) {
      noteRenames(out.isOutermost() ? null : type, out);
    }
    requireNonNull(compiled).writeFields(record, out);
  }

  /** What writes one of this record's fields after its name, if its value is not null. */
  private ValueCodec writerOf(Part field) {
    ValueCodec codec = field.codec() instanceof WithReader it ? it.writer() : field.codec();
    return switch (field.role()) {
      case ALWAYS, UNLESS_NULL, WHOLE -> codec;
      case UNWRAPPED -> ((RecordCodec) codec)::writeUnwrapped;
      case REST ->
          (map, out) -> {
            Set<String> taken = new HashSet<>(names);
            if (!out.isStored) {
              taken.add(field.name()); // Its reader would take that field for the whole map.
            }
            ((Containers.Entries) codec).writeFields(map, taken, out);
          };
      case IGNORED -> (_, _) -> {};
    };
  }

  /** Jackson reads an unwrapped part as a nested object, even in the outermost one. */
  private void writeUnwrapped(Object record, JsonOutput out) {
    if (hasAliases && out.isStored) {
      noteRenames(type, out);
    }
    writeFields(record, out);
  }

  private void noteRenames(@Nullable Class<?> nested, JsonOutput out) {
    for (Part field : fields.all()) {
      for (String alias : field.namesRead()) {
        if (!alias.equals(field.name())) {
          out.addRename(WriterNotes.rename(nested, alias, field.name()));
        }
      }
    }
  }
}
