package dev.semel.engine.command;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.app.ChainNames;
import dev.semel.app.Decision;
import dev.semel.app.Handlers;
import dev.semel.base.Backoff;
import dev.semel.engine.purge.Purge;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerTable;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.effect.Lineage;
import dev.semel.format.timer.StoredTimer;
import dev.semel.format.timer.TimerId;
import dev.semel.format.timer.TimerPause;
import dev.semel.outbox.Outbox;
import dev.semel.primary.due.DeferringQueue;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.TimerStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fires timers, oldest first. One entry holds a timer's removal and its command's decision, so it
 * fires once whichever primary runs it. One whose run fails moves among the stuck ones, and holds
 * up no other. One that cannot run now is deferred in its place, and holds back its key's later
 * ones.
 */
public final class Timers {
  /** Timers slow down while a commit takes this much longer than the view's quickest did. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final Backoff RETRIES =
      Backoff.exponential(Duration.ofSeconds(1), Duration.ofSeconds(10));

  /** Stuck timers may fail this often between two ticks, so any number of them costs little. */
  private static final int FAILED_RETRIES_A_TICK = 4;

  /** This many may wait for their records at once, which keeps the reader threads busy. */
  private static final int MOST_WAITING = 512;

  /** Those that only wait for their own key take none of those places, while they fit in this. */
  private static final int MOST_PARKED_BYTES = 4 << 20;

  /** What a {@link Firing} takes besides two copies of its row's bytes. */
  private static final int FIRING_BYTES = 400;

  private static final int LONGEST_FAILURE = 300;

  /** A sleeping group wakes this long before a timer may be due, which leaves time to read it. */
  private static final long WAKE_EARLY_MILLIS = 500;

  private final PrimaryPorts ports;
  private final Counters counters;
  private final Runner runner;
  private final Twins twins;
  private final Purges purges;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final Outbox outbox;
  private final TimerWriter timers;
  private final GroupApplications apps;
  private final HandlerFailures failures;
  private final TimerTable table;

  private final DecisionAdmission admission;

  /** By key: a timer that waits for the disk or a worker, and those that must not overtake it. */
  private final Map<RowKey, ArrayDeque<Firing>> waiting = new HashMap<>();

  /** Those of them that are first of their keys, and wait only for a turn. */
  private final ArrayDeque<Firing> ready = new ArrayDeque<>();

  private int placesTaken;
  private int parkedBytes;
  private int failedRetries;

  /** Since the last tick. While commits are late, timers get only one turn between two ticks. */
  private boolean hasFired;

  Timers(
      PrimaryPorts ports,
      Counters counters,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      GroupApplications apps,
      TimerWriter timers,
      Runner runner,
      Twins twins,
      Purges purges,
      DecisionAdmission admission,
      HandlerFailures failures,
      TimerTable table) {
    this.ports = ports;
    this.counters = counters;
    this.runner = runner;
    this.twins = twins;
    this.purges = purges;
    this.failures = failures;
    this.table = table;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.outbox = outbox;
    this.apps = apps;
    this.timers = timers;
    this.admission = admission;
  }

  /** Whether one could fire now. The first call starts to load them. */
  public boolean areDue() {
    return table.size() > 0
        && hasNext()
        && mayFire()
        && !(hasFired && log.isCommitLate(LATE_NANOS, ports.nanos()));
  }

  /** Fires timers for as long as some are due, there is room for their decisions, and time. */
  public void fire(BooleanSupplier hasTime) {
    hasFired = true;
    while (hasNext() && mayFire() && hasTime.getAsBoolean()) {
      if (ready.isEmpty()) {
        takeNext();
      } else {
        ready.remove().resume();
      }
    }
  }

  private void takeNext() {
    DeferringQueue queue = next();
    DueRow row = queue == null ? null : queue.take(timers.reachedMillis());
    if (queue == null || row == null) {
      return;
    }
    Firing firing = new Firing(queue, row);
    ArrayDeque<Firing> earlier = waiting.isEmpty() ? null : waiting.get(firing.key());
    if (earlier == null) {
      firing.run();
    } else if (firing.park()) {
      earlier.add(firing);
    } else if (earlier.size() < MOST_WAITING / 2) { // One key leaves room for the others.
      firing.takePlace();
      earlier.add(firing);
    } else {
      queue.defer(row, List.of(), "it waits for its key's earlier timers");
    }
  }

