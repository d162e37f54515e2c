package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Records as trees, with every digit of their numbers. */
final class Trees {
  /** An escaped backslash, which must be passed over, or an escaped surrogate. */
  private static final Pattern ESCAPES =
      Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

  private Trees() {}

  static JsonNode parse(byte[] record) throws IOException {
    try (JsonParser parser = parserOfText(record)) {
      return Mappers.PLAIN.reader(JsonNode.class).readValue(parser);
    }
  }

  /**
   * A parser that also takes a map's key with half of a surrogate pair, which earlier releases
   * stored. Jackson refuses that as an escape, so it is given the character itself.
   */
  static JsonParser parserOfText(byte[] record) throws IOException {
    String text =
        ESCAPES
            .matcher(new String(record, UTF_8).replaceFirst("^\uFEFF", ""))
            .replaceAll(
                it ->
                    it.group(1) == null
                        ? "$0"
                        : Character.toString(HexFormat.fromHexDigits(it.group(1))));
    return JsonSource.RECORD.newFactory().createParser(text);
  }

  /** A tree's own hash takes few values if its numbers are small. */
  static int hashInAnyOrder(JsonNode json) {
    int hash = json.isContainerNode() ? 0 : HashCommon.murmurHash3(json.hashCode());
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      hash += HashCommon.murmurHash3(field.getKey().hashCode() ^ hashInAnyOrder(field.getValue()));
    }
    for (int i = 0; json.isArray() && i < json.size(); i++) {
      hash += HashCommon.murmurHash3(hashInAnyOrder(json.get(i)));
    }
    return hash;
  }

  /** Whether {@code next} has every value of {@code old}, but for nulls and the fields named. */
  static boolean survives(JsonNode old, JsonNode next, Set<String> except) {
    if (old.isArray()) {
      return IntStream.range(0, old.size())
          .allMatch(i -> survives(old.get(i), next.path(i), except));
    } else if (old.isObject()) {
      return old.propertyStream()
          .allMatch(
              it ->
                  (!next.has(it.getKey()) && except.contains(it.getKey()))
                      || survives(it.getValue(), next.path(it.getKey()), except));
    }
    return old.isNull() || old.equals(next);
  }
}
