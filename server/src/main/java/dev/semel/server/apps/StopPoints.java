package dev.semel.server.apps;

import dev.semel.app.stack.HandlerStack;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The places where application code can be stopped, since Java has no way to stop a thread from
 * outside. Public only because the rewritten classes of application jars call it.
 *
 * <p>Nothing is stopped or interrupted inside a static initialiser, because a class whose
 * initialiser throws can never be used again.
 */
public final class StopPoints {
  private static final String INITIALISER = "<clinit>";
  private static final Set<Thread> CANCELLED = ConcurrentHashMap.newKeySet();

  /** Whether {@link #CANCELLED} has a member. Normally a stop point only reads this flag. */
  private static volatile boolean anyCancelled;

  private StopPoints() {}

  /** Throws for as long as this thread is cancelled, so catching the error does not help. */
  public static void poll() {
    if (anyCancelled && CANCELLED.contains(Thread.currentThread())) {
      HandlerStack.requireRoom();
      if (!HandlerStack.isInInitialiser()) {
        throw new Stop("the handler ran for too long");
      }
      resume(); // The watchdog cancels it again at its next tick.
    }
  }

  /**
   * The thread is marked before its stack is read. If it enters an initialiser after that, the stop
   * point there waits for this lock, and then takes the interrupt back.
   *
   * @param mayInterrupt false while the thread reads one of the node's files, which that would
   *     close
   */
  static synchronized void cancel(Thread thread, boolean mayInterrupt) {
    CANCELLED.add(thread);
    anyCancelled = true;
    if (mayInterrupt
        && Stream.of(thread.getStackTrace())
            .noneMatch(it -> it.getMethodName().equals(INITIALISER))) {
      StoppableSockets.interrupt(thread);
    }
  }

  /** Undoes {@link #cancel} for the calling thread. */
  static synchronized void resume() {
    CANCELLED.remove(Thread.currentThread());
    anyCancelled = !CANCELLED.isEmpty();
    Thread.interrupted();
  }

  /** Unwinds a run. The handler might catch it, so nothing relies on seeing it again. */
  static final class Stop extends Error {
    private static final long serialVersionUID = 1;

    Stop(String why) {
      super(why, null, false, false);
    }
  }
}
