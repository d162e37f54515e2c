package dev.semel.server.apps;

/**
 * No wait in native code, as for a file or a name server, can be stopped, so none may hold a loop's
 * thread. Public only because the rewritten classes of application jars call it.
 */
public final class NativeWaits {
  private NativeWaits() {}

  /** Comes before each call that may wait in that way. */
  public static void expect() {
    Fiber.leaveLoop();
  }
}
