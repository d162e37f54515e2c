package dev.semel.lab.cost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import dev.semel.api.Settings;
import dev.semel.engine.Engine;
import dev.semel.engine.GroupEngine;
import dev.semel.format.Range;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.lab.flows.Tracked;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.BucketPage;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.server.apps.Applications;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.PrimaryLog;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The primaries of one event loop at the peak, in simulated time, with the real engine, guard and
 * Larkfield. It times {@link GroupEngine#flush}. The store is empty and free, so its reads are
 * counted instead. For each line of input it runs one slice, and prints an order's µs, allocated
 * bytes, logged bytes and reads of the store; its µs in starting calls, their replies and ticks;
 * and the reads that another thread made, which show hand-offs. With {@code -DthirdParty=true},
 * payment and courier take idempotency keys. With {@code -Dbackup=FOLDER}, its last line has an
 * order's {@link BackupCounts}.
 *
 * <p>With {@code -Dstore=FOLDER} the groups are checkpointed into a real store, and have the
 * headline's customers, reads and retention. Their look-ups then miss the caches as a node's do.
 */
final class PrimaryCost {
  private static final int GROUPS = 4;
  private static final int TURN_MILLIS = Integer.getInteger("turn-millis", 3);
  private static final double ORDERS_A_TURN = 1.25 * TURN_MILLIS;
  private static final @Nullable String STORE = System.getProperty("store");
  private static final int WARM_UP_TURNS =
      Integer.getInteger("warm-up-millis", STORE == null ? 36_000 : 66_000) / TURN_MILLIS;
  private static final int SLICE_TURNS = 180 / TURN_MILLIS;
  private static final @Nullable String BACKUP = System.getProperty("backup");
  private static final int REGISTERED_A_TURN = 100;

  /** On a node, the rest of a turn passes through the caches between two flushes. */
  private static final int SPOILT_BYTES_A_TURN = 2 << 20;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final RandomGenerator random = new SplittableRandom(1);
  private final byte[] otherWork = new byte[128 << 20];
  private final Map<Long, List<Runnable>> tasksByTurn = new HashMap<>();
  private final List<Group> groups = new ArrayList<>();
  private final Thread loop = Thread.currentThread();
  private final @Nullable StateStore store;
  private long turn;
  private long placed;

  // These are counted afresh for each slice.
  private long nanos;
  private long otherNanos;
  private long allocatedBytes;
  private long loggedBytes;
  private long storeReads;
  private long readsOffTheLoop;

  private PrimaryCost(@Nullable StateStore store) {
    this.store = store;
  }

  public static void main(String[] arguments) throws Exception {
    List<Path> jars = Stream.of(arguments).map(Path::of).toList();
    String track = System.getProperty("track");
    if (track != null) {
      Tracked kind = Tracked.valueOf(track.toUpperCase(Locale.ROOT));
      Path own = Files.createDirectories(jars.getFirst().resolveSibling(track));
      jars = List.of(kind.jarFrom(jars.getFirst(), own));
    }
    try (Applications apps = new Applications(_ -> {});
        StoreFolder folder =
            STORE == null ? null : StoreFolder.open(Path.of(STORE), BlockStore.Settings.DEFAULT)) {
      List<Destination> destinations =
          Stream.of("payment", "stock", "courier", "store", "notification")
              .map(PrimaryCost::destination)
              .toList();
      PrimaryCost cost = new PrimaryCost(folder == null ? null : folder.store());
      var all = jars.stream().flatMap(jar -> apps.load(jar.toString(), jar).stream()).toList();
      Engine engine =
          folder == null
              ? new Engine(all, Map.of(), destinations, Limits.DEFAULT)
              : new Engine(
                  all,
                  Map.of("larkfield", new Settings(Map.of("retention", "60s"))),
                  destinations,
                  Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(60)));
      for (int number = 0; number < GROUPS; number++) {
        cost.groups.add(cost.new Group(engine, number));
      }
      cost.slice(WARM_UP_TURNS, false);
      while (System.in.read() >= 0) {
        System.out.println(cost.slice(SLICE_TURNS, true));
      }
      if (BACKUP != null) {
        var logs = cost.groups.stream().map(group -> group.log).toList();
        BackupCounts backup = BackupCounts.of(logs, Path.of(BACKUP));
        System.out.printf(
            "backup %d %d %d%n",
            backup.sentBytes() / cost.placed,
            backup.allocatedBytes() / cost.placed,
            backup.storedBytes() / cost.placed);
      }
    }
  }

  private static Destination destination(String name) {
    return Boolean.getBoolean("thirdParty") && (name.equals("payment") || name.equals("courier"))
        ? Destination.of(name, DestinationKind.IDEMPOTENCY_KEY, Duration.ofMinutes(10))
            .withConcurrency(65_536)
        : Destination.fenced(name);
  }

  private String slice(int turns, boolean spoilsCaches) {
    nanos = otherNanos = allocatedBytes = loggedBytes = storeReads = readsOffTheLoop = 0;
    long placedBefore = placed;
    for (long end = turn + turns; turn < end; turn++) {
      if (turn % (4_000 / TURN_MILLIS) == 0) {
        groups.forEach(Group::checkpoint);
      }
      otherNanos -= System.nanoTime();
      groups.forEach(Group::beforeFlush);
      for (List<Runnable> due; (due = tasksByTurn.remove(turn)) != null; ) {
        due.forEach(Runnable::run);
      }
      otherNanos += System.nanoTime();
      int start = (int) (turn * SPOILT_BYTES_A_TURN % otherWork.length);
      for (int line = 0; spoilsCaches && line < SPOILT_BYTES_A_TURN; line += 64) {
        otherWork[start + line]++;
      }
      groups.forEach(Group::submit);
      allocatedBytes -= threads.getTotalThreadAllocatedBytes();
      nanos -= System.nanoTime();
      groups.forEach(group -> group.primary.flush());
      nanos += System.nanoTime();
      allocatedBytes += threads.getTotalThreadAllocatedBytes();
    }
    double orders = placed - placedBefore;
    return String.format(
        Locale.ROOT,
        "%f %f %f %f %f %f",
        nanos / 1e3 / orders,
        allocatedBytes / orders,
        loggedBytes / orders,
        storeReads / orders,
        otherNanos / 1e3 / orders,
        readsOffTheLoop / orders);
  }

  private void later(double millis, Runnable task) {
    long due = turn + 1 + (long) (millis / TURN_MILLIS);
    tasksByTurn.computeIfAbsent(due, _ -> new ArrayList<>()).add(task);
  }

  private static void expectSuccess(GroupReply reply) {
    if (!(reply instanceof GroupReply.Done done && done.status() == 200)) {
      throw new IllegalStateException("a request failed: " + reply);
    }
  }

  /** One primary and all that surrounds it. An entry commits in the turn after its own. */
  private final class Group implements PrimaryLog, PrimaryPorts, Sender, Rows {
    final GroupEngine primary;

    /** For a backup: the entries, in the parts between checkpoints. */
    final List<List<Entry>> log = new ArrayList<>();

    private long lastOp;
    private long commit;
    private long round;
    private long confirmedRound;
    private int level;
    private final long[] highestSequences = new long[8];

    private final int number;
    private final Shop shop = new Shop(random, store != null);
    private int registered = store == null ? Shop.CUSTOMERS : 0;

    Group(Engine engine, int number) {
      this.number = number;
      Rows rows = store == null ? this : store.rows(number);
      primary =
          engine.lead(
              new GroupId(1, number, GROUPS), this, engine.newRecoveredState(rows, this), this);
    }

    void beforeFlush() {
      commit = lastOp;
      confirmedRound = round;
      primary.onProgress();
      if (turn % (10 / TURN_MILLIS) == 0) {
        int offered = primary.offerFeatureLevel(Engine.FEATURE_LEVEL);
        level = offered == Integer.MAX_VALUE ? 0 : offered;
        primary.tick();
      }
    }

    void checkpoint() {
      commit = lastOp;
      if (store != null && !log.isEmpty()) {
        BackupCounts.apply(store, number, log.removeLast());
        store.flush();
      }
      primary.onCheckpoint(commit);
      log.add(new ArrayList<>());
    }

    void submit() {
      if (level < Engine.FEATURE_LEVEL) {
        return; // A join would be refused.
      }
      for (int i = 0; i < REGISTERED_A_TURN && registered < Shop.CUSTOMERS; i++) {
        primary.submit(shop.register(registered++), PrimaryCost::expectSuccess);
      }
      for (double due = ORDERS_A_TURN - random.nextDouble(); due > 0; due--) {
        primary.submit(shop.place(placed++), PrimaryCost::expectSuccess);
        if (random.nextInt(store == null ? 10 : 4) == 0) {
          GroupRequest read = store == null ? shop.readLastOrder() : shop.readAny();
          later(50, () -> primary.submit(read, PrimaryCost::expectSuccess));
        }
      }
    }

    @Override
    public void send(DestinationChannel channel, EffectCall call, CallListener listener) {
      double millis =
          switch (channel.destination().name()) {
            case "payment" -> Shop.logNormal(random, 300, 0.8);
            case "courier" -> Shop.logNormal(random, 200, 0.87);
            default -> Shop.logNormal(random, 30, 1);
          };
      highestSequences[channel.number()] =
          Math.max(highestSequences[channel.number()], call.sequence());
      long sequence = call.sequence();
      boolean fenced = call instanceof EffectCall.Fenced;
      later(
          Math.min(millis, 2_500),
          () -> {
            byte[] body = "{}".getBytes(UTF_8);
            listener.accept(
                sequence,
                fenced
                    ? new Result.Accepted(new ServiceAnswer(true, 200, body), false)
                    : new Result.Response(200, _ -> null, body, false, 0));
          });
    }

    @Override
    public void fence(
        DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
      ReceiverTime time = new ReceiverTime("clock", wallMillis());
      long highest = highestSequences[channel.number()];
      later(0, () -> then.accept(new Result.Fenced("store", highest, 0, time)));
    }

    @Override
    public void taken(
        DestinationChannel channel,
        long after,
        long upTo,
        int limit,
        Consumer<Result.OfTaken> then) {
      later(0, () -> then.accept(new Result.Page(List.of(), false)));
    }

    @Override
    public void closed(
        DestinationChannel channel, List<Range> ranges, long above, Consumer<Result.OfFence> then) {
      fence(channel, null, then);
    }

    @Override
    public long view() {
      return 1;
    }

    @Override
    public long lastOp() {
      return lastOp;
    }

    @Override
    public long commit() {
      return commit;
    }

    @Override
    public long baseOp() {
      return commit();
    }

    @Override
    public long hashAt(long op) {
      return 0;
    }

    @Override
    public List<Entry> committedAfter(long op, int maxBytes) {
      return List.of();
    }

    @Override
    public long append(byte[] body) {
      loggedBytes += body.length;
      if (BACKUP != null || store != null) {
        log.getLast().add(new Entry(lastOp + 1, 1, 1, Entry.Kind.DECISIONS, body).chainedTo(1));
      }
      return ++lastOp;
    }

    @Override
    public long uncommittedBytes() {
      return 0;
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
      return new Member(1, 1);
    }

    @Override
    public boolean isSilent(Member member) {
      return false;
    }

    @Override
    public boolean inContact() {
      return true;
    }

    @Override
    public long nanos() {
      return wallMillis() * 1_000_000;
    }

    @Override
    public int node() {
      return 1;
    }

    @Override
    public long wallMillis() {
      return turn * TURN_MILLIS;
    }

    @Override
    public long busyNanos() {
      return 0;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public <T> void background(Supplier<T> task, Consumer<T> then) {
      later(0, () -> then.accept(task.get()));
    }

    @Override
    public boolean shortOfRoom() {
      return false;
    }

    @Override
    public DiskRoom diskRoom() {
      return DiskRoom.AMPLE;
    }

    @Override
    public long loggedBytes() {
      return 0;
    }

    @Override
    public SpoolFile newSpoolFile() {
      throw new UnsupportedOperationException("every answer here is small");
    }

    @Override
    public void claim(GroupRequest.Claim claim, Consumer<GroupReply> then) {
      throw new UnsupportedOperationException("Larkfield declares no rate");
    }

    @Override
    public Sender sender() {
      return this;
    }

    @Override
    public void warn(String message, @Nullable Throwable cause) {
      throw new IllegalStateException(message, cause);
    }

    @Override
    public @Nullable Row peek(byte[] key) {
      storeReads++;
      readsOffTheLoop += loop.equals(Thread.currentThread()) ? 0 : 1;
      return null;
    }

    @Override
    public @Nullable Row get(byte[] key) {
      return null;
    }

    @Override
    public boolean mayHoldVersion1Rows() {
      return false;
    }

    @Override
    public List<Row> scan(byte[] from, byte[] until, int limit) {
      return List.of();
    }

    @Override
    public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
      return BucketPage.last(List.of());
    }

    @Override
    public KeyPage expiringKeys(
        byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
      return new KeyPage(List.of(), null);
    }
  }
}
