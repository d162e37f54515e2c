package dev.semel.testkit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JoinTest implements Application {
  private static final List<Effect> THREE = List.of(bank("/0"), bank("/1"), bank("/2"));

  private final Sandbox box = new Sandbox(this, "bank");

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Join eager =
        Join.declare(
            registry,
            "eager",
            (tx, all) -> note(tx, "all", all),
            (tx, one) -> note(tx, "one", List.of(one)));
    Join patient = Join.declare(registry, "patient", (tx, all) -> note(tx, "all", all));
    Join wide =
        Join.declare(
            registry,
            "wide",
            (_, _) -> {},
            (tx, _) -> IntStream.range(0, 3).forEach(_ -> tx.emit(bank("/undo"))));
    Saga saga = Saga.declare(registry, "trip", (tx, _) -> note(tx, "undone", List.of()));
    Saga.Step step =
        saga.step(
            "a hold",
            (_, held) -> bank("/undo/" + held.context()),
            (tx, held) -> {
              if (!held.succeeded()) {
                saga.undo(tx);
              }
            });
    Saga.Steps steps = saga.join("holds", (tx, all) -> note(tx, "all", all));
    registry.command(
        "do",
        String.class,
        Set.of("bank"),
        (tx, what) -> {
          switch (what) {
            case "eager" -> eager.emit(tx, THREE, "c");
            case "return" -> {
              tx.turnTo(0);
              tx.newOrigin();
              tx.turnTo(1);
              tx.turnTo(0);
            }
            case "patient" -> patient.emit(tx, THREE, "c");
            case "twice" -> {
              eager.emit(tx, List.of(bank("/0"), bank("/1")), "a");
              eager.emit(tx, List.of(bank("/2"), bank("/3")), "b");
            }
            case "wide" ->
                wide.emit(tx, IntStream.range(0, 32).mapToObj(i -> bank("/" + i)).toList());
            case "many" -> eager.emit(tx, Collections.nCopies(33, bank("/0")));
            case "half" ->
                assertThatThrownBy(
                    () -> eager.emit(tx, List.of(bank("/0"), Effect.call("nowhere", "", 0))));
            case "steps" ->
                steps.start(
                    tx,
                    IntStream.range(0, 3).mapToObj(i -> step.with(THREE.get(i), "s" + i)).toList());
            default -> saga.undo(tx);
          }
          return 0;
        });
    registry.query("heard", (records, _) -> records.get("heard", String.class).orElse(""));
    registry.query("count", (records, _) -> records.names("", null, 100).size());
  }

  @Test
  void noRunReturnsToAnOutcomeThatHasNamedSomething() {
    assertThatThrownBy(() -> box.command("k", "do", "\"return\""))
        .hasStackTraceContaining("turnTo(0) would repeat");
  }

  @Test
  void theHandlerRunsOnceWithTheOutcomesInOrder() {
    run("eager");
    assertThat(answer("/2", "/0")).isEmpty();
    assertThat(answer("/1")).isEqualTo("all c0:200 c1:200 c2:200;");
    assertThatOnlyTheNotesAreLeft();
  }

  @Test
  void anOutcomeThatHasWaitedKeepsItsHeaders() {
    run("steps");
    box.call("bank", "/1").withAnswerHeader("location", "/here").succeed();
    assertThat(answer("/0", "/2")).contains("s11:200/here");
  }

  @Test
  void aFailureBreaksTheJoinThoughACallHangs() {
    run("eager");
    assertThat(answer("/0", "/2!")).isEqualTo("one c2:402;one c0:200;");
    assertThat(answer("/1")).isEqualTo("one c2:402;one c0:200;one c1:200;");
    assertThatOnlyTheNotesAreLeft();
  }

  @Test
  void aJoinWithOneHandlerWaitsForAll() {
    run("patient");
    assertThat(answer("/0", "/2!")).isEmpty();
    assertThat(answer("/1")).isEqualTo("all c0:200 c1:200 c2:402;");
  }

  @Test
  void joinsOfOneRunStayApart() {
    run("twice");
    assertThat(answer("/0", "/3")).isEmpty();
    assertThat(answer("/2", "/1")).isEqualTo("all b0:200 b1:200;all a0:200 a1:200;");
  }

  @Test
  void aRunCommitsWholeJoinsOrNothing() {
    assertThatThrownBy(() -> run("many")).hasMessageContaining("from 1 to 32");
    assertThatThrownBy(() -> run("half")).hasMessageContaining("only partly");
    assertThat(box.calls()).isEmpty();
  }

  @Test
  void joinedStepsAreUndoneTheLastFirst() {
    run("steps");
    assertThat(answer("/1", "/0", "/2")).isEqualTo("all s00:200 s11:200 s22:200;");
    run("undo");
    assertThat(answer("/undo/s2", "/undo/s1", "/undo/s0")).endsWith(";undone ;");
    assertThatOnlyTheNotesAreLeft();
  }

  @Test
  void aFailedStepCancelsTheOpenOnesAndHasEverySuccessUndone() {
    run("steps");
    answer("/1", "/0!");
    assertThat(box.call("bank", "/2").isCancelled()).isTrue();
    assertThat(answer("/2", "/undo/s2", "/undo/s1")).isEqualTo("undone ;");
  }

  @Test
  void stepsThatAllSucceedAfterAnUndoHasBegunAreUndone() {
    run("steps");
    answer("/1");
    run("undo");
    assertThat(answer("/0", "/2", "/undo/s2", "/undo/s1", "/undo/s0")).isEqualTo("undone ;");
  }

  @Test
  @ExpectedToFail("Known issue: broken-join-shares-one-runs-limits")
  void eachOutcomeOfABrokenJoinMayEmitAsMuchAsARun() {
    run("wide");
    IntStream.range(1, 32).forEach(i -> answer("/" + i));
    answer("/0!");
    assertThat(box.calls()).hasSize(3 * 32);
  }

  private void assertThatOnlyTheNotesAreLeft() {
    assertThat(box.query("k", "count").as(Integer.class)).isOne();
  }

  private void run(String what) {
    box.command("k", "do", '"' + what + '"');
  }

  /** A path that ends in ! is refused. Returns all that the handlers have heard. */
  private String answer(String... paths) {
    for (String path : paths) {
      if (path.endsWith("!")) {
        box.call("bank", path.replace("!", "")).refuse(402, "{}");
      } else {
        box.call("bank", path).succeed();
      }
    }
    return box.query("k", "heard").as(String.class);
  }

  private static Effect bank(String path) {
    return Effect.call("bank", path, 0);
  }

  private static void note(Transaction tx, String what, List<Outcome> outcomes) {
    String line =
        outcomes.stream()
            .map(
                it ->
                    it.context()
                        + it.index()
                        + ":"
                        + it.status()
                        + it.headers().getOrDefault("location", ""))
            .collect(joining(" ", what + " ", ";"));
    tx.put("heard", tx.get("heard", String.class).orElse("") + line);
  }
}
