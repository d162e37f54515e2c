package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Checks that stored bytes are one JSON value, by RFC 8259. With Jackson that check was two fifths
 * of what a feed cost a node. Each method that returns a boolean passes over what it names.
 */
final class JsonLine {
  private static final int MOST_DEPTH = 1000;

  private byte[] text;
  private int at;
  private boolean isCopy;
  private boolean isAscii = true;

  private JsonLine(byte[] text) {
    this.text = text;
  }

  /** The value with spaces for its line breaks, or null if it is not JSON. */
  static byte @Nullable [] of(byte[] value) {
    JsonLine line = new JsonLine(value);
    boolean isJson =
        line.value(0)
            && line.at == value.length
            && (line.isAscii || ByteBufUtil.isText(Unpooled.wrappedBuffer(value), UTF_8));
    return isJson ? line.text : null;
  }

  private boolean value(int depth) {
    skipSpace();
    boolean isValue =
        switch (peek()) {
          case '"' -> string();
          case '{' -> members('}', depth + 1);
          case '[' -> members(']', depth + 1);
          case 't' -> word("true");
          case 'f' -> word("false");
          case 'n' -> word("null");
          default -> number();
        };
    skipSpace();
    return isValue;
  }

  private boolean members(char end, int depth) {
    if (depth > MOST_DEPTH) {
      return false;
    }
    at++;
    skipSpace();
    if (take(end)) {
      return true;
    }
    do {
      if ((end == '}' && !name()) || !value(depth)) {
        return false;
      }
    } while (take(','));
    return take(end);
  }

  private boolean name() {
    skipSpace();
    boolean isString = string();
    skipSpace();
    return isString && take(':');
  }

  private boolean string() {
    if (!take('"')) {
      return false;
    }
    byte[] bytes = text;
    for (int i = at; i < bytes.length; ) {
      byte next = bytes[i++];
      if (next == '"') {
        at = i;
        return true;
      } else if (next == '\\') {
        at = i;
        if (!escape()) {
          return false;
        }
        i = at;
      } else if (next < ' ') {
        if (next >= 0) {
          return false;
        }
        isAscii = false;
      }
    }
    return false;
  }

  private boolean escape() {
    int letter = peek();
    at++;
    for (int digits = letter == 'u' ? 4 : 0; digits > 0; digits--, at++) {
      if (!HexFormat.isHexDigit(peek())) {
        return false;
      }
    }
    return "\"\\/bfnrtu".indexOf(letter) >= 0;
  }

  private boolean word(String word) {
    int taken = 0;
    while (taken < word.length() && take(word.charAt(taken))) {
      taken++;
    }
    return taken == word.length();
  }

  private boolean number() {
    take('-');
    if (!(take('0') || digits()) || (take('.') && !digits())) {
      return false;
    } else if (take('e') || take('E')) {
      take(peek() == '+' ? '+' : '-');
      return digits();
    }
    return true;
  }

  private boolean digits() {
    int start = at;
    while (peek() >= '0' && peek() <= '9') {
      at++;
    }
    return at > start;
  }

  private void skipSpace() {
    for (int next; (next = peek()) <= ' '; at++) {
      if (next == '\n' || next == '\r') {
        text = isCopy ? text : text.clone();
        isCopy = true;
        text[at] = ' ';
      } else if (next != ' ' && next != '\t') {
        return;
      }
    }
  }

  private boolean take(char wanted) {
    boolean isNext = peek() == wanted;
    at += isNext ? 1 : 0;
    return isNext;
  }

  /** Past the end it is 0, which JSON allows nowhere. */
  private int peek() {
    return at < text.length ? text[at] : 0;
  }
}
