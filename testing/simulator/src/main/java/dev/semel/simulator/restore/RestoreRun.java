package dev.semel.simulator.restore;

import dev.semel.api.Application;
import dev.semel.engine.Engine;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.restore.PlanDraft;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.restore.Order.State;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes orders under faults, in one cluster after another. It knows what the world has done to the
 * archive, and fails a restore that refuses, doubts, drops or holds more than that calls for.
 */
public final class RestoreRun {
  static final Duration RETENTION = Duration.ofHours(1);
  private static final long POLL_NANOS = 250 * World.MILLI;
  private static final int MOST_POLLS = 720;
  private static final String SETTLES = "a restored cluster settles";

  /** What becomes of the old nodes that still run when a take-over begins. */
  enum OldCluster {
    DESTROYED,
    /** They are asked, drained and shut out. */
    REACHED,
    /** They go on serving until they see the seal. */
    OUT_OF_REACH
  }

  final FakeArchive archive;
  final Losses losses = new Losses();
  final CallTimes times;
  private final Forks forks;

  private final World world;
  private final Prng prng;
  private final ClusterShape shape;
  private final History history;
  private final Catalogues catalogues = new Catalogues();
  private final FakeServices services;
  private final Mishaps mishaps;
  private final RestoreTool tool;
  private final Standby standby;
  private final AcrossHistories checker = new AcrossHistories(losses);
  private final List<Order> orders = new ArrayList<>();
  private final boolean messages;

  /** Gives what the nodes run for the errands' application. */
  private final UnaryOperator<Application> hosting;

  private final Errands errands;
  private Cluster cluster;
  private Users users;
  private Releases releases;

  /** The users of a cluster that has survived its take-over, who still send it orders. */
  private @Nullable Users stragglers;

  /** Otherwise the orders' paths differ in each history, and the cluster file says so. */
  private final boolean stableNames;

  /** Whether clients retry the commands that an incomplete archive may have lost. */
  private final boolean retries;

  private final List<RestorePlan> plans = new ArrayList<>();

  /** The cluster file's {@code detached} line. */
  @Nullable String detachedLine;

  /** Whether the world has given no restore so far a reason to doubt the archive. */
  private boolean isIntact = true;

  /** Whether all of those also went to its end. */
  private boolean isExact = true;

  /**
   * A run whose load is of {@link Errands} in place of orders, and whose network has faults too.
   */
  public static RestoreRun ofMessages(World world, UnaryOperator<Application> hosting) {
    return new RestoreRun(
        world,
        true,
        hosting,
        new FakeArchive(world, world.prng().chance(0.8), RETENTION).withListingsThatMayLag());
  }

  static RestoreRun ofOrders(World world, FakeArchive archive) {
    return new RestoreRun(world, false, app -> app, archive);
  }

  private RestoreRun(
      World world, boolean messages, UnaryOperator<Application> hosting, FakeArchive archive) {
    this.hosting = hosting;
    this.messages = messages;
    this.world = world;
    this.archive = archive;
    prng = world.prng();
    shape =
        Stream.generate(() -> ClusterShape.draw(prng))
            // Half of the long runs have three nodes, which take far fewer steps.
            .filter(it -> messages ? it.groups() > 1 : it.nodes() == 3 || prng.chance(0.1))
            .findFirst()
            .orElseThrow();
    stableNames = prng.nextBoolean();
    retries = prng.chance(0.8);
    history = new History(world);
    forks = new Forks(history, shape.groups());
    history.add(losses);
    history.add(checker);
    errands = new Errands(world, history, catalogues, shape.groups(), this::newCall);
    services = new FakeServices(world, history, catalogues);
    mishaps = new Mishaps(world, archive, services);
    tool = new RestoreTool(world, archive, shape);
    cluster = new Cluster(world, history, shape, this::newEngine, services);
    cluster.archiveTo(archive);
    history.add(forks);
    standby = new Standby(world, archive, cluster, () -> histories().getLast());
    history.add(standby);
    history.add(
        new BorrowedParts(world, archive.direct(), () -> histories().getLast(), shape.groups()));
    if (!archive.effectsWait()) {
      losses.openGate();
    }
    users = newUsers();
    releases = new Releases(world, history, cluster, losses, Releases.Manner.CAREFUL, true);
    times = new CallTimes(prng, tool::nowMillis);
    history.add(times);
  }

