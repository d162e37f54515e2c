package dev.semel.engine.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.format.AppKey;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What a run is sure to have in common with its twin in a lost history. A path, a message's target
 * or a timer's name that holds anything else may hold a time, a random number or a value that a
 * lost command changed, so the twin may have drawn other keys. See
 * journal/decisions/restore/action-keys.md.
 *
 * @param input the run's input if the twin had the same, and otherwise empty
 */
record SharedText(AppKey appKey, byte[] input) {
  private static final String ALPHANUMERIC = "[\\p{L}\\p{N}]";
  private static final Pattern TOKEN = Pattern.compile(ALPHANUMERIC + "+");

  /** What is taken for a constant of the program: "charges", "paymentLinks" or "v1". */
  private static final Pattern WORD =
      Pattern.compile("(?![a-f]{6,}$)\\p{Lu}?\\p{Ll}++(?:\\p{Lu}\\p{Ll}{3,}+)*+|v[0-9]{1,2}");

  /** Whether each part of a name is made of words, and of at most one piece of this text. */
  boolean accountsFor(String name) {
    return Arrays.stream(name.split("[/?&=]")).allMatch(this::accountsForPart);
  }

  private boolean accountsForPart(String part) {
    List<MatchResult> others =
        TOKEN.matcher(part).results().filter(it -> !WORD.matcher(it.group()).matches()).toList();
    if (others.isEmpty()) {
      return true;
    }
    String piece = Pattern.quote(part.substring(others.getFirst().start(), others.getLast().end()));
    Pattern whole = Pattern.compile("(?<!%s)%s(?!%s)".formatted(ALPHANUMERIC, piece, ALPHANUMERIC));
    return whole.matcher(appKey.key()).find() || whole.matcher(new String(input, UTF_8)).find();
  }
}
