package dev.semel.backup.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Runs work on other threads, and brings its {@link IOException} back unchanged. */
public final class IoTasks {
  /** Work that reads or writes. */
  public interface Task<T> {
    T run() throws IOException;
  }

  /** The same on one of several items. */
  public interface Work<T> {
    void on(T item) throws IOException;
  }

  private IoTasks() {}

  /** Returns once the work on every item has ended, even if some has failed. */
  public static <T> void forEach(Collection<T> items, Work<T> work, Executor executor)
      throws IOException {
    await(
        CompletableFuture.allOf(
            items.stream()
                .map(
                    item ->
                        start(
                            () -> {
                              work.on(item);
                              return item;
                            },
                            executor))
                .toArray(CompletableFuture<?>[]::new)));
  }

  public static <T> CompletableFuture<T> start(Task<T> task, Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  public static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      } else if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }
}
