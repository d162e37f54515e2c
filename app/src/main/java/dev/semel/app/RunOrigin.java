package dev.semel.app;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an effect that waits in a record keeps of the run that stored it. Its text is stored, so the
 * old forms must stay readable. See journal/decisions/applications/libraries-for-flows.md.
 *
 * @param twinMillis from when a history that a restore left behind may have made that run, or 0
 * @param restartMillis the same for one that was lost when every member restarted
 * @param restores how many restores had left a history behind by then
 * @param restartOp that of the last restart of every member by then, or 0
 * @param inherited left out of the text if it is nothing, as it must be below level 13
 * @param name tells the run from all others of its key
 */
public record RunOrigin(
    long twinMillis,
    long restartMillis,
    long restores,
    long restartOp,
    Inherited inherited,
    String name) {
  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,18})/".repeat(4) + "(?:(\\d{1,9})/(\\d{1,9})/([^/]*)/)?([^/]+)");

  static RunOrigin parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("an origin must be as newOrigin gave it");
    }
    return new RunOrigin(
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Long.parseLong(parts.group(3)),
        Long.parseLong(parts.group(4)),
        parts.group(5) == null
            ? Inherited.NOTHING
            : new Inherited(
                Integer.parseInt(parts.group(5)), Integer.parseInt(parts.group(6)), parts.group(7)),
        parts.group(8));
  }

  /** The earlier of two times, for each of which 0 means never. */
  public static long earlier(long some, long other) {
    return some == 0 || other == 0 ? Math.max(some, other) : Math.min(some, other);
  }

  /** Libraries split it at dots and spaces, so it has none before those that they add. */
  public String text() {
    String more =
        inherited.equals(Inherited.NOTHING)
            ? ""
            : inherited.hops() + "/" + inherited.flags() + "/" + inherited.trace() + "/";
    return twinMillis + "/" + restartMillis + "/" + restores + "/" + restartOp + "/" + more + name;
  }
}
