package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.base.ThreadAbandoned;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReadLane;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.PrimaryLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One group with replication replaced by a list: a test decides what commits, and when. */
final class TestGroup {
  static final long FIRST_HISTORY = 0xC0FFEE;

  final Random random;
  final MemoryRows rows = new MemoryRows();
  private final List<Runnable> tasks = new ArrayList<>();
  private boolean flushQueued;
  final FakeServices services = new FakeServices(tasks::add, this::runningMillis);
  final Shop shop = new Shop();
  final List<Entry> log = new ArrayList<>();
  final List<Urgency> flushRequests = new ArrayList<>();
  final List<String> warnings = new ArrayList<>();

  /** Each tick of a destination's queue reads the busy time once. */
  int busyReadings;

  List<Application> applications = List.of(shop);
  Limits limits = Limits.DEFAULT;
  int number;
  int groupCount = 1;

  /** Takes each batch of messages, and the group that it is for. */
  ObjIntConsumer<byte[]> post = (_, _) -> {};

  List<Destination> destinations = List.of(Destination.fenced("pay"), Destination.fenced("ship"));
  Engine engine;

  /** Another group's engine, if the two are on one node. Otherwise each view has a new one. */
  Engine sharedEngine;

  /** The queue that the next view starts with, if not an empty one. */
  RequestQueue heldRequests;

  GroupEngine primary;

  /** While false, nothing commits and no round is confirmed. */
  boolean backupsAnswer = true;

  /** While true, rounds are confirmed even if nothing commits, as when all disks are slow. */
  boolean backupsConfirm;

  /** The views whose primaries have not been heard from since. */
  final Set<Long> silentViews = new HashSet<>();

  /** The views whose primaries have left the group, and are unheard nodes of the cluster. */
  final Set<Long> unheardViews = new HashSet<>();

  /** If not null, background tasks wait here until the test runs them. */
  List<Runnable> heldReads;

  /** The same for those of a lane. */
  List<Runnable> heldLaneReads;

  boolean inContact = true;
  boolean shortOfRoom;

  /** Whether the node archives, with no effect waiting for that. */
  boolean isArchived;

  /** What the node reports of its archive otherwise. */
  Supplier<ArchiveProgress> archive = () -> ArchiveProgress.NONE;

  DiskRoom diskRoom = DiskRoom.AMPLE;

  /** The share of each tick for which the loop counts as working. */
  double busyShare;

  /** Whether a new effect waits for the next tick, as it does for its turn on a busy loop. */
  boolean callsOnlyInTicks;

  /** While false, the primary gets ticks and results, and no flush. */
  boolean takesTurns = true;

  private boolean ticking;

  boolean claimsFail;

  /** What the members support. */
  int featureLevel = Engine.FEATURE_LEVEL;

  /** While a member is down, the group's own level does not rise. */
  boolean lacksAMember;

  long wallMillis = 1_800_000_000_000L;

  /** Whether only a bare majority is up, and one of its clocks is an hour slow. */
  boolean clocksDisagree;

  /** How far the primary's own clock is ahead of the others. */
  long ownClockErrorMillis;

  /** The error of the only other clock that the primary hears. */
  long loneBackupErrorMillis;

  long view;
  int commit;

  /** The last entry that a feed can no longer be given. */
  int forgottenOp;

  private long nanos = Long.MAX_VALUE - TimeUnit.SECONDS.toNanos(3); // A monotonic clock may wrap.
  private long ticks;
  private long busyNanos;
  private int checkpoint;
  private long round;
  private long confirmedRound;
  private int keys;
  private final TreeMap<Long, Long> historiesByView = new TreeMap<>(Map.of(0L, FIRST_HISTORY));

  TestGroup(long seed) {
    random = new Random(seed);
  }

  /** Starts a view on a new node. The old primary's uncommitted entries are lost. */
  TestGroup newView() {
    newView(0);
    run(Duration.ofMillis(150));
    return this;
  }

  /** Starts a view in which "pay" is of this kind, and "ship" is fenced. */
  TestGroup startWithPay(DestinationKind kind) {
    Duration keyLifetime = Duration.ofSeconds(kind == DestinationKind.IDEMPOTENCY_KEY ? 100 : 0);
    destinations = List.of(Destination.of("pay", kind, keyLifetime), Destination.fenced("ship"));
    return newView();
  }

  /** Restores the log up to an op from an incomplete archive, and releases the destinations. */
  void restore(int throughOp) {
    restore(throughOp, throughOp);
  }

  /** Does the same with a log whose entries after {@code provedOp} may not have committed. */
  void restore(int provedOp, int throughOp) {
    new TestRestore(this, log.subList(0, throughOp)).provedThrough(provedOp).incomplete().run();
    release();
  }

  /** Those of every destination, the ones that a restore has retired included. */
  long unknownEffects() {
    return primary.report().destinations().stream().mapToLong(it -> it.unknown()).sum();
  }

  long openEffects() {
    return primary.report().destinations().stream().mapToLong(it -> it.open()).sum();
  }

  void release() {
    ask(new GroupRequest.Release(null));
    run(Duration.ofMillis(150));
  }

