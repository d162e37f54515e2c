package dev.semel.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stages that a key goes through in the order of their declaration, each in a state of its own.
 *
 * <p>Waits and stages with an undo come first. A refusal, a timeout or {@link #cancel} among those
 * undoes the successes so far, as a {@link Saga} does. The later stages are final: a refusal leaves
 * the key in a state that the stage names, from which {@link #retry} goes on.
 *
 * <p>A key stores the stages that it has planned and passed, and its present stage's items. So new
 * code may add, move or remove stages while keys are under way, and none runs twice. A run fails if
 * the code lacks the stage that its key is in or has failed in, or if a new stage may be a missing
 * one that has moved. A stage's effects take no {@code then} or {@code named}.
 *
 * @param <I> its input, which {@link #start} stores
 */
public final class Workflow<I> {
  /** Gives an effect, from the workflow's input or from one of its items. */
  @FunctionalInterface
  public interface Action<T> {
    Effect of(Transaction tx, T input);
  }

  /**
   * A stage that has failed, and the places of its refused effects among its stored items. It stays
   * while those are retried. The library of feature level 12 reads and writes it too.
   */
  record Failure(String stage, List<Integer> refused) {}

  /**
   * A declared stage.
   *
   * @param failed the state to which a refusal leads, if it is final
   * @param signal what it awaits, if it is a wait
   * @param begin retries it, if the progress says that it has failed
   */
  private record Stage(
      String state,
      @Nullable String failed,
      @Nullable Signal<?> signal,
      BiConsumer<Transaction, WorkflowProgress> begin) {
    boolean isFinal() {
      return failed != null;
    }
  }

  private static final String CANCELLING = "cancelling";
  private static final String CANCELLED = "cancelled";

  private final Registry registry;
  private final State flow;
  private final Class<I> inputType;
  private final Set<String> destinations;
  private final String done;
  private final String stuck;
  private final String failureName;
  private final String progressName;

  /** That of a record by which an application vouches for the places of a failure of level 12. */
  private final String sameOrderName;

  private final StageResults results;
  private final Saga saga;
  private final Map<String, Stage> stages = new LinkedHashMap<>();
  private final List<BiConsumer<Transaction, String>> listeners = new ArrayList<>();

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
    failureName = "~workflow/" + flow.name();
    progressName = failureName + "/~progress";
    sameOrderName = failureName + "/~same-order";
    results = new StageResults(failureName + "/");
    saga = Saga.declare(registry, flow.name(), this::onUndone);
  }

  /**
   * Declares a workflow. While it is undone its state is {@code cancelling}, and then {@code
   * cancelled}.
   *
   * @param destinations all that it can call
   * @param done the state after its last stage
   * @param stuck the state in place of {@code cancelled}, if an undo was refused or something could
   *     not be undone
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

  /**
   * Has each change of state told, as to a {@link Sequence} of events. If the listener cancels or
   * purges, the stage that was entered does not begin, and later listeners do not hear of it.
   */
  public void onEntered(BiConsumer<Transaction, String> listener) {
    listeners.add(listener);
  }

  /** Adds a stage of one call or message. Its undo can read its {@linkplain #resultOf result}. */
  public void step(String state, Action<I> action, Action<I> undo) {
    addUndoable(itemsOf(state, List::of, true, action), action, undo);
  }

  /** Adds a final stage of one call or message, whose refusal leads to the state {@code failed}. */
  public void step(String state, Action<I> action, String failed) {
    addFinal(itemsOf(state, List::of, true, action), action, failed);
  }

  /**
   * Adds a stage that {@linkplain Join joins} an effect for each item. An undo or a retry gets the
   * item with which the stage began, and an undo's {@linkplain #resultOf result} is that item's.
   */
  public <T> void each(String state, Function<I, List<T>> items, Action<T> action, Action<T> undo) {
    addUndoable(itemsOf(state, items, false, action), action, undo);
  }

  /** The same as a final stage, which leads to the state {@code failed} if any is refused. */
  public <T> void each(String state, Function<I, List<T>> items, Action<T> action, String failed) {
    addFinal(itemsOf(state, items, false, action), action, failed);
  }

  /** Adds a stage that ends once the signal is {@linkplain Signal#give given}, even beforehand. */
  public <T> Signal<T> await(String state, Class<T> type, Duration timeout) {
    BiConsumer<Transaction, T> onValue =
        (tx, value) -> {
          results.putValue(tx, state, value);
          pass(tx, state);
        };
    Signal<T> signal =
        Signal.declare(
            registry, labelOf(state), type, destinations, onValue, tx -> undo(tx, state));
    signal.beforeKeeping(tx -> checkEarlyValue(tx, state));
    BiConsumer<Transaction, WorkflowProgress> begin =
        (tx, before) -> {
          if (before.failedIn() != null) {
            throw lacks(state);
          } else if (enterStage(tx, before, state, List.of())) {
            signal.await(tx, timeout);
          }
        };
    add(new Stage(state, null, signal, begin));
    return signal;
  }

  /** Begins the first stage, and returns the state. It refuses unless that was the initial one. */
  public String start(Transaction tx, I input) {
    flow.expect(tx, flow.initial());
    if (results.has(tx, flow.initial())) {
      tx.delete(failureName);
      stages.keySet().forEach(state -> results.forget(tx, state));
    }
    results.putValue(tx, flow.initial(), input);
    goOn(tx, WorkflowProgress.before(Values.digest(storedInput(tx)), declared()));
    return flow.of(tx);
  }

  /**
   * Begins to undo, and returns the state. It refuses outside the stages, once a final one has
   * begun, and once the wait before the final ones has its value, even an early one.
   */
  public String cancel(Transaction tx) {
    String state = flow.of(tx);
    Stage stage = stages.get(state);
    if (stage == null && stored(tx).filter(it -> it.stage().equals(state)).isPresent()) {
      throw lacks(state);
    } else if (stage == null || stage.isFinal() || failureIn(tx, state).isPresent()) {
      throw conflict(state);
    }
    WorkflowProgress progress = progressIn(tx, state);
    if (isBeyondUndoing(tx, progress)) {
      throw conflict(state + ", and can no longer be cancelled");
    }
    undo(tx, state);
    return flow.of(tx);
  }

  /**
   * Emits a failed stage's refused effects again, and returns the state. It refuses unless the key
   * is still in the state to which that failure led.
   */
  public String retry(Transaction tx) {
    String state = flow.of(tx);
    String failed = failureIn(tx, state).orElseThrow(() -> conflict(state)).stage;
    WorkflowProgress progress = progressIn(tx, failed).failedIn(state);
    stageOf(failed).begin.accept(tx, progress);
    return flow.of(tx);
  }

  /**
   * What has ended a state: the input, a wait's value, or the body of a {@code step}'s or a first
   * item's success. A body is bound as {@link Outcome#body} binds it.
   */
  public <T> Optional<T> resultOf(Records records, String state, Class<T> type) {
    return state.equals(flow.initial()) || isWait(state)
        ? results.value(records, state, type)
        : results.answer(records, state, type);
  }

  private <T> StageItems<I, T> itemsOf(
      String state, Function<I, List<T>> items, boolean isStep, Action<T> action) {
    return new StageItems<>(state, items, isStep, action.getClass().getClassLoader());
  }

  private <T> void addUndoable(StageItems<I, T> items, Action<T> action, Action<T> undo) {
    String state = items.stage();
    Saga.Step step =
        saga.step(
            state,
            (tx, success) -> {
              int place = placeOf(success, failure(tx).filter(it -> it.stage.equals(state)));
              T item = items.at(tx, inputOf(tx), progressIn(tx, state).items(), place);
              results.putAnswer(tx, state, place, success);
              return results.undo(state, success, () -> undo.of(tx, item));
            },
            (tx, refusal) -> undo(tx, state));
    Saga.Steps join = saga.join(state, (tx, successes) -> pass(tx, state));
    addEffects(
        items, action, null, (tx, all) -> join.start(tx, all.stream().map(step::with).toList()));
  }

  private <T> void addFinal(StageItems<I, T> items, Action<T> action, String failed) {
    String state = items.stage();
    Join join =
        Join.declare(registry, labelOf(state), (tx, all) -> onAnswered(tx, state, all, failed));
    addEffects(items, action, failed, join::emit);
  }

  private <T> void addEffects(
      StageItems<I, T> items,
      Action<T> action,
      @Nullable String failed,
      BiConsumer<Transaction, List<Effect>> join) {
    String state = items.stage();
    BiConsumer<Transaction, WorkflowProgress> begin =
        (tx, before) -> {
          I input = inputOf(tx);
          List<Integer> refused = List.of();
          List<StoredItem> stored;
          List<T> due;
          if (before.failedIn() == null) {
            due = new ArrayList<>(items.listing().apply(input));
            stored = items.store(tx, due);
          } else {
            refused = failure(tx).orElseThrow().refused;
            stored = before.items() == null ? recover(tx, items, input) : before.items();
            due = refused.stream().map(place -> items.at(tx, input, stored, place)).toList();
          }
          if (!enterStage(tx, before, state, stored)) {
            return;
          } else if (due.isEmpty()) {
            pass(tx, state);
            return;
          }
          List<Effect> effects = due.stream().map(item -> action.of(tx, item)).toList();
          if (refused.isEmpty() || refused.contains(0)) {
            results.expect(tx, state, effects.get(0));
          }
          join.accept(tx, effects);
        };
    add(new Stage(state, failed, null, begin));
  }

  /** The items of a failed stage that the library of level 12 began. They are never guessed. */
  private <T> List<StoredItem> recover(Transaction tx, StageItems<I, T> items, I input) {
    if (tx.get(sameOrderName, byte[].class).isPresent()) {
      tx.delete(sameOrderName);
    } else if (!items.areInStoredOrder(tx, input, storedInput(tx))) {
      throw conflict(
          "%s, but an earlier release stored only the places of the items that %s refused. If the stage still gives the same items in the same order, put true in the record %s, and retry"
              .formatted(flow.of(tx), items.stage(), sameOrderName));
    }
    return items.store(tx, items.listing().apply(input));
  }

  /** Fails the run if the value may be meant for a wait that the key knows by another name. */
  private void checkEarlyValue(Transaction tx, String wait) {
    String present = flow.of(tx);
    if (!isWait(present) && Signal.isAwaited(tx, labelOf(present))) {
      throw lacks(present);
    }
    Optional<String> missing =
        stored(tx)
            .filter(it -> !it.planned().contains(wait))
            .flatMap(it -> it.missingAhead(declared()).findFirst());
    if (missing.isPresent()) {
      throw lacks(missing.get());
    }
  }

  private void add(Stage stage) {
    if (stages.containsKey(stage.state)
        || stage.state.startsWith("~")
        || List.of(flow.initial(), done, stuck, CANCELLING, CANCELLED).contains(stage.state)) {
      throw new IllegalArgumentException("the stage " + stage.state + " needs a state of its own");
    } else if (!stage.isFinal() && stages.values().stream().anyMatch(Stage::isFinal)) {
      throw new IllegalArgumentException(
          "the stage " + stage.state + " can be cancelled, so it must come before the final ones");
    }
    stages.put(stage.state, stage);
  }

  private void onAnswered(Transaction tx, String state, List<Outcome> outcomes, String failed) {
    Optional<Failure> retried = failure(tx);
    List<Integer> refused = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      if (outcome.succeeded()) {
        results.putAnswer(tx, state, placeOf(outcome, retried), outcome);
      } else {
        refused.add(placeOf(outcome, retried));
      }
    }
    if (refused.isEmpty()) {
      pass(tx, state);
    } else {
      tx.put(failureName, new Failure(state, refused));
      tx.put(progressName, progressIn(tx, state).failedIn(failed));
      enter(tx, failed);
    }
  }

  private static int placeOf(Outcome outcome, Optional<Failure> retried) {
    return retried.map(it -> it.refused.get(outcome.index())).orElse(outcome.index());
  }

  private void pass(Transaction tx, String state) {
    failure(tx).ifPresent(it -> tx.delete(failureName));
    goOn(tx, progressIn(tx, state).pass(declared(), wait -> earlyValue(tx, wait).isPresent()));
  }

  private void goOn(Transaction tx, WorkflowProgress progress) {
    Stage next = ahead(progress).findFirst().orElse(null);
    if (next == null) {
      saga.commit(tx);
      tx.delete(progressName);
      enter(tx, done);
    } else if (results.has(tx, next.state) && !canRunAgain()) {
      // Only a key that the library of level 12 has moved on can have passed a stage unrecorded.
      throw new IllegalStateException(
          "this key has been through the stage %s; deploy the stages in their earlier order"
              .formatted(next.state));
    } else {
      next.begin.accept(tx, progress);
    }
  }

  /** Whether a key can come back to the initial state. Level 12 left the earlier run's results. */
  private boolean canRunAgain() {
    return List.of(done, stuck, CANCELLED).contains(flow.initial())
        || stages.values().stream().anyMatch(it -> flow.initial().equals(it.failed));
  }

  /** Returns false if a listener has ended the stage before it could begin. */
  private boolean enterStage(
      Transaction tx, WorkflowProgress before, String state, List<StoredItem> items) {
    boolean isFinal = stageOf(state).isFinal();
    if (isFinal) {
      saga.commit(tx);
    }
    tx.put(progressName, before.in(state, items, isFinal || before.failedIn() != null));
    return enter(tx, state);
  }

  private boolean isBeyondUndoing(Transaction tx, WorkflowProgress progress) {
    return progress.isFinal()
        || progress.missingAhead(declared()).anyMatch(it -> earlyValue(tx, it).isPresent())
        || ahead(progress)
            .filter(it -> !it.isFinal())
            .reduce((earlier, later) -> later)
            .filter(last -> last.signal != null && earlyValue(tx, last.state).isPresent())
            .isPresent();
  }

  private void undo(Transaction tx, String state) {
    WorkflowProgress progress = progressIn(tx, state);
    tx.put(progressName, progress.in(state, progress.items(), isBeyondUndoing(tx, progress)));
    for (Stage stage : stages.values()) {
      if (stage.signal != null) {
        earlyValue(tx, stage.state)
            .filter(it -> !results.has(tx, stage.state))
            .ifPresent(it -> results.putValue(tx, stage.state, it));
        stage.signal.cancel(tx);
      }
    }
    if (enter(tx, CANCELLING)) {
      saga.undo(tx);
    }
  }

  private void onUndone(Transaction tx, List<String> refused) {
    boolean isWhole = refused.isEmpty() && stored(tx).filter(it -> it.isFinal()).isEmpty();
    failure(tx).ifPresent(it -> tx.delete(failureName));
    tx.delete(progressName);
    enter(tx, isWhole ? CANCELLED : stuck);
  }

  /** Returns whether the listeners have left the key in that state. */
  private boolean enter(Transaction tx, String state) {
    flow.enter(tx, state);
    for (BiConsumer<Transaction, String> listener : listeners) {
      if (!stages.containsKey(state) || flow.of(tx).equals(state)) {
        listener.accept(tx, state);
      }
    }
    return flow.of(tx).equals(state);
  }

  /** The progress of a key that is known to be in a stage, or to have failed in it. */
  private WorkflowProgress progressIn(Transaction tx, String state) {
    boolean isFinal = stageOf(state).isFinal();
    WorkflowProgress progress =
        stored(tx)
            .orElseGet(() -> WorkflowProgress.before(Values.digest(storedInput(tx)), declared()));
    return progress.stage().equals(state)
        ? progress
        : progress.caughtUpTo(state, isFinal, declared());
  }

  private Optional<WorkflowProgress> stored(Records records) {
    return records
        .get(progressName, WorkflowProgress.class)
        .filter(it -> it.input().equals(Values.digest(storedInput(records))));
  }

  private Optional<Failure> failure(Records records) {
    return records.get(failureName, Failure.class);
  }

  /** The failure that has led to this state. */
  private Optional<Failure> failureIn(Transaction tx, String state) {
    return failure(tx).filter(it -> state.equals(failedStateOf(tx, it.stage)));
  }

  private @Nullable String failedStateOf(Transaction tx, String failed) {
    Stage stage = stages.get(failed);
    // The library of level 12 does not store it. In the stage's own state, a retry may be open.
    String declared = stage == null || failed.equals(stage.failed) ? null : stage.failed;
    return stored(tx)
        .filter(it -> it.stage().equals(failed))
        .map(WorkflowProgress::failedIn)
        .orElse(declared);
  }

  private Stream<Stage> ahead(WorkflowProgress progress) {
    return stages.values().stream().filter(it -> !progress.passed().contains(it.state));
  }

  private List<String> declared() {
    return List.copyOf(stages.keySet());
  }

  private Stage stageOf(String state) {
    return Optional.ofNullable(stages.get(state)).orElseThrow(() -> lacks(state));
  }

  private boolean isWait(String state) {
    Stage stage = stages.get(state);
    return stage != null && stage.signal != null;
  }

  private Optional<byte[]> earlyValue(Records records, String wait) {
    return Signal.earlyValue(records, labelOf(wait));
  }

  /** The name of a stage's signal or join. */
  private String labelOf(String state) {
    return flow.name() + "/" + state;
  }

  private I inputOf(Records records) {
    return results.value(records, flow.initial(), inputType).orElseThrow();
  }

  private byte[] storedInput(Records records) {
    return results.value(records, flow.initial(), byte[].class).orElseThrow();
  }

  private Refusal conflict(String state) {
    return Refusal.conflict("the " + flow.name() + " is " + state);
  }

  private IllegalStateException lacks(String state) {
    return new IllegalStateException(
        "this key's %s needs the stage %s as it was declared; deploy code that has it"
            .formatted(flow.name(), state));
  }
}
