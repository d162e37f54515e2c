package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayDeserializer;
import com.fasterxml.jackson.databind.deser.std.CollectionDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The objects that one stored record was bound to, each with the fields that its class lacks, such
 * as those of a newer jar. It collects them while the record is read.
 */
final class UnknownFields extends DeserializationProblemHandler {
  private final boolean copiesValues;
  private final List<Object> objects = new ArrayList<>();
  private Map<Object, Map<String, TokenBuffer>> byObject = Map.of();

  /** Those of the object that is being bound, or null if none has been reported. */
  private @Nullable Map<String, TokenBuffer> current;

  /** Whether that object is an unwrapped part of another. */
  private boolean isInPart;

  private boolean hasSkipped;
  private int fieldsWithValues;
  private @Nullable String dropped;

  /** Copies take about 25 times the stored bytes, so only a write asks for them all. */
  UnknownFields(boolean copiesValues) {
    this.copiesValues = copiesValues;
  }

  /** Says which stored array has more elements than were bound; or null. */
  @Nullable String dropped() {
    return dropped;
  }

  boolean isEmpty() {
    return byObject.isEmpty() && !hasSkipped;
  }

  /** In an order that is the same for each binding of the record. */
  List<Object> objects() {
    return objects;
  }

  Map<String, TokenBuffer> of(Object object) {
    return byObject.getOrDefault(object, Map.of());
  }

  /** A null is kept, since a class may have another default, but nothing fails for its sake. */
  static List<String> namesWithValues(Map<String, TokenBuffer> fields) {
    return fields.keySet().stream()
        .filter(name -> requireNonNull(fields.get(name)).firstToken() != JsonToken.VALUE_NULL)
        .toList();
  }

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser parser,
      JsonDeserializer<?> deserializer,
      Object bean,
      String name)
      throws IOException {
    fieldsWithValues += parser.hasToken(JsonToken.VALUE_NULL) ? 0 : 1;
    Map<String, TokenBuffer> fields;
    if (ClassUtil.isNonStaticInnerClass(bean.getClass())) {
      if (!byObject.containsKey(bean)) {
        add(bean, new LinkedHashMap<>());
      }
      fields = of(bean);
    } else if (!copiesValues && !isInPart) {
      if (!parser.hasToken(JsonToken.VALUE_NULL)) {
        OwnJackson.checkAnnotations(bean instanceof Class<?> type ? type : bean.getClass());
      }
      hasSkipped = true;
      parser.skipChildren();
      return true;
    } else {
      fields = current = current == null ? new LinkedHashMap<>() : current;
    }
    fields.put(name, context.bufferAsCopyOfValue(parser));
    return true;
  }

  private void add(Object object, @Nullable Map<String, TokenBuffer> fields) {
    objects.add(object);
    if (fields != null) {
      // An inner class's fields are still to come.
      if (fields.isEmpty() || !namesWithValues(fields).isEmpty()) {
        // A field may be named by an annotation that a node cannot obey.
        OwnJackson.checkAnnotations(object.getClass());
      }
      byObject = byObject.isEmpty() ? new IdentityHashMap<>() : byObject;
      byObject.put(object, fields);
    }
  }

  /**
   * Each unwrapped part is offered all the fields that its owner lacks. So a field is unknown only
   * if every part lacks it too, and it is then the owner's.
   */
  private void addPart(@Nullable Map<String, TokenBuffer> lacked) {
    Map<String, TokenBuffer> fields = lacked == null ? new LinkedHashMap<>() : lacked;
    if (current != null) {
      fields.keySet().retainAll(current.keySet());
    }
    current = fields;
  }

  /** Has each object's deserializer say where it begins and ends. */
  static final class Collecting extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
      // Jackson can construct an inner class only if it sees its own deserializer.
      return standard instanceof BeanDeserializerBase && !description.isNonStaticInnerClass()
          ? new Collector(standard, false, RecordComponents.written(config, description).size())
          : standard;
    }

    @Override
    public JsonDeserializer<?> modifyCollectionDeserializer(
        DeserializationConfig config,
        CollectionType type,
        BeanDescription description,
        JsonDeserializer<?> standard) {
      return standard instanceof CollectionDeserializer && type.isTypeOrSubTypeOf(Set.class)
          ? new SetCounter(standard)
          : standard;
    }
  }

  private static UnknownFields in(DeserializationContext context) {
    var handlers = context.getConfig().getProblemHandlers();
    return handlers == null ? new UnknownFields(false) : (UnknownFields) handlers.value();
  }

  /** Notices that a set has merged elements which unknown fields may tell apart. */
  private static final class SetCounter extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    SetCounter(JsonDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new SetCounter(standard);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return count(parser, context, null);
    }

    @Override
    public @Nullable Object deserialize(
        JsonParser parser, DeserializationContext context, Object merged) throws IOException {
      return count(parser, context, merged);
    }

    private @Nullable Object count(
        JsonParser parser, DeserializationContext context, @Nullable Object merged)
        throws IOException {
      UnknownFields unknown = in(context);
      int before = unknown.fieldsWithValues;
      JsonStreamContext array = arrayAt(parser);
      Object bound =
          merged == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, merged);
      if (array != null
          && unknown.fieldsWithValues > before
          && bound instanceof Set<?> set
          && set.size() < array.getEntryCount()) {
        unknown.dropped = "a set has elements that are equal but for their unknown fields";
      }
      return bound;
    }
  }

  private static @Nullable JsonStreamContext arrayAt(JsonParser parser) {
    return parser.hasToken(JsonToken.START_ARRAY) ? parser.getParsingContext() : null;
  }

  private static final class Collector extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final boolean isPart;

    /** It may be more than are read, since a helper method adds one. */
    private final int fieldsWritten;

    Collector(JsonDeserializer<?> standard, boolean isPart, int fieldsWritten) {
      super(standard);
      this.fieldsWritten = fieldsWritten;
      this.isPart = isPart;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Collector(standard, isPart, fieldsWritten);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
      var part = (BeanDeserializerBase) _delegatee.unwrappingDeserializer(names);
      return new Collector(part.withIgnoreAllUnknown(false), true, fieldsWritten);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return collect(parser, context, null);
    }

    @Override
    public @Nullable Object deserialize(
        JsonParser parser, DeserializationContext context, Object merged) throws IOException {
      return collect(parser, context, merged);
    }

    private @Nullable Object collect(
        JsonParser parser, DeserializationContext context, @Nullable Object merged)
        throws IOException {
      UnknownFields unknown = in(context);
      Map<String, TokenBuffer> outer = unknown.current;
      boolean wasInPart = unknown.isInPart;
      unknown.current = null;
      unknown.isInPart = isPart;
      JsonStreamContext array = arrayAt(parser);
      Object object =
          merged == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, merged);
      if (array != null
          && _delegatee instanceof BeanAsArrayDeserializer bean
          && array.getEntryCount() > Math.max(bean.getPropertyCount(), fieldsWritten)) {
        unknown.dropped = handledType().getName() + " has fewer fields than its array";
      }
      Map<String, TokenBuffer> own = unknown.current;
      unknown.current = outer;
      unknown.isInPart = wasInPart;
      if (isPart) {
        unknown.addPart(own);
      } else if (object != null) {
        unknown.add(object, own == null || own.isEmpty() ? null : own);
      }
      return object;
    }
  }
}
