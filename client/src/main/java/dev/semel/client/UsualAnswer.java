package dev.semel.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an answer that has exactly the form in which nodes write a result. To set up a JSON parser
 * costs more than all the rest of a call.
 */
final class UsualAnswer {
  private static final String END = "}\n";

  /** A number of no more digits fits a long. */
  private static final int MOST_DIGITS = 18;

  private final byte[] bytes;
  private int at;

  private UsualAnswer(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Gives null for any other form. */
  static @Nullable Answer read(int status, byte[] body) {
    return new UsualAnswer(body).read(status);
  }

  private @Nullable Answer read(int status) {
    long group = numberAfter("{\"group\":");
    long view = numberAfter(",\"view\":");
    long op = numberAfter(",\"op\":");
    if (group < 0 || group > Integer.MAX_VALUE || view < 0 || op < 0 || !skip(",\"effects\":[")) {
      return null;
    }
    List<String> effects = new ArrayList<>();
    while (skip(effects.isEmpty() ? "\"" : ",\"")) {
      effects.add(plainText());
      if (!skip("\"")) {
        return null;
      }
    }
    if (!skip("],\"result\":")) {
      return null;
    }
    int start = at;
    int end = bytes.length - END.length();
    at = end;
    return end > start && skip(END)
        ? new Answer(
            status, (int) group, view, op, effects, Arrays.copyOfRange(bytes, start, end), null)
        : null;
  }

  /** Negative if the name or its number is missing. */
  private long numberAfter(String name) {
    if (!skip(name)) {
      return -1;
    }
    int start = at;
    long number = 0;
    for (; at < bytes.length && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
      number = 10 * number + bytes[at] - '0';
    }
    return at > start && at - start <= MOST_DIGITS ? number : -1;
  }

  @SuppressWarnings("deprecation") // The constructor that takes a character set is far dearer.
  private String plainText() {
    int start = at;
    while (at < bytes.length && bytes[at] > '"' && bytes[at] != '\\') {
      at++;
    }
    return new String(bytes, 0, start, at - start);
  }

  private boolean skip(String text) {
    if (text.length() > bytes.length - at) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      if (bytes[at + i] != text.charAt(i)) {
        return false;
      }
    }
    at += text.length();
    return true;
  }
}
