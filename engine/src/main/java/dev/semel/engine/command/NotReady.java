package dev.semel.engine.command;

/**
 * A run cannot be taken now, as while its worker is down or an upgrade is not complete. That is no
 * fault of the handler's, and a later run can succeed. The message may be shown to a client.
 */
final class NotReady extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotReady(String why) {
    super(why, null, false, false);
  }
}
