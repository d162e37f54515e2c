package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.TimerReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Timers that cannot run yet. Here they ask for the time while the clocks disagree. */
class DeferredTimersTest {
  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private final Set<String> needTheTime = new HashSet<>();

  DeferredTimersTest() {
    group.newView();
  }

  private void schedule(String key, String name, long dueMillis) {
    byte[] input =
        lone.input(
            tx -> {
              if (needTheTime.contains(name)) {
                var _ = tx.now();
              }
              tx.put("fired", tx.get("fired", String.class).orElse("") + name + " ");
            });
    lone.run(key, tx -> tx.schedule(name, Instant.ofEpochMilli(dueMillis), "run", input));
  }

  private String fired(String key) {
    GroupRequest query = lone.app.query(key, (it, _) -> it.get("fired", String.class).orElse(""));
    return TestGroup.body(group.ask(query)).replace("\"", "").strip();
  }

  /** Timers go on falling due at the same times. */
  private void letClocksDisagree() {
    group.clocksDisagree = true;
    group.wallMillis += 3_600_000;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneHoldsBackItsOwnKeysLaterTimersAndNoOthers(boolean failsOver) {
    needTheTime.add("open");
    int keys = 700;
    for (int i = 0; i < keys; i++) {
      schedule("sale" + i, "open", group.wallMillis + 1000);
      schedule("sale" + i, "close", group.wallMillis + 2000);
    }
    schedule("other", "close", group.wallMillis + 3000);
    letClocksDisagree();
    lone.runSeconds(2);
    if (failsOver) {
      group.newView();
    }
    lone.runSeconds(1);
    assertThat(fired("other")).isEqualTo("close");
    assertThat(fired("sale0")).isEmpty();
    assertThat(group.primary.report().timers().stuck()).isEqualTo(2L * keys);
    var stuck =
        (GroupReply.TimerList) group.ask(new GroupRequest.ListTimers(null, true, null, 5000));
    assertThat(stuck.timers())
        .hasSize(2 * keys)
        .extracting(TimerReport::failure)
        .allMatch(it -> it.contains("clocks"));

    group.clocksDisagree = false;
    lone.runSeconds(3);
    assertThat(IntStream.range(0, keys).mapToObj(i -> fired("sale" + i)))
        .containsOnly("open close");
    assertThat(group.primary.report().timers().pending()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneKeysManyTimersHoldUpNoOthersWhileTheyWaitForARead(boolean isPurged) {
    long dueMillis = group.wallMillis + 1000;
    for (int i = 0; i < 600; i++) {
      schedule("busy", "t" + (1000 + i), dueMillis);
    }
    schedule("other", "own", dueMillis + 100);
    lone.run("other", tx -> tx.put("fired", ""));
    if (isPurged) {
      lone.run("busy", Transaction::purge);
    }
    group.run(Duration.ofMillis(500));
    List<Runnable> reads = new ArrayList<>();
    group.heldReads = reads;
    group.rows.cold = () -> true;
    group.runSeconds(1);
    assertThat(fired("other")).isEqualTo("own");

    group.heldReads = null;
    reads.forEach(Runnable::run);
    lone.runSeconds(3);
    assertThat(fired("busy").split(" ")).isSorted().hasSize(isPurged ? 1 : 600);
  }

  @Test
  @ExpectedToFail("Known issue: deferred-timer-runs-every-tick")
  void oneIsRunAgainOnceASecond() {
    List<String> runs = new ArrayList<>();
    byte[] input =
        lone.input(
            tx -> {
              runs.add(tx.key());
              var _ = tx.now();
            });
    lone.run("ann", tx -> tx.schedule("t", Duration.ofSeconds(1), "run", input));
    letClocksDisagree();
    lone.runSeconds(10);

    assertThat(runs).hasSizeBetween(8, 11);
  }

  private void fillTheBacklog() {
    group.destinations = List.of(Destination.fenced("pay").withBacklogQuota(1));
    group.services.get("pay").down = true;
    group.newView();
    lone.run("order", tx -> tx.emit(Effect.call("pay", "/book", "").named("booking")));
  }

  private void scheduleACall(String key, Duration delay) {
    byte[] input = lone.input(tx -> tx.emit(Effect.call("pay", "/chase", "")));
    lone.run(key, tx -> tx.schedule("call", delay, "run", input));
  }

  @Test
  void aFullBacklogHoldsBackOnlyTimersThatEmitAndThoseBehindThem() {
    schedule("order", "before", group.wallMillis + 1000);
    scheduleACall("order", Duration.ofSeconds(2));
    schedule("order", "after", group.wallMillis + 3000);
    fillTheBacklog();
    lone.runSeconds(5);
    assertThat(fired("order")).isEqualTo("before");
    assertThat(group.primary.report().timers().stuck()).isEqualTo(2);
    assertThat(group.openEffects()).isEqualTo(1);
  }

  @Test
  void thoseThatWaitForAPurgeAreNotStuckAndFireAsSoonAsItIsSwept() {
    int keys = 600;
    byte[] input = lone.input(tx -> tx.put("fired", "kept"));
    for (int i = 0; i < keys; i++) {
      schedule("purged" + i, "gone", group.wallMillis + 100);
      lone.run(
          "purged" + i,
          tx -> {
            tx.purge();
            tx.schedule("kept", Duration.ofMillis(200), "run", input);
          });
    }
    schedule("other", "own", group.wallMillis + 300);
    group.run(Duration.ofMillis(500));
    assertThat(fired("other")).isEqualTo("own");
    assertThat(group.primary.report().timers().pending()).isEqualTo(2L * keys);
    assertThat(group.primary.report().timers().stuck()).isZero();

    group.checkpoint();
    group.run(Duration.ofMillis(200));
    assertThat(IntStream.range(0, keys).mapToObj(i -> fired("purged" + i))).containsOnly("kept");
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 12_000})
  void oneKeysBurstIsDeferredOnlyBeyondItsMemory(int timers) {
    for (int i = 0; i < timers; i++) {
      int own = i;
      byte[] input =
          lone.input(
              tx -> {
                if (tx.get("fired", String.class).orElse("0").equals("" + own)) {
                  tx.put("fired", "" + (own + 1));
                }
              });
      Instant due = Instant.ofEpochMilli(group.wallMillis + 100);
      lone.run("busy", tx -> tx.schedule("t" + (100_000 + own), due, "run", input));
    }
    lone.run("other", tx -> tx.schedule("own", Duration.ofMillis(200), "run", lone.input(_ -> {})));
    group.run(Duration.ofMillis(50));
    List<Runnable> reads = new ArrayList<>();
    group.heldReads = reads;
    group.rows.cold = () -> true;
    group.run(Duration.ofMillis(300));
    group.heldReads = null;
    Runnable slow = reads.removeFirst();
    reads.forEach(Runnable::run);
    group.runSeconds(1);
    assertThat(group.primary.report().timers().pending()).isEqualTo(timers);
    assertThat(group.primary.report().timers().stuck() > 0).isEqualTo(timers > 2000);

    slow.run();
    lone.runSeconds(3);
    assertThat(fired("busy")).isEqualTo("" + timers);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyKeysOrderSurvivesUnschedulesSlowReadsFailOversAndClocksThatAreSetBack(int seed) {
    Random random = new Random(seed);
    group.limits = seed % 2 == 0 ? group.limits : group.limits.withLittleMemory(4);
    group.rows.cold = random::nextBoolean;
    group.newView();
    letClocksDisagree();
    group.tick();
    Map<String, List<String>> expected = new HashMap<>();
    Map<String, Long> lastDue = new HashMap<>();
    for (int step = 0; step < 3000; step++) {
      String key = "key" + (step / 100 + random.nextInt(12));
      List<String> names = expected.computeIfAbsent(key, _ -> new ArrayList<>());
      int dice = random.nextInt(200);
      if (dice < 80) {
        long soon = group.wallMillis - 3_600_000 + 1 + random.nextInt(100);
        names.add("t" + step);
        if (dice < 12) {
          needTheTime.add(names.getLast());
        }
        schedule(key, names.getLast(), lastDue.merge(key, soon, (a, b) -> Math.max(a + 1, b)));
      } else if (dice < 90) {
        for (String name : names.stream().filter(needTheTime::contains).limit(1).toList()) {
          lone.run(key, tx -> tx.unschedule(name));
          names.remove(name);
        }
      } else if (dice < 93) {
        needTheTime.removeIf(_ -> random.nextBoolean());
      } else if (dice < 97) {
        group.checkpoint();
      } else if (dice == 97) {
        group.newView();
      } else if (dice == 98) {
        group.wallMillis -= 700;
        group.tick();
      } else {
        List<Runnable> reads = new ArrayList<>();
        group.heldReads = reads;
        group.run(Duration.ofMillis(10L * random.nextInt(12)));
        group.heldReads = null;
        reads.reversed().forEach(Runnable::run);
      }
    }
    group.clocksDisagree = false;
    lone.runSeconds(5);
    expected.forEach((key, names) -> assertThat(fired(key)).isEqualTo(String.join(" ", names)));
  }
}
