package dev.semel.server.template;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * JSON whose fields are named as in {@code data.items.0.id}, or {@code .} for the whole. Numbers
 * keep their spelling. Every failure is an {@link IllegalArgumentException} that names the field.
 */
public final class JsonDocument {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** With this bound, one document within another can still be written on a handler's stack. */
  private static final int DEEPEST = 100;

  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(DEEPEST).build())
          .build();

  /** What the parser makes of bytes that are not UTF-8. */
  private static final int UNDECODABLE = 0xFFFD;

  /** JSON can escape half of a surrogate pair, but UTF-8 cannot hold one. */
  private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

  private final boolean isUtf8;

  /** The objects and lists whose ends have not been read. */
  private final Set<JsonNode> unfinished = Collections.newSetFromMap(new IdentityHashMap<>());

  private JsonNode root = NODES.missingNode();

  /** Bytes that are not one JSON value give a document with no fields. */
  public JsonDocument(byte[] json) {
    this(json, false);
  }

  private JsonDocument(byte[] json, boolean isCut) {
    isUtf8 = ByteBufUtil.isText(Unpooled.wrappedBuffer(json), UTF_8);
    try (JsonParser in = PARSERS.createParser(json)) {
      if (in.nextToken() != null) {
        read(in, whole -> root = whole);
      }
      root = in.nextToken() == null ? root : NODES.missingNode();
    } catch (IOException notJson) {
      root = isCut && !unfinished.isEmpty() ? root : NODES.missingNode();
    }
  }

  /** The fields that are whole in the first bytes of a longer document. */
  public static JsonDocument ofStart(byte[] json) {
    int end = json.length;
    // A number may have lost digits.
    while (end > 0 && "0123456789+-.eE".indexOf(json[end - 1]) >= 0) {
      end--;
    }
    return new JsonDocument(Arrays.copyOf(json, end), true);
  }

  public JsonNode value(String field) {
    JsonNode value = root.at(pointer(field));
    if (unfinished.contains(value.isMissingNode() ? root : value)) {
      throw new IllegalArgumentException(
          "it is too long, and was cut before the end of its field " + field);
    } else if (value.isMissingNode()) {
      throw new IllegalArgumentException(
          root.isMissingNode() ? "it is not JSON" : "it has no field " + field);
    } else if (!isUtf8 && value.toString().indexOf(UNDECODABLE) >= 0) {
      throw notUnicode(field);
    }
    return value;
  }

  /** Whether the field is a number, a boolean or a string that is not empty. */
  public boolean hasText(String field) {
    JsonNode value = root.at(pointer(field));
    return value.isValueNode() && !value.isNull() && !"".equals(value.textValue());
  }

  /** Whether the field holds anything but null or an empty string. */
  public boolean has(String field) {
    return hasText(field) || root.at(pointer(field)).isContainerNode();
  }

  public String text(String field) {
    JsonNode value = value(field);
    if (!hasText(field)) {
      throw new IllegalArgumentException("its field " + field + " holds no text or number");
    }
    String text = value.isTextual() ? value.textValue() : value.toString();
    if (HALF_A_PAIR.matcher(text).find()) {
      throw notUnicode(field);
    }
    return text;
  }

  private static IllegalArgumentException notUnicode(String field) {
    return new IllegalArgumentException("its field " + field + " is not valid Unicode");
  }

  /** Adds or replaces a field, and adds the objects that lead to it. */
  public void set(String field, JsonNode value) {
    JsonPointer place = pointer(field);
    if (place.matches()) {
      root = value.deepCopy();
      return;
    }
    try {
      if (root.at(place.head()) instanceof ArrayNode list) {
        list.set(place.last().getMatchingIndex(), value.<JsonNode>deepCopy());
      } else {
        root.withObject(place.head()).set(place.last().getMatchingProperty(), value.deepCopy());
      }
    } catch (UnsupportedOperationException | IndexOutOfBoundsException noPlace) {
      throw new IllegalArgumentException("there is no place for the field " + field, noPlace);
    }
  }

  public byte[] bytes() {
    return toString().getBytes(UTF_8);
  }

  @Override
  public String toString() {
    return HALF_A_PAIR
        .matcher(root.toString())
        .replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)));
  }

  private static JsonPointer pointer(String field) {
    if (field.chars().filter(it -> it == '.').count() > DEEPEST) {
      throw new IllegalArgumentException("a field lies at most " + DEEPEST + " levels deep");
    }
    String escaped = field.replace("~", "~0").replace("/", "~1").replace('.', '/');
    return JsonPointer.compile(field.equals(".") ? "" : "/" + escaped);
  }

  private void read(JsonParser in, Consumer<JsonNode> place) throws IOException {
    JsonNode node =
        switch (in.currentToken()) {
          case START_OBJECT -> NODES.objectNode();
          case START_ARRAY -> NODES.arrayNode();
          case VALUE_STRING -> NODES.textNode(in.getText());
          case VALUE_NULL -> NODES.nullNode();
          default -> NODES.rawValueNode(new RawValue(in.getText()));
        };
    place.accept(node);
    if (node.isContainerNode()) {
      unfinished.add(node);
      while (!in.nextValue().isStructEnd()) {
        String name = in.currentName();
        read(
            in,
            node instanceof ObjectNode object
                ? it -> object.set(name, it)
                : ((ArrayNode) node)::add);
      }
      unfinished.remove(node);
    }
  }
}
