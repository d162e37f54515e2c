package dev.semel.simulator;

import dev.semel.api.Application;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.read.HistoryReader;
import dev.semel.engine.Engine;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.apps.outbox.OutboxApplication;
import dev.semel.simulator.check.AcknowledgementsKept;
import dev.semel.simulator.check.AnsweredOnce;
import dev.semel.simulator.check.ArchiveRestores;
import dev.semel.simulator.check.ArchivedFirst;
import dev.semel.simulator.check.BarsHold;
import dev.semel.simulator.check.CallRate;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.check.DueByMostClocks;
import dev.semel.simulator.check.Durability;
import dev.semel.simulator.check.EventsTaken;
import dev.semel.simulator.check.ExactlyOnce;
import dev.semel.simulator.check.Expiry;
import dev.semel.simulator.check.FeatureLevels;
import dev.semel.simulator.check.Idempotency;
import dev.semel.simulator.check.ImportedLogs;
import dev.semel.simulator.check.KeyUses;
import dev.semel.simulator.check.Linearizability;
import dev.semel.simulator.check.LogBeforeStore;
import dev.semel.simulator.check.NoFalseLoss;
import dev.semel.simulator.check.NothingInvented;
import dev.semel.simulator.check.NothingSentAgain;
import dev.semel.simulator.check.OldViewsRejected;
import dev.semel.simulator.check.OneJar;
import dev.semel.simulator.check.OneMap;
import dev.semel.simulator.check.OperatorInformed;
import dev.semel.simulator.check.OperatorWaits;
import dev.semel.simulator.check.OutcomesOnce;
import dev.semel.simulator.check.PromptRefusal;
import dev.semel.simulator.check.Rejoining;
import dev.semel.simulator.check.RestartHolds;
import dev.semel.simulator.check.RestoreNoticed;
import dev.semel.simulator.check.StartsInTime;
import dev.semel.simulator.check.StoredState;
import dev.semel.simulator.check.TimersFire;
import dev.semel.simulator.check.TrueCounts;
import dev.semel.simulator.check.TrueFeed;
import dev.semel.simulator.check.TrueOutcomes;
import dev.semel.simulator.check.TrueVerdicts;
import dev.semel.simulator.check.TrueWithdrawals;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.FakeHttp;
import dev.semel.simulator.cluster.JarOperator;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.fault.Nemesis;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.History;
import dev.semel.simulator.pacing.PacingRun;
import dev.semel.simulator.purge.PurgeRun;
import dev.semel.simulator.restore.Disasters;
import dev.semel.simulator.restore.OnceRun;
import dev.semel.simulator.restore.RestoreRun;
import dev.semel.simulator.restore.Standby;
import dev.semel.simulator.scale.HealingRun;
import dev.semel.simulator.scale.IdleRun;
import dev.semel.simulator.scale.RegionsRun;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.workload.ArchiveFaults;
import dev.semel.simulator.workload.ChainApp;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.workload.FakeClient;
import dev.semel.simulator.workload.FakeOperator;
import dev.semel.simulator.workload.FakeWorker;
import dev.semel.simulator.workload.FeedReader;
import dev.semel.simulator.workload.JavaClient;
import dev.semel.simulator.workload.StatusWatcher;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed's run: load under faults, then, once they have healed, everything must finish. */
public final class Simulation {
  private static final long TIMEOUT_NANOS = 90 * World.SECOND;
  private static final long POLL_NANOS = 100 * World.MILLI;

  /** Far more steps than a correct run takes. A run that reaches this has a node in a busy loop. */
  private static final long MAX_STEPS = 5_000_000;

  /** Only a destination that is kept busy has the lease or the round that a slot needs. */
  private static final int BUSY_TIMES = 12;

  private final World world;
  private final History history;
  private final List<Counters> counters = new ArrayList<>();
  private final Cluster cluster;
  private final CommittedLogs logs;
  private final Clients clients;
  private final FakeOperator operator;
  private final StatusWatcher watcher;
  private final JarOperator deployer;
  private final Nemesis nemesis;

