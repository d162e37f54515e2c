package dev.semel.simulator.restore;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.backup.store.BadArchive;
import dev.semel.engine.Engine;
import dev.semel.engine.restore.Finding;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.server.restore.StoreBuilder;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.restore.Order.State;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeNetwork;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes orders under faults, and restores the cluster up to three times: to the archive's end or to
 * an earlier time, with the old cluster destroyed or still running, and now and then as a drill.
 */
public final class RestoreRun {
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final long POLL_NANOS = 250 * World.MILLI;
  private static final int POLLS_TO_SETTLE = 720;

  /** What an operator adds to {@code semel restore}. */
  record Options(@Nullable Long atMillis, @Nullable String history, Trust trust) {
    static final Options NONE = new Options(null, null, Trust.AS_FOUND);
  }

  private final World world;
  private final Prng prng;
  private final ClusterShape shape;
  private final History history;
  private final Catalogues catalogues = new Catalogues();
  private final FakeServices services;
  private final FakeArchive archive;
  private final AcrossHistories checker = new AcrossHistories();
  private final List<Order> orders = new ArrayList<>();
  private final boolean messages;

  /** Gives what the nodes run for the errands' application. */
  private final UnaryOperator<Application> hosting;

  private final Errands errands;
  private final long startMillis;
  private int takeOvers;
  private Cluster cluster;
  private Users users;

  /** The users of a cluster that has survived its take-over, who still send it orders. */
  private @Nullable Users stragglers;

  /** Otherwise the orders' paths differ in each history, and the cluster file says so. */
  private final boolean stableNames;

  /** Whether clients retry the commands that an incomplete archive may have lost. */
  private final boolean retries;

  /** Whether {@link Disasters} drives it. */
  private final boolean disasters;

  private final List<String> histories = new ArrayList<>();
  private final List<Long> callMillis = new ArrayList<>();
  private final Map<Integer, Long> firstSentMillis = new HashMap<>();

  /** Whether the archive has lost its end, and no restore has been told so yet. */
  private boolean hidesLoss;

  private boolean hasLostEnd;
  private long earliestCutMillis = Long.MAX_VALUE;

  private boolean exact = true;
  private boolean complete = true;

  /**
   * With {@code messages}, the load is of {@link Errands} in place of orders, and the network has
   * faults too.
   */
  public RestoreRun(World world, boolean messages, UnaryOperator<Application> hosting) {
    this(world, messages, false, hosting);
  }

  private RestoreRun(
      World world, boolean messages, boolean disasters, UnaryOperator<Application> hosting) {
    this.disasters = disasters;
    this.hosting = hosting;
    this.messages = messages;
    this.world = world;
    prng = world.prng();
    shape =
        Stream.generate(() -> ClusterShape.draw(prng))
            .filter(it -> !messages || it.groups() > 1)
            .findFirst()
            .orElseThrow();
    stableNames = shape.limits().window() % 2 == 0;
    retries = disasters || shape.limits().window() % 3 != 0;
    history = new History(world);
    history.add(checker);
    errands = new Errands(world, history, catalogues, shape.groups(), this::newCall);
    services = new FakeServices(world, history, catalogues);
    archive = new FakeArchive(world, disasters || prng.chance(0.8), RETENTION);
    cluster = new Cluster(world, history, shape, this::newEngine, services);
    cluster.archiveTo(archive);
    checker.setArchiving(archive.effectsWait());
    users = newUsers();
    startMillis = nowMillis();
    callMillis.add(startMillis);
    history.add(
        event -> {
          if (event instanceof Event.Sent(ObservedCall call)) {
            callMillis.add(nowMillis());
            firstSentMillis.putIfAbsent(call.intent(), nowMillis());
          }
        });
  }

  static RestoreRun ofDisasters(World world) {
    return new RestoreRun(world, false, true, app -> app);
  }