  void tick() {
    timers.tick();
    failedRetries = 0;
    hasFired = false;
    if (table.size() > 0) {
      table.firstRuns().tick(ports.nanos());
      table.retries().tick(ports.nanos());
    }
  }

  /** See {@link TimerRoots#onRaised}. */
  public void onRootsChange(Limits limits) {
    TimerRoots.onRaised(log, clock, limits, outbox);
  }

  /** How long no timer needs a tick, in order to be read ahead or to fire. */
  public long sleepMillis() {
    if (table.size() == 0) {
      return Long.MAX_VALUE;
    }
    long dueMillis = Long.MAX_VALUE;
    for (DueQueue queue : List.of(table.waiting(), table.stuck())) {
      dueMillis = queue.size() == 0 ? dueMillis : Math.min(dueMillis, queue.floor());
    }
    long nowMillis = ports.agreedTime().earliestMillis();
    return nowMillis == AgreedTime.UNKNOWN ? 0 : dueMillis - nowMillis - WAKE_EARLY_MILLIS;
  }

  public TimerStatus status() {
    AgreedTime time = ports.agreedTime();
    DueRow first = table.waiting().peek(time.earliestMillis());
    long ownMillis = ports.wallMillis();
    long presentMillis = time.presentMillis(ownMillis);
    boolean isKnown = presentMillis != AgreedTime.UNKNOWN;
    return new TimerStatus(
        table.size(),
        table.stuck().size() + table.firstRuns().deferred(),
        first == null ? 0 : time.earliestMillis() - first.due(),
        TimerPause.of(log.groupFields()),
        !isKnown,
        isKnown ? ownMillis - presentMillis : 0);
  }

  private boolean hasNext() {
    return !ready.isEmpty() || next() != null;
  }

  /** The queue whose first timer is next, if any is due. */
  private @Nullable DeferringQueue next() {
    if (placesTaken >= MOST_WAITING) {
      return null;
    }
    long nowMillis = timers.reachedMillis();
    DueRow first = table.firstRuns().peek(nowMillis);
    DueRow retry = failedRetries < FAILED_RETRIES_A_TICK ? table.retries().peek(nowMillis) : null;
    if (retry != null && (first == null || retry.due() <= first.due())) {
      return table.retries();
    }
    return first == null ? null : table.firstRuns();
  }

  private boolean mayFire() {
    return log.hasRoom() && TimerPause.of(log.groupFields()) == TimerPause.NONE;
  }

  /** One timer that has been taken from its queue. */
  private final class Firing implements Trigger.OfCommand {
    private final DeferringQueue queue;
    private final DueRow row;
    private final AppKey appKey;
    private final StoredTimer timer;
    private Restarts restarts = new Restarts();
    private Handlers.@Nullable Command<?> declared;
    private @Nullable Decision<RowRef> decided;
    private boolean hasPlace;
    private boolean isParked;

    Firing(DeferringQueue queue, DueRow row) {
      this.queue = queue;
      this.row = row;
      appKey = TimerId.decode(row.id()).appKey();
      timer = StoredTimer.decode(row.value());
    }

    RowKey key() {
      return new RowKey(appKey.prefix());
    }

    void run() {
      Handlers app = apps.get(appKey.app());
      declared = app == null ? null : app.command(timer.command());
      if (declared == null) {
        GroupReply.Failure lack = apps.lacks(appKey.app(), "command", timer.command());
        if (lack.problem() == GroupReply.Problem.OVERLOADED) {
          defer(lack.detail());
        } else {
          postpone(lack.detail());
        }
        return;
      }
      HandlerRun run = runner.begin(appKey, timer.input(), declared.destinations(), restarts);
      decided = run.decision();
      run.fires(timers.restartMillis(timer, row.due()));
      run.followsTiming(timer.fields().number(StoredTimer.Field.BY_TIMING) != 0);
      long twinMillis = timers.twinMillis(timer, row.due());
      run.mayHaveTwin(twinMillis == 0 ? null : twins.since(twinMillis, root()));
      runner.run(run, this);
    }

    @Override
    public Object apply(Transaction transaction) {
      Object reply = requireNonNull(declared).run(transaction);
      ChainNames.handOn(transaction, requireNonNull(decided), timer.command(), this::keptNames);
      return reply;
    }

    private List<String> keptNames() {
      return new KeptNames(timer.fields().bytes(StoredTimer.Field.KEPT)).recordNames();
    }

