package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.app.WriteSet;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No row is in memory, so a run starts afresh at each record that it has not named before. */
class RestartedRunsTest {
  private static final ThreadLocal<Records> CURRENT = new ThreadLocal<>();

  private static final class Lazy {
    static final int BALANCE = CURRENT.get().get("balance", Integer.class).orElseThrow();
  }

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private int runs;
  private boolean walking;

  RestartedRunsTest() {
    group.newView();
    group.ask(
        app.command(
            tx -> {
              tx.put("balance", 100);
              return 0;
            }));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
  }

  @Test
  void aCommandThatWritesUnderAFreshNameCommitsOnce() {
    String name =
        body(
            group.ask(
                app.command(
                    tx -> {
                      tx.put(freshName(), 7, Duration.ofDays(1));
                      return runs;
                    })));
    group.checkpoint();
    group.newView();
    assertThat(read("entry/" + name)).isEqualTo("7");
    assertThat(read("entry/1")).isEqualTo("0");
  }

  @Test
  void oneThatFirstChecksItsFreshNameStillSeesEveryRecordThatExists() {
    assertThat(body(group.ask(app.command(this::book)))).isEqualTo("101");
    assertThat(read("balance")).isEqualTo("101");
  }

  @Test
  void soDoQueriesAndOutcomeHandlers() {
    assertThat(
            body(
                group.ask(
                    app.query((records, _) -> records.get(freshName(), Integer.class).isEmpty()))))
        .isEqualTo("true");

    app.onOutcome = (tx, _) -> book(tx);
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, ""));
              return 0;
            }));
    group.runSeconds(1);
    assertThat(read("balance")).isEqualTo("101");
  }

  @Test
  void aCommandWithTooManyFreshNamesIsRefusedAndEnds() {
    assertThat(problem(putFreshNames(300))).isEqualTo(Problem.OVERLOADED);
  }

  @Test
  void commandsThatTakeTheNextRecordOfAQueueAllCommit() {
    storeChain(100);
    var take = Stream.generate(() -> app.command(RestartedRunsTest::takeNextLink));
    var replies = take.limit(100).map(group::submit).toList();
    group.runSeconds(1);

    assertThat(replies.stream().map(reply -> Integer.valueOf(body(reply.getNow(null)))))
        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 100).boxed().toList());
  }

  @Test
  void suchCommandsOnASlowDiskHoldTheLoopForOneReadEach() {
    storeChain(400);
    List<Integer> readsInRuns = slowDownReadsInRuns(Duration.ofMillis(30));
    var take = Stream.generate(() -> app.command(this::takeFiftyLinks));
    var replies = take.limit(8).map(group::submit).toList();
    group.runSeconds(5);

    assertThat(replies.stream().map(reply -> body(reply.getNow(null)))).contains("400");
    assertThat(readsInRuns).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void manyFreshNamesStillCommitOnASlowDisk() {
    group.rows.beforeRead = () -> group.freeze(Duration.ofMillis(30));
    assertThat(body(putFreshNames(20))).isEqualTo("0");
  }

  @Test
  void aQueryForAnotherStoredRecordAtEachRunEnds() {
    storeChain(100);
    var query = app.query((records, _) -> records.get("link/" + ++runs, Integer.class).get());
    assertThat(body(group.ask(query))).isEqualTo(Integer.toString(runs + 1));
  }

  @Test
  void aLongChainOfRecordsDoesNotCostARunEach() {
    storeChain(3_000);

    assertThat(body(group.ask(app.query((records, _) -> walkChain(records))))).isEqualTo("3000");
    assertThat(runs).isLessThan(50);
  }

  @Test
  void aChainOnASlowDiskHoldsTheLoopForOneReadBetweenTicks() {
    storeChain(100);
    List<Integer> readsInRuns = slowDownReadsInRuns(Duration.ofMillis(30));

    assertThat(body(group.ask(app.query((records, _) -> walkChain(records))))).isEqualTo("100");
    assertThat(readsInRuns).hasSize(1);
  }

  @Test
  void aHandlerThatWorksLongOnEachRecordIsNotRestartedForEach() {
    storeChain(70);
    var _ = slowDownReadsInRuns(Duration.ofMillis(2));

    assertThat(body(group.ask(app.query((records, _) -> workOnChain(records))))).isEqualTo("70");
    assertThat(runs).isEqualTo(2);
  }

  @Test
  void suchARunWaitsForASlowDiskNoLongerThanItHasWorked() {
    storeChain(70);
    List<Integer> readsInRuns = slowDownReadsInRuns(Duration.ofMillis(30));

    assertThat(body(group.ask(app.query((records, _) -> workOnChain(records))))).isEqualTo("70");
    assertThat(Collections.frequency(readsInRuns, 2)).isEqualTo(1);
    // Nine reads are the first to take a quarter of a second.
    assertThat(readsInRuns).allMatch(run -> Collections.frequency(readsInRuns, run) <= 9);
    assertThat(runs).isLessThan(15);
  }

  @Test
  void aRunSaysWhenItWaitsForTheDiskSoThatItsHandlerIsNotBlamed() {
    storeChain(100);
    List<Boolean> duringReads = new ArrayList<>();
    var query =
        app.query(
            (records, _) -> {
              WriteSet<?> run = (WriteSet<?>) records;
              group.rows.beforeRead =
                  () -> {
                    if (walking) {
                      duringReads.add(run.isInTheStore());
                    }
                  };
              walkChain(records);
              return run.isInTheStore();
            });

    assertThat(body(group.ask(query))).isEqualTo("false");
    assertThat(duringReads).containsOnly(true);
  }

  @Test
  void aStaticInitialiserIsNotUnwound() {
    var query =
        app.query(
            (records, _) -> {
              CURRENT.set(records);
              return Lazy.BALANCE;
            });
    assertThat(body(group.ask(query))).isEqualTo("100");
  }

  /** Leaves records on disk, each of which names the next. */
  private void storeChain(int length) {
    group.ask(
        app.command(
            tx -> {
              for (int link = 0; link < length; link++) {
                tx.put("link/" + link, link + 1);
              }
              return 0;
            }));
    group.checkpoint();
    group.newView();
  }

  private int walkChain(Records records) {
    return walkChain(records, () -> {});
  }

  private int walkChain(Records records, Runnable atEachLink) {
    runs++;
    walking = true;
    try {
      int link = 0;
      for (Optional<Integer> next = Optional.of(0);
          next.isPresent();
          next = records.get("link/" + link, Integer.class)) {
        link = next.get();
        atEachLink.run();
      }
      return link;
    } finally {
      walking = false;
    }
  }

  /** Takes as long over each link as binding a large record does. */
  private int workOnChain(Records records) {
    return walkChain(records, () -> group.freeze(Duration.ofMillis(8)));
  }

  /** Returns a list that gets the number of the run for each such read. */
  private List<Integer> slowDownReadsInRuns(Duration each) {
    List<Integer> readsInRuns = new ArrayList<>();
    group.rows.beforeRead =
        () -> {
          if (walking) {
            readsInRuns.add(runs);
            group.freeze(each);
          }
        };
    return readsInRuns;
  }

  private GroupReply putFreshNames(int count) {
    return app.run(
        tx -> {
          String prefix = freshName();
          for (int i = 0; i < count; i++) {
            tx.put(prefix + "/" + i, i);
          }
        });
  }

  private int takeFiftyLinks(Transaction tx) {
    runs++;
    walking = true;
    try {
      return IntStream.range(0, 50).map(_ -> takeNextLink(tx)).max().orElseThrow();
    } finally {
      walking = false;
    }
  }

  private static int takeNextLink(Transaction tx) {
    int link = tx.get("link/" + tx.get("next", Integer.class).orElse(0), Integer.class).get();
    tx.put("next", link);
    return link;
  }

  private int book(Transaction tx) {
    String name = freshName();
    if (tx.get(name, Integer.class).isEmpty()) {
      tx.put(name, 1);
    }
    int balance = tx.get("balance", Integer.class).orElse(0) + 1;
    tx.put("balance", balance);
    return balance;
  }

  private String freshName() {
    if (++runs > 100) {
      throw new IllegalStateException("the run is started again without end");
    }
    return "entry/" + runs;
  }

  private String read(String name) {
    return body(group.ask(app.query((records, _) -> records.get(name, Integer.class).orElse(0))));
  }
}