  /** Starts a view on a copy of the log, as the restore of a release below level 5 left it. */
  void restoreInPlace(int throughOp) {
    commit = throughOp;
    newView(0, new byte[] {1});
    run(Duration.ofMillis(150));
  }

  /** The history that wrote an entry. */
  long historyOf(Entry entry) {
    return historiesByView.floorEntry(entry.view()).getValue();
  }

  /** Starts a new history with this log, and waits until its view is open. */
  void found(List<Entry> first) {
    commit = Math.min(commit, log.size());
    primary.close();
    log.clear();
    log.addAll(first);
    commit = log.size();
    checkpoint = commit;
    rows.rows.clear();
    rows.apply(first);
    historiesByView.put(view + 1, FIRST_HISTORY + historiesByView.size());
    newView();
    for (int i = 0; i < 100 && !primary.report().opened(); i++) {
      run(Duration.ofMillis(100));
    }
  }

  /** Restarts every member, with disks that hold the log through this op. */
  void restartAll(int throughOp) {
    commit = throughOp;
    newView(0, Entry.viewStartBody(false, true));
    run(Duration.ofMillis(150));
  }

  void newView(int uncommittedEntriesKept) {
    newView(uncommittedEntriesKept, new byte[0]);
  }

  private void newView(int uncommittedEntriesKept, byte[] viewStart) {
    if (primary != null) {
      primary.close();
    }
    log.subList(Math.min(log.size(), commit + uncommittedEntriesKept), log.size()).clear();
    view++;
    append(Entry.Kind.VIEW_START, viewStart);
    commit = log.size();
    backupsAnswer = true;
    engine =
        sharedEngine != null
            ? sharedEngine
            : new Engine(applications, Map.of(), destinations, limits);
    Seat seat = new Seat();
    primary =
        engine.lead(
            new GroupId(historiesByView.lastEntry().getValue(), number, groupCount),
            seat,
            engine.newRecoveredState(rows, seat).add(log.subList(checkpoint, commit)),
            heldRequests == null ? engine.newRequestQueue() : heldRequests,
            seat);
  }

  CompletableFuture<GroupReply> submit(GroupRequest request) {
    CompletableFuture<GroupReply> reply = new CompletableFuture<>();
    primary.submit(
        request,
        answer -> {
          if (!reply.complete(answer)) {
            throw new AssertionError("answered twice");
          }
        });
    return reply;
  }

  /** Submits a request and lets all that is ready happen. Null if there is no answer by then. */
  GroupReply ask(GroupRequest request) {
    CompletableFuture<GroupReply> reply = submit(request);
    drain();
    return reply.getNow(null);
  }

  GroupRequest.Command command(String name, String json) {
    return command("key-" + keys++, name, json, 0);
  }

  static GroupRequest.Command command(
      String idempotencyKey, String name, String json, long settleMillis) {
    return new GroupRequest.Command(
        "shop", "ann", name, idempotencyKey, json.getBytes(UTF_8), settleMillis);
  }

  GroupReply order(String id) {
    return ask(command("order", '"' + id + '"'));
  }

  static GroupRequest.Query get(String name) {
    return new GroupRequest.Query("shop", "ann", "get", Map.of("name", name));
  }

  /** A record's JSON, or null. */
  String read(String name) {
    GroupReply.Done reply = (GroupReply.Done) ask(get(name));
    return reply.status() == 404 ? null : body(reply);
  }

  static String body(GroupReply reply) {
    return new String(((GroupReply.Done) reply).body(), UTF_8);
  }

  DestinationReport report(String destination) {
    return primary.report().destinations().stream()
        .filter(d -> d.name().equals(destination))
        .findFirst()
        .orElseThrow();
  }

  void drain() {
    int rounds = 0;
    do {
      while (!tasks().isEmpty()) {
        if (++rounds > 1_000_000) {
          throw new AssertionError("the primary never comes to rest");
        }
        List<Runnable> ready = List.copyOf(tasks);
        tasks.clear();
        ready.forEach(Runnable::run);
      }
      if (backupsAnswer) {
        replicate(log.size());
      } else if (backupsConfirm) {
        replicate(commit);
      }
    } while (!tasks().isEmpty());
  }

  /** The tasks that are ready, with a flush among them if the primary wants one. */
  List<Runnable> tasks() {
    Urgency urgency = primary.flushWanted();
    if (urgency != null && !flushQueued && takesTurns) {
      flushRequests.add(urgency);
      flushQueued = true;
      tasks.add(
          () -> {
            flushQueued = false;
            untilItReturns(primary::flush);
          });
    }
    return tasks;
  }

  /** Makes a call again whenever a handler sticks in it, as a loop's new thread does. */
  static void untilItReturns(ThreadAbandoned.Work call) {
    while (ThreadAbandoned.ends(call)) {}
  }

  void replicate(int throughOp) {
    commit = throughOp;
    confirmedRound = round;
    primary.onProgress();
  }

  long runningMillis() {
    return 10 * ticks;
  }

