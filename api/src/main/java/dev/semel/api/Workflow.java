package dev.semel.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Stages that a key goes through in the order of their declaration, each in a state of its own.
 *
 * <p>Waits and stages with an undo come first. A refusal, a timeout or {@link #cancel} among those
 * undoes the successes so far, as a {@link Saga} does. The later stages are final: a refusal leaves
 * the key in a state that the stage names, from which {@link #retry} goes on.
 *
 * <p>A key's place is its state, so new code may add stages while keys are under way. A stage must
 * stay declared while any key is in it. Its effects take no {@code then} or {@code named}.
 *
 * @param <I> its input, which {@link #start} stores
 */
public final class Workflow<I> {
  /** Gives an effect, from the workflow's input or from one of its items. */
  @FunctionalInterface
  public interface Action<T> {
    Effect of(Transaction tx, T input);
  }

  /** A final stage that has failed, and the places of its refused effects among its items. */
  record Failure(String stage, List<Integer> refused) {}

  private record Stage(String state, boolean isFinal, Consumer<Transaction> begin) {}

  private static final String CANCELLING = "cancelling";
  private static final String CANCELLED = "cancelled";

  private final Registry registry;
  private final State flow;
  private final Class<I> inputType;
  private final Set<String> destinations;
  private final String done;
  private final String stuck;

  /** That of the record of a {@link Failure}, and the start of all its other names. */
  private final String name;

  private final Saga saga;
  private final List<Stage> stages = new ArrayList<>();
  private final List<Signal<?>> signals = new ArrayList<>();
  private BiConsumer<Transaction, String> onEntered = (tx, state) -> {};

  private Workflow(
      Registry registry,
      State flow,
      Class<I> inputType,
      Set<String> destinations,
      String done,
      String stuck) {
    this.registry = registry;
    this.flow = flow;
    this.inputType = inputType;
    this.destinations = destinations;
    this.done = done;
    this.stuck = stuck;
    name = "~workflow/" + flow.name();
    saga =
        Saga.declare(
            registry,
            flow.name(),
            (tx, refused) -> enter(tx, refused.isEmpty() ? CANCELLED : stuck));
  }

  /**
   * Declares a workflow. While it is undone its state is {@code cancelling}, and then {@code
   * cancelled}.
   *
   * @param destinations all that it can call
   * @param done the state after its last stage
   * @param stuck the state in place of {@code cancelled}, if an undo was refused
   */
  public static <I> Workflow<I> declare(
      Registry registry,
      State flow,
      Class<I> inputType,
      Set<String> destinations,
      String done,
      String stuck) {
    return new Workflow<>(registry, flow, inputType, destinations, done, stuck);
  }

  /** Has each change of state told, as to a {@link Sequence} of events. */
  public void onEntered(BiConsumer<Transaction, String> listener) {
    onEntered = onEntered.andThen(listener);
  }

  /** Adds a stage of one call or message. Its undo can read its {@linkplain #resultOf result}. */
  public void step(String state, Action<I> action, Action<I> undo) {
    each(state, List::of, action, undo);
  }

  /** Adds a final stage of one call or message, whose refusal leads to the state {@code failed}. */
  public void step(String state, Action<I> action, String failed) {
    each(state, List::of, action, failed);
  }

  /** Adds a stage that {@linkplain Join joins} an effect for each item. */
  public <T> void each(String state, Function<I, List<T>> items, Action<T> action, Action<T> undo) {
    Saga.Step step =
        saga.step(
            state,
            (tx, success) -> {
              keep(tx, state, success.index(), success);
              return undo.of(tx, items.apply(inputOf(tx)).get(success.index()));
            },
            (tx, refusal) -> undo(tx));
    Saga.Steps join = saga.join(state, (tx, successes) -> goOnAfter(tx, state));
    Consumer<Transaction> begin =
        tx -> {
          List<Saga.Part> parts = new ArrayList<>();
          for (T item : items.apply(inputOf(tx))) {
            parts.add(step.with(action.of(tx, item)));
          }
          if (parts.isEmpty()) {
            goOnAfter(tx, state);
          } else {
            join.start(tx, parts);
          }
        };
    add(new Stage(state, false, begin));
  }

  /** The same as a final stage, which leads to the state {@code failed} if any is refused. */
  public <T> void each(String state, Function<I, List<T>> items, Action<T> action, String failed) {
    Function<Transaction, List<Integer>> places =
        tx ->
            tx.get(name, Failure.class)
                .map(Failure::refused)
                .orElseGet(
                    () -> IntStream.range(0, items.apply(inputOf(tx)).size()).boxed().toList());
    Join join =
        Join.declare(
            registry,
            flow.name() + "/" + state,
            (tx, outcomes) -> onAnswered(tx, state, places.apply(tx), outcomes, failed));
    Consumer<Transaction> begin =
        tx -> {
          List<T> all = items.apply(inputOf(tx));
          if (all.isEmpty()) {
            goOnAfter(tx, state);
          } else {
            join.emit(tx, places.apply(tx).stream().map(it -> action.of(tx, all.get(it))).toList());
          }
        };
    add(new Stage(state, true, begin));
  }

  /** Adds a stage that ends once the signal is {@linkplain Signal#give given}, even beforehand. */
  public <T> Signal<T> await(String state, Class<T> type, Duration timeout) {
    BiConsumer<Transaction, T> onValue =
        (tx, value) -> {
          tx.put(name + "/" + state, value);
          goOnAfter(tx, state);
        };
    Signal<T> signal =
        Signal.declare(
            registry, flow.name() + "/" + state, type, destinations, onValue, this::undo);
    add(new Stage(state, false, tx -> signal.await(tx, timeout)));
    signals.add(signal);
    return signal;
  }

  /** Begins the first stage, and returns the state. It refuses unless that was the initial one. */
  public String start(Transaction tx, I input) {
    flow.expect(tx, flow.initial());
    tx.put(name + "/" + flow.initial(), input);
    goTo(tx, 0);
    return flow.of(tx);
  }

  /** Begins to undo, and returns the state. It refuses unless the stage can be undone. */
  public String cancel(Transaction tx) {
    flow.expect(
        tx, stages.stream().filter(it -> !it.isFinal).map(Stage::state).toArray(String[]::new));
    undo(tx);
    return flow.of(tx);
  }

  /** Emits a failed final stage's refused effects again, and returns the state. Or it refuses. */
  public String retry(Transaction tx) {
    Failure failed =
        tx.get(name, Failure.class)
            .filter(it -> !it.stage.equals(flow.of(tx)))
            .orElseThrow(() -> Refusal.conflict("the " + flow.name() + " is " + flow.of(tx)));
    goTo(tx, indexOf(failed.stage));
    return flow.of(tx);
  }

  /**
   * What has ended a state: the input, a wait's value, or the body of a {@code step}'s or a first
   * item's success.
   */
  public <T> Optional<T> resultOf(Records records, String state, Class<T> type) {
    return records.get(name + "/" + state, type);
  }

  private I inputOf(Records records) {
    return resultOf(records, flow.initial(), inputType).orElseThrow();
  }

  private void onAnswered(
      Transaction tx, String state, List<Integer> places, List<Outcome> outcomes, String failed) {
    List<Integer> refused = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      if (outcome.succeeded()) {
        keep(tx, state, places.get(outcome.index()), outcome);
      } else {
        refused.add(places.get(outcome.index()));
      }
    }
    if (refused.isEmpty()) {
      tx.delete(name);
      goOnAfter(tx, state);
    } else {
      tx.put(name, new Failure(state, refused));
      enter(tx, failed);
    }
  }

  private void add(Stage stage) {
    if (indexOf(stage.state) >= 0
        || List.of(flow.initial(), done, stuck, CANCELLING, CANCELLED).contains(stage.state)) {
      throw new IllegalArgumentException("the stage " + stage.state + " needs a state of its own");
    } else if (!stage.isFinal && stages.stream().anyMatch(Stage::isFinal)) {
      throw new IllegalArgumentException(
          "the stage " + stage.state + " can be cancelled, so it must come before the final ones");
    }
    stages.add(stage);
  }

  private void keep(Transaction tx, String state, int place, Outcome outcome) {
    if (place == 0) {
      tx.put(name + "/" + state, outcome.body(byte[].class));
    }
  }

  private void goOnAfter(Transaction tx, String state) {
    goTo(tx, indexOf(state) + 1);
  }

  private void goTo(Transaction tx, int index) {
    if (index == stages.size() || stages.get(index).isFinal) {
      saga.commit(tx);
    }
    enter(tx, index == stages.size() ? done : stages.get(index).state);
    if (index < stages.size()) {
      stages.get(index).begin.accept(tx);
    }
  }

  private void undo(Transaction tx) {
    enter(tx, CANCELLING);
    signals.forEach(signal -> signal.cancel(tx));
    saga.undo(tx);
  }

  private void enter(Transaction tx, String state) {
    onEntered.accept(tx, flow.enter(tx, state));
  }

  private int indexOf(String state) {
    return stages.stream().map(Stage::state).toList().indexOf(state);
  }
}
