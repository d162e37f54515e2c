package dev.semel.server.apps;

import dev.semel.api.Records;
import dev.semel.app.WriteSet;
import dev.semel.server.apps.bars.Bar;
import dev.semel.server.apps.bars.Bars;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one handler for the calling event loop. A run that takes too long is stopped, and one that
 * cannot be stopped is barred on every node. Nothing can get a thread out of a monitor or of the
 * JDK's code, so such a run is left behind with its thread, and the loop goes on in a new one.
 */
final class Guard {
  private static final Logger LOG = LoggerFactory.getLogger(Guard.class);

  private final String handler;
  private final ClassLoader loader;
  private final HandlerThreads threads;
  private final Bars bars;
  private final Consumer<Thread> replaceThread;
  private final Quarantine quarantine = new Quarantine(System::nanoTime);

  /** Guards the handler that messages and bars will call {@code handler}. */
  Guard(
      String handler,
      ClassLoader loader,
      HandlerThreads threads,
      Bars bars,
      Consumer<Thread> replaceThread) {
    this.handler = handler;
    this.loader = loader;
    this.threads = threads;
    this.bars = bars;
    this.replaceThread = replaceThread;
  }

  /**
   * Gives what {@code body} returns.
   *
   * @throws RuntimeException one that holds none of the application's code
   */
  Object run(Records records, Supplier<Object> body) {
    String key = records.key();
    if (bars.find(handler, key) != null) {
      throw failure("is barred, since a run could not be stopped; see `semel handlers list`");
    }
    if (quarantine.holds(key)) {
      throw failure("is not run for now, since it hung lately");
    }
    Run run = new Run((WriteSet<?>) records, body);
    run.run();
    return run.result();
  }

  private HandlerException failure(String what) {
    return new HandlerException("the " + handler + " " + what);
  }

  private final class Run implements RunTimer.Listener {
    private final WriteSet<?> records;
    private final String key;
    private final Supplier<Object> body;

    private @Nullable Object returned;
    private @Nullable RuntimeException thrown;

    /** Whether it has been told to stop, which voids whatever it decided. */
    private volatile boolean stopped;

    private volatile @Nullable Bar bar;

    Run(WriteSet<?> records, Supplier<Object> body) {
      this.records = records;
      this.key = records.key();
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
        Bar added = timer.leave() ? bar : null;
        if (added != null) {
          bars.withdraw(added);
        }
      }
    }

    Object result() {
      if (stopped) {
        throw failure("ran for too long and was stopped");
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
      stopped = true;
      quarantine.hung(key);
      report("The {} hangs on the key {}, and is stopped", runner);
    }

    @Override
    public boolean tryLeaveBehind(Thread runner) {
      if (!records.tryLeaveBehind()) {
        return false;
      }
      bar = bars.add(handler, key);
      report("The {} cannot be stopped on the key {}, and is left behind", runner);
      replaceThread.accept(runner);
      return true;
    }

    private void report(String format, Thread runner) {
      Throwable where = new Throwable("where it was on thread " + runner.getName());
      where.setStackTrace(runner.getStackTrace());
      LOG.error(format, handler, Bar.quoted(key), where);
    }
  }
}
