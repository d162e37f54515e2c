package dev.semel.server.destinations;

import dev.semel.format.effect.Shape;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks configured header names and values. No message shows a value, which may be a secret. */
final class HeaderSettings {
  static final AsciiString USER_AGENT = AsciiString.cached("Semel");

  private static final Pattern NAME = Pattern.compile("[a-z0-9!#$%&'*+.^_`|~-]+");
  private static final Set<String> RESERVED =
      Set.of(
          "host", "connection", "content-length", "content-type", "transfer-encoding", "upgrade");

  private HeaderSettings() {}

  /** The name of any header, in lower case. */
  static String anyName(String text) {
    String name = text.toLowerCase(Locale.ROOT);
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("no header can have that name");
    }
    return name;
  }

  /** The name of a header that a request may be given. */
  static AsciiString name(String text) {
    String name = anyName(text);
    if (RESERVED.contains(name) || name.startsWith("semel-")) {
      throw new IllegalArgumentException("Semel sets that header itself");
    }
    return AsciiString.cached(name);
  }

  static AsciiString value(String text) {
    if (!Shape.isHeaderValue(text)) {
      throw new IllegalArgumentException("it " + Shape.VALUE_RULE);
    }
    return new AsciiString(text);
  }
}
