package dev.semel.cli;

import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.Inspection;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description = {
      "Shows what a stopped node's data folder holds, and changes nothing.",
      "Exits with 1 if its map, its log or its store's manifest is damaged."
    })
final class InspectCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(paramLabel = "DIR", description = "The data folder.")
  private Path data;

  @Override
  public Integer call() throws IOException {
    if (Files.isDirectory(data.resolve("node-1"))) {
      throw new BadSetting(
          data + " holds several nodes; name one, such as " + data.resolve("node-1"));
    }
    try (DataFolder folder = DataFolder.openExisting(data)) {
      Inspection found = Inspection.of(folder);
      output.result(found, describe(found).stripTrailing());
      return found.damage().isEmpty() ? 0 : 1;
    }
  }

  private static String describe(Inspection found) {
    StringBuilder text = new StringBuilder();
    if (found.node() != null) {
      text.append("Node %d, disk identity %s\n".formatted(found.node(), found.disk()));
    }
    ClusterMap map = found.map();
    text.append(
        map == null
            ? "No cluster map\n"
            : "Cluster %s, map version %d, with %d nodes and %d groups\n"
                .formatted(map.cluster(), map.version(), map.nodes().size(), map.groups()));
    if (found.copy()) {
      text.append("These files are copies: a node that starts on them has no vote at first\n");
    }
    found.setAside().forEach(path -> text.append("Set aside: ").append(path).append('\n'));
    found.damage().forEach(what -> text.append("Damaged: ").append(what).append('\n'));
    Columns table = new Columns("GROUP", "VIEW", "CHECKPOINT", "COMMIT", "OP", "MEMBERS");
    for (Inspection.Replica it : found.replicas()) {
      table.add(it.group(), it.view(), it.checkpoint(), it.commit(), it.op(), it.members());
    }
    return text.append(table).toString();
  }
}
