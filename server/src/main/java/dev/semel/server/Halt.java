package dev.semel.server;

import ch.qos.logback.classic.LoggerContext;
import dev.semel.storage.NewerFormat;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process at once, running no shutdown hook. */
public final class Halt {
  /** The exit code of a node whose state can no longer be trusted. */
  public static final int FATAL = 70;

  /** That of a node which would fare no better if it were started again. */
  private static final int REFUSED = 1;

  private Halt() {}

  /**
   * For a failed write or a broken invariant: carrying on could break a promise, and a crash
   * cannot. Files of a newer release are neither, and are reported with no stack trace.
   */
  static void because(Throwable cause) {
    int exitCode = FATAL;
    try {
      Throwable reason = cause instanceof UncheckedIOException wrapper ? wrapper.getCause() : cause;
      Logger log = LoggerFactory.getLogger(Node.class);
      if (reason instanceof NewerFormat newer) {
        exitCode = REFUSED;
        log.error("{}", newer.getMessage());
      } else {
        log.error("halting: {}", String.valueOf(reason), reason);
      }
    } finally {
      with(exitCode);
    }
  }

  /** Runs a task that the node cannot survive the failure of. */
  static void unlessSucceeds(Runnable task) {
    try {
      task.run();
    } catch (Throwable cause) {
      because(cause);
    }
  }

  /** Writes out the log, for a second at most, and exits. */
  public static void with(int exitCode) {
    try {
      ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