  /** Lets time pass while the primary's process is frozen. */
  void freeze(Duration duration) {
    ticks += duration.toMillis() / 10;
    nanos += duration.toNanos();
    wallMillis += duration.toMillis();
  }

  void tick() {
    ticks++;
    nanos += TimeUnit.MILLISECONDS.toNanos(10);
    wallMillis += 10;
    busyNanos += (long) (busyShare * TimeUnit.MILLISECONDS.toNanos(10));
    services.tick();
    primary.offerFeatureLevel(lacksAMember ? 0 : featureLevel);
    ticking = true;
    primary.tick();
    ticking = false;
  }

  void run(Duration duration) {
    drain();
    for (long i = 0; i < duration.toMillis() / 10; i++) {
      tick();
      drain();
    }
  }

  void runSeconds(int seconds) {
    run(Duration.ofSeconds(seconds));
  }

  void checkpoint() {
    checkpoint(commit);
  }

  /** Stores the log through an op, or through the last checkpoint if that is later. */
  void checkpoint(int throughOp) {
    int op = Math.max(checkpoint, throughOp);
    rows.apply(engine, log.subList(checkpoint, op));
    checkpoint = op;
    primary.onCheckpoint(op);
  }

  long append(Entry.Kind kind, byte[] body) {
    log.add(new Entry(log.size() + 1L, view, log.isEmpty() ? 0 : log.getLast().view(), kind, body));
    return log.size();
  }

  /** What one view's primary is given. */
  class Seat implements PrimaryLog, PrimaryPorts {
    private final long ownView = view;

    @Override
    public long view() {
      return ownView;
    }

    @Override
    public long lastOp() {
      return log.size();
    }

    @Override
    public long commit() {
      return commit;
    }

    @Override
    public long baseOp() {
      return forgottenOp;
    }

    @Override
    public long hashAt(long op) {
      return op == 0 ? 0 : Arrays.hashCode(log.get((int) op - 1).body());
    }

    @Override
    public List<Entry> committedAfter(long op, int maxBytes) {
      return List.copyOf(log.subList((int) op, commit));
    }

    @Override
    public long append(byte[] body) {
      if (ownView != view) {
        throw new AssertionError("a closed primary appended");
      }
      return TestGroup.this.append(Entry.Kind.DECISIONS, body);
    }

    @Override
    public long uncommittedBytes() {
      return log.subList(commit, log.size()).stream().mapToLong(entry -> entry.body().length).sum();
    }

    @Override
    public long requestRound() {
      return ++round;
    }

    @Override
    public long confirmedRound() {
      return confirmedRound;
    }

    @Override
    public Member self() {
      return new Member((int) ownView, 1);
    }

    @Override
    public boolean mayBePaused(int otherNode) {
      return unheardViews.contains((long) otherNode);
    }

    @Override
    public boolean isSilent(Member member) {
      return silentViews.contains((long) member.node());
    }

    @Override
    public boolean inContact() {
      return inContact;
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public int node() {
      return 1;
    }

    @Override
    public long wallMillis() {
      return wallMillis + ownClockErrorMillis;
    }

    @Override
    public AgreedTime agreedTime() {
      long error = clocksDisagree ? -3_600_000 : loneBackupErrorMillis;
      return new AgreedTime(wallMillis + Math.min(0, error), wallMillis + Math.max(0, error));
    }

    @Override
    public long busyNanos() {
      busyReadings++;
      return busyNanos;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public <T> void background(Supplier<T> task, Consumer<T> then) {
      (heldReads == null ? tasks : heldReads).add(readOf(task, then));
    }

    @Override
    public <T> void background(ReadLane lane, Supplier<T> task, Consumer<T> then) {
      if (heldLaneReads == null) {
        background(task, then);
      } else {
        heldLaneReads.add(readOf(task, then));
      }
    }

    private <T> Runnable readOf(Supplier<T> task, Consumer<T> then) {
      return () -> {
        T result = task.get();
        tasks.add(() -> then.accept(result));
      };
    }

    @Override
    public boolean shortOfRoom() {
      return shortOfRoom;
    }

    @Override
    public DiskRoom diskRoom() {
      return diskRoom;
    }

    @Override
    public long loggedBytes() {
      return 0;
    }

    @Override
    public ArchiveProgress archive() {
      return isArchived
          ? new ArchiveProgress(ArchiveProgress.Use.EFFECTS_GO_ON, 1, true, commit, false, false)
          : archive.get();
    }

    @Override
    public void claim(GroupRequest.Claim claim, Consumer<GroupReply> then) {
      if (claimsFail) {
        tasks.add(() -> then.accept(new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN)));
        return;
      }
      tasks.add(() -> primary.submit(claim, reply -> tasks.add(() -> then.accept(reply))));
    }

    @Override
    public void post(int group, byte[] batch, boolean unanswered) {
      post.accept(batch, group);
    }

    @Override
    public boolean mayCall() {
      return ticking || !callsOnlyInTicks;
    }

    @Override
    public Sender sender() {
      return services;
    }

    @Override
    public void warn(String message, Throwable cause) {
      warnings.add(message);
    }
  }
}