  private Users newUsers() {
    Users.Past past =
        hidesLoss
            ? Users.Past.HIDDEN_LOSS
            : exact
                ? Users.Past.EXACT
                : complete && takeOvers == 1 ? Users.Past.ONE_REWIND : Users.Past.DOUBTFUL;
    return new Users(world, history, cluster, services.ledger(), orders, past, retries);
  }

  void start() {
    cluster.machines().forEach(Machine::start);
  }

  /** A time just before or after some call left, when effects are emitted and answered. */
  long anyEventMillis() {
    return Math.min(nowMillis(), prng.pick(callMillis) + prng.between(-100, 100));
  }

  @Nullable String anyHistory() {
    return histories.isEmpty() ? null : prng.pick(histories);
  }

  public void play() {
    start();
    for (int left = prng.between(1, 3); left > 0; left--) {
      load(prng.between(8, 40));
      if (prng.chance(0.2)) {
        drill();
      }
      if (archive.effectsWait() && orders.size() % 4 == 0) {
        putArchiveBack();
      }
      takeOver(
          new Options(
              prng.chance(0.5) ? null : prng.nextLong(startMillis, nowMillis()),
              null,
              Trust.AS_FOUND));
    }
    load(prng.between(0, 20));
    settle();
  }

  void settle() {
    for (int poll = 0; unfinished().findAny().isPresent(); poll++) {
      if (poll == POLLS_TO_SETTLE) {
        cluster.machines().forEach(it -> world.trace(() -> it + " " + Cluster.statusOf(it)));
        throw new Violation(
            "a restored cluster settles", "orders " + unfinished().map(it -> it.number).toList());
      }
      poll();
    }
    checker.compare(orders);
    for (Order order : orders) {
      long calledMillis =
          firstSentMillis.getOrDefault(order.calls.getFirst().number(), Long.MAX_VALUE);
      if (order.state == State.DROPPED && !order.mayBeLost && calledMillis < earliestCutMillis) {
        throw new Violation(
            "an archived command before every cut is kept", "order " + order.number);
      }
    }
    if (messages) {
      awaitErrands();
    }
  }

  /**
   * The keys are read at different moments, so only readings that never come to fit prove a fault.
   */
  private void awaitErrands() {
    int polls = 0;
    for (List<String> left = errands.outstanding(users);
        !left.isEmpty();
        left = errands.outstanding(users)) {
      poll();
      if (++polls == POLLS_TO_SETTLE) {
        throw new Violation("each message runs, and its sender hears the answer", left.toString());
      }
    }
  }

  private Stream<Order> unfinished() {
    return orders.stream().filter(it -> it.state == State.SENDING || it.state == State.READING);
  }

  void load(int polls) {
    for (int poll = 0; poll < polls; poll++) {
      addOrders();
      if (prng.chance(0.15)) {
        world.after(prng.millis(100, 3_000), beginFault());
      }
      if (messages && prng.chance(0.3)) {
        world.after(prng.millis(100, 3_000), beginFaultBetweenGroups());
      }
      poll();
    }
  }

  private void addOrders() {
    for (int count = prng.between(0, 4); count > 0; count--) {
      if (messages) {
        errands.add();
        break;
      }
      orders.add(
          new Order(
              orders.size(), Stream.generate(this::newCall).limit(prng.between(1, 3)).toList()));
      orders.getLast().isNamed = disasters && prng.chance(0.3);
    }
  }

  /** The running cluster is the only witness, so no other fault strikes until it has had time. */
  private void putArchiveBack() {
    pollFor(10_000);
    Runnable putBack = archive.snapshot();
    for (int left = prng.between(1, 8); left > 0; left--) {
      addOrders();
      poll();
    }
    world.trace(() -> "FAULT the archive's storage is put back");
    putBack.run();
    addOrders();
    pollFor(10_000);
    if (restore(false, Options.NONE, new History(world), services, _ -> {}) == null) {
      throw new Violation("a running cluster mends its archive", "the restore is refused");
    }
  }

