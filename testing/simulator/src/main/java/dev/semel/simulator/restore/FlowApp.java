package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.Outcome;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogue;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Joins of calls and messages, some of them as a saga's steps. Each flow has its own key, and is
 * started by one command. New commands keep undoing the sagas, in every history.
 */
final class FlowApp implements RacingApp {
  private static final String START = "start";
  private static final String UNDO = "undo";
  private static final String RELAY = "relay";
  private static final String INSPECT = "inspect";
  private static final String INSPECT_RECORDS = "inspect-records";

  /** A bit for each outcome that the flow's handlers have yet to hear. */
  private static final String UNHEARD = "unheard";

  private static final String HEARD_ONCE = "each outcome of a join reaches one handler, once";

  private enum Kind {
    BREAKS,
    WAITS,
    SAGA
  }

  /** A call, which a message to another key may lead to. */
  private record Action(EmittedEffect call, boolean isRelayed) {}

  private record Flow(Kind kind, List<Action> steps, List<Action> undos) {}

  private final Prng prng;
  private final History history;
  private final Catalogue<EmittedEffect> intents;
  private final List<Provider> providers;
  private final List<Flow> flows = new ArrayList<>();
  private final Map<Integer, EmittedEffect> calls = new HashMap<>();
  private final Map<Integer, Event.Acted> done = new HashMap<>();

  FlowApp(
      World world, History history, Catalogue<EmittedEffect> intents, List<Provider> providers) {
    this.prng = world.prng();
    this.history = history;
    this.intents = intents;
    this.providers = providers;
  }

  @Override
  public String name() {
    return "flows";
  }

  @Override
  public void load(Client client) {
    for (int left = prng.between(1, 3); left > 0; left--) {
      int size = prng.between(1, 4);
      Kind kind = prng.oneOf(Kind.values());
      flows.add(new Flow(kind, draw(size, 0.1), draw(kind == Kind.SAGA ? size : 0, 0.5)));
      client.ask(keyOf(flows.size() - 1), START, flows.size() - 1);
    }
    for (int left = 3; left > 0; left--) {
      int number = prng.nextInt(flows.size());
      if (flows.get(number).kind == Kind.SAGA) {
        client.ask(keyOf(number), UNDO, number);
      }
    }
  }

  @Override
  public void inspect(Client client) {
    IntStream.range(0, flows.size()).forEach(it -> client.ask(keyOf(it), INSPECT, it));
  }

  @Override
  public void inspectRecords(Client client) {
    IntStream.range(0, flows.size()).forEach(it -> client.ask(keyOf(it), INSPECT_RECORDS, it));
  }

  @Override
  public boolean hasSentAny() {
    return !done.isEmpty();
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Join breaks = Join.declare(registry, "breaks", this::onSuccess, this::hear);
    Join waits = Join.declare(registry, "waits", this::onAll);
    Saga saga = Saga.declare(registry, "saga", (_, _) -> {});
    Saga.Step step =
        saga.step(
            "step",
            (_, outcome) -> effectOf(flowOf(outcome).undos.get(outcome.index())),
            (tx, outcome) -> {
              hear(tx, outcome);
              saga.undo(tx);
            });
    Saga.Steps steps = saga.join("steps", this::onSuccess);
    command(
        registry,
        START,
        (tx, number) -> {
          Flow flow = flows.get(number);
          String context = Integer.toString(number);
          List<Effect> effects = flow.steps.stream().map(this::effectOf).toList();
          tx.put(UNHEARD, (1 << effects.size()) - 1);
          switch (flow.kind) {
            case BREAKS -> breaks.emit(tx, effects, context);
            case WAITS -> waits.emit(tx, effects, context);
            case SAGA ->
                steps.start(tx, effects.stream().map(it -> step.with(it, context)).toList());
          }
        });
    command(registry, INSPECT_RECORDS, this::inspectRecords);
    command(registry, UNDO, (tx, _) -> saga.undo(tx));
    command(
        registry,
        RELAY,
        (tx, intent) -> {
          Refusal.conflictIf(intent % 9 == 4, "not this one");
          tx.emit(callOf(Objects.requireNonNull(calls.get(intent))));
        });
    command(
        registry,
        INSPECT,
        (tx, number) -> {
          // While a saga is being undone, its own handlers hear nothing.
          boolean hasEnded =
              flows.get(number).kind == Kind.SAGA
                  ? saga.openSteps(tx) == 0
                  : tx.get(UNHEARD, Integer.class).orElse(0) == 0;
          if (!hasEnded) {
            history.fail(new Violation(HEARD_ONCE, tx.key() + " still waits, with nothing open"));
          }
        });
  }

