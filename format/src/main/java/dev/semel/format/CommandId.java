package dev.semel.format;

/**
 * A command ID is a number that identifies the command behind an effect, and encodes the group time
 * at which that command ran. Effects that an outcome handler emits inherit it.
 */
public final class CommandId {
  /** Room for 256 commands a millisecond before command IDs run ahead of the clock. */
  private static final int COUNTER_BITS = 8;

  /** The ID of a command that emitted no effect. */
  public static final long NONE = 0;

  private CommandId() {}

  public static long next(long last, long clockMillis) {
    return Math.max(last + 1, clockMillis << COUNTER_BITS);
  }

  public static long seconds(long commandId) {
    return (commandId >>> COUNTER_BITS) / 1000;
  }
}
