package dev.semel.app.json;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fails an input that leaves a field null in a class which is no record, unless it is
 * {@code @Nullable}. A handler's own object may hold nulls, so there only a field fails that is
 * absent though the class would have written it.
 */
final class MissingObjects extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private final boolean isOwn;

  MissingObjects(boolean isOwn) {
    this.isOwn = isOwn;
  }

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
    List<BeanPropertyDefinition> required = new ArrayList<>(description.findProperties());
    required.removeIf(
        it ->
            !it.couldSerialize()
                || !it.couldDeserialize()
                || ignored.contains(it.getName())
                || isNullable(it));
    if (isOwn) {
      List<String> written = alwaysWritten(description.getType());
      required.removeIf(it -> !written.contains(it.getName()));
    }
    required.forEach(it -> accessorOf(it).fixAccess(true));
    return new Wrapped(standard, new Required(required, isOwn));
  }

  private static AnnotatedMember accessorOf(BeanPropertyDefinition property) {
    return property.hasField() ? property.getField() : property.getGetter();
  }

  private static List<String> alwaysWritten(JavaType type) {
    BeanDescription written = Mappers.CARRIED.newMapper().getSerializationConfig().introspect(type);
    JsonInclude.Value usual = written.findPropertyInclusion(JsonInclude.Value.empty());
    return written.findProperties().stream()
        .filter(BeanPropertyDefinition::couldSerialize)
        .filter(it -> usual.withOverrides(it.findInclusion()).getValueInclusion() != NON_NULL)
        .map(BeanPropertyDefinition::getName)
        .toList();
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

  private record Required(List<BeanPropertyDefinition> fields, boolean takesNulls)
      implements Wrapped.Rule {
    @Override
    public @Nullable Object read(
        JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
        throws IOException {
      List<BeanPropertyDefinition> unseen = new ArrayList<>(fields);
      if (takesNulls && Wrapped.isAtObject(parser)) {
        TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
        try (JsonParser names = object.asParserOnFirstToken()) {
          for (String name; (name = names.nextFieldName()) != null; names.skipChildren()) {
            var given = requireNonNull(MissingPrimitives.beanOf(inner)).findProperty(name);
            unseen.removeIf(it -> given != null && it.getMutator().equals(given.getMember()));
            names.nextToken();
          }
        }
        parser = object.asParserOnFirstToken();
      } else if (takesNulls && !parser.hasToken(JsonToken.END_OBJECT)) {
        unseen.clear();
      }
      Object value = inner.deserialize(parser, context);
      for (BeanPropertyDefinition field : unseen) {
        AnnotatedMember accessor = accessorOf(field);
        if (accessor.getDeclaringClass().isInstance(value) && accessor.getValue(value) == null) {
          context.reportPropertyInputMismatch(
              inner.handledType(), field.getName(), "Missing required field");
        }
      }
      return value;
    }
  }
}
