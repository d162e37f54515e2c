package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.Registry;
import dev.semel.api.ReservedNames;
import dev.semel.api.Saga;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Tracking;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As on a node, a stored effect fares alike whether or not it must wait. */
class StoredEffectsTest implements Application {
  record Slot(ZonedDateTime start) {}

  private static final Slot SLOT =
      new Slot(ZonedDateTime.parse("2027-03-01T10:00+01:00[Europe/Paris]"));
  private static final Effect MESSAGE = Effect.send("shop", "ann", "take", SLOT);
  private static final String HEAD = "/head";

  private final List<Object> seen = new ArrayList<>();
  private Consumer<Transaction> command = _ -> {};
  private Consumer<Transaction> onTaken = _ -> {};
  private OutcomeHandler onEvent = (_, _) -> {};
  private OutcomeHandler onStep = (_, _) -> {};
  private Function<String, Effect> undo = context -> call("/undo" + context);
  private Sequence events;
  private Saga saga;
  private Saga.Step step;
  private final Sandbox box = new Sandbox(this, "bus");

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Registry registry = new Tracking().history(Duration.ofDays(90)).on(plain);
    events =
        Sequence.declare(
            registry,
            "events",
            (tx, outcome) -> {
              if (!outcome.context().equals(HEAD)) {
                onEvent.handle(tx, outcome);
              }
            });
    saga = Saga.declare(registry, "trip", (_, refused) -> seen.add(refused.size() + " refused"));
    step =
        saga.step("book", (_, it) -> undo.apply(it.context()), (tx, it) -> onStep.handle(tx, it));
    registry.command(
        "run",
        Integer.class,
        Set.of("bus"),
        (tx, _) -> {
          command.accept(tx);
          return 0;
        });
    registry.command(
        "take",
        Slot.class,
        Set.of("bus"),
        (tx, slot) -> {
          assertThat(slot).isEqualTo(SLOT);
          onTaken.accept(tx);
          return 0;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopOfMessagesEndsAtTheLimitOfHops(boolean isBusy) {
    onTaken = tx -> events.emit(tx, MESSAGE);
    onEvent = (_, outcome) -> assertThat(seen.add(outcome.status()) && seen.size() < 99).isTrue();
    makeBusyIf(isBusy);

    run(onTaken);
    box.settle(Call::succeed);

    assertThat(seen).hasSize(33).endsWith(200, 508);
  }

  @Test
  void anUndosInputArrivesAsItWasGiven() {
    undo = _ -> MESSAGE;
    run(tx -> step.start(tx, call("/book")));
    box.settle(Call::succeed);

    run(saga::undo);
    box.deliverMessages();

    assertThat(seen).containsExactly("0 refused");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHandlerAndItsTimerFindTheRecordsOfTheStoringRun(boolean isBusy) {
    onEvent =
        (tx, _) -> {
          seen.add(tx.get("first", Integer.class).isPresent());
          tx.schedule("later", Duration.ofDays(2), "take", SLOT);
        };
    onTaken = tx -> seen.add(tx.get("second", Integer.class).isPresent());
    makeBusyIf(isBusy);

    run(
        tx -> {
          List.of("first", "second").forEach(name -> tx.put(name, 0, Duration.ofDays(1)));
          events.emit(tx, call("/event"));
        });
    box.advance(Duration.ofDays(2));
    box.settle(Call::succeed);
    box.advance(Duration.ofDays(2));
    run(onTaken);

    assertThat(seen).containsExactly(true, true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallIsInTheLineOfTheRunThatQueuedIt(boolean isBusy) {
    makeBusyIf(isBusy);
    run(tx -> events.emit(tx, call("/event")));
    box.settle(Call::succeed);

    run(
        tx ->
            tx.names(ReservedNames.HISTORY, null, 100).stream()
                .map(name -> new String(tx.get(name, byte[].class).orElseThrow(), UTF_8))
                .filter(line -> line.contains("/event\""))
                .forEach(seen::add));

    assertThat(seen).singleElement().asString().contains("\"cause\":\"client\"");
  }

  @Test
  void aStepThatOutlastsItsRunsPurgeIsCounted() {
    onStep = (tx, _) -> seen.add(saga.openSteps(tx));
    run(
        tx -> {
          step.start(tx, call("/before"));
          tx.purge();
        });
    run(tx -> step.start(tx, call("/after")));

    box.settle(Call::succeed);

    assertThat(seen).containsExactly(1, 0);
  }

  @Test
  void anUndoThatOutlastsItsRunsPurgeMovesNoLaterSaga() {
    run(tx -> step.start(tx, call("/book"), "/first"));
    box.settle(Call::succeed);
    run(
        tx -> {
          saga.undo(tx);
          tx.purge();
        });
    run(tx -> step.start(tx, call("/again"), "/second"));

    assertThat(box.settle(Call::succeed)).map(Call::path).containsExactly("/undo/first", "/again");
    assertThat(seen).isEmpty();
  }

  @Test
  void aSagaPassesOverVeryManySpentUndos() {
    undo = _ -> call("/undo").once("undo");
    for (int round = 0; round < 150; round++) {
      run(tx -> IntStream.range(0, 64).forEach(_ -> step.start(tx, call("/book"))));
      box.settle(Call::succeed);
    }

    run(saga::undo);

    assertThat(box.settle(Call::succeed)).hasSize(1);
    assertThat(seen).containsExactly(150 * 64 - 1 + " refused");
  }

  private void makeBusyIf(boolean isBusy) {
    if (isBusy) {
      run(tx -> events.emit(tx, call(HEAD), HEAD));
    }
  }

  private void run(Consumer<Transaction> handler) {
    command = handler;
    box.command("ann", "run", 0);
  }

  private static Effect call(String path) {
    return Effect.call("bus", path, 0);
  }
}
