package dev.semel.simulator.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogue;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An application whose effects share chosen keys, mostly for equal calls. It judges their outcomes
 * by the provider's records.
 */
final class SharingApp implements Application, Checker {
  static final String NAME = "sharing";
  static final String STEP = "step";
  private static final long NEVER = Long.MAX_VALUE;

  /** A key, and the two different calls that may be given it. */
  private static final class Key {
    final List<EmittedEffect> calls = new ArrayList<>();
    final List<Use> uses = new ArrayList<>();
    long bornNanos;
    Event.@Nullable Acted acted;
    long actedNanos = NEVER;
  }

  /** One effect, in a decision that may never commit. */
  private record Use(String name, Key key, EmittedEffect call, long emittedNanos) {
    boolean wasDoneBefore(long nanos) {
      return key.acted != null
          && key.acted.succeeded()
          && key.acted.call().intent() == call.number()
          && key.actedNanos < nanos;
    }
  }

  private final World world;
  private final History history;
  private final Catalogue<EmittedEffect> intents;
  private final List<Key> young = new ArrayList<>();
  private final Map<Integer, Key> keysByIntent = new HashMap<>();
  private final Map<String, Use> uses = new HashMap<>();
  private final Map<String, List<String>> namesByOwner = new HashMap<>();
  private final Map<String, Long> cancelledNanos = new HashMap<>();
  private final List<String> withdrawn = new ArrayList<>();

  SharingApp(World world, History history, Catalogue<EmittedEffect> intents) {
    this.world = world;
    this.history = history;
    this.intents = intents;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        STEP,
        byte[].class,
        registry.destinations(),
        (tx, _) -> step(tx, registry.destinations().iterator().next()));
    registry.outcome(STEP, (_, outcome) -> judge(outcome));
  }

  private String step(Transaction tx, String destination) {
    List<String> names = namesByOwner.computeIfAbsent(tx.key(), _ -> new ArrayList<>());
    if (!names.isEmpty() && world.prng().chance(0.3)) {
      String name = world.prng().nextBoolean() ? names.getLast() : world.prng().pick(names);
      cancelledNanos.putIfAbsent(name, world.now());
      world.trace(() -> "cancels " + name);
      tx.cancel(name);
      return name;
    }
    Key key = youngKey();
    EmittedEffect call = key.calls.get(world.prng().chance(0.1) ? 1 : 0);
    Use use = new Use("use-" + uses.size(), key, call, world.now());
    uses.put(use.name, use);
    key.uses.add(use);
    names.add(use.name);
    world.trace(() -> tx.key() + " emits " + use.name + " for " + call.path());
    tx.emit(
        call.call(destination, ('"' + intents.tag(call.number()) + '"').getBytes(UTF_8))
            .withIdempotencyKey("action-" + key.calls.getFirst().number())
            .named(use.name)
            .then(STEP, use.name));
    return use.name;
  }

  /** Once a key has been unused for twice its lifetime, it may stand for a new action. */
  private Key youngKey() {
    young.removeIf(key -> world.now() - key.bornNanos > 2 * FakeServices.KEY_LIFETIME.toNanos());
    if (young.isEmpty() || world.prng().chance(0.35)) {
      Key key = new Key();
      key.bornNanos = world.now();
      while (key.calls.size() < 2) {
        key.calls.add(intents.add(it -> new EmittedEffect(it, 0, Provider.CARDS, false)));
        keysByIntent.put(key.calls.getLast().number(), key);
      }
      young.add(key);
      return key;
    }
    return world.prng().chance(0.7) ? young.getLast() : world.prng().pick(young);
  }

  private void judge(Outcome outcome) {
    Use use = Objects.requireNonNull(uses.get(outcome.context()));
    // An effect that lives on may act after another has been cancelled or turned away.
    boolean isTrue;
    if (outcome.withdrawn()) {
      withdrawn.add(use.name);
      Long nanos = cancelledNanos.get(use.name);
      isTrue = nanos != null && !use.wasDoneBefore(nanos);
    } else {
      isTrue =
          outcome.succeeded() ? use.wasDoneBefore(NEVER) : !use.wasDoneBefore(use.emittedNanos);
    }
    if (!isTrue) {
      String what = outcome.withdrawn() ? "withdrawn" : outcome.succeeded() ? "done" : "refused";
      history.fail(
          new Violation(
              "a shared key's outcome is true of its action",
              "%s for %s is %s, after %s"
                  .formatted(use.name, use.call.path(), what, use.key.acted)));
    }
    checkWanted(use.key);
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Acted acted) {
      ObservedCall call = acted.call();
      Key key = Objects.requireNonNull(keysByIntent.get(call.intent()));
      if (key.acted != null && key.acted.succeeded()) { // A decline may be tried again.
        throw new Violation("a chosen key acts once", call + " repeats " + key.acted.call());
      }
      key.acted = acted;
      key.actedNanos = world.now();
      checkWanted(key);
    }
  }

  private void checkWanted(Key key) {
    if (key.acted != null && key.uses.stream().allMatch(use -> withdrawn.contains(use.name))) {
      history.fail(
          new Violation("a key whose effects are all withdrawn never acts", key.acted.toString()));
    }
  }
}
