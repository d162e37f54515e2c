package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.semel.app.json.RequiredFields;
import dev.semel.app.json.ValueJson;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a Java record writes, as its annotations say.
 *
 * @param all its components in order, and then the fields that its getters add, which are not
 *     stored
 * @param ignored the names that it drops from a stored record
 * @param isWhole whether its one component is its whole JSON, by {@code @JsonValue}
 */
record RecordFields(
    List<Part> all,
    int components,
    Set<String> ignored,
    boolean isWhole,
    MethodHandle constructor) {
  static final RecordFields NONE =
      new RecordFields(List.of(), 0, Set.of(), false, MethodHandles.zero(Object.class));

  /** How a field appears in its record's JSON. */
  enum Role {
    ALWAYS,
    UNLESS_NULL,
    WHOLE,
    UNWRAPPED,
    /** A map that carries the fields which the record does not declare. */
    REST,
    IGNORED
  }

  /**
   * One field.
   *
   * @param place its class and its Java name, for errors
   * @param namesRead its name and its aliases
   * @param component null for a field that a getter adds
   * @param isOptional whether a command's input may leave it null
   */
  record Part(
      String place,
      String name,
      Set<String> namesRead,
      Role role,
      MethodHandle getter,
      ValueCodec codec,
      @Nullable RecordComponent component,
      boolean isOptional,
      boolean nullReadsAsEmpty) {
    Part {
      Class<?> type = getter.type().returnType();
      boolean isUnboxed =
          (type == int.class || type == long.class) && codec.equals(Scalars.of(type));
      getter = getter.asType(MethodType.methodType(isUnboxed ? type : Object.class, Object.class));
    }

    /** The type in which generated code holds its value. */
    Class<?> carrier() {
      return getter.type().returnType();
    }

    MethodHandle accessor() {
      return component == null ? getter : accessorOf(component).asType(getter.type());
    }

    boolean isNamed() {
      return role == Role.ALWAYS || role == Role.UNLESS_NULL;
    }

    Token token() {
      return JsonOutput.encodeName(name);
    }

    boolean isPrimitive() {
      return component != null && component.getType().isPrimitive();
    }

    void writeNull(JsonOutput out) {
      out.mayLackAValue |= !isOptional;
      if (role == Role.WHOLE || role == Role.UNWRAPPED) {
        throw new NotStorable("is null, and has no name in the JSON", "Give it a value");
      } else if (out.isRecord() && nullReadsAsEmpty) {
        throw new NotStorable("is null, and would read back as empty", "Give it a value");
      } else if (role == Role.ALWAYS) {
        out.name(name);
        out.ascii("null");
      }
    }

    boolean storesAlike(@Nullable Object given, @Nullable Object copied) {
      return Objects.equals(copied, given)
          || Arrays.equals(codec.toJson(copied, true), codec.toJson(given, true));
    }

    NotStorable changedByConstructor() {
      return new NotStorable(
              "is changed by its record's constructor at each read",
              "Make that change in a factory method")
          .at(place);
    }
  }

  static RecordFields of(
      JavaType type,
      ObjectMapper mapper,
      BiFunction<JavaType, @Nullable JsonFormat, ValueCodec> codecs) {
    Class<?> raw = type.getRawClass();
    BeanDescription description = mapper.getSerializationConfig().introspect(type);
    RecordComponent[] components = raw.getRecordComponents();
    try {
      Constructor<?> canonical =
          raw.getDeclaredConstructor(
              Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      StoredAnnotations.check(raw, canonical);
      List<Part> all = new ArrayList<>();
      for (int i = 0; i < components.length; i++) {
        Field field = raw.getDeclaredField(components[i].getName());
        try {
          all.add(
              component(components[i], field, canonical.getParameters()[i], description, codecs));
        } catch (NotStorable e) {
          throw e.at(raw.getName() + "." + field.getName());
        }
      }
      List<Class<?>> carriers = all.stream().<Class<?>>map(Part::carrier).toList();
      boolean isWhole = description.findJsonValueAccessor() != null;
      var listed = description.getClassAnnotations().get(JsonIgnoreProperties.class);
      Set<String> ignored = JsonIgnoreProperties.Value.from(listed).getIgnored();
      if (!isWhole) {
        all.addAll(getters(description, ignored, mapper));
      }
      MethodHandle make = MethodHandles.lookup().unreflectConstructor(canonical).asFixedArity();
      return new RecordFields(
          List.copyOf(all),
          components.length,
          ignored,
          isWhole,
          make.asType(MethodType.methodType(Object.class, carriers)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("an application's records are open to Semel", e);
    }
  }

  /** The names of the fields that a storable record's getters add to its replies. */
  static List<String> namesOfGetters(Class<?> record, ObjectMapper mapper) {
    RecordFields fields = of(mapper.constructType(record), mapper, (_, _) -> (_, _) -> {});
    return fields.all.stream().skip(fields.components).map(Part::name).toList();
  }

  private static Part component(
      RecordComponent component,
      Field field,
      Parameter parameter,
      BeanDescription owner,
      BiFunction<JavaType, @Nullable JsonFormat, ValueCodec> codecs)
      throws IllegalAccessException {
    AnnotatedMethod accessor = owner.findMethod(field.getName(), null);
    var annotations = new StoredAnnotations(field, accessor, parameter);
    JsonProperty property = annotations.get(JsonProperty.class);
    String name =
        property == null || property.value().isEmpty() ? field.getName() : property.value();
    String place = owner.getBeanClass().getName() + "." + field.getName();
    Role role = roleOf(annotations, owner);
    Set<String> namesRead =
        new HashSet<>(role == Role.UNWRAPPED || role == Role.REST ? Set.of() : Set.of(name));
    JsonAlias aliases = annotations.get(JsonAlias.class);
    Collections.addAll(namesRead, aliases == null ? new String[0] : aliases.value());
    if (role == Role.IGNORED) {
      MethodHandle zero = MethodHandles.empty(MethodType.methodType(field.getType(), Object.class));
      return new Part(
          place,
          name,
          namesRead,
          role,
          zero,
          (_, out) -> out.ascii("null"),
          component,
          true,
          false);
    } else if ((role == Role.ALWAYS || role == Role.UNLESS_NULL)
        && owner.findProperties().stream().noneMatch(it -> it.getName().equals(name))) {
      throw new NotStorable("is renamed or hidden by another member", "Annotate the component");
    } else if (role == Role.REST && !accessor.getType().isMapLikeType()) {
      throw new NotStorable("has @JsonAnySetter", "Declare it as a Map<String, Object>");
    }
    field.setAccessible(true);
    return new Part(
        place,
        name,
        namesRead,
        role,
        MethodHandles.lookup().unreflectGetter(field),
        codecs.apply(accessor.getType(), annotations.get(JsonFormat.class)),
        component,
        RequiredFields.isOptional(component),
        JsonSetter.Value.from(annotations.get(JsonSetter.class)).getValueNulls() == Nulls.AS_EMPTY);
  }

  private static Role roleOf(StoredAnnotations annotations, BeanDescription owner) {
    JsonIgnore ignore = annotations.get(JsonIgnore.class);
    JsonProperty property = annotations.get(JsonProperty.class);
    boolean takesRest = annotations.get(JsonAnySetter.class) != null;
    if (ignore != null && ignore.value()) {
      return Role.IGNORED;
    } else if (takesRest) {
      return Role.REST;
    } else if (annotations.get(JsonAnyGetter.class) != null) {
      throw new NotStorable("has @JsonAnyGetter alone", "Add @JsonAnySetter");
    } else if (annotations.get(JsonValue.class) != null) {
      return Role.WHOLE;
    } else if (annotations.get(JsonUnwrapped.class) != null) {
      return Role.UNWRAPPED;
    }
    return property != null && (property.required() || property.isRequired() == OptBoolean.TRUE)
        ? Role.ALWAYS
        : inclusion(annotations.get(JsonInclude.class), owner);
  }

  /** Only a null is ever left out, since an empty list or a 0 would read back as null. */
  private static Role inclusion(@Nullable JsonInclude own, BeanDescription owner) {
    JsonInclude include = own == null ? owner.getClassAnnotations().get(JsonInclude.class) : own;
    return include == null || include.value() == JsonInclude.Include.ALWAYS
        ? Role.ALWAYS
        : Role.UNLESS_NULL;
  }

  private static List<Part> getters(BeanDescription owner, Set<String> ignored, ObjectMapper mapper)
      throws IllegalAccessException {
    List<Part> added = new ArrayList<>();
    List<String> components =
        Stream.of(owner.getBeanClass().getRecordComponents())
            .map(RecordComponent::getName)
            .toList();
    for (BeanPropertyDefinition property : owner.findProperties()) {
      AnnotatedMethod getter = property.getGetter();
      if (getter != null
          && !components.contains(getter.getName())
          && !components.contains(property.getInternalName())
          && !ignored.contains(property.getName())) {
        getter.fixAccess(true);
        added.add(
            new Part(
                owner.getBeanClass().getName() + "." + getter.getName(),
                property.getName(),
                Set.of(property.getName()),
                inclusion(getter.getAnnotation(JsonInclude.class), owner),
                MethodHandles.lookup().unreflect(getter.getAnnotated()),
                (value, out) ->
                    out.raw(
                        out.isRecord() ? anyJson(value, mapper) : ValueJson.writeCarried(value)),
                null,
                true,
                false));
      }
    }
    return added;
  }

  private static byte[] anyJson(Object value, ObjectMapper mapper) {
    try {
      return mapper.writeValueAsBytes(value);
    } catch (JacksonException e) {
      throw new NotStorable("is not JSON (" + e.getOriginalMessage() + ")", "Add @JsonIgnore");
    }
  }

  private static MethodHandle accessorOf(RecordComponent component) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    try {
      return MethodHandles.lookup().unreflect(accessor);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("an application's records are open to Semel", e);
    }
  }
}
