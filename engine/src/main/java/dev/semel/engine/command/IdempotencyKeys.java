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

  /** The name under which a key's idempotency record is stored: the bare one. */
  static String name(String key) {
    if (!isQuoted(key)) {
      return key;
    }
    String bare = ESCAPE.matcher(key.substring(1, key.length() - 1)).replaceAll("$1");
    // A key that is itself in quotes has no bare spelling: that would be read as another key.
    return isQuoted(bare) ? key : bare;
  }

  /**
   * The names that a record of release 1.0.0 may have, which stored each under the spelling that it
   * was sent in. The first is {@link #name}.
   */
  static List<String> spellings(String key) {
    String name = name(key);
    return isQuoted(name)
        ? List.of(name)
        : List.of(name, '"' + name.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
  }

  /** The name of an event's record. No idempotency key has a space, so none can take its place. */
  static String nameOfEvent(String id) {
    return " " + id;
  }

  private static boolean isQuoted(String key) {
    return key.startsWith("\"") && QUOTED.matcher(key).matches();
  }
}
