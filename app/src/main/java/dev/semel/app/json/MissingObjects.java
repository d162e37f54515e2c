package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fails an input that leaves a field or one of its elements null in a class which is no record,
 * unless it is {@code @Nullable}.
 */
final class MissingObjects extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    // Jackson can construct an inner class only if it sees its own deserializer.
    if (MissingPrimitives.beanOf(standard) == null
        || ApplicationTypes.of(description.getBeanClass()).isEmpty()
        || description.isRecordType()
        || description.isNonStaticInnerClass()) {
      return standard;
    }
    List<BeanPropertyDefinition> fields = new ArrayList<>(description.findProperties());
    fields.removeIf(it -> it.getMutator() == null || !fills(standard, it));
    // A creator may put its parameter into a field of another name.
    List<BeanPropertyDefinition> unseen =
        fields.stream().filter(it -> it.hasConstructorParameter() && !it.couldSerialize()).toList();
    List<Field> spare = unseen.isEmpty() ? List.of() : spareFields(description, fields);
    boolean setsOwnFields =
        !unseen.isEmpty()
            || !requireNonNull(MissingPrimitives.beanOf(standard))
                .getValueInstantiator()
                .canCreateUsingDefault();
    fields.removeIf(it -> !it.couldSerialize());
    fields.stream()
        .flatMap(it -> Stream.of(it.getField(), it.getGetter()))
        .filter(Objects::nonNull)
        .forEach(it -> it.fixAccess(true));
    boolean mayRenameNulls =
        unseen.stream().anyMatch(it -> it.getPrimaryType().isContainerType() && mayHoldNulls(it));
    List<BeanPropertyDefinition> full =
        fields.stream()
            .filter(it -> !mayHoldNulls(it) && (it.couldDeserialize() || !mayRenameNulls))
            .toList();
    List<BeanPropertyDefinition> required =
        fields.stream()
            .filter(it -> !isNullable(it) && (it.couldDeserialize() || !setsOwnFields))
            .toList();
    List<BeanPropertyDefinition> needed =
        unseen.stream()
            .filter(it -> !isNullable(it) && !it.getPrimaryType().isPrimitive())
            .toList();
    // An array that the input omits may have nulls from its initialiser.
    List<BeanPropertyDefinition> watched = new ArrayList<>(needed);
    full.stream().filter(it -> it.getPrimaryType().isArrayType()).forEach(watched::add);
    return new Wrapped(
        standard,
        (inner, parser, context) -> {
          List<BeanPropertyDefinition> omitted = new ArrayList<>();
          JsonParser source = parser;
          if (parser.hasToken(JsonToken.END_OBJECT)) {
            // The object has nothing but its type ID.
            omitted.addAll(watched);
          } else if (!watched.isEmpty() && Wrapped.isAtObject(parser)) {
            TokenBuffer object =
                context.bufferForInputBuffering(parser).deserialize(parser, context);
            omitted.addAll(watched);
            removeGiven(omitted, object, inner);
            source = object.asParserOnFirstToken();
          }
          Object value = inner.deserialize(source, context);
          List<BeanPropertyDefinition> missing = new ArrayList<>();
          if (spare.stream().anyMatch(it -> isNullIn(value, it))) {
            needed.stream().filter(omitted::contains).forEach(missing::add);
          }
          for (BeanPropertyDefinition field : required) {
            if (isUnset(value, field)) {
              missing.add(field);
            }
          }
          for (BeanPropertyDefinition field : missing) {
            // The field that holds this object may ignore more of its fields.
            if (fills(inner, field)) {
              context.reportPropertyInputMismatch(
                  inner.handledType(), field.getName(), "Missing required field");
            }
          }
          for (BeanPropertyDefinition field : full) {
            if (!omitted.contains(field)
                && isOf(value, field)
                && holdsNull(accessorOf(field).getValue(value))) {
              throw JsonMappingException.wrapWithPath(
                  InvalidNullException.from(context, field.getFullName(), field.getPrimaryType()),
                  value,
                  field.getName());
            }
          }
          return value;
        });
  }

  private static void removeGiven(
      List<BeanPropertyDefinition> fields, TokenBuffer object, JsonDeserializer<?> reader)
      throws IOException {
    try (JsonParser given = object.asParserOnFirstToken()) {
      for (String name; (name = given.nextFieldName()) != null; given.skipChildren()) {
        var property = requireNonNull(MissingPrimitives.beanOf(reader)).findProperty(name);
        if (given.nextToken() != JsonToken.VALUE_NULL && property != null) {
          fields.removeIf(it -> it.getName().equals(property.getName()));
        }
      }
    }
  }

  /** The fields that must not be null, and that only a creator sets, under another name. */
  private static List<Field> spareFields(
      BeanDescription description, List<BeanPropertyDefinition> properties) {
    List<Field> spare = new ArrayList<>();
    for (AnnotatedField field : description.getClassInfo().fields()) {
      Field own = field.getAnnotated();
      if (Modifier.isFinal(own.getModifiers())
          && !field.isTransient()
          && !RequiredFields.hasNullable(own)
          && !RequiredFields.hasNullable(own.getAnnotatedType())
          && properties.stream()
              .noneMatch(
                  it ->
                      it.couldDeserialize()
                          && it.couldSerialize()
                          && it.hasField()
                          && it.getField().equals(field))
          && own.trySetAccessible()) {
        spare.add(own);
      }
    }
    return spare;
  }

  private static boolean isNullIn(Object value, Field field) {
    try {
      return field.getDeclaringClass().isInstance(value) && field.get(value) == null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("the field was made accessible", e);
    }
  }

  private static boolean isOf(Object value, BeanPropertyDefinition field) {
    return accessorOf(field).getDeclaringClass().isInstance(value);
  }

  private static boolean holdsNull(@Nullable Object value) {
    Stream<?> elements =
        switch (value) {
          case Collection<?> all -> all.stream();
          case Map<?, ?> map -> map.values().stream();
          case Object[] all -> Stream.of(all);
          case null, default -> Stream.empty();
        };
    return elements.anyMatch(it -> it == null || holdsNull(it));
  }

  /** Free-form JSON may, and so may a field whose class says what its nulls mean. */
  private static boolean mayHoldNulls(BeanPropertyDefinition property) {
    JavaType element = property.getPrimaryType();
    while (element.getContentType() != null && !element.getContentType().equals(element)) {
      element = element.getContentType();
    }
    return !property.getPrimaryType().isContainerType()
        || element.isJavaLangObject()
        || property.getMetadata().getContentNulls() != null
        || placesOf(property).stream()
            .anyMatch(
                it ->
                    it instanceof AnnotatedType type
                        && RequiredFields.hasNullableElements(type, JsonSource.EVENT));
  }

  private static boolean fills(JsonDeserializer<?> reader, BeanPropertyDefinition field) {
    List<SettableBeanProperty> filled = new ArrayList<>();
    requireNonNull(MissingPrimitives.beanOf(reader)).properties().forEachRemaining(filled::add);
    return filled.stream()
        .anyMatch(
            it ->
                it.getName().equals(field.getName()) || field.getMutator().equals(it.getMember()));
  }

  private static AnnotatedMember accessorOf(BeanPropertyDefinition property) {
    return property.hasField() ? property.getField() : property.getGetter();
  }

  /** A field that only a getter shows may be filled at its first use. */
  private static boolean isUnset(Object value, BeanPropertyDefinition field) {
    if (!isOf(value, field) || accessorOf(field).getValue(value) != null) {
      return false;
    }
    try {
      return field.couldDeserialize()
          || !field.hasGetter()
          || field.getGetter().getValue(value) == null;
    } catch (IllegalArgumentException getterFailsOnNull) {
      return true;
    }
  }

  private static List<AnnotatedElement> placesOf(BeanPropertyDefinition property) {
    List<AnnotatedElement> places = new ArrayList<>();
    List<Parameter> parameters = new ArrayList<>();
    if (property.hasField()) {
      Field field = property.getField().getAnnotated();
      Collections.addAll(places, field, field.getAnnotatedType());
    }
    if (property.hasGetter()) {
      Method getter = property.getGetter().getAnnotated();
      Collections.addAll(places, getter, getter.getAnnotatedReturnType());
    }
    if (property.hasSetter()) {
      parameters.add(property.getSetter().getAnnotated().getParameters()[0]);
    }
    if (property.hasConstructorParameter()) {
      AnnotatedParameter given = property.getConstructorParameter();
      parameters.add(((Executable) given.getMember()).getParameters()[given.getIndex()]);
    }
    parameters.forEach(it -> Collections.addAll(places, it, it.getAnnotatedType()));
    return places;
  }

  private static boolean isNullable(BeanPropertyDefinition property) {
    return (property.hasGetter()
            && property.getGetter().getRawType().getName().startsWith(Optional.class.getName()))
        || placesOf(property).stream()
            .anyMatch(
                it ->
                    RequiredFields.hasNullable(it)
                        || it.isAnnotationPresent(JsonBackReference.class));
  }
}
