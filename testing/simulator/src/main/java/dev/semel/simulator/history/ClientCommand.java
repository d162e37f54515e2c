package dev.semel.simulator.history;

/**
 * One command that a client wants run, however many attempts that takes. Its body is its number, so
 * two commands with one idempotency key are a misuse of that key.
 */
public record ClientCommand(int number, String key, String idempotencyKey) {
  /** Whether it is one delivery of a webhook's event. Those of one event share the key. */
  public boolean isEvent() {
    return idempotencyKey.startsWith("event-");
  }
}
