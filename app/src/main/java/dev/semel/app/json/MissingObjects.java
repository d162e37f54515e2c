package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
    Set<String> ignored =
        JsonIgnoreProperties.Value.from(
                description.getClassAnnotations().get(JsonIgnoreProperties.class))
            .findIgnoredForDeserialization();
    Map<String, AnnotatedMember> required = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember accessor = property.hasField() ? property.getField() : property.getGetter();
      if (accessor != null
          && property.couldDeserialize()
          && !ignored.contains(property.getName())
          && !isNullable(property)) {
        accessor.fixAccess(true);
        required.put(property.getName(), accessor);
      }
    }
    return new Checked(standard, required);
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

  private static final class Checked extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    /** By the field's name in JSON. */
    private final transient Map<String, AnnotatedMember> required;

    Checked(JsonDeserializer<?> standard, Map<String, AnnotatedMember> required) {
      super(standard);
      this.required = required;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Checked(standard, required);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object value = super.deserialize(parser, context);
      for (var field : required.entrySet()) {
        AnnotatedMember accessor = field.getValue();
        if (accessor.getDeclaringClass().isInstance(value) && accessor.getValue(value) == null) {
          context.reportPropertyInputMismatch(
              handledType(), field.getKey(), "Missing required field");
        }
      }
      return value;
    }
  }
}
