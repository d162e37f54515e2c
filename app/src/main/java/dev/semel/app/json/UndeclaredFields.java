package dev.semel.app.json;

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
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices, while one record is read, a field that its class neither declares nor ignores by name. A
 * field whose value is null does not count, since it reads the same as a missing one. It also hears
 * of the values that {@link NarrowTypes} hold only in part.
 */
final class UndeclaredFields extends DeserializationProblemHandler {
  /** Those of the object that is being bound, or null if none has been reported. */
  private @Nullable Set<String> current;

  private @Nullable String first;

  /** How many values have been narrowed so far. */
  private int narrowed;

  /** Each class that lacks a field. */
  final Set<Class<?>> narrow = new HashSet<>();

  /** Names the first such field, its class and the cure; or is null. */
  @Nullable String first() {
    return first;
  }

  static UndeclaredFields of(DeserializationContext context) {
    var handlers = context.getConfig().getProblemHandlers();
    return handlers == null ? new UndeclaredFields() : (UndeclaredFields) handlers.value();
  }

  void onNarrowed(String place, Class<?> type) {
    narrowed++;
    if (first == null) {
      first =
          "a %s holds only a part of what is stored%s. Declare the type that was stored"
              .formatted(type.getSimpleName(), place.isEmpty() ? "" : " at " + place);
    }
  }

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser parser,
      JsonDeserializer<?> deserializer,
      Object bean,
      String name)
      throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return true;
    } else if (ClassUtil.isNonStaticInnerClass(bean.getClass())) {
      note(bean.getClass(), name);
    } else {
      current = current == null ? new LinkedHashSet<>() : current;
      current.add(name);
    }
    parser.skipChildren();
    return true;
  }

  private void note(Class<?> type, String field) {
    // The field may be named by an annotation that a node cannot obey.
    OwnJackson.checkAnnotations(type);
    narrow.add(type);
    if (first == null) {
      first =
          type.getName()
              + " does not declare its field "
              + field
              + ". Declare the field, or drop it with @JsonIgnoreProperties(\""
              + field
              + "\")";
    }
  }

  /** Has each object's deserializer say where the object begins and ends. */
  static final class Watching extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
      // Jackson can construct an inner class only if it sees its own deserializer.
      return standard instanceof BeanDeserializerBase && !description.isNonStaticInnerClass()
          ? new Watched(standard, false)
          : standard;
    }
  }

  private static final class Watched extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    /** Whether the object is an unwrapped part of another. */
    private final boolean isPart;

    Watched(JsonDeserializer<?> standard, boolean isPart) {
      super(standard);
      this.isPart = isPart;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Watched(standard, isPart);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
      var part = (BeanDeserializerBase) _delegatee.unwrappingDeserializer(names);
      return new Watched(part.withIgnoreAllUnknown(false), true);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return deserialize(parser, context, null);
    }

    @Override
    public @Nullable Object deserialize(
        JsonParser parser, DeserializationContext context, @Nullable Object merged)
        throws IOException {
      UndeclaredFields fields = of(context);
      int narrowedBefore = fields.narrowed;
      Set<String> outer = fields.current;
      fields.current = null;
      JsonStreamContext object = parser.getParsingContext();
      Object value =
          merged == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, merged);
      Set<String> own = fields.current;
      fields.current = outer;
      if (fields.narrowed > narrowedBefore) {
        fields.narrow.add(handledType());
      }
      if (isPart) {
        // Each part is offered all that its owner lacks, so a field counts if every part lacks it.
        Set<String> lacked = own == null ? new LinkedHashSet<>() : own;
        if (outer != null) {
          lacked.retainAll(outer);
        }
        fields.current = lacked;
      } else if (own != null && !own.isEmpty()) {
        fields.note(handledType(), own.iterator().next());
      } else if (_delegatee instanceof BeanAsArrayDeserializer array
          && object.getEntryCount() > array.getPropertyCount()) {
        fields.narrow.add(handledType());
        fields.first = handledType().getName() + " has fewer fields than its array. Declare them";
      }
      return value;
    }
  }
}
