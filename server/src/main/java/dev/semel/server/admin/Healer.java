package dev.semel.server.admin;

import dev.semel.format.FeatureLevel;
import dev.semel.host.Host;
import dev.semel.host.port.Loop;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.Hearing;
import dev.semel.host.status.HostStatus;
import dev.semel.http.HttpResponse;
import dev.semel.server.api.Access;
import dev.semel.server.api.Router;
import dev.semel.server.api.SharedResponse;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.HealingPlan;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the map when a node stays dead, and when it is back. Only the primary of the map's group
 * acts. It asks every node for its {@link LivenessReport}, and proposes what the {@link
 * HealingPlan} says. It keeps no state, so the next primary goes on where this one stopped.
 */
public final class Healer {
  private static final Logger LOG = LoggerFactory.getLogger(Healer.class);
  private static final String PATH = AdminRoutes.MAP + "/liveness";

  /** A survey changes one node at most, so this also bounds the pace. */
  private static final int SURVEYS_IN_HEAL_AFTER = 5;

  private static final int QUESTIONS_AT_ONCE = 32;

  private final int self;
  private final @Nullable String zone;
  private final long healAfterMillis;
  private final MapKeeper maps;
  private final Supplier<@Nullable Host> hosts;
  private final OperatorClient client;
  private final Loop loop;

  /** The client must be the healer's own, since it hangs up after each survey. */
  public Healer(
      int self,
      @Nullable String zone,
      long healAfterMillis,
      MapKeeper maps,
      Supplier<@Nullable Host> hosts,
      OperatorClient client,
      Loop loop) {
    this.self = self;
    this.zone = zone;
    this.healAfterMillis = healAfterMillis;
    this.maps = maps;
    this.hosts = hosts;
    this.client = client;
    this.loop = loop;
  }

  /** The store is asked for its size on {@code background}. */
  public void addTo(Router router, Executor background) {
    router.add(
        "GET",
        PATH,
        Access.MONITOR,
        new SharedResponse(background, () -> HttpResponse.json(200, StatusJson.write(liveness()))));
  }

  public void start() {
    if (healAfterMillis != LivenessReport.NEVER) {
      loop.schedule(
          TimeUnit.MILLISECONDS.toNanos(healAfterMillis) / SURVEYS_IN_HEAL_AFTER, this::survey);
    }
  }

  public LivenessReport liveness() {
    ClusterMap map = maps.map();
    Host host = hosts.get();
    if (map == null || host == null) {
      return new LivenessReport(
          map == null ? "" : map.cluster(),
          self,
          new Hearing(0, Map.of(), FeatureLevel.HIGHEST),
          healAfterMillis,
          0,
          0,
          0,
          0,
          zone,
          Map.of());
    }
    HostStatus status = host.status();
    long rebuilding = status.groups().stream().filter(it -> isRebuilding(it, map)).count();
    return new LivenessReport(
        map.cluster(),
        self,
        host.hearing(),
        healAfterMillis,
        map.dead().size(),
        (int) rebuilding,
        status.storeBytes() / Math.max(1, status.groups().size()),
        status.nodeHealth().disk().forCommands(),
        zone,
        host.groupBytes());
  }

  private static boolean isRebuilding(GroupStatus group, ClusterMap map) {
    return group.learner() >= 0
        && group.members().stream().anyMatch(it -> map.dead().contains(it.node()));
  }

  private void survey() {
    ClusterMap map = maps.map();
    Host host = hosts.get();
    if (map != null && host != null && host.primary(MapAuthority.groupIn(map)) == self) {
      new Survey(map).proceed();
    } else {
      start();
    }
  }

  private final class Survey {
    private final ClusterMap map;
    private final Queue<NodeEntry> unasked;
    private final List<LivenessReport> answers = new ArrayList<>();
    private int open;

    Survey(ClusterMap map) {
      this.map = map;
      unasked = new ArrayDeque<>(map.nodes().stream().filter(it -> it.id() != self).toList());
    }

    void proceed() {
      for (; open < QUESTIONS_AT_ONCE && !unasked.isEmpty(); open++) {
        var _ =
            client
                .ask(unasked.remove(), "GET", PATH, new byte[0])
                .thenApply(json -> Optional.of(StatusJson.read(json, LivenessReport.class)))
                .exceptionally(_ -> Optional.empty())
                .thenAccept(answer -> loop.execute(() -> onAnswer(answer)));
      }
      if (open == 0) {
        client.closeConnections();
        answers.add(liveness());
        try {
          // If the map has changed meanwhile, the authority refuses this version.
          new HealingPlan(map, answers)
              .next()
              .ifPresent(next -> maps.propose("healing", next, _ -> {}));
        } catch (RuntimeException bug) {
          // A plan changes nothing, and would halt each next primary in the same way.
          LOG.error("healing waits, because its plan has failed", bug);
        }
        start();
      }
    }

    private void onAnswer(Optional<LivenessReport> answer) {
      answer.ifPresent(answers::add);
      open--;
      proceed();
    }
  }
}
