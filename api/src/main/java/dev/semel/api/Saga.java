package dev.semel.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Steps that can be undone at any moment. Undoing cancels the open steps and waits for their
 * answers, and then undoes each success, the latest first and one at a time.
 */
public final class Saga {
  /**
   * A key's saga. It has no record while it has nothing open and nothing to undo.
   *
   * @param open how many steps or undos await their answers
   * @param done how many undos are stored
   * @param refused the steps whose undos were refused
   */
  record Progress(int open, int done, boolean isUndoing, List<String> refused) {}

  private static final Progress IDLE = new Progress(0, 0, false, List.of());

  /** One kind of step. A key may have many of it open at once. */
  public final class Step {
    private final String stepName;
    private final BiFunction<Transaction, Outcome, Effect> undo;
    private final OutcomeHandler handler;

    private Step(
        String stepName, BiFunction<Transaction, Outcome, Effect> undo, OutcomeHandler handler) {
      this.stepName = stepName;
      this.undo = undo;
      this.handler = handler;
    }

    /**
     * Emits the step's call or message, which takes no {@code then} or {@code named}.
     *
     * @throws Refusal a conflict, while the saga is being undone
     */
    public void start(Transaction tx, Effect effect) {
      start(tx, effect, "");
    }

    /** The same, with a {@linkplain Outcome#context context} for its handlers. */
    public void start(Transaction tx, Effect effect, String context) {
      Progress it = goingForward(tx);
      tx.emit(cancellable(effect).then(name + "/" + stepName, context));
      countOpen(tx, it, 1);
    }

    /** This step as one of several, for {@link Steps#start}. */
    public Part with(Effect effect) {
      return with(effect, "");
    }

    /** The same, with a {@linkplain Outcome#context context} for its handlers. */
    public Part with(Effect effect, String context) {
      return new Part(this, effect, context);
    }

    private void onAnswered(Transaction tx, Outcome outcome, String origin) {
      Progress next = count(tx, progressOf(tx), outcome, origin);
      if (next.isUndoing) {
        goBack(tx, next);
      } else {
        save(tx, next);
        handler.handle(tx, outcome);
      }
    }

    /** Stores the undo of a success. */
    private Progress count(Transaction tx, Progress it, Outcome outcome, String origin) {
      int done = it.done;
      if (outcome.succeeded()) {
        WaitingEffect stored =
            WaitingEffect.of(tx, undo.apply(tx, outcome), name, stepName, origin);
        tx.put(name + "/" + done++, stored);
        undoNames.push(tx, stored);
      }
      return new Progress(stillOpen(it), done, it.isUndoing, it.refused);
    }
  }

  /** A step and its effect, as {@link Step#with} gives them. */
  public record Part(Step step, Effect effect, String context) {}

  /** One kind of join of steps. */
  public final class Steps {
    private final String handler;

    private Steps(String handler) {
      this.handler = handler;
    }

    /**
     * Starts from 1 to {@link Join#MOST_EFFECTS} of this saga's steps at once.
     *
     * @throws Refusal a conflict, while the saga is being undone
     */
    public void start(Transaction tx, List<Part> parts) {
      Progress it = goingForward(tx);
      List<Effect> effects = new ArrayList<>();
      for (Part part : parts) {
        if (!part.step.equals(steps.get(part.step.stepName))) {
          throw new IllegalArgumentException(part.step.stepName + " is no step of the " + label);
        }
        String context = JoinedStep.context(part.step.stepName, tx.newOrigin(), part.context);
        effects.add(cancellable(part.effect).then(handler, context));
      }
      tx.emitJoined(effects, false);
      countOpen(tx, it, parts.size());
    }
  }

  private final Map<String, Step> steps = new HashMap<>();
  private final Registry registry;
  private final String label;

  /** That of its record, of its open calls, and of its undos' outcome handler. */
  private final String name;

  private final UndoNames undoNames;
  private final BiConsumer<Transaction, List<String>> onUndone;

  private Saga(Registry registry, String label, BiConsumer<Transaction, List<String>> onUndone) {
    this.registry = registry;
    this.label = label;
    this.name = ReservedNames.SAGA + label;
    this.undoNames = new UndoNames(label);
    this.onUndone = onUndone;
  }

  /**
   * Declares a saga, which must stay declared while any key has it.
   *
   * @param onUndone runs once all is undone, with the names of the steps whose undos were refused
   */
  public static Saga declare(
      Registry registry, String name, BiConsumer<Transaction, List<String>> onUndone) {
    if (name.contains("/")) {
      throw new IllegalArgumentException("the name of the saga " + name + " has a /");
    }
    Saga saga = new Saga(registry, name, onUndone);
    registry.outcome(saga.name, saga::onUndoAnswered);
    return saga;
  }

  /**
   * Declares a step. Call it in {@code register}.
   *
   * @param undo gives the effect that undoes a success, from that success. The effect takes no
   *     {@code then} or {@code named}. If it has a {@code once} name that the key has emitted by
   *     its turn, it counts as refused.
   * @param handler gets the outcome, unless the saga is being undone by then
   */
  public Step step(
      String stepName, BiFunction<Transaction, Outcome, Effect> undo, OutcomeHandler handler) {
    Step step = new Step(stepName, undo, handler);
    registry.outcome(
        name + "/" + stepName, (tx, outcome) -> step.onAnswered(tx, outcome, tx.newOrigin()));
    steps.put(stepName, step);
    return step;
  }

