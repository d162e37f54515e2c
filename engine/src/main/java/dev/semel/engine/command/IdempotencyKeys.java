package dev.semel.engine.command;

import java.util.List;
import java.util.regex.Pattern;

/**
 * An idempotency key has two spellings: bare, as most libraries write it, and as the quoted string
 * of RFC 9651, which the IETF's draft of the header asks for. Both name the same command.
 */
final class IdempotencyKeys {
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]|\\\\[\"\\\\])++\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private IdempotencyKeys() {}

  /**
   * The names that a key's idempotency record may have. A new record takes the first, which is the
   * bare one. Release 1.0.0 stored each under the spelling that it was sent in.
   */
  static List<String> spellings(String key) {
    if (!isQuoted(key)) {
      return List.of(key, '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    String bare = ESCAPE.matcher(key.substring(1, key.length() - 1)).replaceAll("$1");
    // A key that is itself in quotes has no bare spelling: that would be read as another key.
    return isQuoted(bare) ? List.of(key) : List.of(bare, key);
  }

  private static boolean isQuoted(String key) {
    return key.startsWith("\"") && QUOTED.matcher(key).matches();
  }
}
