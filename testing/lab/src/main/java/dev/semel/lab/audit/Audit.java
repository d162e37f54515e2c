package dev.semel.lab.audit;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.record.RunDescription.Phase;
import dev.semel.lab.record.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Follows a run's load processes and services, and checks their records as they appear, so that the
 * verdict comes seconds after the load ends. It can also start late, or after the load.
 */
public final class Audit implements AutoCloseable {
  /** A round of requests costs as much as checking some thousand records. */
  private static final long IDLE_MILLIS = 200;

  private static final long START_NOTICE_MICROS = 300_000;
  private static final long COMPARE_CLOCKS_MICROS = 5_000_000;

  /**
   * How far two clocks drift apart between comparisons if their rates differ by 400 parts per
   * million.
   */
  private static final long CLOCK_DRIFT_MICROS = 2000;

  /** No stream is read further than this ahead of the others, which bounds the open orders. */
  private static final long LEAD_MICROS = 1_000_000;

  /** How long to go on listening, for a late duplicate, once nothing more is due. */
  private static final long QUIET_MICROS = 2_000_000;

  /** No stage outside the load's seconds takes more than this many times the patience. */
  private static final int PATIENCES_A_STAGE = 30;

  /** Hears of each second of the load, shortly after it. */
  public interface Progress {
    void onSecond(int index, Timeline.Second second);
  }

  private final List<RecordSource> loads;
  private final List<RecordSource> services;
  private final Predicate<Action> unfenced;
  private final long patienceMicros;
  private final boolean discard;
  private final List<RecordCursor<ClientRecord>> histories = new ArrayList<>();
  private final List<RecordCursor<LedgerRecord>> ledgers = new ArrayList<>();
  private final ExecutorService fetchers = Executors.newCachedThreadPool();
  private final ObjectMapper json = new ObjectMapper();
  private BiConsumer<Integer, List<ClientRecord>> watcher = (_, _) -> {};
  private long clocksComparedMicros;
  private long furthestMicros;
  private long advancedMicros;
  private volatile int cutShortSeconds = Integer.MAX_VALUE;

  /**
   * Prepares to audit.
   *
   * @param unfenced the actions that go to third parties, which check no view
   * @param patience how long to wait for a process that is silent, or for calls that are due
   * @param discard whether the sources should delete records once they are checked
   */
  public Audit(
      List<RecordSource> loads,
      List<RecordSource> services,
      Predicate<Action> unfenced,
      Duration patience,
      boolean discard) {
    this.loads = loads;
    this.services = services;
    this.unfenced = unfenced;
    this.patienceMicros = patience.toNanos() / 1000;
    this.discard = discard;
  }

  /** Waits until every load is ready, starts those that wait, and gives the run on our clock. */
  public RunDescription begin() throws IOException, InterruptedException {
    long beganMicros = WallClock.micros();
    long giveUpMicros = beganMicros + patienceMicros;
    while (true) {
      limitStage("preparing the load", WallClock.micros() - beganMicros);
      try {
        if (runs().stream().noneMatch(run -> run.phase() == Phase.PREPARING)) {
          connect();
          return start();
        }
        giveUpMicros = WallClock.micros() + patienceMicros;
      } catch (IOException e) {
        if (WallClock.micros() > giveUpMicros) {
          throw e;
        }
      }
      Thread.sleep(IDLE_MILLIS);
    }
  }

  /** Has {@link #follow} show each page of a shopper's history to another check too. */
  public void watchHistories(BiConsumer<Integer, List<ClientRecord>> watcher) {
    this.watcher = watcher;
  }

