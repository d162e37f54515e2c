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

  /** The exit code of a node that would fail in the same way if it were started again. */
  private static final int REFUSED = 1;

  private Halt() {}

  /**
   * Halts after a failed write or a broken invariant, since carrying on could lose or repeat a
   * command and a crash cannot. Files of a newer release are no fault of the node, so they are
   * reported with no stack trace and another exit code.
   */
  static void because(Throwable cause) {
    int exitCode = FATAL;
    try {
      Throwable reason = cause instanceof UncheckedIOException wrapper ? wrapper.getCause() : cause;
      Logger log = LoggerFactory.getLogger(Halt.class);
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

  /**
   * Writes out the log's queue, for a second at most, and exits. The audit trail has no such queue,
   * and goes on for as long as requests are answered.
   */
  public static void with(int exitCode) {
    try {
      ((LoggerContext) LoggerFactory.getILoggerFactory())
          .getLogger(Logger.ROOT_LOGGER_NAME)
          .detachAndStopAllAppenders();
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
