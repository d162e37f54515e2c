package dev.semel.engine.entry;

/**
 * An origin is a number that names the command behind an effect, and tells the group time at which
 * that command ran. Effects that an outcome handler emits inherit it.
 */
public final class CommandId {
  /** Room for 256 commands a millisecond before origins run ahead of the clock. */
  private static final int COUNTER_BITS = 8;

  /** The origin of a command that emitted nothing. */
  public static final long NONE = 0;

  private CommandId() {}

  public static long next(long last, long clockMillis) {
    return Math.max(last + 1, clockMillis << COUNTER_BITS);
  }

  public static long seconds(long origin) {
    return (origin >>> COUNTER_BITS) / 1000;
  }
}
