package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.KeyGroups;
import dev.semel.engine.Engine;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.restore.PlanDraft;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.workload.FakeWorker;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link OnceApp} or a {@link FlowApp} under faults, and restores it up to twice, to the end
 * or to any time. Its clients go on asking for the actions that a restore has dropped. No operator
 * repeats a call.
 */
public final class OnceRun {
  private static final int MOST_POLLS = 1800;

  private final World world;
  private final Prng prng;
  private final History history;
  private final ClusterShape shape;
  private final FakeServices services;
  private final FakeArchive archive;
  private final Mishaps mishaps;
  private final RestoreTool tool;
  private final RacingApp app;
  private final boolean inWorker;
  private final boolean stableNames;
  private Cluster cluster;
  private String historyName = Cluster.FIRST_HISTORY;
  private Releases releases;
  private int commands;

  public OnceRun(World world) {
    this(world, false);
  }

  /** A run of joins and sagas. Their calls wait as slots only where limits are ample. */
  public static OnceRun ofFlows(World world) {
    return new OnceRun(world, true);
  }

  private OnceRun(World world, boolean ofFlows) {
    this.world = world;
    prng = world.prng();
    history = new History(world);
    ClusterShape drawn = ClusterShape.draw(prng);
    shape = ofFlows && prng.chance(0.7) ? drawn.withAmpleLimits() : drawn;
    inWorker = prng.chance(0.3);
    stableNames = prng.nextBoolean();
    Catalogues catalogues = new Catalogues();
    services = new FakeServices(world, history, catalogues);
    archive = new FakeArchive(world, true, RestoreRun.RETENTION);
    mishaps = new Mishaps(world, archive, services);
    tool = new RestoreTool(world, archive, shape);
    app =
        ofFlows
            ? new FlowApp(world, history, catalogues.intents(), shape.providers())
            : new OnceApp(world, history, catalogues.intents(), shape.providers());
    history.add(app);
    cluster = new Cluster(world, history, shape, this::newEngine, services);
    releases = start();
  }

  public void play() {
    load();
    await("an attached archive becomes complete", this::isArchived);
    long firstMillis = tool.nowMillis();
    load();
    await("some action is sent", app::hasSentAny);
    for (int left = prng.between(0, 2); left > 0; left--) {
      restore(
          prng.chance(0.25) ? null : firstMillis + prng.nextLong(tool.nowMillis() - firstMillis));
      load();
    }
    await("a call with a once name closes or becomes unknown", this::isSettled);
    history.runFor(5 * World.SECOND); // A command may still have been on its way.
    if (isSettled() && hasNothingOpen()) {
      app.inspect(this::ask);
    }
    if (!inWorker) {
      app.inspectRecords(this::ask);
    }
    history.runFor(World.SECOND);
  }

  private Releases start() {
    cluster.archiveTo(archive);
    cluster.machines().forEach(Machine::start);
    return new Releases(world, history, cluster, new Losses(), Releases.Manner.CAREFUL, false);
  }

  private void load() {
    for (int polls = prng.between(30, 60); polls > 0; polls--) {
      if (prng.nextBoolean()) {
        mishaps.mayStrike(cluster, true);
      }
      app.load(this::ask);
      poll();
    }
  }

  private void ask(String key, String command, int input) {
    byte[] body = Integer.toString(input).getBytes(UTF_8);
    cluster.askPrimaries(
        KeyGroups.groupOf(key, shape.groups()),
        new GroupRequest.Command(app.name(), key, command, "c" + commands++, body, 0),
        _ -> {});
  }

  private void restore(@Nullable Long atMillis) {
    await("faults end", mishaps::areOver);
    cluster.machines().forEach(Machine::destroy);
    RestoreTool.Restored restored = restore(new RestoreOptions(atMillis, null, Trust.AS_FOUND));
    cluster = restored.cluster();
    historyName = restored.plan().map().cluster();
    releases = start();
  }

  private RestoreTool.Restored restore(RestoreOptions options) {
    RestoreRequest request =
        new RestoreRequest(
            cluster.nodes(),
            true,
            null,
            options.atMillis(),
            options.trust(),
            true,
            RestoreRun.RETENTION.toSeconds(),
            null);
    GapWatch gaps = new GapWatch(archive.direct().history(historyName), shape.groups());
    OldNodes none = new OldNodes(List.of(), shape.groups(), this::poll, gaps);
    return switch (tool.run(
        request, none, map -> new Cluster(world, history, shape, this::newEngine, services, map))) {
      case RestoreTool.Restored restored -> restored;
      case RestoreTool.Refused(String why) ->
          restore(options.after(why, false, archive.hasPruned()));
    };
  }

  private void await(String rule, BooleanSupplier holds) {
    for (int polls = 0; !holds.getAsBoolean(); polls++) {
      if (polls == MOST_POLLS) {
        cluster.machines().forEach(it -> world.trace(() -> it + " " + Cluster.statusOf(it)));
        throw new Violation(rule, "it still waits");
      }
      poll();
    }
  }

  private void poll() {
    if (prng.chance(0.2)) {
      releases.attempt(List.of());
      for (int group = 0; group < shape.groups(); group++) {
        cluster.askPrimaries(group, new GroupRequest.SetTimersPaused(false), _ -> {});
      }
    }
    world.after(100 * World.MILLI, () -> {}); // No node may be running.
    history.runFor(100 * World.MILLI);
  }

  private boolean isArchived() {
    try {
      return PlanDraft.verdictOn(historyName, archive.direct(), FakeArchive.URL, null) == null;
    } catch (IOException unfinished) {
      return false;
    }
  }

  private List<PrimaryReport> reports() {
    return cluster.machines().stream()
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .flatMap(group -> Stream.ofNullable(group.report()))
        .toList();
  }

  private boolean hasNothingOpen() {
    return reports().stream()
        .allMatch(
            report ->
                report.messages().equals(MessageCounts.NONE)
                    && report.destinations().stream().allMatch(it -> it.open() == 0));
  }

  private boolean isSettled() {
    List<PrimaryReport> reports = reports();
    return mishaps.areOver()
        && reports.size() == shape.groups()
        && reports.stream().allMatch(report -> report.pendingOutcomes() == 0)
        && reports.stream()
            .flatMap(report -> report.destinations().stream())
            .allMatch(it -> it.open() == it.unknown());
  }

  private Engine newEngine() {
    return new Engine(
        List.of(inWorker ? new FakeWorker(world, app) : app, new MapAuthority()),
        Map.of(),
        services.configure(shape.destinations()),
        shape.limits().withIdempotencyRetention(RestoreRun.RETENTION).withStableNames(stableNames));
  }
}
