package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Fails an input that leaves a field null in a class which is no record, unless it is
 * {@code @Nullable}.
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
    List<BeanPropertyDefinition> required = new ArrayList<>(description.findProperties());
    required.removeIf(
        it ->
            !it.couldSerialize()
                || !it.couldDeserialize()
                || !fills(standard, it)
                || isNullable(it));
    required.forEach(it -> accessorOf(it).fixAccess(true));
    return new Wrapped(
        standard,
        (inner, parser, context) -> {
          Object value = inner.deserialize(parser, context);
          for (BeanPropertyDefinition field : required) {
            AnnotatedMember accessor = accessorOf(field);
            // The field that holds this object may ignore more of its fields.
            if (accessor.getDeclaringClass().isInstance(value)
                && accessor.getValue(value) == null
                && fills(inner, field) == fills(standard, field)) {
              context.reportPropertyInputMismatch(
                  inner.handledType(), field.getName(), "Missing required field");
            }
          }
          return value;
        });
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

  private static boolean isNullable(BeanPropertyDefinition property) {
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
    return (property.hasGetter()
            && property.getGetter().getRawType().getName().startsWith(Optional.class.getName()))
        || places.stream()
            .anyMatch(
                it ->
                    RequiredFields.hasNullable(it)
                        || it.isAnnotationPresent(JsonBackReference.class));
  }
}
