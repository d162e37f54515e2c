package dev.semel.server.apps;

import dev.semel.api.Records;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one handler so that, whatever it does, the calling event loop soon gets its thread back. */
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
  private final @Nullable Executor helpers;
  private final Quarantine quarantine = new Quarantine(System::nanoTime);

  /**
   * Guards the handler that messages will call {@code handler}.
   *
   * @param helpers threads for code that may ignore the order to stop, so that the loop can abandon
   *     such a run; null to run on the caller's thread
   */
  Guard(String handler, Watchdog watchdog, @Nullable Executor helpers) {
    this.handler = handler;
    this.watchdog = watchdog;
    this.helpers = helpers;
  }

  /** {@code type} is what the body may do with the records: read them, or change them too. */
  <T extends Records> Object run(Class<T> type, T records, Function<T, Object> body) {
    String key = records.key();
    if (quarantine.bars(key)) {
      throw new Hung("the " + handler + " is not run for now, since it hung lately");
    }
    if (helpers == null) {
      return timed(key, () -> body.apply(records), () -> {});
    }
    try (Loan loan = new Loan(records)) {
      return onHelper(helpers, key, () -> body.apply(type.cast(loan)));
    }
  }

  private Object onHelper(Executor threads, String key, Supplier<Object> body) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            result.complete(timed(key, body, () -> result.completeExceptionally(stopped())));
          } catch (Throwable thrown) {
            result.completeExceptionally(thrown);
          }
        });
    try {
      return result.join();
    } catch (CompletionException wrapped) {
      // The engine must see a refusal, or its own request for a fresh run, as it was thrown.
      switch (wrapped.getCause()) {
        case RuntimeException thrown -> throw thrown;
        case Error thrown -> throw thrown;
        case null, default -> throw wrapped;
      }
    }
  }

  @SuppressWarnings("Finally") // Having been stopped overrides whatever the run returned or threw.
  private Object timed(String key, Supplier<Object> body, Runnable onOverrun) {
    Watchdog.Slot slot =
        watchdog.enter(
            where -> {
              quarantine.hung(key);
              LOG.error("The {} hangs on the key {}, and is stopped", handler, oneLine(key), where);
              onOverrun.run();
            });
    try {
      return body.get();
    } finally {
      if (slot.leave()) {
        quarantine.stopped();
        throw stopped();
      }
    }
  }

  private Hung stopped() {
    return new Hung("the " + handler + " ran for too long and was stopped");
  }

  private static String oneLine(String text) {
    return '"' + text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\"]", "?") + '"';
  }
}
