package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Limits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A key with a sequence and a saga, at a service that turns some calls away for as long as told.
 */
abstract class QueueFixture implements Application {
  /** The call that makes a queue busy. */
  static final String HEAD = "head";

  final TestGroup group = new TestGroup(1);
  final Scripted app = new Scripted(group);
  final Set<String> stuck = new HashSet<>();

  /** It gets all of the sequence's outcomes but the head's. */
  OutcomeHandler onEvent = (_, _) -> {};

  OutcomeHandler onStep = (_, _) -> {};
  Consumer<Transaction> onUndone = _ -> {};

  /** What a timer or a message with the command {@code later} runs. */
  Consumer<Transaction> later = _ -> {};

  Effect undo = call("undo");
  Sequence events;
  Saga saga;
  Saga.Step step;
  Saga.Steps steps;

  QueueFixture() {
    group.applications = List.of(this);
    deliverMessages();
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(10));
    group.services.get("pay").instead = body -> stuck.contains(body) ? FakeServices.REFUSED : null;
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    app.register(registry, settings);
    events =
        Sequence.declare(
            registry,
            "events",
            (tx, outcome) -> {
              if (!outcome.context().equals(HEAD)) {
                onEvent.handle(tx, outcome);
              }
            });
    saga = Saga.declare(registry, "trip", (tx, _) -> onUndone.accept(tx));
    step = saga.step("book", (_, _) -> undo, (tx, outcome) -> onStep.handle(tx, outcome));
    steps = saga.join("all", (_, _) -> {});
    registry.command(
        "later",
        Integer.class,
        Set.of("pay"),
        (tx, _) -> {
          later.accept(tx);
          return 0;
        });
  }

  final void deliverMessages() {
    group.post = (batch, _) -> group.tasks().add(() -> group.primary.receive(0, batch));
  }

  /** Has a command of its own open the sequence with a call that is stuck. */
  final void makeBusyIf(boolean isBusy) {
    if (isBusy) {
      stuck.add(HEAD);
      app.run(tx -> events.emit(tx, call(HEAD), HEAD));
    }
  }

  /** Each second ends with a checkpoint, which expiry needs. */
  final void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      group.runSeconds(1);
      group.checkpoint();
    }
  }

  /** Lets every call through, and waits for the longest pause between two tries. */
  final void unstick() {
    stuck.clear();
    pass(70);
  }

  /** The bodies that the service has acted on, in order, without the head's. */
  final List<String> actions() {
    return group.services.get("pay").actions.stream().filter(it -> !it.equals(HEAD)).toList();
  }

  static Effect call(String body) {
    return Effect.call("pay", "/calls", body.getBytes(UTF_8));
  }
}
