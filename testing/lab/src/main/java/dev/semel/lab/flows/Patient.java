package dev.semel.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Requests that block their thread, and outlast an outage. */
final class Patient {
  private static final int AT_ONCE = 256;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Work for one of many things. */
  interface Task<T, R> {
    R on(T thing) throws InterruptedException;
  }

  private Patient() {}

  /** Sends a call until the application answers or refuses it, and throws if it does neither. */
  static Answer ask(SemelClient client, Call call) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return client.send(call).get();
      } catch (ExecutionException notYet) {
        if (notYet.getCause() instanceof SemelException failure
            && Set.of(400, 401, 403, 404, 413, 422, 500).contains(failure.status())) {
          throw failure;
        } else if (System.nanoTime() - deadline > 0) {
          throw new IllegalStateException("no answer in " + PATIENCE + " to " + call, notYet);
        }
        Thread.sleep(200);
      }
    }
  }

  static String read(SemelClient client, Call call) throws InterruptedException {
    return new String(ask(client, call).body(), UTF_8);
  }

  /** Does the task for each thing, many at once, and gives the results in order. */
  static <T, R> List<R> each(Stream<T> things, Task<T, R> task) {
    return things
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE,
                thing -> {
                  try {
                    return task.on(thing);
                  } catch (InterruptedException e) {
                    throw new IllegalStateException("the run was interrupted", e);
                  }
                }))
        .toList();
  }
}
