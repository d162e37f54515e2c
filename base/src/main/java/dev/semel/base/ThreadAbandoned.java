package dev.semel.base;

/**
 * Ends a thread that stuck in a handler and has woken, after its loop went on in another thread.
 * The frames below the handler now describe state that the other thread owns, so none of their code
 * may run. This is therefore neither an exception nor an error, and no {@code finally} block or
 * {@code catch} of {@link Throwable} may lie between a loop and a handler's run.
 */
public final class ThreadAbandoned extends Throwable {
  private static final long serialVersionUID = 1;

  private ThreadAbandoned() {
    super("this thread's loop has gone on in another", null, false, false);
  }

  /** Throws it undeclared. */
  @SuppressWarnings({"unchecked", "DoNotCallSuggester"})
  public static <T extends Throwable> void raise() throws T {
    throw (T) new ThreadAbandoned();
  }

  /** Runs a thread's work, and returns whether {@link #raise} has ended it. */
  public static boolean ends(Work work) {
    try {
      work.run();
      return false;
    } catch (ThreadAbandoned abandoned) {
      return true;
    }
  }

  /** Code that may run a handler. */
  public interface Work {
    void run() throws ThreadAbandoned;
  }
}
