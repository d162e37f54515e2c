package dev.semel.api;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where {@link Tracking} keeps its records, for the node that reads them. Every name that starts
 * with {@code ~} is reserved for Semel's libraries. The TypeScript package uses the same names.
 */
public final class ReservedNames {
  /** What the names of a history's lines start with. They sort in the order of their runs. */
  public static final String HISTORY = "~h/";

  /** What a run writes under this name becomes its key's next line. */
  public static final String NEW_LINE = HISTORY + "+";

  /**
   * A key's note of the lists that it is in, as a text with {@code STATE/SINCE/} for each. The
   * primary keeps its group's lists equal to these notes.
   */
  public static final String LISTS = "~lists";

  /** The query that says whether a key has a {@code history}, and which {@code lists} there are. */
  public static final String TRACKING = "~tracking";

  /**
   * The key of which a listing asks that. It is no key of the application's, whose code never sees
   * it.
   */
  public static final String ANY_KEY = "~";

  /** In place of a message's application, for a library that does not know its own. */
  public static final String OWN_APPLICATION = "~";

  /** The length of a {@link #stamp}. */
  public static final int STAMP_LENGTH = 9;

  public static final int STAMP_RADIX = 36;

  private static final Pattern LIBRARIES =
      Pattern.compile("~(await|join|saga|saga-join|schedule|sequence|workflow)/");

  private static final Pattern TIMED = Pattern.compile("~(await|saga|schedule|signal|workflow)/");

  private static final Pattern BOOKKEEPING =
      Pattern.compile(
          "~((await|h|join|once|once-of|saga|schedule|sequence|signal|workflow)/|lists$)");

  static final String SEQUENCE = "~sequence/";
  static final String SAGA = "~saga/";

  private ReservedNames() {}

  /**
   * Whether a handler is a library's. Its run must come, since a flow would wait for good without
   * it. So its timer is stuck if it refuses, and its outcome cannot be discarded.
   */
  public static boolean isOfLibrary(String handler) {
    return handler.startsWith("~") && LIBRARIES.matcher(handler).lookingAt();
  }

  /** Whether a handler's effects have waited in records: a sequence's, or a saga's undos. */
  public static boolean releasesStored(String handler) {
    return handler.startsWith(SEQUENCE)
        || (handler.startsWith(SAGA) && handler.indexOf('/', SAGA.length()) < 0);
  }

  /** Whether a stored effect may wait for one with this handler: those, and a saga's steps. */
  public static boolean mayHoldUpOthers(String handler) {
    return handler.startsWith("~")
        && (handler.startsWith(SEQUENCE)
            || handler.startsWith(SAGA)
            || handler.startsWith("~saga-join/"));
  }

  public static boolean isOfSequence(@Nullable String handler) {
    return handler != null && handler.startsWith(SEQUENCE);
  }

  /** Whether a timer is that of a signal's wait. */
  public static boolean isWait(String timer) {
    return timer.startsWith("~await/");
  }

  /** Whether a command runs a schedule's handler. Its input is the time for which it does. */
  public static boolean isScheduledRun(String command) {
    return command.startsWith("~schedule/") && command.endsWith("/run");
  }

  /** Whether a record is one that libraries keep for themselves. No chain need keep it. */
  public static boolean isBookkeeping(String record) {
    return BOOKKEEPING.matcher(record).lookingAt();
  }

  /** Whether a record is of a library that lets timing decide in which run a handler is called. */
  public static boolean dependsOnTiming(String record) {
    return TIMED.matcher(record).lookingAt();
  }

  /** Each {@code STATE/SINCE/} in a {@linkplain #LISTS note}. */
  public static List<String> entriesIn(String note) {
    List<String> entries = new ArrayList<>(1);
    for (int start = 0, end;
        (end = note.indexOf('/', note.indexOf('/', start) + 1) + 1) > start;
        start = end) {
      entries.add(note.substring(start, end));
    }
    return entries;
  }

  /** Milliseconds since 1970, as short text that sorts as they do. */
  public static String stamp(long millis) {
    String digits = Long.toString(Math.max(0, millis), STAMP_RADIX);
    return "0".repeat(Math.max(0, STAMP_LENGTH - digits.length())) + digits;
  }
}
