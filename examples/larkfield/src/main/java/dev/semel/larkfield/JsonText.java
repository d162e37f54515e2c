package dev.semel.larkfield;

import java.util.HexFormat;

/**
 * Larkfield writes its few fixed shapes of JSON itself, because data binding took a quarter of its
 * CPU time.
 */
final class JsonText {
  private JsonText() {}

  static String quoted(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (needsEscape(text.charAt(i))) {
        return escaped(text);
      }
    }
    return '"' + text + '"';
  }

  private static String escaped(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (needsEscape(c)) {
        json.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        json.append(c);
      }
    }
    return json.append('"').toString();
  }

  /** Surrogates are escaped too, since UTF-8 has no way to write one that lacks its partner. */
  private static boolean needsEscape(char c) {
    return c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c);
  }
}
