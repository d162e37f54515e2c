package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One application's trouble must not hold up another. The test is the worker of "stock". */
class ApplicationsApartTest implements Worker {
  enum Work {
    TIMERS,
    CALLS,
    MESSAGES
  }

  private enum Health {
    SOUND,
    DEAD,
    FROZEN
  }

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private final List<String> ran = new ArrayList<>();
  private Health health = Health.SOUND;
  private Consumer<Transaction> handler = tx -> ran.add(tx.key());

  ApplicationsApartTest() {
    group.applications = List.of(lone.app, this);
    group.newView();
  }

  @Override
  public String name() {
    return "stock";
  }

  @Override
  public void ask(Question question, Consumer<Reply> then) {
    if (health == Health.DEAD) {
      then.accept(new Unavailable("it is down"));
    } else if (health == Health.SOUND) {
      then.accept(new Ran(List.of(), List.of(), List.of(), this::decide));
    }
  }

  private Object decide(Transaction tx) {
    handler.accept(tx);
    return 0;
  }

  @ParameterizedTest
  @EnumSource
  void aDeadWorkerHoldsUpNoOtherApplication(Work work) {
    assertShopGoesOn(work, Health.DEAD);
  }

  @Test
  @ExpectedToFail("Known issue: frozen-worker-holds-up-other-applications")
  void aFrozenOneHoldsUpNoTimers() {
    assertShopGoesOn(Work.TIMERS, Health.FROZEN);
  }

  @Test
  @ExpectedToFail("Known issue: frozen-worker-holds-up-other-applications")
  void aFrozenOneHoldsUpNoCalls() {
    assertShopGoesOn(Work.CALLS, Health.FROZEN);
  }

  @Test
  @ExpectedToFail("Known issue: frozen-worker-holds-up-other-applications")
  void aFrozenOneHoldsUpNoMessages() {
    assertShopGoesOn(Work.MESSAGES, Health.FROZEN);
  }

  private void assertShopGoesOn(Work work, Health trouble) {
    switch (work) {
      case TIMERS -> {
        runAtWorker(600, tx -> tx.schedule("t", Duration.ofSeconds(1), "tick", 0));
        health = trouble;
        byte[] input = lone.input(tx -> ran.add(tx.key()));
        lone.run("sound", tx -> tx.schedule("t", Duration.ofSeconds(2), "run", input));
      }
      case CALLS -> {
        group.ask(new GroupRequest.SetPaused("pay", true));
        Effect call = Effect.call("pay", "/", 0);
        runAtWorker(3_000, tx -> tx.emit(call.then("heard")));
        lone.app.onOutcome = (tx, _) -> ran.add(tx.key());
        lone.run("sound", tx -> tx.emit(call.then(Scripted.OUTCOME)));
        runAtWorker(3_000, tx -> tx.emit(call.then("heard")));
        health = trouble;
        group.ask(new GroupRequest.SetPaused("pay", false));
      }
      case MESSAGES -> {
        health = trouble;
        for (int i = 0; i < 3_000; i++) {
          Effect message = Effect.send("stock", "item" + i, "take", 0);
          lone.run("order" + i, tx -> tx.emit(message));
        }
        lone.run("ann", tx -> tx.emit(lone.message("sound", it -> ran.add(it.key()))));
      }
    }
    lone.runSeconds(3);

    assertThat(ran).containsExactly("sound");
  }

  private void runAtWorker(int keys, Consumer<Transaction> command) {
    handler = command;
    for (int i = 0; i < keys; i++) {
      String id = "request" + group.log.size();
      var request =
          new GroupRequest.Command("stock", "item" + i, "run", id, "0".getBytes(UTF_8), 0);
      assertThat(group.ask(request)).isInstanceOf(GroupReply.Done.class);
    }
  }

  @Test
  void aMessageRunsSoonAfterItsWorkerIsBack() {
    assertRetryIsPromptBehind(0);
  }

  @Test
  @ExpectedToFail("Known issue: stuck-messages-delay-a-sound-ones-retry")
  void evenIfManyOthersAreStuck() {
    assertRetryIsPromptBehind(60);
  }

  private void assertRetryIsPromptBehind(int ordersOf50Stuck) {
    Effect stuck =
        lone.message(
            "broken",
            _ -> {
              throw new IllegalStateException("a bug");
            });
    for (int i = 0; i < ordersOf50Stuck; i++) {
      lone.run("order" + i, tx -> IntStream.range(0, 50).forEach(_ -> tx.emit(stuck)));
    }
    lone.runSeconds(2);
    health = Health.DEAD;
    lone.run("ann", tx -> tx.emit(Effect.send("stock", "sound", "take", 0)));
    lone.runSeconds(2);
    health = Health.SOUND;
    lone.runSeconds(20);

    assertThat(ran).containsExactly("sound");
  }
}
