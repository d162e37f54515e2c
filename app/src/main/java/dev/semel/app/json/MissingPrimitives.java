package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.AccessPattern;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fails a binding where Jackson would give a primitive field a 0 or a false that nobody wrote. A
 * field declares a default with {@code @JsonProperty(defaultValue)}, which Jackson only documents.
 */
final class MissingPrimitives extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (!config.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)) {
      return standard;
    } else if (standard.handledType() != null && standard.handledType().isPrimitive()) {
      return new Primitive(standard, null, null);
    }
    BeanDeserializerBase bean = beanOf(standard);
    if (bean == null || description.isRecordType()) {
      return standard;
    }
    Map<String, @Nullable AnnotatedMember> accessors = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      SettableBeanProperty settable = bean.findProperty(property.getName());
      if (settable != null
          && settable.getType().isPrimitive()
          && !(settable instanceof CreatorProperty)) {
        AnnotatedMember accessor = property.getAccessor();
        if (accessor != null) {
          accessor.fixAccess(true);
        }
        accessors.put(property.getName(), accessor);
      }
    }
    if (accessors.isEmpty()) {
      return standard;
    }
    Assigned checked = new Assigned(standard, accessors);
    return description.isNonStaticInnerClass() ? new Inner(bean, checked) : checked;
  }

  static @Nullable BeanDeserializerBase beanOf(@Nullable JsonDeserializer<?> wrapped) {
    return switch (wrapped) {
      case null -> null;
      case BeanDeserializerBase bean -> bean;
      default -> beanOf(wrapped.getDelegatee());
    };
  }

  /**
   * A primitive, which Jackson asks for a value when a constructor's is missing, or any is null.
   */
  private static final class Primitive extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient @Nullable BeanProperty field;
    private final transient @Nullable Object declaredDefault;

    Primitive(
        JsonDeserializer<?> standard,
        @Nullable BeanProperty field,
        @Nullable Object declaredDefault) {
      super(standard);
      this.field = field;
      this.declaredDefault = declaredDefault;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Primitive(standard, field, declaredDefault);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> standard = super.createContextual(context, property).getDelegatee();
      return property == null || property.getMember() == null || !property.getType().isPrimitive()
          ? standard
          : new Primitive(standard, property, defaultOf(property, standard, context));
    }

    private @Nullable Object defaultOf(
        BeanProperty property, JsonDeserializer<?> standard, DeserializationContext context)
        throws JsonMappingException {
      Class<?> type = property.getType().getRawClass();
      JsonProperty declared = property.getAnnotation(JsonProperty.class);
      if (declared == null || declared.defaultValue().isEmpty()) {
        return asksForZero(property) ? ClassUtil.defaultValue(type) : null;
      }
      String json = declared.defaultValue();
      if (type == char.class && json.length() == 1) {
        return json.charAt(0);
      }
      try (JsonParser parser = JsonSource.INPUT.factoryFor(json.length()).createParser(json)) {
        parser.nextToken();
        Object value = standard.deserialize(parser, context);
        if (parser.nextToken() != null) {
          throw new JsonParseException(parser, "more follows the value");
        }
        return value;
      } catch (IOException e) {
        return context.reportBadDefinition(
            type, "the defaultValue of %s is not a %s: %s".formatted(nameOf(property), type, json));
      }
    }

    private static boolean wasLeftOutIfZero(BeanProperty property) {
      JsonInclude include = property.getAnnotation(JsonInclude.class);
      include = include == null ? property.getContextAnnotation(JsonInclude.class) : include;
      return include != null && include.value() == JsonInclude.Include.NON_DEFAULT;
    }

    /** Whether another annotation asks for a zero, or says that the field is never read. */
    private static boolean asksForZero(BeanProperty property) {
      Nulls nulls = property.getMetadata().getValueNulls();
      return nulls == Nulls.AS_EMPTY
          || nulls == Nulls.SKIP
          || RequiredFields.isIgnored(property.getMember());
    }

    @Override
    public Object getNullValue(DeserializationContext context) throws JsonMappingException {
      if (declaredDefault != null) {
        return declaredDefault;
      } else if (field == null) {
        return super.getNullValue(context);
      }
      // The field may have been renamed by an annotation that a node cannot obey.
      OwnJackson.checkAnnotations(field.getMember().getDeclaringClass());
      return context.reportInputMismatch(
          this,
          "%s is missing or null. If it had another name, add @JsonAlias; if it may be missing, add @JsonProperty(defaultValue = \"%s\")",
          nameOf(field),
          ClassUtil.defaultValue(field.getType().getRawClass()));
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) throws JsonMappingException {
      if (declaredDefault == null
          && field != null
          && wasLeftOutIfZero(field)
          && UndeclaredFields.of(context)
              .takesForZero(nameOf(field), field.getMember().getDeclaringClass().isRecord())) {
        return ClassUtil.defaultValue(field.getType().getRawClass());
      }
      return getNullValue(context);
    }

    @Override
    public AccessPattern getNullAccessPattern() {
      return AccessPattern.DYNAMIC;
    }

    private static String nameOf(BeanProperty field) {
      return field.getMember().getDeclaringClass().getName() + "." + field.getName();
    }
  }

  /** Jackson constructs an inner class only if it sees a deserializer of its own kind. */
  private static final class Inner extends BeanDeserializer {
    private static final long serialVersionUID = 1;

    private final Assigned checked;

    Inner(BeanDeserializerBase standard, Assigned checked) {
      super(standard);
      this.checked = checked;
    }

    @Override
    public void resolve(DeserializationContext context) throws JsonMappingException {
      checked.resolve(context);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      return new Inner(this, (Assigned) checked.createContextual(context, property));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context, Object made)
        throws IOException {
      return checked.deserialize(parser, context, made);
    }
  }

  /** An object with primitive fields or setters, which Jackson leaves alone if they are missing. */
  private static final class Assigned extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    /** By the field's name in JSON. */
    private final transient Map<String, @Nullable AnnotatedMember> accessors;

    Assigned(JsonDeserializer<?> standard, Map<String, @Nullable AnnotatedMember> accessors) {
      super(standard);
      this.accessors = accessors;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Assigned(standard, accessors);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
      Map<String, @Nullable AnnotatedMember> renamed = new LinkedHashMap<>();
      accessors.forEach((name, accessor) -> renamed.put(names.transform(name), accessor));
      return new Assigned(_delegatee.unwrappingDeserializer(names), renamed);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return deserialize(parser, context, null);
    }

    /** Fills {@code made} if Jackson has the object already, as it has an inner or a merged one. */
    @Override
    public Object deserialize(
        JsonParser parser, DeserializationContext context, @Nullable Object made)
        throws IOException {
      TokenBuffer object = context.bufferForInputBuffering(parser);
      if (Wrapped.isAtObject(parser)) {
        object.deserialize(parser, context);
      } else if (parser.hasToken(JsonToken.END_OBJECT)) {
        object.writeStartObject(); // The object had only its type ID.
        object.writeEndObject();
      } else {
        return bind(parser, context, made);
      }
      Object value = bind(object.asParserOnFirstToken(), context, made);
      BeanDeserializerBase bean = requireNonNull(beanOf(_delegatee));
      Map<String, @Nullable AnnotatedMember> missing = new LinkedHashMap<>(accessors);
      try (JsonParser fields = object.asParserOnFirstToken()) {
        while (fields.nextFieldName() != null) {
          SettableBeanProperty given = bean.findProperty(fields.currentName());
          missing.remove(given == null ? "" : given.getName());
          fields.nextToken();
          fields.skipChildren();
        }
      }
      for (var each : missing.entrySet()) {
        SettableBeanProperty field = bean.findProperty(each.getKey());
        AnnotatedMember accessor = each.getValue();
        // An initialiser that is not zero declares a default too.
        if (field != null && (accessor == null || isZero(accessor, value))) {
          Object declared = defaultOf(field, context);
          if (field.getMember().getDeclaringClass().isInstance(value)) {
            field.set(value, declared);
          }
        }
      }
      return value;
    }

    private Object bind(JsonParser parser, DeserializationContext context, @Nullable Object made)
        throws IOException {
      return made == null
          ? super.deserialize(parser, context)
          : super.deserialize(parser, context, made);
    }

    private Object defaultOf(SettableBeanProperty field, DeserializationContext context)
        throws JsonMappingException {
      try {
        return field.getValueDeserializer().getAbsentValue(context);
      } catch (JsonMappingException e) {
        throw JsonMappingException.wrapWithPath(e, handledType(), field.getName());
      }
    }

    private static boolean isZero(AnnotatedMember accessor, Object owner) {
      return !accessor.getDeclaringClass().isInstance(owner)
          || (accessor.getRawType().isPrimitive()
              && ClassUtil.defaultValue(accessor.getRawType()).equals(accessor.getValue(owner)));
    }
  }
}
