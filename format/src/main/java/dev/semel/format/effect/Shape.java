package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a call sets for itself, beside its destination's settings.
 *
 * @param method empty for the destination's
 * @param headers by lower-case name, in order. No name or value has a line break.
 */
public record Shape(String method, Map<String, String> headers) {
  public static final String TRACEPARENT = "traceparent";
  public static final String VALUE_RULE =
      "must be one line of printable ASCII, with no space at either end";

  /** About what the objects of one header take. */
  private static final int HEADER_BYTES = 128;

  public Shape {
    headers = Collections.unmodifiableMap(new TreeMap<>(headers));
  }

  public static boolean isHeaderValue(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return !text.isEmpty() && !text.startsWith(" ") && !text.endsWith(" ");
  }

  /** About how much memory it takes, which is more than it takes in the log. */
  public int bytes() {
    return HEADER_BYTES * (1 + headers.size()) + headerLines().length();
  }

  public String headerLines() {
    StringBuilder lines = new StringBuilder();
    headers.forEach((name, value) -> lines.append('\n').append(name).append(": ").append(value));
    return lines.toString();
  }

  void writeTo(ByteWriter out) {
    out.text(method).varint(headers.size());
    headers.forEach((name, value) -> out.text(name).text(value));
  }

  static Shape readFrom(ByteReader in) {
    String method = in.text();
    Map<String, String> headers = new TreeMap<>();
    for (int left = in.varint32(); left > 0; left--) {
      headers.put(in.text(), in.text());
    }
    return new Shape(method, headers);
  }
}
