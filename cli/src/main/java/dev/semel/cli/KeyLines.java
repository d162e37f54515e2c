package dev.semel.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.semel.cli.terminal.Columns;
import java.util.List;

/** Keys in a file, one a line. One that a line would not keep exactly is a string of JSON. */
final class KeyLines {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private KeyLines() {}

  static String write(String key) throws JsonProcessingException {
    return key.matches("[!#-~]([ -~]*[!-~])?") ? key : JSON.writeValueAsString(key);
  }

  static List<String> read(String text) {
    return text.lines().filter(it -> !it.isEmpty()).map(KeyLines::keyIn).toList();
  }

  private static String keyIn(String line) {
    try {
      if (line.startsWith("\"")) {
        return JSON.readValue(line, String.class);
      } else if (line.equals(Columns.plain(line).strip())) {
        return line;
      }
    } catch (JsonProcessingException notJson) {
      // It gets the same message as any other line that is in doubt.
    }
    throw new IllegalArgumentException(
        "the line '%s' is no key; write one with quotes, control characters or outer spaces as a string of JSON"
            .formatted(Columns.plain(line)));
  }
}
