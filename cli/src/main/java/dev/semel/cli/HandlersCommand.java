package dev.semel.cli;

import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.apps.bars.Bar;
import dev.semel.server.apps.bars.BarClient;
import dev.semel.server.apps.bars.BarList;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
  void list() throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      show(exchange(admin, admin.clusterStatus().map(), BarList.EMPTY));
    }
  }

  @Command(
      name = "lift",
      description = {
        "Lets barred handlers run again. A node that is down hears of it when it starts.",
        "Mend the cause first: a run that sticks again halts another node."
      })
  void lift(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "A bar, as `list` shows it.")
          List<String> ids)
      throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      ClusterMap map = admin.clusterStatus().map();
      BarList known = exchange(admin, map, BarList.EMPTY);
      Bar.Lift lift = new Bar.Lift(System.currentTimeMillis(), true);
      List<Bar> lifted = ids.stream().map(id -> find(known, id).lifted(lift)).toList();
      BarList after = exchange(admin, map, new BarList(lifted));
      output.progress("Lifted " + String.join(", ", ids) + ".");
      show(after);
    }
  }

  /** Gives the bars to every node, and merges what they answer. One answer is enough. */
  private BarList exchange(ClusterAdmin admin, ClusterMap map, BarList given) throws IOException {
    BarClient client = new BarClient(admin.client(), map.cluster());
    Map<NodeEntry, CompletableFuture<BarList>> calls = new LinkedHashMap<>();
    map.nodes().forEach(node -> calls.put(node, client.exchange(node, given)));
    List<BarList> answers = new ArrayList<>();
    calls.forEach(
        (node, call) -> {
          try {
            answers.add(call.join());
          } catch (CompletionException e) {
            output.progress("Node " + node.id() + " gave no answer: " + OperatorClient.reason(e));
          }
        });
    return answers.stream()
        .reduce(BarList::merge)
        .orElseThrow(() -> new IOException("no node answered"));
  }

  private static Bar find(BarList known, String id) {
    return known.bars().stream()
        .filter(bar -> bar.id().equals(id))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no bar " + Columns.plain(id) + "; see `semel handlers list`"));
  }

  private void show(BarList list) {
    output.result(new BarList(list.inForce()), describe(list));
  }

  private static String describe(BarList list) {
    if (list.inForce().isEmpty()) {
      return "No handler is barred.";
    }
    Columns table = new Columns("ID", "HANDLER", "KEY", "NODE", "SINCE");
    for (Bar bar : list.inForce()) {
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
