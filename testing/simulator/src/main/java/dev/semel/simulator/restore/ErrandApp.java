package dev.semel.simulator.restore;

import static dev.semel.simulator.restore.MessagesOnce.CALLED;
import static dev.semel.simulator.restore.MessagesOnce.HEARD;
import static dev.semel.simulator.restore.MessagesOnce.RUN;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.world.Prng;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Runs {@link Errand}s. Every run has a number of its own, and refuses or fails by chance, so a
 * second run would answer otherwise than the first. A key's one record notes what has happened
 * there.
 */
final class ErrandApp implements Application {
  static final String NAME = "errands";

  static final String NOTES = "notes";
  private static final String LATER = "later";

  /** For each thing that has happened, the number of the run, or 0 for a refusal. */
  record Notes(Map<String, Integer> all) {}

  private final Prng prng;
  private final Catalogues catalogues;
  private final List<Errand> errands;
  private final MessagesOnce checker;
  private double failureChance;
  private boolean failsMessages;
  private int runs;

  ErrandApp(Prng prng, Catalogues catalogues, List<Errand> errands, MessagesOnce checker) {
    this.prng = prng;
    this.catalogues = catalogues;
    this.errands = errands;
    this.checker = checker;
    failureChance = prng.oneOf(0.0, 0.05, 0.3);
  }

  void stopFailing() {
    failureChance = 0;
  }

  /** Keeps every message open at its sender, and returns what ends that. */
  Runnable failMessages() {
    failsMessages = true;
    return () -> failsMessages = false;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        RUN, Integer.class, registry.destinations(), (tx, number) -> run(tx, errands.get(number)));
    registry.outcome(
        HEARD,
        (tx, outcome) -> {
          Errand errand = errands.get(Integer.parseInt(outcome.context()));
          note(tx, HEARD + errand.number(), outcome.succeeded() ? outcome.body(Integer.class) : 0);
          send(tx, errand.afterAnswer());
        });
    registry.outcome(
        CALLED,
        (tx, outcome) -> {
          note(tx, CALLED + outcome.context(), 1);
          send(tx, errands.get(Integer.parseInt(outcome.context())).afterCall());
        });
    registry.command(
        LATER,
        Integer.class,
        Set.of(),
        (tx, number) -> {
          send(tx, errands.get(number).sends());
          return 0;
        });
    registry.query(NOTES, (records, _) -> notesOf(records));
  }

  private int run(Transaction tx, Errand errand) {
    if (failsMessages && errand.sender() != null) {
      throw new IllegalStateException("a planned failure of every message");
    }
    note(tx, RUN + errand.number(), ++runs);
    if (errand.isHeard() && prng.chance(0.15)) {
      throw Refusal.conflict("not this time");
    }
    if (errand.number() % 5 == 0) {
      tx.schedule(
          LATER + errand.number(),
          Duration.ofMillis(errand.number() % 7 * 300L),
          LATER,
          errand.number());
    } else {
      send(tx, errand.sends());
    }
    EmittedEffect call = errand.call();
    if (call != null) {
      tx.emit(
          OrderApp.effectOf(call, catalogues, 0).then(CALLED, Integer.toString(errand.number())));
    }
    return runs;
  }

  private void note(Transaction tx, String what, int run) {
    if (prng.chance(failureChance)) {
      throw new IllegalStateException("a planned failure");
    }
    Map<String, Integer> all = new TreeMap<>(notesOf(tx).all());
    checker.onNoted(what, all.put(what, run));
    tx.put(NOTES, new Notes(all));
  }

  private static Notes notesOf(Records records) {
    return records.get(NOTES, Notes.class).orElse(new Notes(Map.of()));
  }

  private static void send(Transaction tx, List<Errand> errands) {
    for (Errand errand : errands) {
      Effect message = Effect.send(NAME, errand.key(), RUN, errand.number());
      tx.emit(errand.isHeard() ? message.then(HEARD, Integer.toString(errand.number())) : message);
    }
  }
}
