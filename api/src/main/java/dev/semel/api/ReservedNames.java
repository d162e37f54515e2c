package dev.semel.api;

/**
 * Where {@link Tracking} keeps its records, for the node that reads them. Every name that starts
 * with {@code ~} is reserved for Semel's libraries. The TypeScript package uses the same names.
 */
public final class ReservedNames {
  /** What the names of a history's lines start with. The rest sorts by time. */
  public static final String HISTORY = "~h/";

  /** What the keys that hold an application's lists start with. A number follows. */
  public static final String LIST_KEY = "~list/";

  /** The command that changes a list. */
  public static final String LIST_COMMAND = "~list";

  /** How many of those keys there are. Stored entries depend on it, so it never changes. */
  public static final int LIST_KEYS = 64;

  /** The length of a {@link #stamp}. */
  public static final int STAMP_LENGTH = 9;

  public static final int STAMP_RADIX = 36;

  private ReservedNames() {}

  /**
   * Whether a message changes a list. No later one would make up for it, so it is never refused.
   */
  public static boolean changesList(String key, String command) {
    return command.equals(LIST_COMMAND) && key.startsWith(LIST_KEY);
  }

  /** Milliseconds since 1970, as short text that sorts as they do. */
  public static String stamp(long millis) {
    String digits = Long.toString(Math.max(0, millis), STAMP_RADIX);
    return "0".repeat(Math.max(0, STAMP_LENGTH - digits.length())) + digits;
  }
}
