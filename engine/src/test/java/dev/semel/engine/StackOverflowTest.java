package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.app.stack.HandlerStack;
import dev.semel.primary.request.GroupReply.Problem;
import org.junit.jupiter.api.Test;

/** A handler that runs out of stack does so in its own code, never within the engine's. */
@SuppressWarnings("InfiniteRecursion")
class StackOverflowTest {
  /** Some tens of kilobytes, as a look-up takes that loads classes. */
  private static final int FRAMES_OF_A_LOOK_UP = 500;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private int overflowsInTheStore;

  StackOverflowTest() {
    group.newView();
    group.rows.beforeRead =
        () -> {
          try {
            recurse(FRAMES_OF_A_LOOK_UP);
          } catch (StackOverflowError e) {
            overflowsInTheStore++;
            throw new IllegalStateException(e);
          }
        };
  }

  @Test
  void aRecursionThatReadsRecordsFailsOnlyItsRunInEveryKindOfHandler() {
    assertThat(problem(group.ask(app.query((records, _) -> walk(records, 0)))))
        .isEqualTo(Problem.HANDLER_FAILED);
    assertThat(problem(group.ask(app.command(tx -> walk(tx, 0)))))
        .isEqualTo(Problem.HANDLER_FAILED);

    app.onOutcome = (tx, _) -> walk(tx, 0);
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, ""));
              return 0;
            }));
    group.runSeconds(1);
    app.onOutcome = (tx, _) -> tx.emit(Effect.call("ship", "", 1));
    group.runSeconds(60);
    assertThat(group.services.get("ship").actions).as("the outcome was kept").containsExactly("1");
    assertThat(overflowsInTheStore).isZero();
  }

  @Test
  void aHandlerThatCatchesTheOverflowAtEachDepthWritesOnce() {
    group.ask(
        app.command(
            tx -> {
              atTheDeepestPlace(() -> tx.put("it", 7));
              return 0;
            }));
    assertThat(body(group.ask(app.query((records, _) -> records.get("it", Integer.class).get()))))
        .isEqualTo("7");
    assertThat(overflowsInTheStore).isZero();
  }

  @Test
  void theCheckForRoomHoldsOnceItIsCompiled() {
    for (int round = 0; round < 5; round++) {
      for (int call = 0; call < 100_000; call++) {
        HandlerStack.requireRoom();
      }
      atTheDeepestPlace(
          () -> {
            HandlerStack.requireRoom();
            group.rows.beforeRead.run();
          });
    }
    assertThat(overflowsInTheStore).isZero();
  }

  @Test
  void theSmallerCheckHoldsOnceItIsCompiled() {
    for (int round = 0; round < 5; round++) {
      for (int call = 0; call < 100_000; call++) {
        HandlerStack.requireSomeRoom();
      }
      atTheDeepestPlace(
          () -> {
            HandlerStack.requireSomeRoom();
            try {
              recurse(FRAMES_OF_A_LOOK_UP / 4);
            } catch (StackOverflowError e) {
              overflowsInTheStore++;
            }
          });
    }
    assertThat(overflowsInTheStore).isZero();
  }

  /** It reads at every tenth level, so that the names stay within a run's limit. */
  private static long walk(Records records, int depth) {
    int value = depth % 10 == 0 ? records.get("entry/" + depth, Integer.class).orElse(1) : 0;
    return value + walk(records, depth + 1);
  }

  private static void atTheDeepestPlace(Runnable code) {
    descend(0, code);
  }

  /** An overflow takes long to throw, so the code is tried only at every fiftieth frame. */
  private static void descend(int depth, Runnable code) {
    try {
      descend(depth + 1, code);
    } catch (StackOverflowError e) {
      if (depth % 50 != 0) {
        throw e;
      }
      code.run();
    }
  }

  private static int recurse(int frames) {
    return frames == 0 ? 0 : 1 + recurse(frames - 1);
  }
}
