package dev.semel.server.apps;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The places where application code can be stopped, since Java has no way to stop a thread from
 * outside. Public only because the rewritten classes of application jars call it.
 */
public final class StopPoints {
  private static final Set<Thread> CANCELLED = ConcurrentHashMap.newKeySet();

  /** Whether {@link #CANCELLED} has a member. Normally a stop point only reads this flag. */
  private static volatile boolean anyCancelled;

  private StopPoints() {}

  /** Throws for as long as this thread is cancelled, so catching the error does not help. */
  public static void poll() {
    if (anyCancelled && CANCELLED.contains(Thread.currentThread())) {
      throw new Stop();
    }
  }

  static synchronized void cancel(Thread thread) {
    CANCELLED.add(thread);
    anyCancelled = true;
  }

  static synchronized void clear(Thread thread) {
    CANCELLED.remove(thread);
    anyCancelled = !CANCELLED.isEmpty();
  }

  private static final class Stop extends Error {
    private static final long serialVersionUID = 1;

    Stop() {
      super("the handler ran for too long", null, false, false);
    }
  }
}
