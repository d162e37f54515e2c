package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.format.effect.KeptNames;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows and answers that take no room in the log, and come to several times the node's memory. */
class LargeRowsTest {
  private static final int MEMORY_BYTES = 16 << 20;
  private static final int ROW_BYTES = 400_000;
  private static final int ROWS = 160;

  /** The budget, a primary's own part, and what is on its way. */
  private static final long MOST_BYTES = MEMORY_BYTES * 3L / 2;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private long peakBytes;

  LargeRowsTest() {
    group.limits =
        Limits.DEFAULT
            .withIdempotencyRetention(Duration.ofSeconds(20))
            .withMemory(8 << 20, MEMORY_BYTES, MEMORY_BYTES / 3);
    group.newView();
    group.rows.beforeRead = this::measure;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsBesideAWriterStayWithinTheMemoryAndAreAllAnswered(boolean cold) {
    store(Duration.ofDays(1));
    group.rows.cold = () -> cold;
    group.ask(app.command(tx -> write(() -> tx.put("note", 1, Duration.ofDays(1)))));
    List<CompletableFuture<GroupReply>> replies =
        IntStream.range(0, ROWS)
            .mapToObj(row -> group.submit(app.query((records, _) -> size(records, row, 1))))
            .toList();
    runUntil(() -> replies.stream().allMatch(CompletableFuture::isDone));
    assertThat(replies).allMatch(reply -> body(reply.join()).equals("" + ROW_BYTES));
    assertThat(peakBytes).isLessThan(MOST_BYTES);
  }

  @Test
  void runsThatFitOnlyOneAtATimeAreAnsweredOrRefused() {
    store(Duration.ofDays(1));
    group.rows.cold = () -> true;
    List<CompletableFuture<GroupReply>> replies =
        IntStream.range(0, 10)
            .mapToObj(run -> group.submit(app.query((records, _) -> size(records, 16 * run, 16))))
            .toList();
    runUntil(() -> replies.stream().allMatch(CompletableFuture::isDone));
    assertThat(replies)
        .map(CompletableFuture::join)
        .anyMatch(reply -> reply instanceof GroupReply.Done)
        .allMatch(reply -> reply instanceof GroupReply.Done || is(reply, Problem.OVERLOADED));
    assertThat(peakBytes).isLessThan(MOST_BYTES);
  }

  @Test
  void outcomesThatFitOnlyOneAtATimeAllRun() {
    store(Duration.ofDays(1));
    group.rows.cold = () -> true;
    List<Integer> done = new ArrayList<>();
    app.onOutcome =
        (tx, outcome) -> done.add(size(tx, 16 * Integer.parseInt(outcome.context()), 16));
    for (int run = 0; run < 10; run++) {
      Effect effect = Effect.call("pay", "", run).then(Scripted.OUTCOME, "" + run);
      group.submit(app.command(tx -> write(() -> tx.emit(effect))));
    }
    runUntil(() -> done.size() == 10);
    assertThat(peakBytes).isLessThan(MOST_BYTES);
  }

  @Test
  void aCommandThatDeletesMoreThanFitsIsRefusedWithTheReason() {
    store(Duration.ofDays(1));
    CompletableFuture<GroupReply> reply = group.submit(delete(ROWS));
    runUntil(reply::isDone);
    assertThat(is(reply.join(), Problem.TOO_LARGE)).as("%s", reply.join()).isTrue();
    assertThat(peakBytes).isLessThan(MOST_BYTES);

    CompletableFuture<GroupReply> fewer = group.submit(delete(15));
    runUntil(fewer::isDone);
    assertThat(fewer.join()).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void extendingTheRecordsOfAStuckEffectWaitsForCheckpoints() {
    group.services.get("pay").instead = _ -> FakeServices.REFUSED;
    Effect stuck = Effect.call("pay", "", 0).then(Scripted.OUTCOME, "");
    group.ask(
        app.command(
            tx ->
                write(
                    () -> {
                      tx.keep("x".repeat(KeptNames.MOST_BYTES)); // So it keeps its whole key.
                      tx.emit(stuck);
                    })));
    store(Duration.ofSeconds(1));
    long firstBucket = largeRows().getLast().bucket();
    for (int round = 0; round < 15; round++) {
      group.runSeconds(4);
      measure();
      group.checkpoint();
    }
    assertThat(largeRows()).hasSize(ROWS).allMatch(row -> row.bucket() > firstBucket);
    assertThat(peakBytes).isLessThan(MOST_BYTES);
  }

  @Test
  void clientsThatWaitForEffectsAreRefusedOnceTheirAnswersFillTheMemory() {
    group.services.get("pay").instead = _ -> FakeServices.REFUSED;
    List<CompletableFuture<GroupReply>> replies = new ArrayList<>();
    for (int i = 0; i < ROWS; i++) {
      replies.add(group.submit(waitingCommand()));
      group.run(Duration.ofMillis(10));
      group.checkpoint();
    }
    assertThat(replies)
        .filteredOn(reply -> !reply.isDone())
        .hasSizeBetween(10, MEMORY_BYTES / ROW_BYTES);
    assertThat(replies)
        .filteredOn(CompletableFuture::isDone)
        .allMatch(reply -> is(reply.join(), Problem.OVERLOADED));

    group.services.get("pay").instead = _ -> null;
    group.runSeconds(60);
    assertThat(group.ask(waitingCommand())).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aTakeOverWhoseLogUnpacksToMoreThanIsFreeWaitsForACheckpoint() {
    Limits small = group.limits;
    group.limits = Limits.DEFAULT;
    group.newView();
    for (int row = 0; row < ROWS; row++) {
      String name = "row" + row;
      group.ask(app.command(tx -> write(() -> tx.put(name, new byte[ROW_BYTES]))));
    }
    group.limits = small;
    group.newView();
    assertThat(group.primary.report().opened()).isFalse();
    assertThat(group.engine.memoryBytes()).isZero();

    group.checkpoint();
    group.runSeconds(1);
    assertThat(body(group.ask(app.query((records, _) -> size(records, ROWS - 1, 1)))))
        .isEqualTo("" + ROW_BYTES);
    assertThat(group.rows.largestWriteBytes).isLessThan(MEMORY_BYTES / 8);
  }

  @Test
  void namesThatEachExtendTheLastAreStoredOnASmallStack() throws Exception {
    group.limits = Limits.DEFAULT;
    group.newView();
    for (int length = 2; length <= 12_000; length += 2) {
      String name = "x".repeat(length);
      group.submit(app.command(tx -> write(() -> tx.put(name, 1))));
    }
    group.drain();
    FutureTask<Void> checkpoint = new FutureTask<>(group::checkpoint, null);
    // The JVM keeps about 100 KiB of any stack, and loading a class can take 60 KiB more.
    new Thread(null, checkpoint, "writer", 256 << 10).start();
    checkpoint.get();
    assertThat(group.rows.rows).hasSizeGreaterThan(6_000);
  }

  @Test
  void requestsThatWaitedForOneRowDoNotAllRunInOneTurn() {
    group.ask(app.command(tx -> write(() -> tx.put("row0", new byte[ROW_BYTES]))));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView().runSeconds(5);
    int[] runs = {0};
    for (int i = 0; i < 100; i++) {
      group.submit(
          app.query(
              (records, _) -> {
                size(records, 0, 1);
                group.freeze(Duration.ofMillis(1));
                return runs[0]++;
              }));
    }
    while (runs[0] < 100) {
      int before = runs[0];
      group.tasks().removeFirst().run();
      assertThat(runs[0] - before).isLessThan(10);
    }
  }

  @Test
  void aHandOverDoesNotWaitForAllQueuedReads() {
    List<CompletableFuture<GroupReply>> replies = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      replies.add(
          group.submit(app.query((_, _) -> write(() -> group.freeze(Duration.ofMillis(1))))));
    }
    long startMillis = group.wallMillis;
    group.primary.quiesce();
    group.drain();

    assertThat(group.wallMillis - startMillis).isLessThan(100);
    assertThat(replies)
        .map(reply -> reply.getNow(null))
        .hasOnlyElementsOfTypes(GroupReply.Done.class, GroupReply.NotPrimary.class);
  }

  private void store(Duration lifetime) {
    for (int row = 0; row < ROWS; row++) {
      String name = "row" + row;
      group.ask(app.command(tx -> write(() -> tx.put(name, new byte[ROW_BYTES], lifetime))));
      group.checkpoint();
      group.tick();
    }
    peakBytes = 0;
  }

  private List<Row> largeRows() {
    return group.rows.rows.values().stream()
        .filter(row -> row.value().length == ROW_BYTES)
        .toList();
  }

  private GroupRequest delete(int rows) {
    return app.command(
        tx -> write(() -> IntStream.range(0, rows).forEach(row -> tx.delete("row" + row))));
  }

  private GroupRequest waitingCommand() {
    GroupRequest.Command command =
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0));
              return "x".repeat(ROW_BYTES);
            });
    return new GroupRequest.Command(
        "shop", "ann", "run", command.idempotencyKey(), command.body(), 600_000);
  }

  private void runUntil(BooleanSupplier done) {
    for (int tick = 0; tick < 1_000 && !done.getAsBoolean(); tick++) {
      group.drain();
      measure();
      group.tick();
      measure();
    }
    assertThat(done.getAsBoolean()).as("the work has ended").isTrue();
  }

  private void measure() {
    peakBytes = Math.max(peakBytes, group.engine.memoryBytes());
  }

  private static int size(Records records, int first, int count) {
    return IntStream.range(first, first + count)
        .map(row -> records.get("row" + row, byte[].class).orElseThrow().length)
        .sum();
  }

  private static int write(Runnable writes) {
    writes.run();
    return 0;
  }

  private static boolean is(GroupReply reply, Problem problem) {
    return reply instanceof GroupReply.Failure failure && failure.problem() == problem;
  }
}
