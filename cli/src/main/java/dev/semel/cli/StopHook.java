package dev.semel.cli;

import dev.semel.server.Halt;
import java.util.function.IntSupplier;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's process with 0 on SIGTERM or Ctrl-C. Otherwise the exit code would be the signal's,
 * which service managers take for a failure. An application's {@code System.exit} runs the same
 * hook, and is a failure.
 */
final class StopHook {
  /** A node that has yet to start has nothing to hand over, and survives a crash at any point. */
  private static volatile Runnable beforeExit = () -> {};

  private StopHook() {}

  /** Runs a node's command, which returns or throws only if the node could not start. */
  static int around(IntSupplier command) {
    Thread hook = new Thread(StopHook::stop, "stop");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      return command.getAsInt();
    } finally {
      Runtime.getRuntime().removeShutdownHook(hook);
    }
  }

  static void beforeExit(Runnable task) {
    beforeExit = task;
  }

  private static void stop() {
    boolean signalled = isSignalled();
    if (!signalled) {
      LoggerFactory.getLogger(StopHook.class).error("stopping: an application called System.exit");
    }
    beforeExit.run();
    Halt.with(signalled ? 0 : Halt.FATAL);
  }

  /** The JVM handles a signal on a thread that is named after it, and that waits for the hooks. */
  private static boolean isSignalled() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().matches("SIG[A-Z]+ handler"));
  }
}