  /**
   * Declares a join of steps. Call it in {@code register}. If one of the steps fails, each outcome
   * goes to its own step's handler instead: the failure first, and the others as they come.
   *
   * @param onSuccess runs once if they all succeed, in place of their own handlers and with the
   *     outcomes in order, unless the saga is being undone by then
   */
  public Steps join(String joinName, BiConsumer<Transaction, List<Outcome>> onSuccess) {
    Steps join = new Steps("~saga-join/" + label + "/" + joinName);
    registry.outcome(join.handler, (tx, last) -> onJoined(tx, last.joined(), onSuccess));
    return join;
  }

  private void onJoined(
      Transaction tx, Outcome.Joined joined, BiConsumer<Transaction, List<Outcome>> onSuccess) {
    List<JoinedStep> parts = joined.failuresFirst().stream().map(JoinedStep::of).toList();
    Progress it = progressOf(tx);
    if (joined.succeeded() && !it.isUndoing) {
      for (JoinedStep part : parts) {
        it = stepOf(part).count(tx, it, part, part.origin());
      }
      save(tx, it);
      onSuccess.accept(tx, List.copyOf(parts));
    } else {
      Join.handOnSingly(tx, parts, part -> stepOf(part).onAnswered(tx, part, part.origin()));
    }
  }

  private Step stepOf(JoinedStep part) {
    Step step = steps.get(part.stepName());
    if (step == null) {
      throw new IllegalStateException("the " + label + " has no step named " + part.stepName());
    }
    return step;
  }

  private Effect cancellable(Effect effect) {
    if (effect.handler() != null || effect.name() != null) {
      throw new IllegalArgumentException("a step's effect takes no then or named");
    }
    return effect.targetKey() == null ? effect.named(name) : effect;
  }

  /** A run's own steps outlast its purge, so they are counted again then. */
  private void countOpen(Transaction tx, Progress it, int started) {
    save(tx, new Progress(it.open + started, it.done, false, it.refused));
    tx.afterPurge(() -> countOpen(tx, progressOf(tx), started));
  }

  private Progress goingForward(Records records) {
    Progress it = progressOf(records);
    Refusal.conflictIf(it.isUndoing, "the " + label + " is being undone");
    return it;
  }

  /** How many steps await their answers. In a step's handler, its own is not among them. */
  public int openSteps(Records records) {
    Progress it = progressOf(records);
    return it.isUndoing ? 0 : it.open;
  }

  /**
   * Begins to undo, unless that has begun. With nothing to undo or await, {@code onUndone} runs
   * within this call, so change the key's state before it.
   */
  public void undo(Transaction tx) {
    Progress it = progressOf(tx);
    if (!it.isUndoing) {
      if (it.open > 0) {
        tx.cancel(name);
      }
      goBack(tx, new Progress(it.open, it.done, true, List.of()));
    }
  }

  /**
   * Makes the successes so far final, by forgetting their undos.
   *
   * @throws Refusal a conflict, while the saga is being undone
   */
  public void commit(Transaction tx) {
    Progress it = goingForward(tx);
    for (int number = 0; number < it.done; number++) {
      tx.delete(name + "/" + number);
    }
    if (it.done > 0) {
      undoNames.clear(tx);
    }
    save(tx, new Progress(it.open, 0, false, List.of()));
  }

  private void onUndoAnswered(Transaction tx, Outcome outcome) {
    Progress it = progressOf(tx);
    List<String> refused = outcome.succeeded() ? it.refused : with(it.refused, outcome.context());
    goBack(tx, new Progress(stillOpen(it), it.done, true, refused));
  }

  /** Below feature level 13, a purge left the steps of its own run uncounted. */
  private static int stillOpen(Progress beforeAnswer) {
    return Math.max(0, beforeAnswer.open - 1);
  }

  private void goBack(Transaction tx, Progress it) {
    if (it.open > 0) {
      save(tx, it);
      return;
    }
    List<String> refused = new ArrayList<>(it.refused);
    for (int number = it.done - 1; number >= 0; number--) {
      WaitingEffect undo = tx.get(name + "/" + number, WaitingEffect.class).orElseThrow();
      tx.delete(name + "/" + number);
      undoNames.pop(tx, undo);
      if (!undo.isSpent(tx)) {
        undo.emit(tx, name);
        save(tx, new Progress(1, number, true, refused));
        // A purge ends the saga, so nothing then awaits this undo's answer.
        tx.afterPurge(() -> undo.emit(tx, null));
        return;
      }
      refused.add(undo.context());
    }
    tx.delete(name);
    onUndone.accept(tx, List.copyOf(refused));
  }

  private static List<String> with(List<String> steps, String step) {
    return Stream.concat(steps.stream(), Stream.of(step)).toList();
  }

  private Progress progressOf(Records records) {
    return records.get(name, Progress.class).orElse(IDLE);
  }

  private void save(Transaction tx, Progress progress) {
    if (progress.equals(IDLE)) {
      tx.delete(name);
    } else {
      tx.put(name, progress);
    }
  }
}