    @Override
    public String handlerName() {
      return timer.command();
    }

    @Override
    public void onNeedsRow(RowRef ref, List<RowRef> keep) {
      waiting.putIfAbsent(key(), new ArrayDeque<>(List.of(this)));
      Purge purge = purges.of(appKey);
      if (purge == null || purge.isSwept() || !park()) {
        takePlace();
      }
      pending.whenLoaded(ref, keep, this::resume, null);
    }

    @Override
    public void onNotReady(NotReady why) {
      defer(String.valueOf(why.getMessage()));
    }

    @Override
    public void onFailed(Throwable cause) {
      failures.failed(appKey.app(), timer.command(), cause);
      postpone("the command failed: " + cause);
    }

    @Override
    public void onRefused(Refusal refusal, byte[] reply) {
      if (ReservedNames.isOfLibrary(timer.command())) {
        onFailed(refusal);
      } else {
        failures.timerRefused(appKey, TimerId.decode(row.id()).name(), timer.command(), refusal);
        consume(Event.TIMER_REFUSED);
      }
    }

    @Override
    public @Nullable String whyNot(Decision<RowRef> decision) {
      String why = admission.whyNot(DecisionAdmission.Source.of(timer), decision);
      return why == null && BacklogQuotas.mayGrowBy(decision)
          ? BacklogQuotas.overQuota(outbox, requireNonNull(declared).destinations())
          : why;
    }

    @Override
    public void onHeldBack(String why) {
      defer(why);
    }

    @Override
    public Lineage rootOf(HandlerRun run) {
      return root();
    }

    @Override
    public void onDecided(HandlerRun run) {
      consume(Event.TIMER_FIRED);
    }

    /**
     * While it waited, the timer may have been unscheduled or replaced, or all may have been
     * paused.
     */
    private void resume() {
      if (!queue.rows().isTaken(row)) {
        end();
      } else if (mayFire()) {
        run();
      } else {
        restarts = new Restarts();
        ready.add(this);
      }
    }

    private Lineage root() {
      return ActionKeys.rootOfTimer(log.secret(), appKey, row.id(), timer);
    }

    private void consume(Event event) {
      table.consume(queue, row);
      counters.count(event);
      end();
    }

    private void postpone(String whole) {
      String why = whole.substring(0, Math.min(whole.length(), LONGEST_FAILURE));
      if (timer.failures() > 0 && ports.shortOfRoom()) { // A move would write its input again.
        defer(why);
        return;
      }
      failedRetries += timer.failures() > 0 ? 1 : 0;
      StoredTimer failed = timer.failed(row.due(), why);
      long waitMillis = NANOSECONDS.toMillis(RETRIES.nanos(failed.failures()));
      table.postpone(queue, row, Math.max(row.due(), timers.reachedMillis()) + waitMillis, failed);
      end();
    }

    private void defer(String why) {
      ArrayDeque<Firing> ofKey = waiting.get(key());
      List<DueRow> later = List.of();
      if (ofKey != null) {
        later = ofKey.stream().filter(this::holdsBack).map(other -> other.row).toList();
        ofKey.stream().filter(this::holdsBack).forEach(Firing::release);
        ofKey.removeIf(this::holdsBack);
      }
      queue.defer(row, later, why);
      end();
    }

    private boolean holdsBack(Firing other) {
      return !other.equals(this) && other.queue.equals(queue);
    }

    /** Returns whether there was memory for it to wait without a place. */
    boolean park() {
      release();
      isParked = parkedBytes < MOST_PARKED_BYTES;
      parkedBytes += isParked ? bytes() : 0;
      return isParked;
    }

    void takePlace() {
      release();
      hasPlace = true;
      placesTaken++;
    }

    private void release() {
      placesTaken -= hasPlace ? 1 : 0;
      parkedBytes -= isParked ? bytes() : 0;
      hasPlace = false;
      isParked = false;
    }

    private int bytes() {
      return FIRING_BYTES + 2 * (row.id().length + row.value().length);
    }

    /** Lets the next timer of its key go on, if one has waited for it. */
    private void end() {
      ArrayDeque<Firing> ofKey = waiting.isEmpty() ? null : waiting.get(key());
      if (ofKey != null) {
        ofKey.remove().release();
        if (ofKey.isEmpty()) {
          waiting.remove(key());
        } else {
          ready.add(ofKey.element());
        }
      }
      log.sealIfFull();
    }
  }
}
