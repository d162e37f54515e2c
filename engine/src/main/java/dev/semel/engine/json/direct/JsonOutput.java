package dev.semel.engine.json.direct;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteWriter;
import java.util.HexFormat;

/** Builds JSON text, with the escapes that Jackson would choose. */
final class JsonOutput {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String ESCAPED = "\"\\\b\f\n\r\t";
  private static final String ESCAPES = "\"\\bfnrt";

  private final ByteWriter bytes;

  JsonOutput(int capacity) {
    bytes = new ByteWriter(capacity);
  }

  byte[] toArray() {
    return bytes.toArray();
  }

  void put(char token) {
    bytes.int8(token);
  }

  void put(byte[] token) {
    bytes.raw(token, 0, token.length);
  }

  /** Ends an object or an array, in which each member was followed by a comma. */
  void close(char closer) {
    if (bytes.array()[bytes.size() - 1] == ',') {
      bytes.truncate(bytes.size() - 1);
    }
    put(closer);
  }

  void putLong(long value) {
    if (value < 0) {
      put(Long.toString(value).getBytes(US_ASCII));
      return;
    }
    if (value >= 10) {
      putLong(value / 10);
    }
    bytes.int8('0' + (int) (value % 10));
  }

  void putString(String value) {
    put('"');
    byte[] utf8 = value.getBytes(UTF_8);
    // A question mark is what half of a surrogate pair has become.
    int plain = PlainText.end(utf8, 0, '?');
    bytes.raw(utf8, 0, plain);
    for (int i = plain; i < value.length(); i++) {
      putCharacter(value.charAt(i));
    }
    put('"');
  }

  private void putCharacter(char c) {
    if (PlainText.isPlain(c)) {
      bytes.int8(c);
    } else if (ESCAPED.indexOf(c) >= 0) {
      bytes.int8('\\').int8(ESCAPES.charAt(ESCAPED.indexOf(c)));
    } else if (c < ' ' || Character.isSurrogate(c)) {
      put(("\\u" + HEX.toHexDigits(c)).getBytes(US_ASCII));
    } else if (c < 0x800) {
      bytes.int8(0xC0 | c >> 6).int8(0x80 | (c & 0x3F));
    } else {
      bytes.int8(0xE0 | c >> 12).int8(0x80 | (c >> 6 & 0x3F)).int8(0x80 | (c & 0x3F));
    }
  }
}
