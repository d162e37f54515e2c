package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.SystemTable;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    GroupRequest query = lone.app.query((it, _) -> it.get("count", Integer.class).orElse(1000));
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