  /** Checks the run to its end. */
  public Findings follow(RunDescription run, Progress progress)
      throws IOException, InterruptedException {
    AuditChecks checks = new AuditChecks(run, unfenced);
    int shown = 0;
    long heardMicros = WallClock.micros();
    boolean loadsDone = false;
    while (!loadsDone) {
      step(checks);
      int loadSeconds = run.warmUpSeconds() + Math.min(run.durationSeconds(), cutShortSeconds);
      limitStage("ending the load", reachedMicros() - run.startMicros() - loadSeconds * 1_000_000L);
      long reachedSeconds = (reachedMicros() - run.startMicros() - LEAD_MICROS / 2) / 1_000_000;
      for (; shown < Math.min(reachedSeconds, loadSeconds); shown++) {
        progress.onSecond(shown, checks.second(shown));
      }
      if (histories.stream().allMatch(cursor -> cursor.failure() == null)) {
        heardMicros = WallClock.micros();
        loadsDone = shown >= loadSeconds && allLoadsReached(Phase.DONE);
      } else if (WallClock.micros() - heardMicros > patienceMicros) {
        requireEveryStream();
      }
    }
    drain(checks);
    return checks.finish();
  }

  /** Has the loads offer a multiple of their rate. Any thread may call. */
  public void pace(double multiple) throws IOException {
    for (RecordSource load : loads) {
      load.request("POST", RunDescription.PACE_PATH + "?" + multiple);
    }
  }

  /** Asks the loads for a step of a restore, and says whether all have reached it. */
  public boolean reach(RestoreStep step) throws IOException {
    boolean reached = true;
    for (RecordSource load : loads) {
      reached &=
          json.readValue(
              load.request("POST", RunDescription.RESTORE_PATH + "?" + step), Boolean.class);
    }
    return reached;
  }

  /** Ends the loads after so many measured seconds, which must not have passed yet. */
  public void cutShort(int durationSeconds) throws IOException {
    for (RecordSource load : loads) {
      load.request("POST", RunDescription.END_PATH + "?" + durationSeconds);
    }
    cutShortSeconds = durationSeconds;
  }

  /** Lets the load processes exit. */
  public void release() {
    for (RecordSource load : loads) {
      try {
        load.request("POST", RunDescription.AUDITED_PATH);
      } catch (IOException exitedBeforeAnswering) {
        // That is what it was asked to do.
      }
    }
  }

  @Override
  public void close() {
    fetchers.shutdownNow();
  }

  private void connect() throws IOException {
    histories.clear();
    ledgers.clear();
    for (RecordSource load : loads) {
      load.compareClocks();
      load.streams().forEach(name -> histories.add(RecordCursor.history(load, name)));
    }
    for (RecordSource service : services) {
      service.compareClocks();
      service.streams().forEach(name -> ledgers.add(RecordCursor.ledger(service, name)));
    }
  }

  private RunDescription start() throws IOException {
    List<RunDescription> runs = runs();
    RunDescription first = runs.getFirst();
    if (runs.stream().anyMatch(run -> !run.arguments().equals(first.arguments()))) {
      throw new IllegalArgumentException("the loads differ in their options; give all one --seed");
    }
    long distinct = histories.stream().map(RecordCursor::name).distinct().count();
    if (distinct != first.shoppers() || distinct != histories.size()) {
      throw new IllegalArgumentException("give the address of each part of the load, once");
    }
    long startMicros =
        first.startMicros() != 0
            ? first.startMicros() - loads.getFirst().aheadMicros()
            : WallClock.micros() + START_NOTICE_MICROS;
    for (RecordSource load : loads) {
      load.request("POST", RunDescription.START_PATH + "?" + (startMicros + load.aheadMicros()));
    }
    return first.startingAt(startMicros);
  }

  /** Reads on until nothing has been due for a while, or what is due has stopped coming. */
  private void drain(AuditChecks checks) throws IOException, InterruptedException {
    long outstanding = -1;
    long changedMicros = 0;
    long beganMicros = WallClock.micros();
    while (true) {
      step(checks);
      limitStage("the drain", reachedMicros() - beganMicros);
      long latest = checks.outstanding();
      if (latest != outstanding) {
        outstanding = latest;
        changedMicros = WallClock.micros();
      }
      if (WallClock.micros() - changedMicros > patienceMicros) {
        requireEveryStream();
      }
      long quietMicros = outstanding == 0 ? QUIET_MICROS : patienceMicros;
      if (cursors().allMatch(RecordCursor::atEnd)
          && reachedMicros() - changedMicros > quietMicros) {
        return;
      }
    }
  }

