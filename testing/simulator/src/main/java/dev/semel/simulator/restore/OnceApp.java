package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.format.effect.EffectId;
import dev.semel.simulator.history.Catalogue;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An application whose commands, timers, messages and outcome handlers race to emit each action
 * under its once name. It keeps no record of them, and checks what the providers see.
 */
final class OnceApp implements RacingApp {
  static final String NAME = "once";

  // Each command takes an action's index.
  static final String EMIT = "emit";
  static final String SCHEDULE = "schedule";
  static final String CHAIN = "chain";
  static final String SEND = "send";
  static final String CANCEL = "cancel";
  static final String PURGE = "purge";

  private static final List<String> OWNERS = List.of("a", "b", "c", "d", "e", "f");
  private static final List<String> COMMANDS = List.of(EMIT, EMIT, SCHEDULE, CHAIN, SEND, CANCEL);

  // The outcome handlers.
  private static final String CHAINED = "chained";
  private static final String ENDED = "ended";

  private static final String ONE_EFFECT = "a provider sees one effect for each once name";

  /** An action, and what all runs and providers have seen of it. */
  private static final class Action {
    final String owner;
    final String name;
    final EmittedEffect call;
    final Set<EffectId> sent = new LinkedHashSet<>();

    /** The emissions that were withdrawn, or that a purge may have withdrawn unheard. */
    final Set<Integer> freed = new HashSet<>();

    int emissions;
    Event.@Nullable Acted done;

    Action(String owner, String name, EmittedEffect call) {
      this.owner = owner;
      this.name = name;
      this.call = call;
    }
  }

  private final World world;
  private final History history;
  private final Catalogue<EmittedEffect> intents;
  private final List<Provider> providers;
  private final List<Action> actions = new ArrayList<>();
  private final Map<Integer, Action> byIntent = new HashMap<>();

  OnceApp(
      World world, History history, Catalogue<EmittedEffect> intents, List<Provider> providers) {
    this.world = world;
    this.history = history;
    this.intents = intents;
    this.providers = providers;
  }

  @Override
  public void load(Client client) {
    Prng prng = world.prng();
    if (actions.isEmpty() || prng.chance(0.6)) {
      addAction(prng.pick(OWNERS));
    }
    int count = actions.size();
    for (int racers = prng.between(1, 4); racers > 0; racers--) {
      int index =
          prng.chance(0.7) ? count - 1 - prng.nextInt(Math.min(count, 3)) : prng.nextInt(count);
      String command = prng.chance(0.01) ? PURGE : prng.pick(COMMANDS);
      client.ask(
          command.equals(SEND) ? prng.pick(OWNERS) : actions.get(index).owner, command, index);
    }
  }

  /** Different owners use the same names. */
  private void addAction(String owner) {
    long earlier = actions.stream().filter(it -> it.owner.equals(owner)).count();
    Action action = new Action(owner, "action-" + earlier, newCall());
    actions.add(action);
    byIntent.put(action.call.number(), action);
  }

  @Override
  public boolean hasSentAny() {
    return actions.stream().anyMatch(it -> !it.sent.isEmpty());
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    for (String command : List.of(EMIT, SCHEDULE, CHAIN, SEND, CANCEL, PURGE)) {
      registry.command(
          command, Integer.class, registry.destinations(), (tx, index) -> run(command, tx, index));
    }
    registry.outcome(CHAINED, (tx, outcome) -> emitIfFree(tx, Integer.parseInt(outcome.context())));
    registry.outcome(ENDED, this::onOutcome);
  }

  private int run(String command, Transaction tx, int index) {
    Action action = actions.get(index);
    switch (command) {
      case SCHEDULE ->
          tx.schedule(action.name, Duration.ofMillis(world.prng().between(1, 1500)), EMIT, index);
      case CHAIN -> tx.emit(effectOf(newCall()).then(CHAINED, Integer.toString(index)));
      case SEND -> tx.emit(Effect.send(NAME, action.owner, EMIT, index));
      case CANCEL -> tx.cancel(action.name);
      case PURGE -> {
        tx.purge();
        actions.stream()
            .filter(it -> it.owner.equals(action.owner) && it.emissions > 0)
            .forEach(it -> it.freed.add(-it.emissions));
      }
      default -> {
        if (world.prng().nextBoolean()) {
          emitIfFree(tx, index);
        } else {
          emit(tx, index);
        }
      }
    }
    return index;
  }

  private void emitIfFree(Transaction tx, int index) {
    Action action = actions.get(index);
    if (!tx.hasEmitted(action.name)) {
      emit(tx, index);
    } else if (action.emissions == 0) {
      history.fail(new Violation("only its own emission takes a name", describe(action)));
    }
  }

  private void emit(Transaction tx, int index) {
    Action action = actions.get(index);
    String context = index + " " + ++action.emissions;
    world.trace(() -> "emits " + describe(action) + " as " + context);
    tx.emit(effectOf(action.call).once(action.name).named(action.name).then(ENDED, context));
  }

  private void onOutcome(Transaction tx, Outcome outcome) {
    String[] context = outcome.context().split(" ", 2);
    int index = Integer.parseInt(context[0]);
    Action action = actions.get(index);
    if (outcome.withdrawn()) {
      action.freed.add(Integer.parseInt(context[1]));
      if (tx.hasEmitted(action.name)) {
        history.fail(new Violation("a withdrawal frees its name", describe(action)));
      } else if (world.prng().nextBoolean()) {
        emit(tx, index);
      }
    } else if (outcome.succeeded() && action.done == null) {
      history.fail(new Violation("a success is true of its action", describe(action)));
    }
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Begun(ObservedCall call) && byIntent.containsKey(call.intent())) {
      Action action = Objects.requireNonNull(byIntent.get(call.intent()));
      action.sent.add(call.id());
      if (action.sent.size() > 1 + action.freed.size()) {
        throw new Violation(ONE_EFFECT, describe(action) + " was sent as " + action.sent);
      }
    } else if (event instanceof Event.Acted acted
        && acted.succeeded()
        && byIntent.containsKey(acted.call().intent())) {
      Action action = Objects.requireNonNull(byIntent.get(acted.call().intent()));
      if (action.done != null) {
        throw new Violation(ONE_EFFECT, acted + " repeats " + action.done);
      }
      action.done = acted;
    }
  }

  private EmittedEffect newCall() {
    return intents.add(number -> new EmittedEffect(number, 0, world.prng().pick(providers), true));
  }

  private Effect effectOf(EmittedEffect call) {
    return call.call(
        call.provider().destination(), ('"' + intents.tag(call.number()) + '"').getBytes(UTF_8));
  }

  private static String describe(Action action) {
    return action.name + " of " + action.owner + " (" + action.call.path() + ")";
  }
}
