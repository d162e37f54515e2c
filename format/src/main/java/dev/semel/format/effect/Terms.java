package dev.semel.format.effect;

/**
 * What can end an effect before it has acted.
 *
 * @param name by which its key's handlers can cancel it, or empty
 * @param notAfterMillis the last wall time at which its call may start, or 0 if there is none
 */
public record Terms(String name, long notAfterMillis) {
  /** A deadline that has passed by every clock. */
  public static final long LONG_AGO = 1;

  public boolean hasDeadline() {
    return notAfterMillis != 0;
  }

  /** Whether the run that emitted the effect has also cancelled it. */
  public boolean isCancelledAtOnce() {
    return notAfterMillis == LONG_AGO;
  }

  public boolean isOverdue(long wallMillis) {
    return hasDeadline() && wallMillis > notAfterMillis;
  }
}
