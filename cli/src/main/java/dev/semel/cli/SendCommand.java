package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.cli.terminal.TextOrFile;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description = {
      "Runs a command on each of some keys, or on each key in a listed state, at a set rate.",
      "It is safe to run again with the same --id: a key that has had it only repeats its answer.",
      "Exits with 0 if every key ran it, 3 if some refused it or were purged since, and 1 if some have no answer."
    })
final class SendCommand implements Callable<Integer> {
  private static final int SOME_REFUSED = 3;
  private static final int MOST_OPEN = 256;
  private static final long NANOS_A_SECOND = 1_000_000_000;

  /** After so many failures in a row, the cause is most likely not the keys'. */
  private static final int MOST_FAILURES = 10;

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Parameters(index = "0", paramLabel = "APP", description = "The application.")
  private String app = "";

  @Parameters(index = "1", paramLabel = "COMMAND", description = "Its command.")
  private String command = "";

  @Parameters(
      index = "2..*",
      paramLabel = "KEY",
      description = "A key, or @FILE for a file with one a line.")
  private List<String> given = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable StateOptions state;

  @Option(
      names = "--id",
      required = true,
      description = "The idempotency key on every key, such as an incident's name.")
  private String id = "";

  @Option(
      names = "--input",
      paramLabel = "JSON",
      converter = TextOrFile.class,
      description = "The command's input, or @FILE.")
  private String input = "{}";

  @Option(names = "--per-second", paramLabel = "N", description = "Start at most so many a second.")
  private double perSecond = 20;

  /**
   * What became of the keys.
   *
   * @param refused the reason, by key
   * @param purged the keys that have answered this ID before, and whose answers are erased
   * @param failed why each key has no answer
   * @param unsent how many were left out after too many failures
   */
  private record Result(
      int ran,
      Map<String, String> refused,
      List<String> purged,
      Map<String, String> failed,
      int unsent) {}

  private record Sent(String key, CompletableFuture<Answer> answer) {}

  private final Map<String, String> refused = new LinkedHashMap<>();
  private final Map<String, String> failed = new LinkedHashMap<>();
  private final List<String> purged = new ArrayList<>();
  private int ran;
  private int failuresInARow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (given.isEmpty() == (state == null)) {
      throw new IllegalArgumentException("give either keys or --state");
    } else if (!(perSecond >= 0.001)) {
      throw new IllegalArgumentException("--per-second must be at least 0.001");
    }
    ClusterFile file = config.read();
    byte[] body = input.getBytes(UTF_8);
    // Every key is read before any is sent, since the command may change the list.
    List<Call> calls =
        keys(file).stream()
            .distinct()
            .map(key -> Call.command(app, key, command, id, body))
            .toList();
    output.progress("Running %s on %d keys.".formatted(Columns.plain(command), calls.size()));
    try (SemelClient client = clientOf(file)) {
      sendAll(client, calls);
    }
    int unsent = calls.size() - ran - refused.size() - purged.size() - failed.size();
    Result result = new Result(ran, refused, purged, failed, unsent);
    output.result(result, describe(result));
    return !failed.isEmpty() ? 1 : ran == calls.size() ? 0 : SOME_REFUSED;
  }

  private List<String> keys(ClusterFile file) throws IOException {
    if (state != null) {
      try (GroupRequests cluster = new GroupRequests(file)) {
        return state.list(cluster, app, Integer.MAX_VALUE).stream()
            .map(it -> it.path("key").asText())
            .toList();
      }
    }
    List<String> keys = new ArrayList<>();
    for (String it : given) {
      keys.addAll(
          it.startsWith("@")
              ? KeyLines.read(TextFile.read(Path.of(it.substring(1))))
              : List.of(it));
    }
    return keys;
  }

  private void sendAll(SemelClient client, List<Call> calls) throws InterruptedException {
    Queue<Sent> open = new ArrayDeque<>();
    long gapNanos = (long) (NANOS_A_SECOND / perSecond);
    long dueNanos = System.nanoTime();
    for (Call call : calls) {
      // Keys go singly until one has run, so that a wrong input or right costs little.
      while (!open.isEmpty()
          && (open.size() >= MOST_OPEN || ran == 0 || open.element().answer.isDone())) {
        take(open.remove());
      }
      if (failuresInARow >= MOST_FAILURES) {
        break;
      }
      Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      // Only a sleep's own lateness is made up for, so no burst follows a stall.
      dueNanos = Math.max(dueNanos, System.nanoTime() - NANOS_A_SECOND / 500) + gapNanos;
      open.add(new Sent(call.key(), client.send(call)));
    }
    open.forEach(this::take);
  }

  private void take(Sent sent) {
    try {
      String refusal = sent.answer.join().refusal();
      if (refusal == null) {
        ran++;
      } else {
        refused.put(sent.key, refusal);
      }
    } catch (CompletionException e) {
      // These two are as final as a refusal, and every later run gets them again.
      switch (e.getCause() instanceof SemelException it ? it.code() : "") {
        case "purged" -> purged.add(sent.key);
        case "key-reused" -> refused.put(sent.key, OperatorClient.reason(e));
        default -> {
          boolean maybe = e.getCause() instanceof SemelException it && it.maybeApplied();
          failed.put(sent.key, OperatorClient.reason(e) + (maybe ? "; it may have run" : ""));
        }
      }
    }
    failuresInARow = failed.containsKey(sent.key) ? failuresInARow + 1 : 0;
  }

  private static String describe(Result result) {
    Columns table = new Columns("KEY", "RESULT", "WHY");
    result.refused.forEach((key, why) -> table.add(key, "refused", why));
    result.purged.forEach(key -> table.add(key, "purged", "its earlier answer is erased"));
    result.failed.forEach((key, why) -> table.add(key, "failed", why));
    return (table
            + "%d ran it, %d refused, %d failed and %d were not sent.%s%s"
                .formatted(
                    result.ran,
                    result.refused.size(),
                    result.failed.size(),
                    result.unsent,
                    result.purged.isEmpty()
                        ? ""
                        : " %d had answered before they were purged."
                            .formatted(result.purged.size()),
                    result.failed.isEmpty() ? "" : " Run it again with the same --id."))
        .strip();
  }

  private static SemelClient clientOf(ClusterFile file) throws IOException {
    Credentials credentials = file.credentials();
    SemelClient.Builder builder =
        SemelClient.builder(
            file.nodes().stream().map(node -> OperatorClient.origin(node, credentials)).toList());
    if (credentials != null) {
      builder.tls(credentials.clientTls()).token(credentials.tokenOfUser());
    }
    return builder.build();
  }
}
