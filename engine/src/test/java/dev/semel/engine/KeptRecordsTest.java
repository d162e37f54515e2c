package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A chain of runs that waits keeps the records that it has used, and no others. */
class KeptRecordsTest {
  private static final String STUCK = "stuck";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Set<String> stuck = new HashSet<>(Set.of(STUCK));

  KeptRecordsTest() {
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(10));
    group.services.get("pay").delayMillis = _ -> 1_500;
    group.services.get("pay").instead =
        body -> stuck.stream().anyMatch(body::contains) ? FakeServices.REFUSED : null;
    app.onOutcome = (_, _) -> {};
  }

  @Test
  void aKeyThatIsNeverIdleLosesItsRecordsOnTimeAndNoneIsCopied() {
    group.newView();
    Map<String, Long> buckets = new HashMap<>();

    for (int second = 0; second < 60; second++) {
      int paper = second;
      group.ask(app.command(tx -> write(tx, paper, 1) + call(tx, "", "")));
      runWithCheckpoints(1);
      for (Row row : group.rows.rows.values()) {
        assertThat(buckets.put(Arrays.toString(row.key()), row.bucket())).isIn(null, row.bucket());
      }
    }

    assertThat(papersOf("ann", 50)).isZero();
    assertThat(papersOf("ann", 60)).isPositive();
  }

  @Test
  void aStuckEffectKeepsItsOwnRecordsWhileThoseOfItsBusyKeyExpire() {
    group.newView().ask(app.command(tx -> write(tx, 0, 3) + call(tx, STUCK, "")));

    for (int second = 3; second < 100; second++) {
      int paper = second;
      group.ask(app.command(tx -> write(tx, paper, 1) + call(tx, "", "")));
      runWithCheckpoints(1);
      if (second % 40 == 0) {
        group.newView();
      }
    }

    assertThat(papersOf("ann", 3)).isEqualTo(3);
    assertThat(papersOf("ann", 70)).isEqualTo(3);
  }

  @Test
  void aNameThatWasReadAsAbsentKeepsWhatAnotherCommandWritesThere() {
    group.newView().ask(app.command(tx -> count(tx, 1) + call(tx, STUCK, "")));
    runWithCheckpoints(30);

    group.ask(app.command(tx -> write(tx, 0, 2)));
    runWithCheckpoints(60);

    assertThat(papersOf("ann", 1)).isOne();
    assertThat(papersOf("ann", 2)).isOne();
  }

  /** The larger key takes several reads to search. */
  @ParameterizedTest
  @ValueSource(ints = {200, 20_000})
  void aChainWithTooManyNamesKeepsItsWholeKey(int papers) {
    group.newView().ask(app.command("bob", tx -> write(tx, 0, 1)));
    group.ask(app.command(tx -> write(tx, 0, papers) + call(tx, STUCK, "")));

    runWithCheckpoints(40);
    assertThat(papersOf("ann", 200)).isEqualTo(200);
    assertThat(rowsWithLifetimes()).hasSize(papers);

    stuck.clear();
    runWithCheckpoints(120);
    assertThat(rowsWithLifetimes()).isEmpty();
  }

  @Test
  void aBranchThatWaitsKeepsTheCountOfTheCallsThatAnotherBranchMade() {
    app.onOutcome =
        (tx, _) -> IntStream.range(0, 5).forEach(_ -> tx.emit(Effect.call("pay", "", "")));
    app.destinations = Set.of("pay", "ship");
    group
        .startWithPay(DestinationKind.IDEMPOTENCY_KEY)
        .ask(new GroupRequest.SetPaused("ship", true));
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("ship", "", "").then(Scripted.OUTCOME, ""));
              return call(tx, "", "");
            }));

    runWithCheckpoints(100);

    assertThat(rowsWithLifetimes())
        .anyMatch(row -> AppKey.of("shop", "ann").isCallCount(row.key()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimerKeepsItsChainsRecordsUntilItFiresWhoeverWritesThem(boolean cold) {
    List<Integer> found = new ArrayList<>();
    byte[] input = app.command(tx -> found.add(count(tx, 5))).body();
    app.onOutcome =
        (tx, _) -> {
          write(tx, 2, 1);
          tx.keep("paper3");
          tx.schedule("later", Duration.ofSeconds(200), "run", input);
        };
    group.limits = group.limits.withMemory(8 << 20, 1 << 30, 0);
    group.rows.cold = () -> cold;
    group.newView().ask(app.command(tx -> write(tx, 0, 2) + call(tx, "", "")));
    runWithCheckpoints(20);

    group.newView().ask(app.command(tx -> write(tx, 1, 1) + write(tx, 3, 2)));
    runWithCheckpoints(190);
    assertThat(found).as("all but the last, which the chain never used").endsWith(4);

    runWithCheckpoints(120);
    assertThat(rowsWithLifetimes()).isEmpty();
  }

  @Test
  void withNoRoomForCopiesOthersExpireAsSoonAsTheChainEnds() {
    group.newView().ask(app.command(tx -> write(tx, 0, 500) + call(tx, STUCK, "")));
    runWithCheckpoints(45);
    group.ask(app.command("bob", tx -> write(tx, 0, 1)));
    group.diskRoom = new DiskRoom(1L << 40, 1L << 40, 0);

    runWithCheckpoints(30);
    assertThat(papersOf("ann", 200)).isEqualTo(200);

    stuck.clear();
    runWithCheckpoints(120);
    assertThat(papersOf("ann", 200) + papersOf("bob", 1)).isZero();
  }

  @Test
  void twentyThousandKeysThatAreNeverIdleHoldUpNoOthers() {
    group.limits = Limits.DEFAULT;
    group.services.get("pay").delayMillis = _ -> 3_000;
    group.newView().ask(app.command("bob", tx -> write(tx, 0, 1)));

    for (int step = 0; step < 10; step++) {
      int papers = step == 0 ? 1 : 0;
      for (int key = 0; key < 20_000; key++) {
        group.ask(
            app.command(
                "busy" + key, tx -> write(tx, 0, papers) + count(tx, 1) + call(tx, "", "")));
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
  void recordsThatHaveBeenRenewedHoldUpNoOthersOnAFullDisk() {
    group.newView().ask(app.command(tx -> write(tx, 0, 500) + call(tx, STUCK, "")));
    runWithCheckpoints(45);
    stuck.clear();
    runWithCheckpoints(8);
    group.ask(app.command("bob", tx -> write(tx, 0, 1)));
    group.diskRoom = new DiskRoom(1L << 40, 1L << 40, 0);

    runWithCheckpoints(11);

    assertThat(papersOf("bob", 1)).isZero();
  }

  /** Only a chain's first and last runs use the record. Views change during renewals too. */
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 8", "3, 600", "4, 1"})
  void whatACommandSawIsThereAtTheEndOfItsChain(int seed, int retentionSeconds) {
    Random random = new Random(seed);
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(retentionSeconds));
    group.rows.cold = random::nextBoolean;
    group.services.get("pay").delayMillis = _ -> random.nextInt(6_000);
    List<Integer> found = new ArrayList<>();
    app.onOutcome =
        (tx, outcome) -> {
          if (outcome.context().isEmpty()) {
            found.add(count(tx, 1));
          } else {
            call(tx, "", outcome.context().substring(1));
          }
        };
    group.newView();
    int expired = 0;

    for (int step = 0; step < 4_000; step++) {
      String key = "key" + random.nextInt(20);
      int choice = random.nextInt(100);
      if (choice < 10) {
        group.ask(app.command(key, tx -> count(tx, 1) == 0 ? 0 : call(tx, "", "...")));
      } else if (choice < 20) {
        group.checkpoint();
      } else if (step % 200 == 199) {
        group.newView();
      } else if (choice < 60 && papersOf(key, 1) == 0) {
        group.ask(app.command(key, tx -> write(tx, 0, 1)));
        expired++;
      }
      group.run(Duration.ofMillis(150));
    }

    assertThat(found).hasSizeGreaterThan(100).containsOnly(1);
    assertThat(expired).isGreaterThan(100);
  }

  private void runWithCheckpoints(int seconds) {
    for (int second = 0; second < seconds; second++) {
      group.runSeconds(1);
      group.checkpoint();
    }
  }

  private List<Row> rowsWithLifetimes() {
    return group.rows.rows.values().stream()
        .filter(row -> row.bucket() != Row.PERMANENT && !AppKey.isIdempotencyRecord(row.key()))
        .toList();
  }

  private int papersOf(String key, int written) {
    return Integer.parseInt(body(group.ask(app.query(key, (it, _) -> count(it, written)))));
  }

  private static int count(Records records, int written) {
    return IntStream.range(0, written)
        .map(i -> records.get("paper" + i, Integer.class).isPresent() ? 1 : 0)
        .sum();
  }

  private static int write(Transaction tx, int first, int papers) {
    IntStream.range(first, first + papers)
        .forEach(i -> tx.put("paper" + i, i, Duration.ofSeconds(1)));
    return 0;
  }

  private static int call(Transaction tx, String body, String context) {
    tx.emit(Effect.call("pay", "", body).then(Scripted.OUTCOME, context));
    return 0;
  }
}
