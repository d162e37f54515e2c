package dev.semel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.GroupRequests.Round;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.primary.report.BarReport;
import dev.semel.primary.request.GroupReply.BarList;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "handlers",
    description = "Shows and lifts the bars on handlers whose runs could not be stopped.")
final class HandlersCommand {
  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Command(name = "list", description = "Lists the bars in force.")
  int list() throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      return show(askForBars(primaries));
    }
  }

  @Command(
      name = "lift",
      description = {
        "Lets barred handlers run again.",
        "Mend the cause first: each run that sticks keeps a thread until its node restarts."
      })
  int lift(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "A bar, as `list` shows it.")
          List<String> ids)
      throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      Round<Integer> known = askForBars(primaries);
      Map<String, Integer> groups = new TreeMap<>();
      for (String id : ids) {
        groups.put(id, groupOf(id, known));
      }
      // Another operator may have lifted one since it was listed.
      Round<String> lifts =
          primaries
              .askEach(
                  groups.keySet(),
                  id -> Request.post("/v1/groups/" + groups.get(id) + "/bars/" + id + "/lift"))
              .withoutAbsent();
      if (!lifts.failures().isEmpty()) {
        throw new IOException("not every bar was lifted" + lifts.describeFailures("for"));
      }
      output.progress("Lifted " + String.join(", ", ids) + ".");
      show(askForBars(primaries));
      return 0;
    }
  }

  private static Round<Integer> askForBars(GroupRequests primaries) {
    return primaries.askEach(
        primaries.groups(List.of()), group -> Request.get("/v1/groups/" + group + "/bars"));
  }

  private static List<BarReport> barsIn(JsonNode answer) {
    return StatusJson.read(StatusJson.write(answer), BarList.class).bars();
  }

  private static int groupOf(String id, Round<Integer> known) throws IOException {
    for (var answer : known.answers().entrySet()) {
      if (barsIn(answer.getValue()).stream().anyMatch(bar -> bar.id().equals(id))) {
        return answer.getKey();
      }
    }
    String absent = "there is no bar " + Columns.plain(id);
    if (known.failures().isEmpty()) {
      throw new IllegalArgumentException(absent + "; see `semel handlers list`");
    }
    throw new IOException(
        absent + " in the groups that answered" + known.describeFailures("in groups"));
  }

  private int show(Round<Integer> round) {
    List<BarReport> bars =
        round.answers().values().stream()
            .flatMap(answer -> barsIn(answer).stream())
            .sorted(Comparator.comparingLong(BarReport::atMillis))
            .toList();
    if (!round.failures().isEmpty()) {
      output.progress("Some bars may be missing." + round.describeFailures("in groups"));
    }
    output.result(new BarList(bars), describe(bars));
    return round.exitCode();
  }

  private static String describe(List<BarReport> bars) {
    if (bars.isEmpty()) {
      return "No handler is barred.";
    }
    Columns table = new Columns("ID", "HANDLER", "KEY", "NODE", "SINCE");
    for (BarReport bar : bars) {
      table.add(
          bar.id(),
          bar.handler(),
          bar.key(),
          bar.node(),
          Instant.ofEpochMilli(bar.atMillis()).truncatedTo(ChronoUnit.SECONDS));
    }
    return "These runs could not be stopped. Each one's stack is in its node's log.\n"
        + table
        + "\nMend the cause, then run `semel handlers lift ID`.";
  }
}
