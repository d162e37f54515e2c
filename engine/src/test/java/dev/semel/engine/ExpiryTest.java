package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static dev.semel.engine.TestGroup.command;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  private final TestGroup group = new TestGroup(1);

  @Test
  void recordsAndIdempotencyRecordsLastTheirLifetimeAndThenLeaveTheStore() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Shop.ORDER_LIFETIME);
    group.newView().ask(command("a", "order", "\"o\"", 0));
    group.checkpoint();
    group.runSeconds(60);
    assertThat(group.read("o")).isEqualTo("\"paid\"");
    assertThat(body(group.ask(command("a", "order", "\"o\"", 0)))).isEqualTo("1");

    group.runSeconds(40);
    assertThat(group.read("o")).isNull();
    group.checkpoint();
    assertThat(group.rows.rows).as("the group metadata and the sum").hasSize(2);
    assertThat(body(group.ask(command("a", "order", "\"o\"", 0)))).isEqualTo("2");
  }

  @Test
  void aWallClockThatJumpsExpiresNothing() {
    group.newView().order("o");
    group.wallMillis += Duration.ofDays(400).toMillis();
    group.newView().runSeconds(10);
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void whatAnOutcomeHandlerNeedsOutlivesItsLifetimeEvenWhenSpilled() {
    group.limits = Limits.DEFAULT.withLittleMemory(2);
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, 10).forEach(i -> group.order("o" + i));
    for (int i = 0; i < 4; i++) {
      group.runSeconds(100);
      group.checkpoint();
      group.newView();
    }
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(1);
    assertThat(group.services.get("ship").actions).hasSize(10);
  }

  @Test
  void aStuckEffectKeepsOnlyTheRecordsOfItsOwnKey() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Shop.ORDER_LIFETIME).withLittleMemory(2);
    group.rows.cold = group.random::nextBoolean;
    Service pay = group.services.get("pay");
    pay.instead = body -> body.startsWith("stuck") ? FakeServices.REFUSED : null;
    group.newView();
    IntStream.range(0, 300).forEach(i -> group.order("stuck" + i));
    group.ask(new GroupRequest.Command("shop", "bob", "order", "b", "\"o\"".getBytes(UTF_8), 0));
    runWithCheckpoints(200);
    group.newView();
    runWithCheckpoints(200);

    assertThat(group.services.get("ship").actions).containsExactly("o");
    GroupReply other = group.ask(new GroupRequest.Query("shop", "bob", "get", Map.of("name", "o")));
    assertThat(((GroupReply.Done) other).status()).isEqualTo(404);
    assertThat(group.rows.rows.values())
        .as("no idempotency record is left, nor the order that was charged")
        .filteredOn(row -> row.bucket() != Row.PERMANENT)
        .hasSize(300);

    pay.instead = _ -> null;
    runWithCheckpoints(200);
    assertThat(group.services.get("ship").actions).hasSize(301);
    assertThat(group.rows.rows.values()).allMatch(row -> row.bucket() == Row.PERMANENT);
  }

  @Test
  void aBacklogsRecordsAreCopiedOnlyIfItsOutcomesLackRoomAndTheCopiesDoNot() {
    int orders = 8_000;
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Shop.ORDER_LIFETIME);
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, orders).forEach(i -> group.order("o" + i));
    runWithCheckpoints(150);
    assertThat(rowsWithLifetimes()).as("with idempotency records").isEqualTo(2L * orders);

    group.diskRoom = new DiskRoom(0, 0, 0);
    runWithCheckpoints(30);
    assertThat(rowsWithLifetimes()).isEqualTo(2L * orders);

    group.diskRoom = new DiskRoom(0, 0, 100 << 20);
    runWithCheckpoints(30);
    assertThat(rowsWithLifetimes()).isEqualTo(orders);
  }

  private long rowsWithLifetimes() {
    return group.rows.rows.values().stream().filter(row -> row.bucket() != Row.PERMANENT).count();
  }

  @Test
  void anEffectThatAppearsBehindTheSearchForOldOnesKeepsItsRecordsToo() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Shop.ORDER_LIFETIME);
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    group.ask(new GroupRequest.SetPaused("ship", true));
    IntStream.range(0, 20).forEach(_ -> group.ask(group.command("flood", "50")));
    group.ask(group.command("reserve", "\"o\""));
    group.runSeconds(70);
    group.checkpoint();
    group.run(Duration.ofMillis(10)); // The search is now among the effects of ship, after pay.

    group.ask(new GroupRequest.SetPaused("ship", false));
    group.checkpoint();
    assertThat(group.report("pay").open()).isOne();
    group.runSeconds(10);
    group.ask(new GroupRequest.SetPaused("pay", false));
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void aStuckEffectWithNoHandlerHoldsNothingBack() {
    group.services.get("ship").down = true;
    group.newView().order("o");
    group.runSeconds(100);
    assertThat(group.read("o")).isNull();
  }

  @Test
  void anOverdueRecordThatACommandSawIsKeptForItsOutcomeHandler() {
    Service pay = group.services.get("pay");
    group.newView().order("o");
    pay.instead = body -> body.equals("holder") ? FakeServices.REFUSED : null;
    group.order("holder");
    group.runSeconds(200);
    pay.instead = body -> body.equals("o") ? FakeServices.REFUSED : null;
    assertThat(body(group.ask(group.command("recharge", "\"o\"")))).isEqualTo("\"paid\"");
    group.runSeconds(200);

    pay.instead = _ -> null;
    group.runSeconds(10);
    assertThat(group.services.get("ship").actions).containsExactly("o", "holder", "o");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 400})
  void aRecordThatOneEffectKeptIsKeptForAnEffectThatBeganMeanwhile(int secondsOfSecond) {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(100));
    Scripted app = new Scripted(group);
    List<Boolean> found = new ArrayList<>();
    app.onOutcome = (tx, _) -> found.add(tx.get("paper", Integer.class).isPresent());
    Set<String> held = new HashSet<>(Set.of("first", "second"));
    group.services.get("pay").instead =
        body -> held.stream().anyMatch(body::contains) ? FakeServices.REFUSED : null;
    group.newView().ask(app.command(tx -> put(tx, Duration.ofSeconds(3))));
    group.ask(app.command(tx -> review(tx, "first")));
    runWithCheckpoints(60);
    group.ask(app.command(tx -> review(tx, "second")));
    held.remove("first");
    while (found.isEmpty()) {
      runWithCheckpoints(5);
    }
    runWithCheckpoints(secondsOfSecond);
    held.clear();
    runWithCheckpoints(200);
    assertThat(found).containsExactly(true, true);
    assertThat(rowsWithLifetimes()).isZero();
  }

  @Test
  void aRecordIsKeptForAThirdEffectThatBeganWhileTheSecondWasOpen() {
    Scripted app = new Scripted(group);
    List<Boolean> found = new ArrayList<>();
    app.onOutcome = (tx, _) -> found.add(tx.get("paper", Integer.class).isPresent());
    group.services.get("pay").delayMillis = _ -> 8_000;
    group.newView().ask(app.command(tx -> put(tx, Duration.ofSeconds(1))));
    for (String name : List.of("first", "second", "third")) {
      group.ask(app.command(tx -> review(tx, name)));
      group.runSeconds(6);
    }
    group.runSeconds(10);
    assertThat(found).containsExactly(true, true, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timeInWhichThePrimaryIsPausedOrHasNoMajorityExpiresNothing(boolean paused) {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Shop.ORDER_LIFETIME);
    group.newView().ask(command("a", "order", "\"o\"", 0));
    if (paused) {
      group.freeze(Duration.ofSeconds(200));
    } else {
      group.inContact = false;
      group.runSeconds(200);
      group.inContact = true;
    }
    group.runSeconds(10);
    assertThat(group.read("o")).isEqualTo("\"paid\"");
    assertThat(body(group.ask(command("a", "order", "\"o\"", 0)))).isEqualTo("1");
  }

  @Test
  void aStuckEffectKeepsOnlyTheRecordsThatItsChainHasUsed() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(10));
    Scripted app = new Scripted(group);
    group.services.get("pay").instead = _ -> FakeServices.REFUSED;
    group.newView().ask(app.command(tx -> call(tx, "stuck")));
    group.ask(app.command(tx -> put(tx, Duration.ofSeconds(3))));
    runWithCheckpoints(100);
    assertThat(rowsWithLifetimes()).isZero();
  }

  private static int put(Transaction tx, Duration lifetime) {
    tx.put("paper", 1, lifetime);
    return 0;
  }

  private static int review(Transaction tx, String name) {
    tx.get("paper", Integer.class);
    return call(tx, name);
  }

  private static int call(Transaction tx, String name) {
    tx.emit(Effect.call("pay", "", name).then(Scripted.OUTCOME, ""));
    return 0;
  }

  private void runWithCheckpoints(int seconds) {
    for (int i = 0; i < seconds / 5; i++) {
      group.runSeconds(5);
      group.checkpoint();
    }
  }
}
