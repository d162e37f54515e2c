package dev.semel.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.Release;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.api.RouteRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Checks a running cluster's nodes, groups and open calls, by routes that level 11 has. */
public final class ClusterChecks {
  /** Reads one route of the operator's API. */
  public interface Reader {
    JsonNode get(String target) throws IOException;
  }

  static final int PAGE = 1000;

  private static final Pattern GENERATED_KEY =
      Pattern.compile("[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  /** A call in another state has its answer. */
  private static final Set<String> UNANSWERED =
      Set.of("waiting", "in-flight", "backing-off", "in-doubt", "unknown");

  private final ClusterStatus status;
  private final Reader reader;
  private final UpgradeReport report;
  private long keysLikeGenerated;

  public ClusterChecks(ClusterStatus status, Reader reader, UpgradeReport report) {
    this.status = status;
    this.reader = reader;
    this.report = report;
  }

  public void run() {
    new TreeMap<>(status.unreachable())
        .forEach(
            (node, why) ->
                report
                    .unchecked()
                    .add(
                        "the version of node %d, which gave no answer (%s); start or remove it"
                            .formatted(node, why)));
    new TreeMap<>(status.answers()).values().forEach(this::checkNode);

    Set<Integer> unled = new TreeSet<>();
    status.groups().forEach(it -> unled.add(it.group()));
    for (PrimaryReport primary : status.primaries()) {
      unled.remove(primary.group());
      for (DestinationReport destination : primary.destinations()) {
        if (destination.kind() == DestinationKind.IDEMPOTENCY_KEY && destination.open() > 0) {
          checkCalls(primary.group(), destination.name());
        }
      }
    }
    if (!unled.isEmpty()) {
      report
          .unchecked()
          .add(
              "the open calls and the archive's state of groups %s, which have no primary; see `semel status`"
                  .formatted(unled));
    }
    if (keysLikeGenerated > 0) {
      report
          .beyondReach()
          .add(
              "whether a handler chose a key that looks generated: %d open calls have a UUID of version 4. If yours chose such keys, let their calls end first, or they become unknown"
                  .formatted(keysLikeGenerated));
    }
  }

  private void checkNode(NodeStatus node) {
    if (node.runsOlderBuild()) {
      report
          .mend()
          .add(
              "node %d runs a build below feature level %d, which cannot share a cluster with Semel %s; roll to level %2$d first, or stop all nodes for this upgrade"
                  .formatted(node.node(), FeatureLevel.LOWEST_WRITTEN, Release.VERSION));
    } else if (node.condition().featureLevel() == 0) {
      report.unchecked().add("the version of node %d, which is starting".formatted(node.node()));
    }
    int forked = node.archive().groups().getOrDefault(ArchiveStatus.State.FORKED, 0);
    if (forked > 0) {
      report
          .mend()
          .add(
              "node %d leads %d forked groups, and this build lets no forked group serve; end that state first, as `semel backup status` says"
                  .formatted(node.node(), forked));
    }
  }

  private void checkCalls(int group, String destination) {
    String first =
        "/v1/groups/%d/effects?limit=%d&destination=%s"
            .formatted(group, PAGE, RouteRequest.encode(destination));
    try {
      List<JsonNode> page = pageAt(first);
      while (!page.isEmpty()) {
        page.forEach(this::checkListed);
        String last = RouteRequest.encode(page.getLast().path("id").asText());
        page = page.size() < PAGE ? List.of() : pageAt(first + "&after=" + last);
      }
    } catch (IOException | IllegalArgumentException e) {
      report
          .unchecked()
          .add(
              "the open calls of group %d to %s: %s".formatted(group, destination, e.getMessage()));
    }
  }

  private List<JsonNode> pageAt(String target) throws IOException {
    return reader.get(target).path("effects").valueStream().toList();
  }

  /** The lists of earlier releases make such a key up for a call that is on disk only. */
  private void checkListed(JsonNode call) {
    String id = call.path("id").asText();
    try {
      (hasKeyOfItsId(call) ? pageAt("/v1/effects/" + RouteRequest.encode(id)) : List.of(call))
          .forEach(this::checkCall);
    } catch (IOException | IllegalArgumentException e) {
      report.unchecked().add("the key of the call %s: %s".formatted(id, e.getMessage()));
    }
  }

  /** Before keys were UUIDs, they were the effect's ID, perhaps with a nonce. */
  private static boolean hasKeyOfItsId(JsonNode call) {
    return call.path("idempotencyKey")
        .asText()
        .matches(Pattern.quote(call.path("id").asText()) + "(-[0-9a-f]{16})?");
  }

  private void checkCall(JsonNode call) {
    String id = call.path("id").asText();
    String key = call.path("idempotencyKey").asText();
    if (!UNANSWERED.contains(call.path("state").asText()) || hasKeyOfItsId(call)) {
      return;
    } else if (GENERATED_KEY.matcher(key).matches()) {
      keysLikeGenerated++;
    } else {
      report
          .mend()
          .add(
              "the open call %s to %s has the chosen key %s, so after the upgrade it would be unknown and could not be repeated; let it end first, or settle it as `semel effects show` says"
                  .formatted(id, call.path("destination").asText(), key));
    }
  }
}
