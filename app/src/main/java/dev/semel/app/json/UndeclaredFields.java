package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices, while one record is read, a field that its class neither declares nor ignores by name. A
 * field whose value is null does not count, since it reads the same as a missing one. It also hears
 * of the values that {@link NarrowTypes} hold only in part.
 *
 * <p>In an input Jackson refuses such a field itself, except beside an unwrapped part.
 */
final class UndeclaredFields extends DeserializationProblemHandler {
  WriterNotes notes = WriterNotes.NONE;

  /** The renames by which a field was read under its former name. */
  final Set<Integer> undone = new HashSet<>();

  /** Those of the object that is being bound, or null if none has been reported. */
  private @Nullable Set<String> current;

  /** Whether that object is an unwrapped part of another. */
  private boolean isInPart;

  /** A primitive of that object which was missing, and taken for a zero that was left out. */
  private @Nullable String omittedZero;

  private @Nullable String first;

  /** How many values have been narrowed so far. */
  private int narrowed;

  /** Each class that lacks a field. */
  final Set<Class<?>> narrow = new HashSet<>();

  private final JsonSource source;

  UndeclaredFields(JsonSource source) {
    this.source = source;
  }

  /** Names the first such field, its class and the cure; or is null. */
  @Nullable String first() {
    return first;
  }

  static UndeclaredFields of(DeserializationContext context) {
    var handlers = context.getConfig().getProblemHandlers();
    return handlers == null
        ? new UndeclaredFields(JsonSource.RECORD)
        : (UndeclaredFields) handlers.value();
  }

  /**
   * Whether a missing primitive under {@code NON_DEFAULT} is a zero. Earlier releases left it out
   * of what they wrote. That still fails if its object has a field that may be its old name.
   */
  boolean takesForZero(String field, boolean isOfRecord) {
    omittedZero = isOfRecord ? field : omittedZero;
    return source.isOwn();
  }

  /** The candidate that this field was renamed from, or else its own name. */
  String formerName(@Nullable Class<?> nested, Set<String> candidates, String name) {
    for (String former : candidates) {
      if (notes.renames().contains(WriterNotes.rename(nested, former, name))) {
        undone.add(WriterNotes.rename(nested, former, name));
        return former;
      }
    }
    return name;
  }

  void onNarrowed(JsonParser parser, Class<?> type) throws JsonMappingException {
    if (source != JsonSource.RECORD) {
      throw MismatchedInputException.from(
          parser, type, "Repeated entries would be read as one; use a List, or text as keys");
    }
    String place = parser.getParsingContext().pathAsPointer().toString();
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
    if (source.isOwn() && parser.hasToken(JsonToken.VALUE_NULL)) {
      return true;
    } else if (source.refusesUndeclared() ? !isInPart : !source.isOwn()) {
      return false;
    } else if (ClassUtil.isNonStaticInnerClass(bean.getClass())) {
      note(bean.getClass(), name);
    } else {
      current = current == null ? new LinkedHashSet<>() : current;
      current.add(name);
    }
    parser.skipChildren();
    return true;
  }

  void note(Class<?> type, String field) {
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
      var listed =
          config.getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
      // Jackson can construct an inner class only if it sees its own deserializer.
      return standard instanceof BeanDeserializerBase && !description.isNonStaticInnerClass()
          ? new Watched(standard, false, listed != null && listed.getIgnoreUnknown())
          : standard;
    }
  }

  private static final class Watched extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    /** Whether the object is an unwrapped part of another. */
    private final boolean isPart;

    private final boolean ignoresUnknown;

    Watched(JsonDeserializer<?> standard, boolean isPart, boolean ignoresUnknown) {
      super(standard);
      this.ignoresUnknown = ignoresUnknown;
      this.isPart = isPart;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Watched(standard, isPart, ignoresUnknown);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
      var part = (BeanDeserializerBase) _delegatee.unwrappingDeserializer(names);
      return new Watched(part.withIgnoreAllUnknown(ignoresUnknown), true, ignoresUnknown);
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
      boolean outerIsPart = fields.isInPart;
      String outerZero = fields.omittedZero;
      fields.current = null;
      fields.isInPart = isPart;
      fields.omittedZero = null;
      JsonStreamContext object = parser.getParsingContext();
      Object value =
          merged == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, merged);
      Set<String> own = fields.current;
      String ownZero = fields.omittedZero;
      fields.current = outer;
      fields.isInPart = outerIsPart;
      fields.omittedZero = isPart && ownZero != null ? ownZero : outerZero;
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
      } else if (own != null && !own.isEmpty() && !ignoresUnknown) {
        String name = own.iterator().next();
        if (fields.source.refusesUndeclared()) {
          throw UnrecognizedPropertyException.from(parser, handledType(), name, List.of());
        } else if (ownZero != null) {
          context.reportInputMismatch(
              this,
              "%s is missing, and %s is not declared. If that was its name, add @JsonAlias; if it may be missing, give it a defaultValue",
              ownZero,
              name);
        }
        fields.note(handledType(), name);
      } else if (_delegatee instanceof BeanAsArrayDeserializer array
          && object.getEntryCount() > array.getPropertyCount()) {
        fields.narrow.add(handledType());
        fields.first = handledType().getName() + " has fewer fields than its array. Declare them";
      }
      return value;
    }
  }
}