  /** Does nothing, and returns false, if the archive cannot be restored yet. */
  boolean loseClusterAndArchivesEnd() {
    if (restore(false, Options.NONE, new History(world), services, _ -> {}) == null) {
      return false;
    }
    Runnable putBack = archive.snapshot();
    checker.setArchiving(false);
    load(prng.between(2, 10));
    world.trace(() -> "FAULT the cluster is lost, and the archive's storage is put back");
    cluster.machines().forEach(Machine::destroy);
    putBack.run();
    checker.onArchivePutBack();
    orders.forEach(order -> order.mayBeLost = true);
    hidesLoss = true;
    hasLostEnd = true;
    return true;
  }

  void takeOverAsIncomplete() {
    hidesLoss = false;
    if (!takeOver(new Options(null, null, Trust.INCOMPLETE))) {
      throw new Violation("an incomplete archive can be restored", "the restore is refused");
    }
  }

  private void pollFor(long millis) {
    for (long until = world.now() + millis * World.MILLI; world.now() < until; ) {
      poll();
    }
  }

  private EmittedEffect newCall() {
    return catalogues
        .intents()
        .add(
            number -> new EmittedEffect(number, orders.size(), prng.pick(shape.providers()), true));
  }

  /** Returns what ends the fault. */
  private Runnable beginFault() {
    Machine machine = prng.pick(cluster.machines());
    if (prng.chance(0.3)) {
      machine.cutPower();
      return machine::start;
    } else if (prng.chance(0.3)) {
      return archive.suffer(
          prng.oneOf(FakeArchive.Trouble.values()), node -> node <= machine.node());
    }
    CallFault fault =
        prng.oneOf(CallFault.REFUSED_CONNECTION, CallFault.LOST_REPLY, CallFault.LOST_REQUEST);
    ServiceTrouble trouble =
        new ServiceTrouble(
            prng.pick(shape.providers()), ServiceTrouble.ANY_NODE, fault, prng.oneOf(0.3, 1.0));
    services.begin(trouble);
    return () -> services.end(trouble);
  }

  /** Returns what ends the fault. */
  private Runnable beginFaultBetweenGroups() {
    Machine machine = prng.pick(cluster.machines());
    if (prng.chance(0.2)) {
      machine.setWallError(prng.between(-100, 100));
      return () -> {};
    }
    FakeNetwork.Route route =
        prng.nextBoolean()
            ? (_, _, channel) -> channel >= 0
            : (from, to, _) -> from == machine.node() || to == machine.node();
    return cluster
        .network()
        .add(
            new FakeNetwork.Hazard(
                route,
                prng.oneOf(FakeNetwork.Harm.values()),
                prng.oneOf(0.1, 0.5, 1.0),
                prng.millis(5, 2000)));
  }

  private void poll() {
    if (messages) {
      errands.poll(users);
    }
    users.pollOrders();
    if (stragglers != null) {
      stragglers.pollOrders();
    }
    if (prng.chance(0.3)) {
      users.operate();
      if (hasLostEnd && !hidesLoss) {
        users.clearAlarmsOfALoss();
      }
    }
    // An uneven length lets a cluster be lost at any stage of its latest orders.
    for (long until = world.now() + prng.nextLong(2 * POLL_NANOS); world.now() < until; ) {
      world.step();
      history.throwIfViolated();
    }
  }

  private void drill() {
    History own = new History(world);
    own.add(
        event -> {
          if (event instanceof Event.Sent || event instanceof Event.Admitted) {
            throw new Violation("a drill calls nobody", event.toString());
          }
        });
    Cluster drill =
        restore(false, Options.NONE, own, new FakeServices(world, own, catalogues), _ -> {});
    if (drill != null) {
      world.reached(Rare.DRILL_RUN);
      drill.machines().forEach(Machine::start);
      Users testers =
          new Users(world, own, drill, services.ledger(), List.of(), Users.Past.DOUBTFUL, false);
      for (int poll = 0; poll < 12; poll++) {
        testers.operate();
        load(1);
        own.throwIfViolated();
      }
      drill.machines().forEach(Machine::destroy);
    }
  }

