package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of Jackson's deserializers with a rule of Semel's around it. */
final class Wrapped extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  interface Rule {
    /** {@code inner} is the wrapped deserializer, as Jackson has fitted it to the value's field. */
    @Nullable Object read(
        JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
        throws IOException;
  }

  interface TokenCheck {
    void at(JsonParser parser, DeserializationContext context) throws IOException;
  }

  interface KeyRule {
    @Nullable Object checked(@Nullable Object key, String text, DeserializationContext context)
        throws IOException;
  }

  private final transient Function<JsonFormat.Value, @Nullable Rule> rules;
  private final transient @Nullable Rule rule;

  Wrapped(JsonDeserializer<?> standard, Rule rule) {
    this(standard, _ -> rule, JsonFormat.Value.empty());
  }

  private Wrapped(
      JsonDeserializer<?> standard,
      Function<JsonFormat.Value, @Nullable Rule> rules,
      JsonFormat.Value format) {
    super(standard);
    this.rules = rules;
    this.rule = rules.apply(format);
  }

  /** With a rule, or none, for each format that a field may have. */
  static Wrapped byFormat(
      JsonDeserializer<?> standard, Function<JsonFormat.Value, @Nullable Rule> rules) {
    return new Wrapped(standard, rules, JsonFormat.Value.empty());
  }

  /**
   * Shows a check each token of a value, because Jackson reads the elements of a primitive array
   * with no deserializer of their own.
   */
  static Wrapped tokens(JsonDeserializer<?> standard, TokenCheck check) {
    return new Wrapped(
        standard,
        (inner, parser, context) -> {
          check.at(parser, context);
          JsonParser watched =
              new JsonParserDelegate(parser) {
                @Override
                public @Nullable JsonToken nextToken() throws IOException {
                  JsonToken next = super.nextToken();
                  check.at(parser, context);
                  return next;
                }
              };
          return inner.deserialize(watched, context);
        });
  }

  static KeyDeserializer keys(KeyDeserializer standard, KeyRule rule) {
    return new KeyDeserializer() {
      @Override
      public @Nullable Object deserializeKey(String text, DeserializationContext context)
          throws IOException {
        return rule.checked(standard.deserializeKey(text, context), text, context);
      }
    };
  }

  /** After a type ID, Jackson hands an object over at its next field. */
  static boolean isAtObject(JsonParser parser) {
    return parser.hasToken(JsonToken.START_OBJECT) || parser.hasToken(JsonToken.FIELD_NAME);
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
    return byFormat(standard, rules);
  }

  @Override
  public JsonDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) throws JsonMappingException {
    JsonDeserializer<?> inner = super.createContextual(context, property).getDelegatee();
    Wrapped fitted =
        new Wrapped(inner, rules, findFormatOverrides(context, property, handledType()));
    return fitted.rule == null ? inner : fitted;
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    return rule == null
        ? super.deserialize(parser, context)
        : rule.read(_delegatee, parser, context);
  }
}