  private Simulation(World world, ClusterShape shape, boolean archives, boolean atWorker) {
    this.world = world;

    world.trace(shape::toString);
    Catalogues catalogues = new Catalogues();
    history = new History(world);
    FakeServices services = new FakeServices(world, history, catalogues);
    Function<List<Destination>, List<Application>> builtIn =
        declared ->
            atWorker
                ? List.of(
                    new MapAuthority(),
                    new FakeWorker(
                        world, new ChainApp(world, history, catalogues, declared, OneJar.NO_JAR)))
                : List.of(new MapAuthority());
    cluster =
        new Cluster(world, history, shape, () -> newEngine(services, shape, builtIn), services);
    logs = new CommittedLogs(world, history, catalogues, cluster.founders());
    FakeClient client =
        new FakeClient(world, history, catalogues, cluster.machines(), shape.groups());
    cluster.loadJarsWith(
        (engine, jar) ->
            atWorker
                ? new OutboxApplication()
                : new ChainApp(world, history, catalogues, engine.destinations(), jar.name()));
    deployer = new JarOperator(cluster);
    cluster.recordWith(client::recording);
    cluster.http().setBreakChance(world.prng().oneOf(0.0, 0.0, 0.01, 0.1));
    List<URI> urls = cluster.machines().stream().map(it -> FakeHttp.urlOf(it.node())).toList();
    JavaClient javaClient =
        new JavaClient(world, history, catalogues, urls, cluster.http().outsideLoop());
    clients = new Clients(world, catalogues, client, javaClient);
    operator = new FakeOperator(world, history, client, services.ledger());
    watcher = new StatusWatcher(world, history, client, this::primaries);
    nemesis = new Nemesis(world, history, cluster, logs, services, clients);

    DueByMostClocks clocks = new DueByMostClocks(cluster);
    LongPredicate hasPassed = wallMillis -> clocks.hadShown(wallMillis, world.now());
    List.of(
            logs,
            new StoredState(logs),
            new FeatureLevels(world, cluster, logs),
            new LogBeforeStore(world, cluster),
            new AcknowledgementsKept(world, logs),
            new Durability(),
            new ImportedLogs(world, cluster, logs),
            new Linearizability(),
            new PromptRefusal(world),
            new ExactlyOnce(shape.groupSize(), hasPassed),
            new NothingSentAgain(),
            new OldViewsRejected(world, logs),
            new NothingInvented(),
            new RestartHolds(cluster),
            new EventsTaken(),
            new Idempotency(world, shape.limits().idempotencyRetention().toNanos()),
            new Rejoining(cluster, logs),
            new OutcomesOnce(world),
            new TrueOutcomes(world),
            new KeyUses(),
            new TrueWithdrawals(world, hasPassed),
            new OperatorInformed(),
            new OperatorWaits(world, FakeServices.TIMEOUT.toNanos()),
            new RestoreNoticed(),
            new Expiry(world),
            new AnsweredOnce(world),
            new BarsHold(world),
            new TimersFire(world, cluster.founders().getFirst().size(), atWorker),
            clocks,
            new StartsInTime(shape.groupSize(), world::now),
            new TrueVerdicts(world),
            new OneJar(world, logs),
            new OneMap(cluster))
        .forEach(history::add);
    shape.destinations().forEach(each -> history.add(CallRate.declared(world, shape, each)));
    if (world.prng().nextBoolean()) {
      history.add(new TrueFeed(world, logs));
      world.after(POLL_NANOS, new FeedReader(world, client)::start);
    }
    if (archives) {
      addArchive(client);
    }
  }

  private void addArchive(FakeClient client) {
    Prng prng = world.prng();
    FakeArchive archive =
        new FakeArchive(world, prng.chance(0.85), Duration.ofSeconds(prng.oneOf(1, 4, 3600)))
            .withListingsThatMayLag();
    ArchivedHistory archived = cluster.archiveTo(archive);
    history.add(new ArchiveRestores(world, logs, archived));
    history.add(new Standby(world, archive, cluster, () -> Cluster.FIRST_HISTORY));
    history.add(new NoFalseLoss(world, archived));
    if (archive.effectsWait()) {
      history.add(new ArchivedFirst(logs, group -> new HistoryReader(archived).end(group)));
    }
    new ArchiveFaults(world, archive, client, nemesis::hasStopped).start();
  }

