package dev.semel.cli.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.semel.server.map.StatusJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * What a file of JSON lines says of an export's progress.
 *
 * @param byGroup each group's last cursor
 * @param length where the line of the very last one ends. Whatever follows is a part of a page.
 */
public record Cursors(Map<Integer, String> byGroup, long length) {
  public static final Cursors NONE = new Cursors(Map.of(), 0);

  /**
   * Passes over a line that was cut short, and stops at zeros, which a power cut leaves in place of
   * what it lost. It leaves the stream open.
   */
  public static Cursors read(InputStream in) throws IOException {
    Map<Integer, String> byGroup = new HashMap<>();
    long length = 0;
    long offset = 0;
    BufferedReader lines = new BufferedReader(new OneByteLineEnds(in), 1 << 16);
    for (String line; (line = lines.readLine()) != null && line.indexOf(0) < 0; ) {
      offset += line.length() + 1;
      JsonNode mark = line.contains("\"cursor\"") ? parse(line) : MissingNode.getInstance();
      if (mark.path("cursor").isTextual() && mark.path("group").isInt()) {
        byGroup.put(mark.path("group").asInt(), mark.path("cursor").asText());
        length = offset - 1;
      }
    }
    return new Cursors(byGroup, length);
  }

  /** Gives one character for each byte, and CR as LF, so that lines and their ends add up. */
  private static final class OneByteLineEnds extends InputStreamReader {
    OneByteLineEnds(InputStream in) {
      super(in, StandardCharsets.ISO_8859_1);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      for (int at = offset; at < offset + count; at++) {
        into[at] = into[at] == '\r' ? '\n' : into[at];
      }
      return count;
    }
  }

  private static JsonNode parse(String line) {
    try {
      return StatusJson.read(line.getBytes(StandardCharsets.ISO_8859_1), JsonNode.class);
    } catch (IllegalArgumentException cutShort) {
      return MissingNode.getInstance();
    }
  }
}
