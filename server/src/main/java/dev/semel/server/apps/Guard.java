package dev.semel.server.apps;

import dev.semel.api.Records;
import dev.semel.app.WriteSet;
import dev.semel.format.Bar;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one handler for the calling event loop. A run that takes too long is stopped. Nothing can
 * get a thread out of a monitor or of the JDK's code, so such a run is left behind with its thread,
 * and the loop goes on in a new one.
 */
final class Guard {
  private static final Logger LOG = LoggerFactory.getLogger(Guard.class);

  private final String handler;
  private final ClassLoader loader;
  private final HandlerThreads threads;
  private final Consumer<Thread> replaceThread;

  /** Guards the handler that messages will call {@code handler}. */
  Guard(
      String handler, ClassLoader loader, HandlerThreads threads, Consumer<Thread> replaceThread) {

    this.handler = handler;
    this.loader = loader;
    this.threads = threads;
    this.replaceThread = replaceThread;
  }

  /**
   * Gives what {@code body} returns.
   *
   * @throws RuntimeException one that holds none of the application's code
   */
  Object run(Records records, Supplier<Object> body) {
    Run run = new Run((WriteSet<?>) records, body);
    run.run();
    return run.result();
  }

  private final class Run implements RunTimer.Listener {
    private final WriteSet<?> records;
    private final Supplier<Object> body;

    private @Nullable Object returned;
    private @Nullable RuntimeException thrown;

    Run(WriteSet<?> records, Supplier<Object> body) {
      this.records = records;
      this.body = body;
    }

    @SuppressWarnings("ReferenceEquality")
    void run() {
      Thread own = Thread.currentThread();
      records.confine(() -> Thread.currentThread() == own);
      RunTimer timer = threads.timer();
      timer.enter(this);
      try {
        returned = ContextLoader.with(loader, body);
      } catch (Throwable failure) {
        thrown = HandlerException.replacing(failure);
      } finally {
        timer.leave();
      }
    }

    Object result() {
      if (records.isStopped()) {
        throw new HandlerException("the " + handler + " ran for too long and was stopped");
      } else if (thrown != null) {
        throw thrown;
      }
      return Objects.requireNonNull(returned);
    }

    @Override
    public boolean isInTheStore() {
      return records.isInTheStore();
    }

    @Override
    public void onToldToStop(Thread runner) {
      records.markStopped();
      report("The {} hangs on the key {}, and is stopped", runner);
    }

    @Override
    public boolean tryLeaveBehind(Thread runner) {
      if (!records.tryLeaveBehind()) {
        return false;
      }
      report("The {} cannot be stopped on the key {}, and is left behind", runner);
      replaceThread.accept(runner);
      return true;
    }

    private void report(String format, Thread runner) {
      Throwable where = new Throwable("where it was on thread " + runner.getName());
      where.setStackTrace(runner.getStackTrace());
      LOG.error(format, handler, Bar.quoted(records.key()), where);
    }
  }
}
