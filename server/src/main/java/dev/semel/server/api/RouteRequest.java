package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.HttpRequest;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that matched a route.
 *
 * @param variables the decoded segments that stand where the route's path has braces, in order
 */
public record RouteRequest(HttpRequest http, List<String> variables, Caller caller) {
  /** That of a key, which no other name in a path may pass either. */
  private static final int LONGEST_NAME = 1024;

  /** About what one parameter takes once it is parsed. */
  private static final int ITEM_BYTES = 128;

  /** A shorter target's parsed form fits in what the server counts for every request. */
  private static final int SHORT_TARGET = 256;

  public static void checkName(String kind, @Nullable String name) {
    if (name != null
        && name.length() > LONGEST_NAME
        && name.codePointCount(0, name.length()) > LONGEST_NAME) {
      throw Problem.MALFORMED.raise("a " + kind + " has 1 to " + LONGEST_NAME + " characters");
    }
  }

  /** What the decoded variables and parameters take, beside the target itself. */
  int parsedBytes() {
    String target = http.target();
    return target.length() <= SHORT_TARGET
        ? 0
        : 2 * target.length() + ITEM_BYTES * (int) target.chars().filter(it -> it == '&').count();
  }

  public String variable(int index) {
    return variables.get(index);
  }

  public byte[] body() {
    return http.body();
  }

  /** The decoded parameters of the query string. */
  public Map<String, String> parameters() {
    int mark = http.target().indexOf('?');
    if (mark < 0) {
      return Map.of();
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String pair : http.target().substring(mark + 1).replace('+', ' ').split("&", -1)) {
      int equals = pair.indexOf('=');
      String name = decode(equals < 0 ? pair : pair.substring(0, equals));
      String value = equals < 0 ? "" : decode(pair.substring(equals + 1));
      if (!pair.isEmpty() && parameters.put(name, value) != null) {
        throw Problem.MALFORMED.raise("the parameter '" + name + "' is given twice");
      }
    }
    return parameters;
  }

  /** The parameters, of which a misspelt one is refused and not silently ignored. */
  public Map<String, String> parametersAmong(List<String> known) {
    Map<String, String> parameters = parameters();
    for (String name : parameters.keySet()) {
      if (!known.contains(name)) {
        throw Problem.MALFORMED.raise("unknown parameter '" + name + "'; there are " + known);
      }
    }
    return parameters;
  }

  /** Runs a parser that throws {@link IllegalArgumentException} with its reason. */
  public static <T> T parsed(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw Problem.MALFORMED.raise(String.valueOf(e.getMessage()));
    }
  }

  /** Reads a parameter that is false unless it is given. */
  public static boolean flag(Map<String, String> parameters, String name) {
    return switch (parameters.getOrDefault(name, "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw Problem.MALFORMED.raise(name + " must be true or false");
    };
  }

  /** Writes text as a segment of a path, or as a parameter's value. */
  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Reads a variable or a parameter as a whole number within bounds. */
  public static int number(String name, String text, int least, int most) {
    try {
      int number = Integer.parseInt(text);
      if (number >= least && number <= most) {
        return number;
      }
    } catch (NumberFormatException e) {
      // Text that is no number gets the same message as a number out of range.
    }
    throw Problem.MALFORMED.raise(name + " must be a number from " + least + " to " + most);
  }

  /**
   * Undoes percent-encoding; each character of the input is one byte from the wire. The JDK's and
   * Netty's decoders replace bad UTF-8 instead of refusing it, which would merge distinct keys.
   */
  static String decode(String encoded) {
    if (isPlain(encoded)) {
      return encoded;
    }
    ByteBuffer bytes = ByteBuffer.allocate(encoded.length());
    try {
      for (int at = 0; at < encoded.length(); at += encoded.charAt(at) == '%' ? 3 : 1) {
        char next = encoded.charAt(at);
        bytes.put((byte) (next == '%' ? HexFormat.fromHexDigits(encoded, at + 1, at + 3) : next));
      }
      return UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw Problem.MALFORMED.raise("the URL has a % without two hex digits; write % as %25");
    } catch (CharacterCodingException e) {
      throw Problem.MALFORMED.raise("the URL is not UTF-8 once its % escapes are undone");
    }
  }

  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == '%' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
