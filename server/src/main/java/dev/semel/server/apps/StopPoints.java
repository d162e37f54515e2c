package dev.semel.server.apps;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The places where application code can be stopped, since Java has no way to stop a thread from
 * outside. Public only because the rewritten classes of application jars call it.
 */
public final class StopPoints {
  private static final Set<Thread> CONDEMNED = ConcurrentHashMap.newKeySet();

  /** Whether {@link #CONDEMNED} has a member: all that a stop point normally costs. */
  private static volatile boolean anyCondemned;

  private StopPoints() {}

  /** Throws for as long as this thread is condemned, so catching the error does not help. */
  public static void poll() {
    if (anyCondemned && CONDEMNED.contains(Thread.currentThread())) {
      throw new Stop();
    }
  }

  static synchronized void condemn(Thread thread) {
    CONDEMNED.add(thread);
    anyCondemned = true;
  }

  static synchronized void pardon(Thread thread) {
    CONDEMNED.remove(thread);
    anyCondemned = !CONDEMNED.isEmpty();
  }

  private static final class Stop extends Error {
    private static final long serialVersionUID = 1;

    Stop() {
      super("the handler ran for too long", null, false, false);
    }
  }
}
