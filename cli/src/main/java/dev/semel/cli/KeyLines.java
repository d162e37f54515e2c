package dev.semel.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Keys in a file, one a line. One that a line would not keep exactly is a string of JSON. */
final class KeyLines {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /**
   * An outer space, any other kind of space, and what prints as nothing: controls, marks of format,
   * selectors of a variant, and fillers. Text picks these up when it is pasted or files are joined.
   */
  private static final Pattern UNSEEN =
      Pattern.compile(
          "^ | $|[\\p{C}\\p{Z}&&[^ ]]|[\\x{FE00}-\\x{FE0F}\\x{34F}\\x{115F}\\x{1160}\\x{2800}\\x{3164}\\x{FFA0}]");

  private KeyLines() {}

  static String write(String key) throws JsonProcessingException {
    return key.matches("[!#-~]([ -~]*[!-~])?") ? key : JSON.writeValueAsString(key);
  }

  static List<String> read(String text) {
    List<String> lines = text.lines().toList();
    return IntStream.range(0, lines.size())
        .filter(at -> !lines.get(at).isEmpty())
        .mapToObj(at -> keyIn(lines.get(at), at + 1))
        .toList();
  }

  private static String keyIn(String line, int number) {
    try {
      if (line.startsWith("\"")) {
        return JSON.readValue(line, String.class);
      } else if (!UNSEEN.matcher(line).find()) {
        return line;
      }
    } catch (JsonProcessingException notJson) {
      // It gets the same message as any other line that is in doubt.
    }
    String shown =
        UNSEEN.matcher(line).replaceAll(it -> "<U+%04X>".formatted(it.group().codePointAt(0)));
    throw new IllegalArgumentException(
        "line %d, '%s', is no key; remove its unseen characters, or write a key with those, quotes or outer spaces as a string of JSON"
            .formatted(number, shown));
  }
}
