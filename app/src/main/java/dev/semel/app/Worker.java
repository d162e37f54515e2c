package dev.semel.app;

import dev.semel.api.Application;
import dev.semel.api.Cause;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An application whose handlers run in another process, which holds no state. Only that process
 * knows which handlers there are.
 */
public interface Worker extends Application {
  /** A handler, and what it is to run on. */
  sealed interface Task {
    String handler();
  }

  /** It is carried if it is that of a timer or a message. */
  record OfCommand(String handler, byte[] input, boolean isCarried) implements Task {}

  record OfQuery(String handler, Map<String, String> parameters) implements Task {}

  record OfOutcome(String handler, Outcome outcome) implements Task {}

  /**
   * One run that a worker is asked for.
   *
   * @param records some of the key's records. The worker takes every other to be absent.
   * @param emitted some of the once names that the key has emitted. The worker takes every other to
   *     be free.
   * @param nowMillis 0 while the group's clocks disagree
   * @param origin see {@link RunOrigin}; null for a query
   */
  record Question(
      Task task,
      String key,
      Map<String, byte[]> records,
      List<String> emitted,
      long nowMillis,
      Optional<String> eventId,
      Cause cause,
      @Nullable String origin) {}

  sealed interface Reply {}

  /**
   * How a run has ended. It counts only if each record that it has read is as it saw it.
   *
   * @param asked the once names that it has asked about, which must be as it saw them too
   * @param destinations those that a command can lead to
   * @param decide makes the run's changes and returns its reply, or throws as its handler did
   */
  record Ran(
      List<String> read,
      List<String> asked,
      List<String> destinations,
      Function<Transaction, Object> decide)
      implements Reply {}

  /** The worker is down or too slow. The reason may be shown to a client. */
  record Unavailable(String why) implements Reply {}

  /** What {@link Ran#decide} throws if the worker has no such handler. */
  final class NoHandler extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NoHandler(String detail) {
      super(detail, null, false, false);
    }
  }

  /** A transaction that can have its decisions made by a worker. */
  interface Caller {
    Object runAt(Worker worker, Task task);
  }

  /**
   * Sends a question, or throws if it cannot be put. {@code then} runs once, later, within a time
   * limit and on any thread.
   */
  void ask(Question question, Consumer<Reply> then);

  @Override
  default void register(Registry registry, Settings settings) {}
}