  private static void command(
      Registry registry, String name, BiConsumer<Transaction, Integer> handler) {
    registry.command(
        name,
        Integer.class,
        registry.destinations(),
        (tx, input) -> {
          handler.accept(tx, input);
          return 0;
        });
  }

  /** A join that has been heard in part has a record until it ends. */
  private void inspectRecords(Transaction tx, int number) {
    Flow flow = flows.get(number);
    int unheard = Integer.bitCount(tx.get(UNHEARD, Integer.class).orElse(0));
    if (flow.kind != Kind.SAGA
        && unheard % flow.steps.size() != 0
        && tx.names("~join/", null, 1).isEmpty()) {
      history.fail(new Violation(HEARD_ONCE, tx.key() + " has ended with outcomes unheard"));
    }
  }

  private void onSuccess(Transaction tx, List<Outcome> outcomes) {
    if (!outcomes.stream().allMatch(Outcome::succeeded)) {
      history.fail(new Violation("a failure breaks its join", tx.key()));
    }
    onAll(tx, outcomes);
  }

  private void onAll(Transaction tx, List<Outcome> outcomes) {
    List<Integer> indexes = outcomes.stream().map(Outcome::index).toList();
    int size = flowOf(outcomes.getFirst()).steps.size();
    if (!indexes.equals(IntStream.range(0, size).boxed().toList())) {
      history.fail(new Violation("a whole join has every outcome", tx.key() + " got " + indexes));
    }
    outcomes.forEach(it -> hear(tx, it));
  }

  private void hear(Transaction tx, Outcome outcome) {
    if (prng.chance(0.02)) {
      throw new IllegalStateException("a planned failure");
    }
    Action step = flowOf(outcome).steps.get(outcome.index());
    if (outcome.succeeded() && !step.isRelayed && !done.containsKey(step.call.number())) {
      history.fail(new Violation("a success is true of its action", step.call.path()));
    }
    // A worker's first run may lack the record, and then counts for nothing.
    int unheard = tx.get(UNHEARD, Integer.class).orElse(-1);
    if ((unheard & 1 << outcome.index()) == 0) {
      history.fail(new Violation(HEARD_ONCE, tx.key() + " heard " + outcome.index() + " twice"));
    }
    tx.put(UNHEARD, unheard & ~(1 << outcome.index()));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Acted acted && acted.succeeded()) {
      Event.Acted earlier = done.put(acted.call().intent(), acted);
      if (earlier != null) {
        throw new Violation("a step or an undo acts once", acted + " repeats " + earlier);
      }
    }
  }

  private List<Action> draw(int count, double relayedShare) {
    return Stream.generate(() -> new Action(newCall(), prng.chance(relayedShare)))
        .limit(count)
        .toList();
  }

  private EmittedEffect newCall() {
    EmittedEffect call =
        intents.add(number -> new EmittedEffect(number, 0, prng.pick(providers), true));
    calls.put(call.number(), call);
    return call;
  }

  private Effect effectOf(Action action) {
    int intent = action.call.number();
    return action.isRelayed
        ? Effect.send(name(), "relay-" + intent % 7, RELAY, intent)
        : callOf(action.call);
  }

  private Effect callOf(EmittedEffect call) {
    return call.call(
        call.provider().destination(), ('"' + intents.tag(call.number()) + '"').getBytes(UTF_8));
  }

  private Flow flowOf(Outcome outcome) {
    return flows.get(Integer.parseInt(outcome.context()));
  }

  private static String keyOf(int flow) {
    return "flow-" + flow;
  }
}
