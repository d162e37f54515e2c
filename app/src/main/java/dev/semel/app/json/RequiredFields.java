package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.std.StdDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes each component of an input record required and not null, unless it is {@code @Nullable} or
 * a primitive with a default.
 */
public final class RequiredFields extends ValueAnnotations {
  private static final long serialVersionUID = 1;

  private final JsonSource source;

  RequiredFields(JsonSource source) {
    this.source = source;
  }

  @Override
  public @Nullable Boolean hasRequiredMarker(AnnotatedMember member) {
    RecordComponent component = componentOf(member);
    return component == null
        ? super.hasRequiredMarker(member)
        : Boolean.valueOf(
            Boolean.TRUE.equals(super.hasRequiredMarker(member))
                || !(isOptional(component) || isIgnored(component) || NamelessParts.isOne(member)));
  }

  /** Only a null is ever left out, since an empty list or a 0 would not be read as one. */
  @Override
  public JsonInclude.Value findPropertyInclusion(Annotated annotated) {
    JsonInclude.Include asked = super.findPropertyInclusion(annotated).getValueInclusion();
    boolean omits =
        asked != JsonInclude.Include.ALWAYS && asked != JsonInclude.Include.USE_DEFAULTS;
    return JsonInclude.Value.empty()
        .withValueInclusion(omits ? JsonInclude.Include.NON_NULL : asked);
  }

  /** Jackson would give an ignored component null, which an input's primitives refuse. */
  @Override
  public @Nullable Object findDeserializer(Annotated annotated) {
    RecordComponent component = componentOf(annotated);
    return component != null && isIgnored(component) && component.getType().isPrimitive()
        ? new Zero(component.getType())
        : super.findDeserializer(annotated);
  }

  @Override
  public JsonSetter.Value findSetterInfo(Annotated annotated) {
    RecordComponent component = componentOf(annotated);
    if (component != null && isIgnored(component)) {
      return JsonSetter.Value.forValueNulls(Nulls.SET);
    }
    return component == null || annotated.hasAnnotation(JsonAnySetter.class)
        ? super.findSetterInfo(annotated)
        : JsonSetter.Value.construct(
                isOptional(component) ? Nulls.SET : Nulls.FAIL, contentNulls(component))
            .withOverrides(super.findSetterInfo(annotated));
  }

  /** Free-form JSON, bound as a map or list of objects, may hold nulls. */
  private Nulls contentNulls(RecordComponent component) {
    return component.getGenericType().getTypeName().endsWith("java.lang.Object>")
            || hasNullableElements(component.getAnnotatedType())
        ? Nulls.SET
        : Nulls.FAIL;
  }

  /**
   * Jackson has one rule for all the depths of a field. For a client each depth must allow nulls.
   * Nobody can mend other inputs, so there one is enough.
   */
  private boolean hasNullableElements(AnnotatedType type) {
    AnnotatedType element = elementOf(type);
    if (element == null) {
      return false;
    } else if (source == JsonSource.INPUT) {
      return hasNullable(element)
          && (!(element instanceof AnnotatedParameterizedType) || hasNullableElements(element));
    }
    return hasNullable(element)
        || element.getType() == Object.class
        || hasNullableElements(element);
  }

  private static @Nullable AnnotatedType elementOf(AnnotatedType type) {
    return switch (type) {
      case AnnotatedParameterizedType generic ->
          List.of(generic.getAnnotatedActualTypeArguments()).getLast();
      case AnnotatedArrayType array -> array.getAnnotatedGenericComponentType();
      default -> null;
    };
  }

  private static @Nullable RecordComponent componentOf(Annotated annotated) {
    if (annotated instanceof AnnotatedParameter parameter
        && parameter.getDeclaringClass().isRecord()) {
      RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
      if (parameter.getOwner().getParameterCount() == components.length) {
        // A creator may take the components in another order.
        JsonProperty named = parameter.getAnnotation(JsonProperty.class);
        return Arrays.stream(components)
            .filter(it -> named != null && named.value().equals(nameOf(it)))
            .findFirst()
            .orElse(components[parameter.getIndex()]);
      }
    }
    return null;
  }

  static String nameOf(RecordComponent component) {
    JsonProperty named = component.getAccessor().getAnnotation(JsonProperty.class);
    return named == null || named.value().isEmpty() ? component.getName() : named.value();
  }

  /** Whether it is a constructor's parameter for a component that Jackson never sets. */
  static boolean isIgnored(Annotated parameter) {
    RecordComponent component = componentOf(parameter);
    return component != null && isIgnored(component);
  }

  /** An input cannot set such a component, so it must not have to. */
  public static boolean isIgnored(RecordComponent component) {
    JsonIgnore ignore = component.getAccessor().getAnnotation(JsonIgnore.class);
    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
    JsonIgnoreProperties listed =
        component.getDeclaringRecord().getAnnotation(JsonIgnoreProperties.class);
    return (ignore != null && ignore.value())
        || (property != null && property.access() == JsonProperty.Access.READ_ONLY)
        || JsonIgnoreProperties.Value.from(listed)
            .findIgnoredForDeserialization()
            .contains(component.getName());
  }

  public static boolean isOptional(RecordComponent component) {
    if (component.getType().isPrimitive()) {
      JsonProperty declared = component.getAccessor().getAnnotation(JsonProperty.class);
      return declared != null && !declared.defaultValue().isEmpty();
    }
    return hasNullable(component.getAnnotatedType()) || hasNullable(component.getAccessor());
  }

  /** By simple name, so that any library's annotation will do. */
  static boolean hasNullable(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations())
        .anyMatch(annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
  }

  /** Gives a primitive its default, whatever the input says. */
  private static final class Zero extends StdDeserializer<Object> {
    private static final long serialVersionUID = 1;

    Zero(Class<?> primitive) {
      super(primitive);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      parser.skipChildren();
      return getNullValue(context);
    }

    @Override
    public Object getNullValue(DeserializationContext context) {
      return ClassUtil.defaultValue(handledType());
    }
  }
}
