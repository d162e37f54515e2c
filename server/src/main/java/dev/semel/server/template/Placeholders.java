package dev.semel.server.template;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names in braces within a text. What replaces one is never searched for more. */
public final class Placeholders {
  private static final Pattern ONE = Pattern.compile("\\{([^{}]+)}");

  private Placeholders() {}

  public static List<String> in(String template) {
    return ONE.matcher(template).results().map(found -> found.group(1)).toList();
  }

  public static String fill(String template, UnaryOperator<String> values) {
    return ONE.matcher(template)
        .replaceAll(found -> Matcher.quoteReplacement(values.apply(found.group(1))));
  }
}