  /** Returns false if the restore is refused. */
  boolean takeOver(Options options) {
    // An operator tries the restore out first, and so learns if the archive lacks that time.
    if (restore(false, options, new History(world), services, _ -> {}) == null) {
      return false;
    }
    boolean survives = archive.effectsWait() && !disasters && prng.nextBoolean();
    if (!survives) {
      cluster.machines().forEach(Machine::destroy);
    }
    users.supersede();
    takeOvers++;
    checker.onRestore();
    stragglers = survives ? users : null;
    if (options.history() != null || options.atMillis() != null) {
      long millis = options.history() != null ? 0 : requireNonNull(options.atMillis());
      earliestCutMillis = Math.min(earliestCutMillis, millis);
    }
    cluster = requireNonNull(restore(true, options, history, services, checker::onFinding));
    cluster.archiveTo(archive);
    start();
    exact &= options.equals(Options.NONE);
    errands.onRestored(complete);
    orders.forEach(order -> order.mayBeLost |= !archive.effectsWait());
    users = newUsers();
    world.reached(survives ? Rare.RUNNING_CLUSTER_TAKEN_OVER : Rare.DESTROYED_CLUSTER_RESTORED);
    return true;
  }

  /**
   * Does what {@code semel restore} does on each machine. A drill gives null if that is refused.
   */
  private @Nullable Cluster restore(
      boolean takeOver,
      Options options,
      History events,
      FakeServices called,
      Consumer<Finding> findings) {
    RestoreRequest request =
        new RestoreRequest(
            cluster.nodes(),
            takeOver,
            options.history(),
            options.atMillis(),
            options.trust(),
            archive.effectsWait(),
            RETENTION.toSeconds(),
            null);
    Planner planner =
        new Planner(
            archive.direct(), "simulated", archive.direct().vault(), request, (_, _) -> List.of());
    Cluster next = null;
    try {
      for (int node = 1; node <= shape.nodes(); node++) {
        RestorePlan plan = planner.planFor(node, node == 1, nowMillis(), prng);
        next =
            next != null
                ? next
                : new Cluster(world, events, shape, this::newEngine, called, plan.map());
        FakeProcess process = new FakeProcess(world, cause -> history.fail(Violation.of(cause)));
        try (StateStore store =
            next.machine(node).data().store().open(process, shape.store(), (_, _, _, _) -> {})) {
          new StoreBuilder(
                  archive.direct(), plan, node, store, Runnable::run, Runnable::run, findings)
              .build();
        } finally {
          process.end();
        }
        planner.claim(plan, node, new byte[0]);
        if (takeOver && node == 1) {
          histories.add(plan.parent());
          world.trace(
              () ->
                  "RESTORE as " + plan.map().cluster() + " with " + options + ": " + plan.groups());
        }
        if (takeOver && plan.whyIncomplete() != null) {
          if (archive.effectsWait() && !hasLostEnd) {
            checker.checkCompleteness(plan);
          }
          exact = false;
          complete = false;
        }
      }
      return next;
    } catch (BadArchive | IllegalArgumentException refusal) {
      world.trace(() -> "the restore is refused: " + refusal);
      if (takeOver) {
        throw Violation.of(refusal);
      }
      return null;
    } catch (IOException | DamagedDisk failure) {
      throw Violation.of(failure);
    }
  }

  private Engine newEngine() {
    return new Engine(
        List.of(
            new OrderApp(
                catalogues, orders, checker::onFailureHeard, history, stableNames ? 0 : takeOvers),
            hosting.apply(errands.app),
            new MapAuthority()),
        Map.of(),
        services.configure(shape.destinations()),
        shape.limits().withIdempotencyRetention(RETENTION).withStableNames(stableNames));
  }

  private long nowMillis() {
    return cluster.machine(1).wallMillis();
  }
}
