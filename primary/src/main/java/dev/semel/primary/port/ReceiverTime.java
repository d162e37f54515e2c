package dev.semel.primary.port;

/**
 * A time on a fenced receiver's own clock. Only that receiver compares it with the present.
 *
 * @param clock the clock's identity, which changes whenever its readings could go back
 */
public record ReceiverTime(String clock, long millis) {
  public ReceiverTime plusMillis(long more) {
    return new ReceiverTime(clock, millis + more);
  }
}
