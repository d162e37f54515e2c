package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key is busy while it has an open effect with a handler, and no record of it expires then. */
class BusyKeyExpiryTest {
  private static final Duration LIFETIME = Duration.ofSeconds(1);
  private static final String STUCK = "stuck";

  /** A key's open effects, and how often it has fallen idle. */
  record Activity(int open, int spell) {
    static Activity of(Records records) {
      return records.get("activity", Activity.class).orElse(new Activity(0, 0));
    }
  }

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  BusyKeyExpiryTest() {
    group.services.get("pay").delayMillis = _ -> 1_500;
    group.services.get("pay").instead = body -> body.contains(STUCK) ? FakeServices.REFUSED : null;
    app.onOutcome =
        (tx, _) -> {
          Activity was = Activity.of(tx);
          tx.put("activity", new Activity(was.open - 1, was.spell + (was.open == 1 ? 1 : 0)));
        };
  }

  @Test
  void aKeyThatIsNeverIdleKeepsItsRecordsAndHoldsUpNoOthers() {
    group.newView().ask(app.command(tx -> write(tx, 1)));
    group.ask(app.command("bob", tx -> write(tx, 1)));
    keepBusy(15);
    assertThat(papersOf("bob", 1)).isZero();
    keepBusy(100);
    assertThat(papersOf("ann", 1)).isOne();

    group.runSeconds(20);
    assertThat(papersOf("ann", 1)).isZero();
  }