  /** Restores up to three times, to the end or to any time, and now and then as a drill. */
  public void play() {
    start();
    load(prng.between(8, 40));
    awaitArchive();
    for (int left = prng.between(1, 3); left > 0; left--) {
      if (prng.chance(0.2)) {
        drill();
      }
      if (!archive.effectsWait() && prng.chance(0.6)) {
        loseEndOfASendersLog();
      } else {
        Long atMillis = prng.nextBoolean() ? null : times.anyMillis();
        takeOver(
            new RestoreOptions(atMillis, null, Trust.AS_FOUND),
            prng.oneOf(OldCluster.values()),
            Releases.Manner.CAREFUL);
      }
      start();
      load(left > 1 ? prng.between(8, 40) : prng.between(0, 20));
    }
    settle();
  }

  /**
   * Leaves messages unknown. The archive has them as open, and then takes nothing more from one
   * group's primary, while their targets run them and hear that they are closed.
   */
  private void loseEndOfASendersLog() {
    awaitCalm();
    Runnable letRun = errands.app.failMessages();
    loadCalmly(prng.between(8, 16));
    int group = prng.nextInt(shape.groups());
    Runnable mend = archive.suffer(FakeArchive.Trouble.DOWN, node -> leads(node, group));
    letRun.run();
    loadCalmly(prng.between(4, 24));
    takeOver(RestoreOptions.NONE, OldCluster.DESTROYED, Releases.Manner.CAREFUL);
    mend.run();
  }

  private boolean leads(int node, int group) {
    var process = cluster.machine(node).process();
    var host = process == null ? null : process.host();
    return host != null && host.primary(group) == node;
  }

  Cluster cluster() {
    return cluster;
  }

  long nowMillis() {
    return tool.nowMillis();
  }

  RestorePlan lastPlan() {
    return plans.getLast();
  }

  /** The last is the present one. */
  List<String> histories() {
    return Stream.concat(
            Stream.of(Cluster.FIRST_HISTORY), plans.stream().map(it -> it.map().cluster()))
        .toList();
  }

  void start() {
    cluster.machines().forEach(Machine::start);
  }

  /** Waits for {@code semel backup status}, as the manual has an operator do. */
  void awaitArchive() {
    await(
        "an attached archive becomes complete",
        () -> {
          try {
            String why =
                PlanDraft.verdictOn(
                    histories().getLast(), archive.direct(), FakeArchive.URL, detachedLine);
            return why == null || !archive.effectsWait() ? List.of() : List.of(why);
          } catch (IOException unfinished) {
            return List.of(unfinished);
          }
        });
  }

  /** If an alarm that the world has given cause for keeps orders open, does as that alarm says. */
  void obeyAnyArchivedAlarm() {
    if (forks.mayHaveArchivedAnAlarm()) {
      await(SETTLES, () -> showsALostView() ? List.of() : openOrders());
      if (showsALostView()) {
        takeOver(RestoreOptions.NONE.asIncomplete(), OldCluster.DESTROYED, Releases.Manner.CAREFUL);
        start();
      }
    }
  }

  private boolean showsALostView() {
    return releases.primaries().stream()
        .flatMap(it -> it.destinations().stream())
        .anyMatch(it -> String.valueOf(it.alarm()).contains("knows a later view"));
  }

  private List<Integer> openOrders() {
    return orders.stream()
        .filter(it -> it.state == State.SENDING || it.state == State.READING)
        .map(it -> it.number)
        .toList();
  }

  void settle() {
    await(SETTLES, this::openOrders);
    checkOneLog();
    checker.compare(orders);
    orders.forEach(times::checkKept);
    if (messages) {
      // Keys are read at different moments, so only readings that never come to fit prove a fault.
      await("each message runs, and its sender hears the answer", () -> errands.outstanding(users));
    }
  }

  /** Lets time pass, with no new order or fault, until nothing is left. */
  void await(String rule, Supplier<List<?>> left) {
    int polls = 0;
    for (List<?> now = left.get(); !now.isEmpty(); now = left.get()) {
      if (polls++ == MOST_POLLS) {
        cluster.machines().forEach(it -> world.trace(() -> it + " " + Cluster.statusOf(it)));
        throw new Violation(rule, now.toString());
      }
      poll();
    }
  }

