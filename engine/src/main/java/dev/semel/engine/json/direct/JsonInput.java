package dev.semel.engine.json.direct;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** Takes tokens from JSON text. It throws at anything that it does not expect, or at the end. */
final class JsonInput {
  static final byte[] NULL = "null".getBytes(US_ASCII);
  static final byte[] TRUE = "true".getBytes(US_ASCII);
  static final byte[] FALSE = "false".getBytes(US_ASCII);

  /** Any number with this many digits fits a long. */
  private static final int MOST_DIGITS = 18;

  /** These are far below Jackson's limits, so that it would accept whatever is skipped here. */
  private static final int MOST_SKIPPED_DEPTH = 32;

  private static final int LONGEST_SKIPPED_NAME = 1_000;

  private final byte[] text;
  private final boolean strict;
  private int at;

  JsonInput(byte[] text, boolean strict) {
    this.text = text;
    this.strict = strict;
  }

  /** Whether this is a client's input, which may neither lack fields nor have unknown ones. */
  boolean isStrict() {
    return strict;
  }

  boolean tryTake(char token) {
    if (peek() != token) {
      return false;
    }
    at++;
    return true;
  }

  /** Takes a word, or a string with its quotes, if it comes next. */
  boolean tryTake(byte[] token) {
    int end = peek() == token[0] ? at + token.length : Integer.MAX_VALUE;
    if (end > text.length || !Arrays.equals(text, at, end, token, 0, token.length)) {
      return false;
    }
    at = end;
    return true;
  }

  void take(char token) {
    Unusual.unless(tryTake(token));
  }

  void takeEnd() {
    while (at < text.length) {
      Unusual.unless(isSpace(text[at++]));
    }
  }

  boolean takeBoolean() {
    boolean value = tryTake(TRUE);
    Unusual.unless(value || tryTake(FALSE));
    return value;
  }

  /** A fraction or an exponent is left behind, where the next token fails on it. */
  long takeLong() {
    boolean negative = tryTake('-');
    int start = at;
    long value = takeDigits();
    Unusual.unless(text[start] != '0' || at == start + 1);
    return negative ? -value : value;
  }

  String takeString() {
    take('"');
    int start = at;
    at = PlainText.end(text, start, '"');
    if (text[at] == '"') {
      return new String(text, start, at++ - start, ISO_8859_1);
    }
    StringBuilder value = new StringBuilder();
    while (true) {
      while (text[at] < 0 || PlainText.isPlain(text[at])) {
        at++;
      }
      String part = new String(text, start, at - start, UTF_8);
      Unusual.unless(part.indexOf('\uFFFD') < 0); // It may stand for bytes that are not UTF-8.
      value.append(part);
      if (text[at] != '\\') {
        Unusual.unless(text[at++] == '"');
        return value.toString();
      }
      value.append(takeEscape());
      start = at;
    }
  }

  /** Passes over a field whose name has no escape, and so is not a known name in disguise. */
  void skipField() {
    skipField(0);
  }

  private void skipField(int depth) {
    take('"');
    int end = PlainText.end(text, at, '"');
    Unusual.unless(text[end] == '"' && end - at <= LONGEST_SKIPPED_NAME);
    at = end + 1;
    take(':');
    skipValue(depth);
  }

  private void skipValue(int depth) {
    Unusual.unless(depth < MOST_SKIPPED_DEPTH);
    switch (peek()) {
      case '"' -> takeString();
      case 't', 'f' -> takeBoolean();
      case 'n' -> Unusual.unless(tryTake(NULL));
      case '{', '[' -> skipMembers(depth + 1);
      default -> {
        takeLong();
        if (text[at] == '.') {
          at++;
          takeDigits();
        }
      }
    }
  }

  private void skipMembers(int depth) {
    char closer = text[at++] == '{' ? '}' : ']';
    if (tryTake(closer)) {
      return;
    }
    do {
      if (closer == '}') {
        skipField(depth);
      } else {
        skipValue(depth);
      }
    } while (tryTake(','));
    take(closer);
  }

  private long takeDigits() {
    int start = at;
    long value = 0;
    while (at < text.length && text[at] >= '0' && text[at] <= '9') {
      value = 10 * value + (text[at++] - '0');
    }
    Unusual.unless(at > start && at - start <= MOST_DIGITS);
    return value;
  }

  private char takeEscape() {
    char kind = (char) text[at + 1];
    at += 2;
    return switch (kind) {
      case '"', '\\', '/' -> kind;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'u' -> {
        at += 4;
        yield (char) HexFormat.fromHexDigits(new String(text, at - 4, 4, ISO_8859_1));
      }
      default -> throw new Unusual();
    };
  }

  private byte peek() {
    while (isSpace(text[at])) {
      at++;
    }
    return text[at];
  }

  private static boolean isSpace(byte c) {
    return c <= ' ' && (c == ' ' || c == '\n' || c == '\r' || c == '\t');
  }
}
