package dev.semel.cli.backup;

import dev.semel.backup.layout.Shortfall;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the status of the old cluster's nodes, with the credentials of a cluster file. */
public record SurvivingNodes(ClusterFile file) implements Planner.Survivors {
  @Override
  public List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      List<CompletableFuture<Stream<Shortfall>>> answers = new ArrayList<>();
      addresses.forEach(
          (id, text) -> {
            Address http = Address.parse(text);
            answers.add(
                admin
                    .client()
                    .status(new NodeEntry(id, http, http, "", NodeEntry.State.ACTIVE))
                    .thenApply(status -> evidence(history, status))
                    .exceptionally(_ -> Stream.of()));
          });
      return answers.stream().flatMap(CompletableFuture::join).toList();
    }
  }

  private static Stream<Shortfall> evidence(String history, NodeStatus status) {
    ArchiveStatus archive = status.archive();
    String says = "node " + status.node() + " of the old cluster says that ";
    if (!history.equals(status.cluster())) {
      return Stream.of();
    } else if (Stream.of(State.DETACHED, State.UNGATED, State.ATTACHING)
        .anyMatch(archive.groups()::containsKey)) {
      return Stream.of(new Shortfall(says + "its effects do not wait for it", List.of()));
    }
    return archive.archivedOps().isEmpty()
        ? Stream.of()
        : Stream.of(new Shortfall(says + "it has archived more", archive.archivedOps()));
  }
}
