package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedConstructor;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import dev.semel.app.json.ApplicationTypes;
import dev.semel.app.json.RequiredFields;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.Times;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Vets the class that a command takes. It must be made of the types that {@code put} takes, since
 * only a record says which of its fields may be missing. The other rules of {@code put} do not
 * apply, because a provider chooses an event's JSON. This runs none of the application's code.
 */
public final class InputShapes {
  private static final String OWN_MAPPER = ", or take a byte[] and bind it with your own mapper";

  private final DeserializationConfig config = StoredJson.newMapper().getDeserializationConfig();
  private final Set<JavaType> records = new HashSet<>();
  private final Set<String> faults = new LinkedHashSet<>();

  private InputShapes() {}

  /** All that is wrong with the class, each as a sentence that names the place and the cure. */
  public static List<String> faultsOf(Class<?> input) {
    if (isScalar(input)) {
      return List.of();
    }
    InputShapes shapes = new InputShapes();
    shapes.visit(shapes.config.constructType(input), "its input", null);
    return List.copyOf(shapes.faults);
  }

  private static boolean isScalar(Class<?> type) {
    return type.isEnum() || Scalars.of(type) != null;
  }

  /** {@code member} has the annotations of the component that holds the type, if there is one. */
  private void visit(JavaType type, String place, @Nullable AnnotatedMember member) {
    Class<?> raw = type.getRawClass();
    if (isScalar(raw)) {
      JsonFormat format = member == null ? null : member.getAnnotation(JsonFormat.class);
      if (format != null && Times.lacksUnit(raw, JsonFormat.Value.from(format))) {
        faults.add(place + " " + Times.UNIT_FAULT);
      }
    } else if (type.isArrayType() || Containers.isKnown(raw)) {
      Class<?> key = type.isMapLikeType() ? type.getKeyType().getRawClass() : Object.class;
      if (key != Object.class && !isScalar(key)) {
        refuse(place, "has keys of " + key.getName(), "Use strings, numbers, enums or times");
      }
      visit(type.getContentType(), place, member);
    } else {
      visitSubtypes(type, place, member);
    }
  }

  private void visitSubtypes(JavaType type, String place, @Nullable AnnotatedMember member) {
    Class<?> raw = type.getRawClass();
    AnnotatedClass annotated = config.introspectClassAnnotations(type).getClassInfo();
    JsonTypeInfo own = member == null ? null : member.getAnnotation(JsonTypeInfo.class);
    JsonTypeInfo info = own == null ? annotated.getAnnotation(JsonTypeInfo.class) : own;
    if (raw.isRecord() || info == null || info.use() == JsonTypeInfo.Id.NONE) {
      visitObject(type, place);
      return;
    }
    if (!raw.isSealed()
        && (info.use() == JsonTypeInfo.Id.CLASS || info.use() == JsonTypeInfo.Id.MINIMAL_CLASS)) {
      refuse(place, "lets a client name any subtype of " + raw.getName(), "Make that type sealed");
    }
    Set<Class<?>> kinds = new LinkedHashSet<>(List.of(info.defaultImpl()));
    for (NamedType named :
        member == null
            ? config.getSubtypeResolver().collectAndResolveSubtypesByTypeId(config, annotated)
            : config.getSubtypeResolver().collectAndResolveSubtypesByTypeId(config, member, type)) {
      kinds.add(named.getType());
    }
    for (Class<?> kind : kinds) {
      if (kind != Void.class
          && !Modifier.isAbstract(kind.getModifiers())
          && type.isTypeOrSuperTypeOf(kind)
          && !isScalar(kind)) {
        visitObject(config.constructSpecializedType(type, kind), place);
      }
    }
  }

  private void visitObject(JavaType type, String place) {
    Class<?> raw = type.getRawClass();
    if (raw == Object.class || raw == Number.class) {
      return;
    } else if (!raw.isRecord() || type.isContainerType() || ApplicationTypes.of(raw).isEmpty()) {
      refuse(place, "has the type " + raw.getName(), Codecs.replacementFor(raw) + OWN_MAPPER);
    } else if (records.add(type)) {
      BeanDescription description = config.introspect(type);
      visitCreators(description);
      for (RecordComponent component : raw.getRecordComponents()) {
        if (!RequiredFields.isIgnored(component)) {
          visit(
              config
                  .getTypeFactory()
                  .resolveMemberType(component.getGenericType(), type.getBindings()),
              raw.getName() + "." + component.getName(),
              memberOf(component, description));
        }
      }
    }
  }

  /** Jackson gathers the annotations of a property's members on the one that it reads through. */
  private static AnnotatedMember memberOf(RecordComponent component, BeanDescription owner) {
    return owner.findProperties().stream()
        .filter(it -> it.getInternalName().equals(component.getName()))
        .filter(BeanPropertyDefinition::hasConstructorParameter)
        .<AnnotatedMember>map(BeanPropertyDefinition::getConstructorParameter)
        .findFirst()
        .orElseGet(() -> owner.findMethod(component.getName(), null));
  }

  /** Nothing says which parameters of another creator may be missing, or may hold nulls. */
  private void visitCreators(BeanDescription record) {
    List<AnnotatedWithParams> others = new ArrayList<>();
    record.findProperties().stream()
        .filter(BeanPropertyDefinition::hasConstructorParameter)
        .forEach(it -> others.add(it.getConstructorParameter().getOwner()));
    Stream.<AnnotatedWithParams>concat(
            record.getConstructors().stream(), record.getClassInfo().getFactoryMethods().stream())
        .filter(it -> it.hasAnnotation(JsonCreator.class))
        .filter(it -> it.getAnnotation(JsonCreator.class).mode() != JsonCreator.Mode.DISABLED)
        .filter(it -> it.getParameterCount() != 1 || !isScalar(it.getRawParameterType(0)))
        .forEach(others::add);
    Class<?>[] canonical =
        Stream.of(record.getBeanClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    others.removeIf(
        it ->
            it instanceof AnnotatedConstructor constructor
                && Arrays.equals(constructor.getAnnotated().getParameterTypes(), canonical));
    if (!others.isEmpty()) {
      refuse(
          record.getBeanClass().getName(),
          "has a creator that is not its canonical constructor",
          "Declare the JSON's fields as its components" + OWN_MAPPER);
    }
  }

  private void refuse(String place, String fault, String cure) {
    faults.add("%s %s. %s".formatted(place, fault, cure));
  }
}