  @Test
  void itsManyRecordsAreCopiedSeldom() {
    int papers = 2_000;
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofHours(1));
    group.newView().ask(app.command(tx -> write(tx, papers)));
    keepBusy(20);
    Map<String, Long> buckets = new HashMap<>();
    int copies = 0;
    for (int i = 0; i < 100; i++) {
      keepBusy(3);
      for (Row row : group.rows.rows.values()) {
        Long before = buckets.put(Arrays.toString(row.key()), row.bucket());
        copies += before != null && before != row.bucket() ? 1 : 0;
      }
    }
    assertThat(copies).as("in a hundred checkpoints").isBetween(1, 3 * papers);
    assertThat(papersOf("ann", papers)).isEqualTo(papers);
  }

  @Test
  void copyingItsManyRecordsHoldsUpNoOthers() {
    group.newView().ask(app.command("bob", tx -> write(tx, 1)));
    group.ask(app.command(BusyKeyExpiryTest::call));
    for (int first = 0; first < 60_000; first += 2_000) {
      int from = first;
      group.ask(app.command(tx -> write(tx, from, 2_000, LIFETIME)));
    }
    keepBusy(15);
    assertThat(papersOf("bob", 1)).isZero();
    assertThat(papersOf("ann", 2_000)).isEqualTo(2_000);
  }

  @Test
  void norDoTwentyThousandKeysThatAreNeverIdle() {
    group.services.get("pay").delayMillis = _ -> 3_000;
    group.newView().ask(app.command("bob", tx -> write(tx, 1)));
    for (int step = 0; step < 10; step++) {
      int papers = step == 0 ? 1 : 0;
      for (int key = 0; key < 20_000; key++) {
        group.ask(app.command("busy" + key, tx -> write(tx, papers) + call(tx)));
      }
      group.runSeconds(2);
      if (step % 3 == 2) {
        group.checkpoint();
      }
    }
    assertThat(papersOf("bob", 1)).isZero();
    assertThat(papersOf("busy0", 1) + papersOf("busy19999", 1)).isEqualTo(2);
  }

  @Test
  void aShortBusySpellAddsLittleToItsRecordsLives() {
    group.newView().ask(app.command(tx -> write(tx, 500)));
    keepBusy(12);
    assertThat(papersOf("ann", 500)).isEqualTo(500);
    group.runSeconds(40);
    assertThat(papersOf("ann", 500)).isZero();
  }

  /** Another key's stuck effect makes rounds scan the effects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsOftenIdleLosesItsRecordsThoughItIsBusyAtEachCheckpoint(boolean anotherIsStuck) {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(20));
    group.newView().ask(app.command("bob", tx -> call(tx, anotherIsStuck ? STUCK : "")));
    group.ask(app.command(tx -> write(tx, 500)));
    for (int step = 0; step < 90; step++) {
      // The group is never idle, and ann is for half a second in every five.
      group.ask(app.command("other" + step, BusyKeyExpiryTest::call));
      if (step % 5 < 4) {
        group.ask(app.command(BusyKeyExpiryTest::call));
      }
      if (step % 10 == 2) {
        group.checkpoint();
      }
      group.runSeconds(1);
    }
    assertThat(papersOf("ann", 500)).isZero();
  }

  @Test
  void anInheritedEffectKeepsItsKeysRecordsWhileNewOnesComeAndGo() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(5));
    group.services.get("pay").delayMillis = _ -> 0;
    group.newView().ask(app.command(tx -> write(tx, 1) + call(tx, STUCK)));
    group.newView();
    for (int step = 0; step < 3_000; step++) {
      group.ask(app.command(BusyKeyExpiryTest::call));
      if (step % 100 == 0) {
        group.checkpoint();
      }
      group.run(Duration.ofMillis(10));
    }
    assertThat(papersOf("ann", 1)).isOne();
  }

  @Test
  void withNoRoomForCopiesItsRecordsStayUntilItIsIdle() {
    group.newView().ask(app.command(tx -> write(tx, 1)));
    group.diskRoom = new DiskRoom(1L << 40, 1L << 40, 0);
    keepBusy(30);
    assertThat(papersOf("ann", 1)).isOne();
    group.runSeconds(20);
    assertThat(papersOf("ann", 1)).isZero();
  }

  @Test
  void aHeldKeysNewRecordsHoldUpNoOthersOnAFullDisk() {
    group.newView().ask(app.command(tx -> write(tx, 500)));
    keepBusy(45);
    group.runSeconds(3);
    group.ask(app.command(tx -> write(tx, 500, 1, LIFETIME)));
    assertOthersExpireOnAFullDisk();
  }

  @Test
  void norDoTheCopiesThatClosedEffectsNeeded() {
    group.newView().ask(app.command(tx -> write(tx, 500)));
    keepBusy(45);
    group.ask(app.command("cy", tx -> write(tx, 1)));
    group.diskRoom = new DiskRoom(1L << 40, 1L << 40, 0);
    for (int second = 0; second < 6; second++) {
      group.ask(app.command("cy", BusyKeyExpiryTest::call));
      runWithCheckpoint();
    }
    assertOthersExpireOnAFullDisk();
  }

  @Test
  @ExpectedToFail("Known issue: idle-held-key-stops-expiry-on-a-full-disk")
  void norDoThoseThatItWroteBeforeItWasHeld() {
    Duration lifetime = Duration.ofSeconds(45);
    group.newView().ask(app.command(tx -> write(tx, 500) + write(tx, 500, 1, lifetime)));
    keepBusy(45);
    assertOthersExpireOnAFullDisk();
  }

  @Test
  @ExpectedToFail("Known issue: held-key-keeps-its-overwrites")
  void whatAKeyWritesAfterItFellIdleTakesRoomOnlyForItsLifetime() {
    group.newView().ask(app.command(tx -> write(tx, 500)));
    keepBusy(45);
    group.runSeconds(3);
    group.ask(app.command(tx -> write(tx, 500, 1, Duration.ofSeconds(1))));
    IntStream.range(0, 10).forEach(_ -> runWithCheckpoint());
    assertThat(papersOf("ann", 501)).isLessThanOrEqualTo(500);
  }

  private void assertOthersExpireOnAFullDisk() {
    group.ask(app.command("bob", tx -> write(tx, 0, 1, Duration.ofSeconds(5))));
    group.diskRoom = new DiskRoom(1L << 40, 1L << 40, 0);
    IntStream.range(0, 15).forEach(_ -> runWithCheckpoint());
    assertThat(papersOf("ann", 500)).as("held").isEqualTo(500);
    assertThat(papersOf("bob", 1)).isZero();
  }

  /** A short retention makes rounds scan the effects, and a long one makes them wait. */
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 8", "3, 600", "4, 600"})
  void aRecordThatWasSeenWhileItsKeyWasBusyStaysUntilTheKeyIsIdle(int seed, int retentionSeconds) {
    Random random = new Random(seed);
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(retentionSeconds));
    group.services.get("pay").delayMillis = _ -> 200 + random.nextInt(6_000);
    group.newView();
    Map<String, Integer> seenInSpell = new HashMap<>();
    int expired = 0;
    for (int step = 0; step < 3_000; step++) {
      String key = "key" + random.nextInt(4);
      int choice = random.nextInt(100);
      if (choice < 20) {
        group.ask(app.command(key, BusyKeyExpiryTest::call));
      } else if (choice < 23) {
        group.checkpoint();
      } else if (step % 500 == 499) {
        group.newView();
      } else if (choice < 60) {
        int spell = number(key, it -> Activity.of(it).open > 0 ? Activity.of(it).spell : -1);
        if (papersOf(key, 1) == 0) {
          assertThat(spell).as("step %d", step).isNotEqualTo(seenInSpell.getOrDefault(key, -2));
          group.ask(app.command(key, tx -> write(tx, 1)));
          expired++;
        }
        seenInSpell.put(key, spell < 0 ? -2 : spell);
      }
      group.run(Duration.ofMillis(150));
    }
    assertThat(expired).isGreaterThan(20);
  }

  /** A key with many records is held, and one with few is copied in every round. */
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "500, false", "500, true"})
  void laterRecordsOutliveThoseThatABusySpellKept(int papers, boolean failsOver) {
    Duration lifetime = Duration.ofSeconds(20);
    group.newView().ask(app.command(tx -> write(tx, 0, papers, lifetime)));
    keepBusy(15);
    group.ask(app.command(tx -> write(tx, papers, 1, lifetime)));
    keepBusy(15);
    assertThat(bucketOf("paper0")).as("extended").isGreaterThan(24);
    group.runSeconds(2);
    if (failsOver) {
      group.newView();
    }
    group.ask(app.command(tx -> write(tx, papers + 1, 1, lifetime)));

    for (int second = 0; second < 100; second++) {
      runWithCheckpoint();
      assertExpiredInOrder("ann", papers + 2);
    }
    assertThat(papersOf("ann", papers + 2)).isZero();
  }

  /** The row of holds has room for about a third of these keys. */
  @Test
  void soTheyDoInMoreLargeKeysThanCanBeHeld() {
    List<String> keys = IntStream.range(0, 200).mapToObj(i -> "k".repeat(240) + i).toList();
    Duration lifetime = Duration.ofSeconds(10);
    group.newView();
    keys.forEach(key -> group.ask(app.command(key, tx -> write(tx, 0, 40, lifetime))));
    for (int second = 0; second < 30; second++) {
      int paper = 40 + second;
      keys.forEach(
          key -> group.ask(app.command(key, tx -> write(tx, paper, 1, lifetime) + call(tx))));
      runWithCheckpoint();
    }
    assertThat(keys).allMatch(key -> papersOf(key, 70) == 70);
    group.newView();
    for (int second = 0; second < 90; second++) {
      runWithCheckpoint();
      keys.forEach(key -> assertExpiredInOrder(key, 70));
    }
    assertThat(keys).allMatch(key -> papersOf(key, 70) == 0);
  }

  @Test
  void soTheyDoIfACommandWithAnEffectReadsBothJustAfterTheFirstIsDue() {
    group.newView().ask(app.command("bob", tx -> call(tx, STUCK)));
    for (int paper = 0; paper < 2; paper++) {
      int number = paper;
      group.ask(app.command(tx -> write(tx, number, 1, LIFETIME)));
      group.runSeconds(1);
    }
    group.runSeconds(1);
    group.ask(app.command(tx -> presentIn(tx, 2).length() + call(tx)));
    group.checkpoint();
    assertThat(bucketOf("paper1")).isGreaterThanOrEqualTo(bucketOf("paper0"));
  }

  @Test
  void soTheyDoAfterAStuckEffectHasMadeTheBucketsWide() {
    group.newView().ask(app.command("bob", tx -> call(tx, STUCK)));
    group.runSeconds(130);
    group.ask(app.command(tx -> write(tx, 0, 1, LIFETIME)));
    group.services.get("pay").instead = _ -> null;
    group.runSeconds(10);
    group.ask(app.command(tx -> write(tx, 1, 1, LIFETIME)));
    for (int second = 0; second < 60; second++) {
      runWithCheckpoint();
      assertExpiredInOrder("ann", 2);
    }
    assertThat(papersOf("ann", 2)).isZero();
  }

  /** Views change in the middle of copying, too. */
  @ParameterizedTest
  @CsvSource({"1, 1, 8", "2, 1, 600", "3, 10, 8", "4, 10, 600"})
  void aKeysRecordsOfOneLifetimeExpireInOrder(int seed, int perCommand, int retentionSeconds) {
    Random random = new Random(seed);
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(retentionSeconds));
    group.rows.cold = random::nextBoolean;
    group.newView();
    int written = 0;
    for (int spell = 0; spell < 12; spell++) {
      for (int second = random.nextInt(60); second > 0; second--) {
        int first = written;
        group.ask(app.command(tx -> write(tx, first, perCommand, Duration.ofSeconds(30))));
        written += perCommand;
        group.ask(app.command(BusyKeyExpiryTest::call));
        runWithCheckpoint();
        if (random.nextInt(10) == 0) {
          group.run(Duration.ofMillis(10L * random.nextInt(4)));
          group.newView();
        }
      }
      for (int second = 2 + random.nextInt(30); second > 0; second--) {
        runWithCheckpoint();
        assertExpiredInOrder("ann", written);
      }
    }
    assertThat(papersOf("ann", written)).isLessThan(written);
  }

  private void assertExpiredInOrder(String key, int written) {
    String present = body(group.ask(app.query(key, (it, _) -> presentIn(it, written))));
    assertThat(present).as("after %d ms", group.runningMillis()).doesNotContain("10");
  }

  /** A digit for each paper, which is 1 if it is there. */
  private static String presentIn(Records records, int written) {
    return IntStream.range(0, written)
        .mapToObj(i -> records.get("paper" + i, Integer.class).isPresent() ? "1" : "0")
        .collect(Collectors.joining());
  }

  private long bucketOf(String name) {
    return group.rows.get(AppKey.of("shop", "ann").record(name)).bucket();
  }

  private void runWithCheckpoint() {
    group.runSeconds(1);
    group.checkpoint();
  }

  private void keepBusy(int seconds) {
    for (int second = 1; second <= seconds; second++) {
      group.ask(app.command(BusyKeyExpiryTest::call));
      group.runSeconds(1);
      if (second % 3 == 0) {
        group.checkpoint();
      }
    }
  }

  private long papersOf(String key, int written) {
    return number(key, records -> presentIn(records, written).replace("0", "").length());
  }

  private int number(String key, ToIntFunction<Records> query) {
    return Integer.parseInt(body(group.ask(app.query(key, (it, _) -> query.applyAsInt(it)))));
  }

  private static int write(Transaction tx, int papers) {
    return write(tx, 0, papers, LIFETIME);
  }

  private static int write(Transaction tx, int first, int papers, Duration lifetime) {
    IntStream.range(first, first + papers).forEach(i -> tx.put("paper" + i, i, lifetime));
    return 0;
  }

  private static int call(Transaction tx) {
    return call(tx, "");
  }

  private static int call(Transaction tx, String body) {
    Activity was = Activity.of(tx);
    tx.put("activity", new Activity(was.open + 1, was.spell));
    tx.emit(Effect.call("pay", "", body).then(Scripted.OUTCOME, ""));
    return 0;
  }
}
