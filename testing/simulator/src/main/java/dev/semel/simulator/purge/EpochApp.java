package dev.semel.simulator.purge;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogue;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import java.time.Duration;
import java.util.Set;

/**
 * An application that checks its own purges. Each one begins a new <i>epoch</i> of its key, and
 * every record, timer and effect carries the epoch in which it was made.
 */
record EpochApp(Prng prng, History history, Catalogue<EmittedEffect> intents)
    implements Application {
  static final String NAME = "epochs";
  static final String STEP = "step";
  static final String STATE = "state";

  private static final String DUE = "due";
  private static final int RECORDS = 12;

  /**
   * What a key has made in its present epoch.
   *
   * @param written a bit for each record
   * @param owed the timers and outcomes that have yet to run
   */
  record KeyState(int epoch, int steps, int written, int owed) {}

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(STEP, byte[].class, registry.destinations(), (tx, _) -> step(tx, 0));
    registry.command(DUE, Integer.class, registry.destinations(), this::onOwed);
    registry.command(STATE, byte[].class, Set.of(), (_, input) -> input);
    registry.outcome(DUE, (tx, outcome) -> onOwed(tx, Integer.parseInt(outcome.context())));
    registry.query(STATE, (records, _) -> checked(records));
  }

  private KeyState onOwed(Transaction tx, int epoch) {
    if (checked(tx).epoch != epoch) {
      history.fail(new Violation("no timer or outcome runs after its key's purge", tx.key()));
    }
    return step(tx, 1);
  }

  private KeyState step(Transaction tx, int paid) {
    KeyState state = checked(tx);
    int owed = state.owed - paid;
    if (prng.chance(0.05)) {
      tx.purge();
      state = new KeyState(state.epoch + 1, 0, 0, 0);
      owed = 0;
    }
    int record = prng.nextInt(RECORDS);
    String value = state.epoch + " ".repeat(prng.oneOf(0, 300));
    if (prng.nextBoolean()) {
      tx.put("r" + record, value);
    } else {
      tx.put("r" + record, value, Duration.ofHours(prng.oneOf(1, 9)));
    }
    if (prng.chance(0.5)) {
      owe(tx, state);
      owed++;
    }
    state = new KeyState(state.epoch, state.steps + 1, state.written | 1 << record, owed);
    tx.put(STATE, state);
    return state;
  }

  private void owe(Transaction tx, KeyState state) {
    if (prng.chance(0.4)) {
      tx.schedule("t" + state.steps, Duration.ofMillis(prng.scaled(1, 6000)), DUE, state.epoch);
    } else if (prng.nextBoolean()) {
      tx.emit(Effect.send(NAME, "other", STATE, 0).then(DUE, "" + state.epoch));
    } else {
      EmittedEffect intent = intents.add(it -> new EmittedEffect(it, 0, Provider.PAYMENT, false));
      String destination = Provider.PAYMENT.destination();
      tx.emit(
          Effect.call(destination, intent.path(), intents.tag(intent.number()))
              .then(DUE, "" + state.epoch));
    }
  }

  private KeyState checked(Records records) {
    KeyState state = records.get(STATE, KeyState.class).orElse(new KeyState(0, 0, 0, 0));
    for (int i = 0; i < RECORDS; i++) {
      String found = records.get("r" + i, String.class).orElse("").strip();
      if (!found.equals((state.written >> i & 1) == 0 ? "" : "" + state.epoch)) {
        history.fail(
            new Violation(
                "a purge removes every earlier record, and no later one",
                "r%d of %s is '%s' at %s".formatted(i, records.key(), found, state)));
      }
    }
    return state;
  }
}