  /**
   * Runs a seed. Every fourth has {@link Disasters} or a {@link RestoreRun} of messages as well,
   * and every sixteenth a {@link PacingRun}, and as many a {@link PurgeRun}, half of which are run
   * again with a {@link Standby}. Every eighth has a {@link OnceRun}, as many have groups that
   * grow, and as many a busy run with ample limits. Another sixteenth has one of the runs of the
   * package {@code scale}, and another a run of joins and sagas. Three in 32 also have a run whose
   * handlers are in a {@link FakeWorker}. The trace, if there is one, gets a line for each thing
   * that happens.
   */
  public static Verdict run(long seed, @Nullable PrintWriter trace) {
    World world = new World(seed, trace);
    World restores = new World(seed, trace);
    Violation violation = null;
    try {
      new Simulation(world, ClusterShape.draw(world.prng()), seed % 3 == 0, false).play();
      if (seed % 8 == 7) {
        World ample = new World(seed, trace);
        ClusterShape shape = ClusterShape.draw(ample.prng()).withAmpleLimits();
        new Simulation(ample, shape, seed % 3 == 0, false).play(BUSY_TIMES);
        world.absorb(ample.digest());
        world.coverage().addAll(ample.coverage());
      }
      if (seed % 16 == 6) {
        World remote = new World(seed, trace);
        new Simulation(remote, ClusterShape.draw(remote.prng()), seed % 3 == 0, true).play();
        world.absorb(remote.digest());
      } else if (seed % 16 == 10) {
        World purges = new World(seed, trace);
        new PurgeRun(purges).play();
        world.absorb(purges.digest());
        if (seed % 32 == 10) {
          World followed = new World(seed, trace);
          new PurgeRun(followed).withStandby().play();
          world.coverage().addAll(followed.coverage());
        }
      } else if (seed % 32 == 14) {
        RestoreRun.ofMessages(restores, app -> new FakeWorker(restores, app)).play();
        world.absorb(restores.digest());
      }
      if (seed % 4 == 1) {
        if (seed % 8 == 5) {
          RestoreRun.ofMessages(restores, app -> app).play();
        } else {
          new Disasters(restores).play();
        }
        world.absorb(restores.digest());
        world.coverage().addAll(restores.coverage());
      }
      if (seed % 8 == 3) {
        World growing = new World(seed, trace);
        new Simulation(
                growing, ClusterShape.draw(growing.prng()).foundedSmall(), seed % 3 == 0, false)
            .playAndGrow();
        world.absorb(growing.digest());
        world.coverage().add(Rare.MEMBER_ADDED, growing.coverage().count(Rare.MEMBER_ADDED));
      }
      if (seed % 8 == 4) {
        World once = new World(seed, trace);
        new OnceRun(once).play();
        world.absorb(once.digest());
      }
      if (seed % 16 == 0) {
        World flows = new World(seed, trace);
        OnceRun.ofFlows(flows).play();
        world.absorb(flows.digest());
      }
      if (seed % 16 == 2) {
        World pacing = new World(seed, trace);
        new PacingRun(pacing).play();
        world.absorb(pacing.digest());
      }
      if (seed % 16 == 6) {
        World scale = new World(seed, trace);
        switch (Math.floorMod(seed / 16, 3)) {
          case 0 -> new IdleRun(scale).play();
          case 1 -> new HealingRun(scale).play();
          default -> new RegionsRun(scale).play();
        }
        world.absorb(scale.digest());
      }
    } catch (Violation | RuntimeException thrown) {
      violation = Violation.of(thrown);
    }
    return new Verdict(
        seed, violation, world.steps(), world.now(), world.digest(), world.coverage());
  }

  /** The operator gives each group five members while faults strike, if enough nodes are left. */
  private void playAndGrow() {
    world.after(
        world.prng().millis(500, 3_000),
        () -> {
          List<Integer> living =
              cluster.machines().stream()
                  .filter(it -> !it.isDestroyed())
                  .map(Machine::node)
                  .toList();
          if (living.size() >= 5) {
            cluster.assign(
                cluster.assignment().groups().stream()
                    .map(
                        group ->
                            Stream.concat(group.stream(), world.prng().shuffled(living).stream())
                                .distinct()
                                .limit(5)
                                .toList())
                    .toList(),
                cluster.assignment().draining());
          }
        });
    play();
  }

