package dev.semel.app;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an effect that waits in a record keeps of the run that stored it. Its text is stored, so the
 * form must never change. See journal/decisions/applications/libraries-for-flows.md.
 *
 * @param twinMillis from when a history that a restore left behind may have made that run, or 0
 * @param restartMillis the same for one that was lost when every member restarted
 * @param restores how many restores had left a history behind by then
 * @param restartOp that of the last restart of every member by then, or 0
 * @param name tells the run from all others of its key
 */
public record RunOrigin(
    long twinMillis, long restartMillis, long restores, long restartOp, String name) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})/".repeat(4) + "([^/]+)");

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
        parts.group(5));
  }

  /** The earlier of two times, for each of which 0 means never. */
  public static long earlier(long some, long other) {
    return some == 0 || other == 0 ? Math.max(some, other) : Math.min(some, other);
  }

  public String text() {
    return twinMillis + "/" + restartMillis + "/" + restores + "/" + restartOp + "/" + name;
  }
}
