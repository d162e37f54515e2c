package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Each quota is filled with each kind of work, which must then drain with no operator. */
class DrainingTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private boolean isMended;

  DrainingTest() {
    group.limits = group.limits.withLittleMemory(4);
    group.newView();
  }

  private static void count(Transaction tx) {
    tx.put("count", tx.get("count", Integer.class).orElse(1000) + 1);
  }

  private int counted() {
    return counted("ann");
  }

  private int counted(String key) {
    GroupRequest query =
        lone.app.query(key, (it, _) -> it.get("count", Integer.class).orElse(1000));
    return Integer.parseInt(TestGroup.body(group.ask(query))) - 1000;
  }

  private Consumer<Transaction> fan(int width, Consumer<Transaction> next) {
    Effect message = lone.message("ann", next);
    return tx -> IntStream.range(0, width).forEach(_ -> tx.emit(message));
  }

  private void fillDisk(long leftBytes) {
    group.shortOfRoom = true;
    group.diskRoom = new DiskRoom(0, leftBytes, leftBytes);
  }

  enum Quota {
    TIMERS,
    MESSAGES,
    BACKLOG,
    PURGES
  }

  enum Work {
    COMMAND,
    TIMER,
    MESSAGE,
    CALLS_OUTCOME,
    MESSAGES_OUTCOME
  }

  /** Nothing drains at first, so the work overruns the quota, as a refused command shows. */
  @CartesianTest
  void everyQuotaDrainsOfEveryKindOfWork(
      @CartesianTest.Enum Quota quota, @CartesianTest.Enum Work work) {
    group.limits =
        switch (quota) {
          case TIMERS -> Limits.DEFAULT.withTimerQuota(100);
          case MESSAGES -> group.limits;
          default -> Limits.DEFAULT;
        };
    lone.app.destinations = Set.of("pay", "ship");
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.FENCED, Duration.ZERO),
            Destination.of("ship", DestinationKind.FENCED, Duration.ZERO).withBacklogQuota(100));
    group.newView();
    group.ask(new GroupRequest.SetPaused("ship", true));
    Consumer<Transaction> fills = filling(quota);
    lone.app.onOutcome = (tx, _) -> fills.accept(tx);
    Consumer<Transaction> starts = starting(work, fills);
    int keys = quota == Quota.PURGES ? 10_100 : 20;
    List<String> all = IntStream.range(0, keys).mapToObj(i -> "key" + i).toList();
    List<String> unstarted = new ArrayList<>(all);
    unstarted.removeIf(key -> lone.run(key, starts) instanceof GroupReply.Done);
    group.runSeconds(3);
    assertThat(lone.run("late", fills))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.problem()).isEqualTo(GroupReply.Problem.OVERLOADED));

    isMended = true;
    group.ask(new GroupRequest.SetPaused("ship", false));
    for (int round = 0; round < 12; round++) {
      lone.runSeconds(10);
      unstarted.removeIf(key -> lone.run(key, starts) instanceof GroupReply.Done);
    }
    assertThat(unstarted).isEmpty();
    int each = quota == Quota.TIMERS || quota == Quota.MESSAGES ? 21 : 1;
    assertThat(all.stream().map(this::counted).distinct()).containsExactly(each);
    assertThat(group.services.get("ship").actions).hasSize(quota == Quota.BACKLOG ? 20 * keys : 0);
    assertThat(lone.run("late", fills)).isInstanceOf(GroupReply.Done.class);
  }

  private Consumer<Transaction> filling(Quota quota) {
    byte[] counts =
        lone.input(
            tx -> {
              assertThat(isMended).isTrue();
              count(tx);
            });
    int times = quota == Quota.PURGES ? 1 : 20;
    return tx -> {
      for (int i = 0; i < times; i++) {
        switch (quota) {
          case TIMERS -> tx.schedule("t" + i, Duration.ofSeconds(5), "run", counts);
          case MESSAGES -> tx.emit(Effect.send("shop", tx.key(), "run", counts));
          case BACKLOG -> tx.emit(Effect.call("ship", "/parcels", i));
          case PURGES -> tx.purge();
        }
      }
      count(tx);
    };
  }

  private Consumer<Transaction> starting(Work work, Consumer<Transaction> handler) {
    byte[] input = lone.input(handler);
    Effect idle = lone.message("bob", _ -> {});
    return switch (work) {
      case COMMAND -> handler;
      case TIMER -> tx -> tx.schedule("start", SECOND, "run", input);
      case MESSAGE -> tx -> tx.emit(Effect.send("shop", tx.key(), "run", input));
      case CALLS_OUTCOME -> tx -> tx.emit(Effect.call("pay", "/", 0).then(Scripted.OUTCOME, ""));
      case MESSAGES_OUTCOME -> tx -> tx.emit(idle.then(Scripted.OUTCOME, ""));
    };
  }

  @Test
  void aCommandThatMayCallStillDeletesAndPurgesOnAFullDisk() {
    lone.app.destinations = Set.of("pay");
    group.newView();
    Consumer<Transaction> deletes = tx -> tx.delete("count");
    lone.run("ann", DrainingTest::count);
    fillDisk(400 << 20);

    assertThat(lone.run("ann", deletes.andThen(tx -> tx.emit(Effect.call("pay", "/", 1)))))
        .isInstanceOf(GroupReply.Failure.class);
    assertThat(lone.run("ann", deletes)).isInstanceOf(GroupReply.Done.class);
    assertThat(lone.run("ann", Transaction::purge)).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aTreeOfMessagesThatIsWiderThanTheTable() {
    lone.run("ann", fan(8, fan(8, fan(8, fan(2, fan(1, DrainingTest::count))))));
    lone.runSeconds(60);
    assertThat(counted()).isEqualTo(1024);
  }

  @Test
  void aTreeThatNeverEndsStaysBounded() {
    Consumer<Transaction> tree = DrainingTest::count;
    for (int hop = 0; hop < 40; hop++) {
      tree = fan(2, tree);
    }
    lone.run("ann", tree);
    lone.runSeconds(30);
    MessageCounts left = lone.messages();
    assertThat(left.waiting() + left.stuck() + left.refused()).isBetween(256L, 256L + 34 * 2);
  }

  @Test
  void timersThatWaitForMessagesThatWaitForTheTimerQuota() {
    group.limits = group.limits.withTimerQuota(20);
    group.newView();
    byte[] last = lone.input(DrainingTest::count);
    Consumer<Transaction> schedules =
        tx -> {
          int number = tx.get("timers", Integer.class).orElse(0);
          tx.put("timers", number + 1);
          tx.schedule("last" + number, Duration.ZERO, "run", last);
        };
    byte[] burst = lone.input(fan(32, schedules));
    byte[] plan =
        lone.input(
            tx -> IntStream.range(0, 30).forEach(i -> tx.schedule("t" + i, SECOND, "run", burst)));
    lone.run("bob", tx -> tx.schedule("plan", SECOND, "run", plan));
    lone.runSeconds(120);
    assertThat(counted()).isEqualTo(30 * 32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesOnAFullDisk(boolean theyCall) {
    Consumer<Transaction> handler =
        tx -> {
          assertThat(isMended).isTrue();
          count(tx);
          if (theyCall) {
            tx.emit(Effect.call("pay", "/charges", "more than the message"));
          }
        };
    lone.run("ann", fan(30, handler));
    fillDisk(theyCall ? 400 << 20 : 1 << 20);
    isMended = true;
    lone.runSeconds(5);
    assertThat(counted()).isEqualTo(30);
  }

  @Test
  void timersOnAFullDiskPassOneThatOnlyRepeatsItself() {
    byte[] repeats =
        lone.input(
            tx -> {
              tx.emit(Effect.call("pay", "/rent", 1));
              tx.schedule("again", SECOND, "run", tx.rawInput());
            });
    lone.run("bob", tx -> tx.schedule("again", SECOND, "run", repeats));
    byte[] once = lone.input(DrainingTest::count);
    lone.run(
        "ann",
        tx ->
            IntStream.range(0, 30)
                .forEach(i -> tx.schedule("t" + i, SECOND.plus(SECOND), "run", once)));
    fillDisk(400 << 20);
    lone.runSeconds(5);
    assertThat(counted()).isEqualTo(30);
    assertThat(group.services.get("pay").actions).isEmpty();
    assertThat(lone.run("bob", _ -> {})).isInstanceOf(GroupReply.Failure.class);
  }

  @Test
  void aCommandThatOnlyUnschedulesIsTakenOnAFullDisk() {
    lone.app.destinations = Set.of();
    group.newView();
    lone.run("ann", tx -> tx.schedule("t", Duration.ofDays(1), "run", 0));
    fillDisk(1 << 20);
    assertThat(lone.run("ann", tx -> tx.unschedule("t"))).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void whatKeepsFailingOnAFullDiskWritesNothing() {
    Consumer<Transaction> fails =
        _ -> {
          throw new IllegalStateException("at " + group.wallMillis);
        };
    lone.run("ann", fan(1, fails));
    byte[] input = lone.input(fails);
    lone.run("ann", tx -> tx.schedule("t", SECOND, "run", input));
    lone.runSeconds(2);
    fillDisk(1 << 20);
    var stored =
        group.rows.rows.subMap(SystemTable.DUE.key().toArray(), SystemTable.MESSAGES.endKey());
    var before = List.copyOf(stored.values());
    lone.runSeconds(20);
    assertThat(stored.values()).isNotEmpty().containsExactlyElementsOf(before);
  }
}
