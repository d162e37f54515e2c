package dev.semel.host.archive;

import dev.semel.host.port.Loop;
import dev.semel.storage.CorruptStore;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs work that waits for the archive on a worker, and brings its result to the control loop. */
record ArchiveTasks(Executor workers, Loop loop) {
  interface Work<T> {
    T run() throws IOException;
  }

  <T> void run(Work<T> work, Consumer<T> then, Consumer<Exception> otherwise) {
    workers.execute(
        () -> {
          try {
            T result = work.run();
            loop.execute(() -> then.accept(result));
          } catch (CorruptStore ownDisk) {
            throw ownDisk;
          } catch (IOException | RuntimeException failure) {
            loop.execute(() -> otherwise.accept(failure));
          }
        });
  }

  /** The message of a file system's exception is often only a path, so its type is kept. */
  static String reason(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains(" ") ? message : failure.toString();
  }
}
