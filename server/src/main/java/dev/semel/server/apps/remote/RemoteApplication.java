package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.semel.app.GivenOutcome;
import dev.semel.app.OverLimit;
import dev.semel.app.Worker;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.app.json.Verbatim;
import dev.semel.server.apps.outbox.OutcomeReport;
import dev.semel.server.destinations.Secrets;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An application whose worker gets each run as a line of JSON over HTTP. Thread-safe. */
public final class RemoteApplication implements Worker {
  /** One line of a request. Its values have been parsed, so none can spoil another run's line. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Run(
      String app,
      String kind,
      String name,
      String key,
      Object input,
      @Nullable String context,
      @Nullable String eventId,
      @Nullable String cause,
      @Nullable String origin,
      @Nullable Long now,
      Map<String, Verbatim> records,
      @Nullable List<String> emitted,
      @Nullable Joined joined) {}

  record Joined(boolean isWhole, List<Member> outcomes) {}

  record Member(int index, String context, Object outcome) {}

  private final String name;
  private final RemoteSettings.@Nullable Reach reach;
  private final WorkerClient client;
  private final Unavailable unavailable;

  public RemoteApplication(
      RemoteSettings settings, Secrets secrets, List<? extends EventLoop> loops) {
    name = settings.name();
    reach = settings.reach();
    client = new WorkerClient(settings, secrets, loops);
    unavailable = new Unavailable("the worker of " + name + " is down or too slow");
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void ask(Question question, Consumer<Reply> then) {
    Run run =
        switch (question.task()) {
          case OfCommand command -> runOf(question, "command", inputOf(question, command), null);
          case OfQuery(_, var parameters) -> runOf(question, "query", parameters, null);
          case OfOutcome(_, var outcome) ->
              runOf(question, "outcome", OutcomeReport.showing(outcome), outcome.context());
        };
    int inputHash =
        switch (question.task()) {
          case OfCommand command -> Arrays.hashCode(command.input());
          case OfQuery(_, var parameters) -> parameters.hashCode();
          case OfOutcome(_, var outcome) ->
              Objects.hash(outcome.context(), Arrays.hashCode(outcome.body(byte[].class)));
        };
    client.post(
        SlowRuns.Run.of(run.name, run.key, inputHash),
        ValueJson.writePlain(run),
        line -> then.accept(line == null ? unavailable : replyIn(line)));
  }

  private Ran replyIn(byte[] line) {
    return !Arrays.equals(line, WorkerClient.TOO_LARGE)
        ? WorkerAnswer.parse(line).within(reach).asRun()
        : new Ran(
            List.of(),
            List.of(),
            List.of(),
            _ -> {
              throw new OverLimit("its worker's answer is too large");
            });
  }

  /** Only a client can mend its input, so any other may be nested more deeply. */
  private static Verbatim inputOf(Question question, OfCommand command) {
    if (command.isCarried()) {
      return Verbatim.parse(new String(command.input(), UTF_8))
          .orElseThrow(() -> new MalformedInput("a worker's input must be JSON"));
    }
    return question.eventId().isPresent()
        ? ValueJson.readStrictly(command.input(), Verbatim.class)
        : ValueJson.readInput(command.input(), Verbatim.class);
  }

  private Run runOf(Question question, String kind, Object input, @Nullable String context) {
    Map<String, Verbatim> records = new LinkedHashMap<>();
    question.records().forEach((record, value) -> records.put(record, jsonOf(record, value)));
    Long now = question.nowMillis() == 0 ? null : question.nowMillis();
    String handler = question.task().handler();
    return new Run(
        name,
        kind,
        handler,
        question.key(),
        input,
        context,
        question.eventId().orElse(null),
        kind.equals("command") ? question.cause().name().toLowerCase(Locale.ROOT) : null,
        question.origin(),
        now,
        records,
        question.emitted().isEmpty() ? null : question.emitted(),
        joinedIn(question.task()));
  }

  private static @Nullable Joined joinedIn(Task task) {
    return task instanceof OfOutcome(_, GivenOutcome last) && last.with() != null
        ? new Joined(
            last.with().isWhole(),
            last.with().outcomes().stream()
                .map(it -> new Member(it.index(), it.context(), OutcomeReport.showing(it)))
                .toList())
        : null;
  }

  private static Verbatim jsonOf(String record, byte[] value) {
    try {
      return ValueJson.readStrictly(value, Verbatim.class);
    } catch (MalformedInput notJson) {
      throw new IllegalStateException("a worker cannot read " + record + ", which is not JSON");
    }
  }
}
