package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.json.Unicode;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON that has only one meaning under every rule of binding. At anything else, the end
 * of the document included, it throws, and Jackson starts again. So it has no rule or message of
 * its own.
 */
final class JsonInput {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack, and never leaves the package.
  private static final RuntimeException UNUSUAL = new Unusual();

  // These are below each limit that Jackson is given.
  private static final int MOST_DEPTH = 30;
  private static final int LONGEST_NUMBER = 30;
  private static final int LONGEST_NAME = 1_000;

  private static final Token NULL = new Token("null".getBytes(UTF_8));
  private static final Token TRUE = new Token("true".getBytes(UTF_8));
  private static final Token FALSE = new Token("false".getBytes(UTF_8));

  /** False for a command's input, in which only what is {@code @Nullable} may be null. */
  final boolean isRecord;

  private final byte[] bytes;
  private int at;
  private int depth;

  JsonInput(byte[] bytes, int start, boolean isRecord) {
    at = start;
    this.bytes = bytes;
    this.isRecord = isRecord;
  }

  static void require(boolean isOrdinary) {
    if (!isOrdinary) {
      throw UNUSUAL;
    }
  }

  static RuntimeException unusual() {
    return UNUSUAL;
  }

  void requireInInput(@Nullable Object value) {
    require(value != null || isRecord);
  }

  /** Enters an array or an object, and returns whether it has an element. */
  boolean open(char bracket, char closing) {
    require(takes(bracket) && ++depth <= MOST_DEPTH);
    return !closes(closing);
  }

  /** Returns whether another element follows. */
  boolean next(char closing) {
    boolean more = takes(',');
    require(more || closes(closing));
    return more;
  }

  void end(int end) {
    while (at < end) {
      require(isSpace(bytes[at++]));
    }
  }

  boolean takes(Token token) {
    skipSpace();
    boolean found = token.isAt(bytes, at);
    at += found ? token.length() : 0;
    return found;
  }

  boolean takesNull() {
    return skipSpace() == 'n' && takes(NULL);
  }

  boolean bool() {
    boolean value = takes(TRUE);
    require(value || takes(FALSE));
    return value;
  }

  int integer() {
    return Math.toIntExact(whole());
  }

  long whole() {
    boolean isNegative = takes('-');
    int start = at;
    long value = digits();
    require(at - start <= 18 && (bytes[start] != '0' || at == start + 1));
    return isNegative ? -value : value;
  }

  /** A short number with no exponent, which no type's bounds exclude. */
  String decimal() {
    boolean isNegative = skipSpace() == '-';
    int start = at;
    boolean isZero = whole() == 0;
    if (at < bytes.length && bytes[at] == '.') {
      at++;
      digits();
    } else {
      require(!isNegative || !isZero);
    }
    require(at - start <= LONGEST_NUMBER);
    return new String(bytes, start, at - start, ISO_8859_1);
  }

  String name() {
    String name = text();
    require(name.length() <= LONGEST_NAME && Unicode.isWellFormed(name) && takes(':'));
    return name;
  }

  String text() {
    require(takes('"'));
    String part = unescapedPart();
    if (bytes[at++] == '"') {
      return part;
    }
    StringBuilder text = new StringBuilder(part);
    do {
      byte letter = bytes[at++];
      if (letter == 'u') {
        text.append((char) HexFormat.fromHexDigits(new String(bytes, at, 4, ISO_8859_1)));
        at += 4;
      } else {
        text.append("\"\\/\b\t\n\f\r".charAt("\"\\/btnfr".indexOf(letter)));
      }
      text.append(unescapedPart());
    } while (bytes[at++] != '"');
    return text.toString();
  }

  /** Reads up to the next quotation mark or backslash. */
  @SuppressWarnings("deprecation") // That constructor is right for ASCII, and asks for no charset.
  private String unescapedPart() {
    int start = at;
    int end = Words.endOfPlainText(bytes, start, '"');
    if (bytes[end] == '"' || bytes[end] == '\\') {
      at = end;
      return new String(bytes, 0, start, end - start);
    }
    for (byte b; (b = bytes[end]) != '"' && b != '\\'; end++) {
      require((b & 0xE0) != 0);
    }
    at = end;
    String part = new String(bytes, start, end - start, UTF_8);
    require(part.indexOf('\uFFFD') < 0); // The JDK puts that in the place of bad UTF-8.
    return part;
  }

  /** Passes one digit or more. Their value overflows beyond 18 of them. */
  private long digits() {
    long word = at <= bytes.length - Long.BYTES ? Words.get(bytes, at) : 0;
    int count = Words.countDigits(word);
    if (count > 0 && count < Long.BYTES) {
      at += count;
      return Words.valueOfDigits(word, count);
    }
    int end = at;
    long value = 0;
    for (int digit; end < bytes.length && (digit = bytes[end] - '0') >= 0 && digit <= 9; end++) {
      value = value * 10 + digit;
    }
    require(end > at);
    at = end;
    return value;
  }

  private boolean closes(char closing) {
    boolean closes = takes(closing);
    depth -= closes ? 1 : 0;
    return closes;
  }

  private boolean takes(char token) {
    boolean found = skipSpace() == token;
    at += found ? 1 : 0;
    return found;
  }

  private byte skipSpace() {
    while (bytes[at] <= ' ' && isSpace(bytes[at])) {
      at++;
    }
    return bytes[at];
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\n' || b == '\r' || b == '\t';
  }

  private static final class Unusual extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unusual() {
      super(null, null, false, false);
    }
  }
}
