package dev.semel.server.admin;

import dev.semel.host.Host;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.server.api.Access;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.vsr.recovery.RestorePoint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The route by which an operator lets groups go on although they may have lost commits. */
public final class RecoveryRoutes {
  static final String RECOVER = "/v1/cluster/recover";

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryRoutes.class);

  /**
   * The new view number is made from the decision's time, and views never decrease. A time far in
   * the future could therefore never be undone.
   */
  static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofMinutes(10);

  /**
   * An operator's decision. A repeat changes nothing.
   *
   * @param logs for each of the groups, the log to go on from
   * @param keep the node whose log ends a stop for a lost commit; absent to go on from copies
   * @param atMillis when it was taken, since 1970
   */
  record Decision(
      @Nullable List<@Nullable Integer> groups,
      @Nullable Map<Integer, RestorePoint> logs,
      @Nullable Integer keep,
      @Nullable Long atMillis) {}

  private final Supplier<@Nullable Host> hosts;
  private final Supplier<@Nullable ClusterMap> maps;
  private final LongSupplier wallMillis;

  public RecoveryRoutes(
      Supplier<@Nullable Host> hosts,
      Supplier<@Nullable ClusterMap> maps,
      LongSupplier wallMillis) {
    this.hosts = hosts;
    this.maps = maps;
    this.wallMillis = wallMillis;
  }

  public void addTo(Router router) {
    router.add("POST", RECOVER, Access.OPERATOR, this::recover);
  }

  private void recover(RouteRequest request, Responder out) {
    Decision decision = RouteRequest.parsed(() -> StatusJson.read(request.body(), Decision.class));
    Host host = hosts.get();
    ClusterMap map = maps.get();
    if (host == null || map == null) {
      throw Problem.NOT_READY.raise("this node has not opened its data yet; try again");
    }
    List<Integer> groups = checkedGroups(decision.groups(), map);
    long atMillis = checkedTime(decision.atMillis());
    Integer keep = decision.keep();
    if (keep != null && map.node(keep).isEmpty()) {
      throw Problem.MALFORMED.raise("keep names node " + keep + ", which is not in the cluster");
    }
    Map<Integer, RestorePoint> logs = checkedLogs(decision.logs(), groups);
    if (keep == null) {
      LOG.warn("an operator lets groups {} go on from copied data folders", groups);
      logs.forEach((group, log) -> host.acceptCopy(group, log, atMillis));
    } else {
      LOG.warn("an operator keeps the log of node {} in groups {}", keep, groups);
      logs.forEach((group, log) -> host.resolveDivergence(group, keep, log, atMillis));
    }
    out.respond(HttpResponse.text(204, ""));
  }

  private static List<Integer> checkedGroups(
      @Nullable List<@Nullable Integer> groups, ClusterMap map) {
    if (groups == null || groups.isEmpty()) {
      throw Problem.MALFORMED.raise("groups must list at least one group");
    }
    return groups.stream()
        .map(group -> RouteRequest.number("each group", String.valueOf(group), 0, map.groups() - 1))
        .toList();
  }

  private static Map<Integer, RestorePoint> checkedLogs(
      @Nullable Map<Integer, RestorePoint> logs, List<Integer> groups) {
    if (logs == null || !logs.keySet().equals(Set.copyOf(groups)) || logs.containsValue(null)) {
      throw Problem.MALFORMED.raise(
          "logs must name the log to go on from in each group; use this release's `semel recover`");
    }
    return logs;
  }

  private long checkedTime(@Nullable Long atMillis) {
    long now = wallMillis.getAsLong();
    long most = MAX_CLOCK_DIFFERENCE.toMillis();
    if (atMillis == null || atMillis < now - most || atMillis > now + most) {
      throw Problem.MALFORMED.raise(
          "the decision's time must be within %s minutes of this node's clock, which shows %s"
              .formatted(MAX_CLOCK_DIFFERENCE.toMinutes(), Instant.ofEpochMilli(now)));
    }
    return atMillis;
  }
}
