package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.engine.restore.Finding;
import dev.semel.format.AppKey;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectField;
import dev.semel.format.timer.TimerPause;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.TimerReport;
import dev.semel.primary.report.TimerStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TimersTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  TimersTest() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 1 << 30, 0);
    group.newView();
    app.run(tx -> tx.put("fired", ""));
  }

  /** The input with which a timer runs this handler. */
  private byte[] running(Consumer<Transaction> handler) {
    return app.command(
            tx -> {
              handler.accept(tx);
              return 0;
            })
        .body();
  }

  private static void note(Transaction tx, String word) {
    tx.put("fired", tx.get("fired", String.class).orElseThrow() + word);
  }

  private GroupReply schedule(String name, int seconds, Consumer<Transaction> handler) {
    byte[] input = running(handler);
    return app.run(tx -> tx.schedule(name, Duration.ofSeconds(seconds), "run", input));
  }

  private GroupReply schedule(String name, int seconds) {
    return schedule(name, seconds, tx -> note(tx, name + seconds));
  }

  private String fired() {
    return app.read("fired").replace("\"", "");
  }

  private TimerStatus status() {
    return group.primary.report().timers();
  }

  private GroupReply.TimerList list(AppKey key, boolean stuck, String cursor) {
    byte[] from = cursor == null ? null : HexFormat.of().parseHex(cursor);
    return (GroupReply.TimerList) group.ask(new GroupRequest.ListTimers(key, stuck, from, 2));
  }

  private void setPaused(boolean paused) {
    group.ask(new GroupRequest.SetTimersPaused(paused));
  }

  private void leaveAllOnDisk() {
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
  }

  @Test
  void firesOnceAndNotEarlyUnlessItIsReplacedOrUnscheduled() {
    schedule("a", 2);
    schedule("b", 2);
    schedule("c", 2);
    leaveAllOnDisk();
    schedule("b", 3);
    app.run(tx -> List.of("c", "absent").forEach(tx::unschedule));
    group.newView();

    group.run(Duration.ofMillis(1_690));
    assertThat(fired()).isEmpty();
    group.run(Duration.ofMillis(10));
    assertThat(fired()).isEqualTo("a2");
    group.newView();
    group.runSeconds(5);
    assertThat(fired()).isEqualTo("a2b3");
    group.checkpoint();
    assertThat(group.rows.rows.subMap(SystemTable.DUE.key().toArray(), SystemTable.TIMERS.endKey()))
        .isEmpty();
  }

  @Test
  void overdueTimersOfOneRunFireInTheOrderOfTheirTimes() {
    byte[] close = running(tx -> note(tx, "close"));
    byte[] open = running(tx -> note(tx, "open"));
    app.run(
        tx -> {
          tx.schedule("close", tx.now().minusSeconds(30), "run", close);
          tx.schedule("open", tx.now().minusSeconds(60), "run", open);
        });
    group.runSeconds(1);

    assertThat(fired()).isEqualTo("openclose");
  }

  @Test
  void timersStillFireWhileCommitsAreSlow() {
    schedule("a", 1);
    group.backupsAnswer = false;
    app.run(tx -> tx.put("uncommitted", 0));
    group.runSeconds(1);
    assertThat(group.engine.counters().get(Event.TIMER_FIRED)).isOne();
  }

  @Test
  void aFiringThatDoesNotCommitIsMadeAgain() {
    schedule("a", 1);
    group.backupsAnswer = false;
    group.runSeconds(1);
    assertThat(group.engine.counters().get(Event.TIMER_FIRED)).isOne();
    group.newView();
    assertThat(fired()).isEqualTo("a1");
  }

  @Test
  void anUnscheduleWinsWhileTheTimerWaitsForItsRecords() {
    schedule(
        "a",
        1,
        tx -> IntStream.range(0, 9).forEach(i -> note(tx, "" + tx.get("r" + i, String.class))));
    leaveAllOnDisk();
    GroupRequest unschedule =
        app.command(
            tx -> {
              tx.unschedule("a");
              return 0;
            });
    group.run(Duration.ofMillis(500));
    group.rows.beforeRead =
        () -> {
          group.rows.beforeRead = () -> {};
          var _ = group.submit(unschedule);
        };
    group.runSeconds(2);

    assertThat(status().pending()).isZero();
    assertThat(fired()).isEmpty();
  }

  @Test
  void aKeysTimersKeepTheirOrderThoughTheFirstWaitsForTheDisk() {
    schedule(
        "z",
        1,
        tx ->
            note(
                tx,
                tx.get("x", String.class).orElse("1") + tx.get("y", String.class).orElse("st")));
    schedule("a", 2);
    setPaused(true);
    leaveAllOnDisk();
    group.runSeconds(4);
    assertThat(fired()).isEmpty();
    assertThat(status().lateMillis()).isEqualTo(3_150);

    setPaused(false);
    assertThat(fired()).isEqualTo("1sta2");
  }

  @Test
  void aRefusalUsesTheTimerUpAndAFailureLeavesItStuckWithoutHoldingUpOthers() {
    boolean[] mended = {false};
    schedule(
        "refused",
        1,
        _ -> {
          throw Refusal.conflict("no");
        });
    schedule(
        "broken", 1, tx -> note(tx, mended[0] ? "mended" : Optional.<String>empty().orElseThrow()));
    long due = group.wallMillis + 1_000;
    app.run(tx -> tx.schedule("unbound", SECOND, "run", "no number"));
    schedule("a", 2);
    group.runSeconds(5);
    leaveAllOnDisk();

    assertThat(fired()).isEqualTo("a2");
    assertThat(status().stuck()).isEqualTo(2).isEqualTo(status().pending());
    TimerReport broken = list(null, true, null).timers().getFirst();
    assertThat(broken.dueMillis()).isEqualTo(due);
    assertThat(broken.failures()).isEqualTo(3);
    assertThat(broken.failure()).contains("NoSuchElementException");
    mended[0] = true;
    app.run(tx -> tx.unschedule("unbound"));
    group.runSeconds(10);
    assertThat(fired()).isEqualTo("a2mended");
    assertThat(status().pending()).isZero();
  }

  @Test
  void aTimerWaitsForItsCommandToComeBack() {
    schedule("a", 1);
    group.applications = List.of();
    group.newView().runSeconds(2);
    assertThat(list(null, true, null).timers())
        .extracting(TimerReport::failure)
        .containsExactly("no application is named shop");

    group.applications = List.of(app);
    group.newView().runSeconds(10);
    assertThat(fired()).isEqualTo("a1");
  }

  @Test
  void aTimerThatWaitsForASlowClockKeepsItsRecords() {
    byte[] input = running(tx -> note(tx, tx.get("order", String.class).orElse("gone")));
    app.run(
        tx -> {
          tx.put("order", "kept", SECOND);
          tx.schedule("a", SECOND, "run", input);
        });
    group.clocksDisagree = true;
    runWithTraffic(60);
    assertThat(fired()).isEmpty();

    group.clocksDisagree = false;
    group.runSeconds(1);
    assertThat(fired()).isEqualTo("kept");
  }

  @ParameterizedTest
  @CsvSource({"5, 7", "3600, 7", "3600, 6"})
  void aTimerKeepsItsRecordsThoughEveryClockIsSetBack(int longestHoldSeconds, int featureLevel) {
    group.featureLevel = featureLevel;
    group.found(List.of());
    app.run(tx -> tx.put("fired", ""));
    group.limits = group.limits.withIdempotencyRetention(Duration.ofSeconds(longestHoldSeconds));
    byte[] input = running(tx -> note(tx, tx.get("order", String.class).orElse("gone")));
    app.run(
        tx -> {
          tx.put("order", "kept", SECOND);
          tx.schedule("a", Duration.ofSeconds(5), "run", input);
        });
    for (String other : List.of("b", "c")) {
      group.wallMillis -= 40_000;
      group.newView();
      schedule(other, 900);
    }
    runWithTraffic(80);
    assertThat(fired()).isEmpty();
    runWithTraffic(10);
    assertThat(fired()).isEqualTo("kept");
  }

  @Test
  void expiryCatchesUpOnceTheTimersFromBeforeTheClocksFellAreGone() {
    schedule("a", 1);
    group.wallMillis -= 60_000;
    group.newView();
    app.run(tx -> tx.unschedule("a"));
    schedule("b", 20);
    app.run(tx -> tx.put("other", "o", SECOND));
    runWithTraffic(8);
    app.run(tx -> note(tx, tx.get("other", String.class).orElse("gone")));
    assertThat(fired()).isEqualTo("gone");
  }

  private void runWithTraffic(int seconds) {
    for (int second = 0; second < seconds; second++) {
      app.run(tx -> tx.put("traffic", "", SECOND));
      group.runSeconds(1);
      group.checkpoint();
    }
  }

  @Test
  void aLateOrStuckTimerKeepsItsRecordsAndOthersExpire() {
    group.limits = group.limits.withIdempotencyRetention(Duration.ofSeconds(5));
    group.newView();
    boolean[] mended = {false};
    app.run(tx -> tx.put("other", "o", Duration.ofSeconds(20)));
    for (String name : List.of("stuck", "late")) {
      byte[] input =
          running(tx -> note(tx, tx.get(mended[0] ? name : "none", String.class).orElseThrow()));
      app.run(
          tx -> {
            tx.put(name, name, Duration.ofSeconds(2));
            tx.schedule(name, SECOND, "run", input);
          });
      group.runSeconds(2);
      setPaused(true);
    }
    for (int second = 0; second < 60; second++) {
      group.runSeconds(1);
      group.checkpoint();
    }
    mended[0] = true;
    setPaused(false);
    app.run(tx -> note(tx, tx.get("other", String.class).orElse("")));

    assertThat(fired()).isIn("stucklate", "latestuck");
  }

  @Test
  void listsByDueTimeOrByKeyInPages() {
    schedule("c", 7);
    schedule("b", 8);
    leaveAllOnDisk();
    schedule("a", 9);

    GroupReply.TimerList first = list(null, false, null);
    assertThat(first.timers()).extracting(TimerReport::name).containsExactly("c", "b");
    GroupReply.TimerList last = list(null, false, first.next());
    assertThat(last.timers()).extracting(TimerReport::name).containsExactly("a");
    assertThat(last.next()).isNull();
    first = list(AppKey.of("shop", "ann"), false, null);
    assertThat(first.timers()).extracting(TimerReport::name).containsExactly("a", "b");
    assertThat(list(AppKey.of("shop", "ann"), false, first.next()).timers())
        .extracting(TimerReport::name)
        .containsExactly("c");
    assertThat(list(AppKey.of("shop", "an"), false, null).timers()).isEmpty();
  }

  @Test
  void refusesWhatIsPastALimitAndChangesNothing() {
    assertFails(tx -> tx.schedule("", SECOND, "run", 0), Problem.MALFORMED, "1 to 256 characters");
    assertFails(tx -> tx.unschedule("\ud800"), Problem.MALFORMED, "surrogate");
    assertFails(tx -> tx.schedule("a", Instant.MAX, "run", 0), Problem.MALFORMED, "year 10000");
    assertFails(tx -> tx.schedule("a", SECOND, "misspelt", 0), Problem.HANDLER_FAILED, "failed");
    assertFails(
        tx -> tx.schedule("a", SECOND, "run", "x".repeat(300_000)),
        Problem.TOO_LARGE,
        "in a record");
    assertFails(
        tx -> IntStream.range(0, 65).forEach(i -> tx.schedule("t" + i, SECOND, "run", 0)),
        Problem.TOO_LARGE,
        "at most 64 timers");
  }

  private void assertFails(Consumer<Transaction> handler, Problem problem, String words) {
    GroupReply.Failure failure = (GroupReply.Failure) app.run(handler);
    assertThat(failure.problem()).isEqualTo(problem);
    assertThat(failure.detail()).contains(words);
    assertThat(status().pending()).isZero();
  }

  @Test
  void atTheQuotaACommandCanReplaceATimerButAddNone() {
    group.limits = group.limits.withTimerQuota(1);
    group.newView();
    schedule("a", 1);

    assertThat(((GroupReply.Failure) schedule("b", 1)).detail()).contains("timer-quota");
    schedule("a", 2);
    group.runSeconds(3);
    assertThat(fired()).isEqualTo("a2");
  }

  /** Calls "pay" every few seconds with a count. Each outcome schedules the next call. */
  private void startRecurring() {
    byte[] call =
        running(
            tx -> {
              int count = tx.get("count", Integer.class).orElse(0) + 1;
              tx.put("count", count);
              tx.emit(Effect.call("pay", "/rent", count).then(Scripted.OUTCOME, ""));
            });
    app.onOutcome = (tx, _) -> tx.schedule("rent", Duration.ofSeconds(5), "run", call);
    app.run(tx -> app.onOutcome.handle(tx, null));
  }

  @Test
  void aRestorePausesTimersEvenWhereThereAreNoneYet() {
    new TestRestore(group, group.log).run();
    group.release();
    startRecurring();
    group.runSeconds(6);
    assertThat(pay.actions).isEmpty();
    setPaused(false);
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("1");

    new TestRestore(group, group.log).run();
    group.release();
    group.runSeconds(20);
    assertThat(status().pause()).isEqualTo(TimerPause.RESTORE);
    assertThat(pay.actions).containsExactly("1");
    setPaused(false);
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("1", "2");
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aRecurringTimerRepeatsNothingThatALostHistoryDidAndThenRunsByItself(DestinationKind kind) {
    group.limits = group.limits.withStableNames(true);
    group.startWithPay(kind);
    startRecurring();
    int archived = group.commit;
    group.runSeconds(17);
    assertThat(pay.actions).containsExactly("1", "2", "3");

    group.restore(archived);
    setPaused(false);
    int lastHeld = 0;
    for (int second = 0; second < 200; second++) {
      group.runSeconds(1);
      GroupReply open = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
      for (EffectReport effect : ((GroupReply.Effects) open).effects()) {
        if (effect.state() == EffectReport.State.UNKNOWN) {
          lastHeld = Integer.parseInt(app.read("count"));
          group.ask(
              pay.actions.contains("" + lastHeld)
                  ? new GroupRequest.ResolveEffect(effect.id(), FakeServices.OK, null, 0)
                  : new GroupRequest.RepeatEffect(effect.id(), 0));
        }
      }
    }

    assertThat(pay.actions).hasSizeGreaterThan(lastHeld + 5);
    assertThat(pay.actions)
        .isEqualTo(IntStream.rangeClosed(1, pay.actions.size()).mapToObj(String::valueOf).toList());
    assertThat(lastHeld == 0).isEqualTo(kind == DestinationKind.IDEMPOTENCY_KEY);
  }

  @Test
  void aTimerOfAForkedChainRepeatsNoCallAfterARestoreThoughItsInputDiffers() {
    group.isArchived = true;
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    app.onOutcome =
        (tx, outcome) -> {
          if (outcome.context().equals("a")) {
            // Each run gives another input, as it would if that held the due time.
            tx.schedule("t", SECOND, "run", running(it -> it.emit(Effect.call("pay", "/fee", 7))));
          }
        };
    group.ask(new GroupRequest.SetPaused("pay", true));
    app.run(
        tx -> {
          tx.emit(Effect.call("pay", "/a", 1).then(Scripted.OUTCOME, "a"));
          tx.emit(Effect.call("pay", "/b", 2).then(Scripted.OUTCOME, "b"));
        });
    group.runSeconds(1);
    long atMillis = group.wallMillis;
    group.runSeconds(1);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    assertThat(pay.actions).containsExactlyInAnyOrder("1", "2", "7");

    List<Finding> findings = new TestRestore(group, group.log).at(atMillis).run();
    group.release();
    setPaused(false);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(60);

    assertThat(pay.actions).containsExactlyInAnyOrder("1", "2", "7");
    GroupReply open = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    assertThat(((GroupReply.Effects) open).effects())
        .extracting(EffectReport::state)
        .containsExactly(EffectReport.State.UNKNOWN);
    assertThat(findings)
        .extracting(it -> it.row().fields().number(EffectField.TIMED))
        .containsExactly(1L);
  }

  @Test
  void afterAFullRestartOnlyTheCallsThatALostHistoryCanHaveMadeAreHeld() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    byte[] call =
        running(
            tx -> {
              int count = tx.get("count", Integer.class).orElse(0) + 1;
              tx.put("count", count);
              tx.emit(Effect.call("pay", "/rent", count));
              tx.schedule("rent", Duration.ofSeconds(5), "run", tx.rawInput());
            });
    app.run(tx -> tx.schedule("rent", Duration.ofSeconds(5), "run", call));
    int snapshot = group.commit;
    group.runSeconds(17);
    assertThat(pay.actions).containsExactly("1", "2", "3");

    group.restartAll(snapshot);
    group.runSeconds(7);
    group.newView();
    group.runSeconds(15);
    assertThat(pay.actions).containsExactly("1", "2", "3", "4", "5");
    assertThat(group.report("pay").open()).isEqualTo(3);
    assertThat(group.report("pay").hold()).contains("restarted");

    group.release();
    group.runSeconds(2);
    assertThat(group.report("pay").open()).isZero();
  }
}
