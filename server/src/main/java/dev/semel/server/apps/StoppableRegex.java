package dev.semel.server.apps;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a jar's calls of the JDK's regular expressions become. The JDK's classes get no stop points,
 * and a client's input can make a match take for ever, so the text itself is given one. Each method
 * takes the receiver of the call that it replaces first. Public only because jars call it.
 */
public final class StoppableRegex {
  /** {@link String#split} uses no regular expression for most separators up to this length. */
  private static final int SHORT_SEPARATOR = 2;

  private StoppableRegex() {}

  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new Text(text));
  }

  public static boolean matches(String text, String regex) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceAll(replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceFirst(replacement);
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    return regex.length() <= SHORT_SEPARATOR
        ? text.split(regex, limit)
        : Pattern.compile(regex).split(new Text(text), limit);
  }

  public static String[] split(Pattern pattern, CharSequence text) {
    return pattern.split(new Text(text));
  }

  public static String[] split(Pattern pattern, CharSequence text, int limit) {
    return pattern.split(new Text(text), limit);
  }

  public static Stream<String> splitAsStream(Pattern pattern, CharSequence text) {
    return pattern.splitAsStream(new Text(text));
  }

  /** Replaces the static {@link Pattern#matches}, which has no receiver. */
  public static boolean matches(String regex, CharSequence text) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).matches();
  }

  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).find();
  }

  private record Text(CharSequence text) implements CharSequence {
    @Override
    public char charAt(int index) {
      StopPoints.poll();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }
}
