package dev.semel.client;

import dev.semel.base.KeyGroups;
import java.util.regex.Pattern;

/** The rules for keys, which clients and nodes share. */
public final class Keys {
  public static final String IDEMPOTENCY_KEY_RULE =
      "an idempotency key is 1 to 255 printable ASCII characters with no space, such as a UUID";

  /** A key may also be written as a quoted string. Its quotes and escapes then do not count. */
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]|\\\\[\"\\\\]){1,255}\"");

  private Keys() {}

  public static boolean isIdempotencyKey(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return !text.isEmpty()
        && !text.equals("\"\"")
        && (text.length() <= 255 || QUOTED.matcher(text).matches());
  }

  /**
   * The group of a key, whatever its application, in a cluster of the given number of groups.
   * Stored data depends on this function, so it can never change.
   */
  public static int groupOf(String key, int groups) {
    return KeyGroups.groupOf(key, groups);
  }
}