  private void limitStage(String stage, long tookMicros) throws IOException {
    if (tookMicros > PATIENCES_A_STAGE * patienceMicros) {
      throw new IOException(stage + " has not ended after " + tookMicros / 1_000_000 + " s");
    }
  }

  /** A process can answer while one of its threads hangs, and that stream holds back all others. */
  private void requireProgress() throws IOException {
    if (reachedMicros() > furthestMicros || advancedMicros == 0) {
      furthestMicros = reachedMicros();
      advancedMicros = WallClock.micros();
    } else if (WallClock.micros() - advancedMicros > 2 * patienceMicros) {
      requireEveryStream();
      throw new IOException(
          "the records of "
              + cursors().min(comparingLong(RecordCursor::reachedMicros)).orElseThrow().name()
              + " have stopped");
    }
  }

  private void step(AuditChecks checks) throws IOException, InterruptedException {
    requireProgress();
    if (cursors().allMatch(cursor -> cursor.atEnd() || cursor.failure() != null)) {
      Thread.sleep(IDLE_MILLIS);
    }
    if (WallClock.micros() - clocksComparedMicros > COMPARE_CLOCKS_MICROS) {
      clocksComparedMicros = WallClock.micros();
      sources().forEach(source -> fetchers.execute(() -> compareClocksIfUp(source)));
    }
    long error = sources().mapToLong(RecordSource::clockErrorMicros).max().orElse(0);
    checks.setClockSlack(2 * error + CLOCK_DRIFT_MICROS);
    long limitMicros = reachedMicros() + LEAD_MICROS;
    var historyPages = fetch(histories, limitMicros, Audit::shopperOf);
    var ledgerPages = fetch(ledgers, limitMicros, RecordCursor::name);
    checks.take(join(historyPages), join(ledgerPages));
    join(historyPages).forEach(watcher);
  }

  private <K, R> Map<K, CompletableFuture<List<R>>> fetch(
      List<RecordCursor<R>> cursors, long limitMicros, Function<RecordCursor<R>, K> key) {
    Map<K, CompletableFuture<List<R>>> pages = new HashMap<>();
    for (RecordCursor<R> cursor : cursors) {
      if (cursor.reachedMicros() <= limitMicros || cursor.failure() != null) {
        pages.put(
            key.apply(cursor),
            CompletableFuture.supplyAsync(() -> cursor.fetch(discard), fetchers));
      }
    }
    return pages;
  }

  private static <K, V> Map<K, V> join(Map<K, CompletableFuture<V>> futures) {
    Map<K, V> values = new HashMap<>();
    futures.forEach((key, future) -> values.put(key, future.join()));
    return values;
  }

  private static void compareClocksIfUp(RecordSource source) {
    try {
      source.compareClocks();
    } catch (IOException down) {
      // The source's cursors report that it is down.
    }
  }

  /** How far the slowest stream has been read, leaving out those whose source is down. */
  private long reachedMicros() {
    return cursors()
        .filter(cursor -> cursor.failure() == null)
        .mapToLong(RecordCursor::reachedMicros)
        .min()
        .orElse(0);
  }

  private void requireEveryStream() throws IOException {
    for (RecordCursor<?> cursor : cursors().toList()) {
      IOException failure = cursor.failure();
      if (failure != null) {
        throw failure;
      }
    }
  }

  public boolean allLoadsReached(Phase phase) {
    try {
      return runs().stream().allMatch(run -> run.phase().compareTo(phase) >= 0);
    } catch (IOException silent) {
      return false;
    }
  }

  private List<RunDescription> runs() throws IOException {
    List<RunDescription> runs = new ArrayList<>();
    for (RecordSource load : loads) {
      runs.add(json.readValue(load.request("GET", RunDescription.PATH), RunDescription.class));
    }
    return runs;
  }

  private static int shopperOf(RecordCursor<ClientRecord> history) {
    return Integer.parseInt(history.name().substring(RunDescription.HISTORY_PREFIX.length()));
  }

  private Stream<RecordSource> sources() {
    return Stream.concat(loads.stream(), services.stream());
  }

  private Stream<RecordCursor<?>> cursors() {
    return Stream.concat(histories.stream(), ledgers.stream());
  }
}
