package dev.semel.receiver.http;

import dev.semel.receiver.ClockTime;
import dev.semel.receiver.EffectId;
import dev.semel.receiver.Source;
import java.util.stream.IntStream;

/** Parses one header's value, strictly: each ID and number has exactly one spelling. */
final class HeaderText {
  private static final int MAX_DIGITS = 19;

  /** By character, its value as a hex digit in lower case, or -1. */
  private static final int[] HEX_VALUES =
      IntStream.range(0, 128).map("0123456789abcdef"::indexOf).toArray();

  private final String name;
  private final CharSequence text;
  private final String form;
  private int at;

  private HeaderText(String name, CharSequence text, String form) {
    this.name = name;
    this.text = text;
    this.form = form;
  }

  static long decimal(String name, CharSequence text) throws BadRequest {
    HeaderText header = new HeaderText(name, text, "a decimal number");
    long number = header.number(0, Long.MAX_VALUE);
    header.expectEnd();
    return number;
  }

  static ClockTime time(String name, String text) throws BadRequest {
    HeaderText header = new HeaderText(name, text, "<clock identity>.<milliseconds>");
    int dot = text.indexOf('.');
    header.expect(dot >= 0);
    header.at = dot + 1;
    long millis = header.number(0, Long.MAX_VALUE);
    header.expectEnd();
    try {
      return new ClockTime(text.substring(0, dot), millis);
    } catch (IllegalArgumentException e) {
      throw BadRequest.malformed(name + " is malformed: " + e.getMessage());
    }
  }

  static Source source(String name, CharSequence text) throws BadRequest {
    HeaderText header = new HeaderText(name, text, "<12 hex digits>-<group>-<destination>");
    Source source = header.readSource();
    header.expectEnd();
    return source;
  }

  static EffectId effect(String name, CharSequence text) throws BadRequest {
    HeaderText header =
        new HeaderText(name, text, "<12 hex digits>-<group>-<destination>-<sequence from 1>");
    Source source = header.readSource();
    header.expectDash();
    long sequence = header.number(1, Long.MAX_VALUE);
    header.expectEnd();
    return new EffectId(source, sequence);
  }

  private Source readSource() throws BadRequest {
    long cluster = 0;
    expect(text.length() >= Source.CLUSTER_DIGITS);
    boolean isHex = true;
    for (int i = 0; i < Source.CLUSTER_DIGITS; i++) {
      char digit = text.charAt(i);
      int value = digit < HEX_VALUES.length ? HEX_VALUES[digit] : -1;
      isHex &= value >= 0;
      cluster = 16 * cluster + value;
    }
    expect(isHex);
    at = Source.CLUSTER_DIGITS;
    expectDash();
    int group = (int) number(0, Integer.MAX_VALUE);
    expectDash();
    return new Source(cluster, group, (int) number(0, Integer.MAX_VALUE));
  }

  private long number(long min, long max) throws BadRequest {
    int start = at;
    long number = 0;
    int end = start;
    for (int length = text.length(); end < length; end++) {
      char digit = text.charAt(end);
      if (!isDigit(digit)) {
        break;
      }
      number = 10 * number + (digit - '0');
    }
    at = end;
    // A number of that many digits which is too large for a long has come out negative.
    expect(end - start <= MAX_DIGITS);
    expect(
        at > start
            && number >= min
            && number <= max
            && (text.charAt(start) != '0' || at == start + 1));
    return number;
  }

  private void expectDash() throws BadRequest {
    expect(peek() == '-');
    at++;
  }

  private void expectEnd() throws BadRequest {
    expect(at == text.length());
  }

  private void expect(boolean holds) throws BadRequest {
    if (!holds) {
      throw BadRequest.malformed(name + " must be " + form);
    }
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : '\0';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