  private void play() {
    play(1);
  }

  private void play(int timesTheUsualRate) {
    cluster.machines().forEach(Machine::start);
    clients.start((double) world.prng().scaled(10, 100) * timesTheUsualRate);
    operator.start();
    watcher.start();
    deployer.start();
    nemesis.start();
    await("faults stop", () -> unless(nemesis.hasStopped(), "they go on"));
    deployer.stop();
    clients.finish();
    await("P7 an old disk is given up", () -> unless(nemesis.hasHealed(), "it is still in use"));

    world.trace(() -> "HEALED");
    operator.stopInterfering();
    watcher.stopInterfering();
    awaitService("progress once faults stop", history::unfinished);

    if (world.prng().nextBoolean()) {
      Set<Integer> gone = nemesis.beginPermanentFaults();
      DueByMostClocks clocks = new DueByMostClocks(cluster);
      operator.onNodesGone(
          (group, deadline) ->
              clocks.isUndecidable(
                  deadline, world.now(), logs.of(group).getLast().members(), gone));
      clients.finish();
      awaitService("progress with a connected majority", List::of);
    }
    count(Rare.ANSWER_LOGGED_BEFORE_ITS_HANDLER, Counters.Event.ANSWER_LOGGED);
    count(Rare.SLOT_CLOSED, Counters.Event.SLOT_CLOSED);
    count(Rare.SLOT_PROMOTED, Counters.Event.SLOT_PROMOTED);
    count(Rare.EFFECT_SPILLED, Counters.Event.EFFECT_SPILLED);
    count(Rare.EFFECT_RECOVERED_FROM_RECEIVER, Counters.Event.EFFECT_RECOVERED);
  }

  private List<PrimaryReport> primaries() {
    return cluster.machines().stream()
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .flatMap(group -> Stream.ofNullable(group.report()))
        .toList();
  }

  private Engine newEngine(
      FakeServices services,
      ClusterShape shape,
      Function<List<Destination>, List<Application>> builtIn) {
    List<Destination> destinations = services.configure(shape.destinations());
    Engine engine = new Engine(builtIn.apply(destinations), Map.of(), destinations, shape.limits());
    counters.add(engine.counters());
    return engine;
  }

  private void count(Rare branch, Counters.Event event) {
    counters.forEach(each -> world.coverage().add(branch, each.get(event)));
  }

  /** Waits until clients have their last answers, no effect is open, and nothing else is left. */
  private void awaitService(String rule, Supplier<List<String>> alsoOutstanding) {
    long sinceNanos = world.now();
    await(
        rule,
        () -> {
          List<String> all = new ArrayList<>(alsoOutstanding.get());
          all.addAll(unless(clients.isFinished(), "a last command or read has not succeeded"));
          all.addAll(operator.openSince(sinceNanos));
          return all;
        });
  }

  private static List<String> unless(boolean done, String outstanding) {
    return done ? List.of() : List.of(outstanding);
  }

  /**
   * Steps until nothing is outstanding. A violation ends the run at the step in which it is found.
   */
  private void await(String rule, Supplier<List<String>> outstanding) {
    long deadlineNanos = world.now() + TIMEOUT_NANOS;
    for (List<String> left = outstanding.get(); !left.isEmpty(); left = outstanding.get()) {
      if (world.now() > deadlineNanos) {
        cluster.machines().forEach(m -> world.trace(() -> m + " " + Cluster.statusOf(m)));
        throw new Violation(rule, String.join("; ", left));
      }
      TrueCounts.check(primaries());
      for (long untilNanos = world.now() + POLL_NANOS; world.now() < untilNanos; ) {
        world.step();
        history.throwIfViolated();
        if (world.steps() > MAX_STEPS) {
          throw new Violation("no node spins", String.join("; ", left));
        }
      }
    }
  }
}