  /** Clients retry all their orders. The disks may be from before a release. */
  void onDisksPutBack() {
    try {
      forks.onDisksPutBack(archive.direct().history(histories().getLast()));
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
    releases.onDisksPutBack();
    if (!isIntact) {
      orders.forEach(it -> it.provable = Order.Provable.NOTHING);
    }
    orders.stream().filter(it -> !it.mayBeLost).forEach(it -> it.state = State.SENDING);
  }

  /**
   * Waits until each group refuses a client if it has lost an archived entry, and else answers. A
   * group does neither if frames from before the put-back have proved most of its disks old.
   */
  void awaitVerdicts() {
    users.answered.clear();
    GroupRequest query = new GroupRequest.Query(OrderApp.NAME, "0", OrderApp.OUTCOMES, Map.of());
    await(
        Forks.RULE,
        () -> {
          List<Integer> left =
              IntStream.range(0, shape.groups())
                  .filter(
                      it ->
                          forks.hasLostArchivedEntry(it)
                              ? !forks.hasRefused(it)
                              : !users.answered.get(it))
                  .filter(this::hasMostOfItsFirstDisks)
                  .boxed()
                  .toList();
          for (int group : left) {
            users.ask(group, query, _ -> {});
          }
          return left;
        });
  }

  private boolean hasMostOfItsFirstDisks(int group) {
    Members first = cluster.founders().get(group);
    return first.slots().stream()
            .filter(it -> cluster.machine(it.node()).member().equals(it))
            .count()
        >= first.majority();
  }

  boolean hasEveryGroupForked() {
    return IntStream.range(0, shape.groups()).allMatch(forks::hasLostArchivedEntry);
  }

  private void checkOneLog() {
    try {
      forks.checkOneLog(archive.direct().history(histories().getLast()));
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  void awaitCalm() {
    while (!mishaps.areOver()) {
      poll();
    }
  }

  void load(int polls) {
    for (int poll = 0; poll < polls; poll++) {
      mishaps.mayStrike(cluster, messages);
      loadCalmly(1);
    }
  }

  void loadCalmly(int polls) {
    for (int poll = 0; poll < polls; poll++) {
      addOrders();
      poll();
    }
  }

  void pollFor(long millis) {
    for (long until = world.now() + millis * World.MILLI; world.now() < until; ) {
      poll();
    }
  }

  private void addOrders() {
    for (int count = prng.between(0, 4); count > 0; count--) {
      if (messages) {
        errands.add();
        break;
      }
      Order order =
          new Order(
              orders.size(), Stream.generate(this::newCall).limit(prng.between(1, 3)).toList());
      order.isNamed = prng.chance(0.3);
      if (!isExact) {
        order.provable =
            isIntact || releases.areDone() ? Order.Provable.FIRST_CALL : Order.Provable.NOTHING;
      }
      orders.add(order);
    }
  }

  private EmittedEffect newCall() {
    return catalogues
        .intents()
        .add(
            number -> new EmittedEffect(number, orders.size(), prng.pick(shape.providers()), true));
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
      releases.attempt(orders.stream().filter(Order::isRetried).toList());
      users.operate();
    }
    // An uneven length lets a cluster be lost at any stage of its latest orders.
    long nanos = prng.nextLong(2 * POLL_NANOS);
    world.after(nanos, () -> {}); // No node may be running.
    for (long until = world.now() + nanos; world.now() < until; ) {
      world.step();
      history.throwIfViolated();
    }
  }

  void drill() {
    new Drill(tool, catalogues, this::newEngine)
        .play(requestOf(false, RestoreOptions.NONE), services.ledger(), () -> load(1));
  }

  /**
   * Restores every node, and starts none. If that is refused, the operator does as the refusal
   * says.
   *
   * @return the old cluster's calls that the storage lacks, unless the operator has said so
   */
  List<ObservedCall> takeOver(RestoreOptions wanted, OldCluster fate, Releases.Manner manner) {
    // An archive that calls do not wait for shuts nobody out, so the operator must.
    boolean survives =
        fate == OldCluster.REACHED || (fate == OldCluster.OUT_OF_REACH && losses.isGated());
    List<Machine> old = cluster.machines();
    if (!survives) {
      old.forEach(Machine::destroy);
    }
    world.trace(
        () ->
            "OPERATOR takes over with "
                + wanted
                + " from a cluster that is "
                + fate
                + ", and is "
                + manner);
    checkOneLog();
    isIntact &= losses.isGated();
    RestoreTool.Restored restored = restore(wanted, fate == OldCluster.REACHED ? old : List.of());
    if (losses.isGated()) {
      world.after(10 * World.SECOND, () -> old.forEach(Machine::destroy));
    } else {
      old.forEach(Machine::destroy);
    }
    world.reached(survives ? Rare.RUNNING_CLUSTER_TAKEN_OVER : Rare.DESTROYED_CLUSTER_RESTORED);
    users.supersede();
    stragglers = survives ? users : null;
    try {
      List<ObservedCall> lost =
          losses.onEnded(archive.direct().history(histories().getLast()), shape.groups());
      goOnWith(restored, manner);
      return restored.plan().request().trust() == Trust.INCOMPLETE ? List.of() : lost;
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  private RestoreTool.Restored restore(RestoreOptions options, List<Machine> reached) {
    GapWatch gaps = watchGaps();
    OldNodes survivors = new OldNodes(reached, shape.groups(), () -> pollFor(100), gaps);
    return switch (tool.run(requestOf(true, options), survivors, this::newCluster)) {
      case RestoreTool.Restored restored -> restored;
      case RestoreTool.Refused(String why)
          when why.contains("Stop the old nodes") && gaps.sawNewGapEachTime() -> {
        reached.forEach(Machine::destroy);
        yield restore(options, reached);
      }
      case RestoreTool.Refused(String why) ->
          restore(options.after(why, isIntact, archive.hasPruned()), reached);
    };
  }

  GapWatch watchGaps() {
    return new GapWatch(archive.direct().history(histories().getLast()), shape.groups());
  }

  private void goOnWith(RestoreTool.Restored restored, Releases.Manner manner) throws IOException {
    RestorePlan plan = restored.plan();
    standby.compare(plan);
    RestoreOptions options = RestoreOptions.of(plan.request());
    isIntact &= options.trust() == Trust.AS_FOUND;
    if (isIntact && plan.whyIncomplete() != null) {
      if (!losses.endsBeforeAFailOver(archive.direct().history(histories().getLast()))) {
        throw new Violation("an archive that effects wait for is complete", plan.whyIncomplete());
      }
      isIntact = false;
    }
    isExact &= isIntact && options.equals(RestoreOptions.NONE);
    checker.onRestored(restored.findings());
    errands.onRestored(isIntact);
    orders.forEach(order -> order.onRestored(options.cutMillis(), isIntact, losses.isGated()));
    if (archive.effectsWait()) {
      losses.closeGate();
    }
    plans.add(plan);
    cluster = restored.cluster();
    cluster.archiveTo(archive);
    forks.onHistoryBegun();
    users = newUsers();
    releases = new Releases(world, history, cluster, losses, manner, isIntact);
    if (forks.mayHaveArchivedAnAlarm()) {
      releases.onDisksPutBack();
    }
  }

  private Users newUsers() {
    long present = HexFormat.fromHexDigitsToLong(histories().getLast());
    return new Users(
        world,
        history,
        cluster,
        services.ledger(),
        orders,
        retries,
        isExact,
        id -> checker.onRepeated(id, present),
        forks::onRefused);
  }

  private RestoreRequest requestOf(boolean takeOver, RestoreOptions options) {
    return new RestoreRequest(
        cluster.nodes(),
        takeOver,
        options.history(),
        options.atMillis(),
        options.trust(),
        archive.effectsWait(),
        RETENTION.toSeconds(),
        detachedLine);
  }

  Cluster newCluster(ClusterMap map) {
    return new Cluster(world, history, shape, this::newEngine, services, map);
  }

  private Engine newEngine() {
    return new Engine(
        List.of(
            new OrderApp(
                catalogues,
                orders,
                (order, intent) -> losses.onEmitted(order.groupAmong(shape.groups()), intent),
                checker::onFailureHeard,
                history,
                stableNames ? 0 : plans.size()),
            hosting.apply(errands.app),
            new MapAuthority()),
        Map.of(),
        services.configure(shape.destinations()),
        shape.limits().withIdempotencyRetention(RETENTION).withStableNames(stableNames));
  }
}
