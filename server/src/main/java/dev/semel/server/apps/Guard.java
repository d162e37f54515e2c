package dev.semel.server.apps;

import dev.semel.server.apps.bars.Bar;
import dev.semel.server.apps.bars.Bars;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one handler on the calling event loop. A run that takes too long is stopped. One that cannot
 * be stopped is first barred on every node, and then ended by halting this one.
 */
final class Guard {
  private static final Logger LOG = LoggerFactory.getLogger(Guard.class);

  /** Thrown when a run was stopped, or was not started because earlier runs hung. */
  static final class Hung extends RuntimeException {
    private static final long serialVersionUID = 1;

    Hung(String message) {
      super(message, null, false, false);
    }
  }

  private final String handler;
  private final Watchdog watchdog;
  private final Bars bars;
  private final Runnable halt;
  private final Quarantine quarantine = new Quarantine(System::nanoTime);

  /** Guards the handler that messages and bars will call {@code handler}. */
  Guard(String handler, Watchdog watchdog, Bars bars, Runnable halt) {
    this.handler = handler;
    this.watchdog = watchdog;
    this.bars = bars;
    this.halt = halt;
  }

  @SuppressWarnings("Finally") // Having been stopped overrides whatever the run returned or threw.
  Object run(String key, Supplier<Object> body) {
    if (bars.find(handler, key) != null) {
      throw new Hung(
          "the "
              + handler
              + " is barred, since a run could not be stopped; see `semel handlers list`");
    }
    if (quarantine.holds(key)) {
      throw new Hung("the " + handler + " is not run for now, since it hung lately");
    }
    Run run = new Run(key);
    RunTimer timer = watchdog.enter(run);
    try {
      return body.get();
    } finally {
      if (timer.leave()) {
        throw run.stopped();
      }
    }
  }

  private final class Run implements RunTimer.Listener {
    private final String key;

    /** Set under the timer's lock, which the runner takes before it reads this. */
    private @Nullable Bar bar;

    Run(String key) {
      this.key = key;
    }

    @Override
    public void onStage(RunTimer.Stage stage, Thread runner) {
      switch (stage) {
        case RUNNING -> {}
        case TOLD_TO_STOP -> {
          quarantine.hung(key);
          report("The {} hangs on the key {}, and is stopped", runner);
        }
        case STUCK -> bar = bars.add(handler, key);
        case GIVEN_UP -> {
          report("halting: the {} cannot be stopped on the key {}", runner);
          halt.run();
        }
      }
    }

    Hung stopped() {
      if (bar != null) {
        bars.withdraw(bar);
      }
      return new Hung("the " + handler + " ran for too long and was stopped");
    }

    private void report(String format, Thread runner) {
      Throwable where = new Throwable("where it was on thread " + runner.getName());
      where.setStackTrace(runner.getStackTrace());
      LOG.error(format, handler, Bar.quoted(key), where);
    }
  }
}
