package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every fetch takes longer than any cache keeps a row, as it does behind a long queue. */
class SlowDiskTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  /** Whether a handler has been given the record a, and so now waits for b. */
  private boolean hasReadA;

  @BeforeEach
  void storeThreeRecords() {
    group.limits = Limits.DEFAULT.withLittleMemory(2);
    group.newView();
    group.ask(
        app.command(
            tx -> {
              tx.put("a", 1, Duration.ofSeconds(100));
              tx.put("b", 20);
              tx.put("c", 300);
              return 0;
            }));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
  }

  @Test
  void aCommandFinishes() {
    assertThat(answer(group.submit(app.command(this::sum)))).isEqualTo("321");
  }

  @Test
  void aQueryFinishesAndFetchesEachRowOnce() {
    assertThat(answer(group.submit(app.query((records, _) -> sum(records))))).isEqualTo("321");
    assertThat(fetched()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4_000})
  void anOutcomeFinishes(int receiversMillis) {
    group.services.get("pay").delayMillis = _ -> receiversMillis;
    app.onOutcome = (tx, _) -> tx.emit(Effect.call("ship", "", sum(tx)));
    group.submit(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, ""));
              return 0;
            }));
    List<String> shipped = group.services.get("ship").actions;
    group.heldReads = new ArrayList<>();
    // Fences are answered at once, since a receiver that is seconds away would get no lease.
    for (int step = 0; step < 50 && shipped.isEmpty(); step++) {
      group.checkpoint();
      group.runSeconds(8);
      List<Runnable> reads = group.heldReads;
      group.heldReads = new ArrayList<>();
      reads.forEach(Runnable::run);
      crawl();
    }
    assertThat(shipped).containsExactly("321");
  }

  @Test
  void aKeptRowShowsAWriteThatACheckpointHasSinceStored() {
    CompletableFuture<GroupReply> waiting = waitForB();
    group.rows.cold = () -> false;
    group.submit(
        app.command(
            tx -> {
              tx.put("a", 5);
              return 0;
            }));
    group.rows.cold = () -> true;
    assertThat(answer(waiting)).isEqualTo("325");
  }

  @Test
  void aKeptRowExpires() {
    CompletableFuture<GroupReply> waiting = waitForB();
    tickFor(Duration.ofSeconds(200));
    assertThat(answer(waiting)).isEqualTo("320");
  }

  @Test
  void aCommandThatIsRepeatedWhileItWaitsRunsOnce() {
    var increment =
        app.command(
            tx -> {
              int sum = sum(tx);
              tx.put("c", sum);
              return sum;
            });
    CompletableFuture<GroupReply> first = group.submit(increment);
    crawlUntil(() -> hasReadA);
    CompletableFuture<GroupReply> second = group.submit(increment);
    assertThat(List.of(answer(first), answer(second))).containsOnly("321");
  }

  @Test
  void rowsAreLetGoWhenTheirHandlerFinishesOrIsGivenUp() {
    answer(waitForB());
    letCachesEmpty();
    CompletableFuture<GroupReply> refused = waitForB();
    assertThat(fetched()).as("a and b are fetched again").isEqualTo(5);

    group.inContact = false;
    group.tick();
    group.inContact = true;
    assertThat(refused.getNow(null)).isInstanceOf(GroupReply.NotPrimary.class);
    letCachesEmpty();
    waitForB();
    assertThat(fetched()).isEqualTo(7);
  }

  @Test
  void queriesThatOutrunTheDiskAreRefusedAndDelayNoCommand() {
    group.limits = Limits.DEFAULT;
    group.newView();
    group.heldLaneReads = new ArrayList<>();
    var ofTheSameRows = group.submit(app.query((records, _) -> sum(records)));
    List<CompletableFuture<GroupReply>> flood = new ArrayList<>();
    for (int order = 0; order < 10_000; order++) {
      String name = "order " + order;
      flood.add(
          group.submit(app.query((records, _) -> records.get(name, Integer.class).orElse(0))));
      group.run(Duration.ofMillis(order % 100 == 0 ? 5 : 0));
    }
    var command = group.submit(app.command(this::sum));
    group.run(Duration.ofMillis(100));

    assertThat(command).isDone();
    assertThat(answer(command)).isEqualTo("321");
    assertThat(flood.stream().filter(it -> !it.isDone()).count()).isBetween(500L, 512L);
    assertThat(flood.getLast().resultNow())
        .hasFieldOrPropertyWithValue("problem", GroupReply.Problem.OVERLOADED);

    List<Runnable> held = group.heldLaneReads;
    group.heldLaneReads = null;
    group.ask(
        app.command(
            tx -> {
              tx.put("a", 2);
              return 0;
            }));
    held.forEach(Runnable::run);
    group.run(Duration.ofMillis(100));
    assertThat(flood).allMatch(CompletableFuture::isDone);
    assertThat(answer(ofTheSameRows)).isEqualTo("321");
    assertThat(answer(group.submit(app.query((records, _) -> sum(records)))))
        .as("the late read of a is dropped")
        .isEqualTo("322");
  }

  /** Each read is done at one step, and handed to its primary at a later one. */
  @Test
  void aQueryThatRacesCommandsForAColdRowSeesEveryAnsweredOneAcrossViews() {
    Random random = new Random(1);
    group.heldReads = new ArrayList<>();
    group.heldLaneReads = new ArrayList<>();
    List<Runnable> ends = new ArrayList<>();
    List<Integer> counts = new ArrayList<>(List.of(20));
    List<Integer> leads = new ArrayList<>();
    for (int step = 0; step < 4_000; step++) {
      int answered = Collections.max(counts);
      switch (random.nextInt(12)) {
        case 0 -> onNumber(app.command(SlowDiskTest::count), counts::add);
        case 1, 2 ->
            onNumber(
                app.query((records, _) -> records.get("b", Integer.class).orElseThrow()),
                seen -> leads.add(seen - answered));
        case 3, 4 -> readAll(group.heldReads, ends);
        case 5 -> readAll(group.heldLaneReads, ends);
        case 6, 7, 8, 9 -> {
          if (!ends.isEmpty()) {
            ends.remove(random.nextInt(ends.size())).run();
          }
        }
        case 10 -> group.run(Duration.ofMillis(50));
        default -> {
          if (random.nextInt(4) == 0) {
            group.checkpoint();
            group.newView();
          }
        }
      }
      group.drain();
    }

    assertThat(counts).hasSizeGreaterThan(50).doesNotHaveDuplicates();
    assertThat(leads).hasSizeGreaterThan(100).allMatch(lead -> lead >= 0);
  }

  private static int count(Transaction tx) {
    int next = tx.get("b", Integer.class).orElseThrow() + 1;
    tx.put("b", next);
    return next;
  }

  private void onNumber(GroupRequest request, IntConsumer then) {
    var _ =
        group
            .submit(request)
            .thenAccept(
                reply -> {
                  if (reply instanceof GroupReply.Done) {
                    then.accept(Integer.parseInt(body(reply)));
                  }
                });
  }

  private void readAll(List<Runnable> reads, List<Runnable> ends) {
    reads.forEach(Runnable::run);
    reads.clear();
    ends.addAll(group.tasks());
    group.tasks().clear();
  }

  private int sum(Records records) {
    int a = records.get("a", Integer.class).orElse(0);
    hasReadA = true;
    return a
        + Stream.of("b", "c")
            .mapToInt(name -> records.get(name, Integer.class).orElseThrow())
            .sum();
  }

  private CompletableFuture<GroupReply> waitForB() {
    hasReadA = false;
    CompletableFuture<GroupReply> reply = group.submit(app.query((records, _) -> sum(records)));
    crawlUntil(() -> hasReadA);
    return reply;
  }

  private String answer(CompletableFuture<GroupReply> reply) {
    crawlUntil(reply::isDone);
    return body(reply.join());
  }

  private long fetched() {
    return group.engine.counters().get(Event.ROW_FETCHED);
  }

  private void crawlUntil(BooleanSupplier done) {
    for (int step = 0; step < 100 && !done.getAsBoolean(); step++) {
      crawl();
    }
    assertThat(done.getAsBoolean()).as("the handler gets there").isTrue();
  }

  private void letCachesEmpty() {
    for (int step = 0; step < 4; step++) {
      crawl();
    }
  }

  /**
   * Lets four seconds pass, and then runs the tasks that are ready, but not those that they add.
   */
  private void crawl() {
    group.replicate(group.log.size());
    group.checkpoint();
    tickFor(Duration.ofSeconds(4));
    List<Runnable> ready = List.copyOf(group.tasks());
    group.tasks().clear();
    ready.forEach(Runnable::run);
  }

  private void tickFor(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 10) {
      group.tick();
    }
  }
}
