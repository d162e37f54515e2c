package dev.semel.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Destination;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Decision.Cause;
import dev.semel.simulator.history.Decision.Note;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.StuckRuns;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The test application. Its handlers decide at random, which Semel allows, and each run becomes a
 * {@link Decision} that says what it saw. No two runs are alike, so none can pass for another.
 */
public final class ChainApp implements Application {
  static final String NAME = "chain";
  static final String COMMAND = "extend";
  static final String QUERY = "head";

  /** Ends the key of a head record, and of no other row. */
  public static final String HEAD = "head";

  private static final String NOTE = "note";
  private static final String SHORT_LIVED = "receipt";
  private static final String OUTCOME = "outcome";
  private static final String EFFECT_NAME = "job";
  private static final String TIMED = "timed";
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(1);

  private final World world;
  private final String jar;
  private final History history;
  private final Prng prng;
  private final Catalogues catalogues;
  private final List<Destination> destinations;

  /** It emits effects only to the destinations that its node declares. */
  public ChainApp(
      World world,
      History history,
      Catalogues catalogues,
      List<Destination> destinations,
      String jar) {
    this.jar = jar;
    this.world = world;
    this.history = history;
    this.prng = world.prng();
    this.catalogues = catalogues;
    this.destinations = destinations;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(COMMAND, byte[].class, registry.destinations(), this::onCommand);
    registry.query(QUERY, (records, _) -> onQuery(records));
    registry.outcome(OUTCOME, this::onOutcome);
    registry.command(TIMED, byte[].class, registry.destinations(), this::onTimer);
  }

  static byte[] json(String text) {
    return ('"' + text + '"').getBytes(UTF_8);
  }

  private Object onCommand(Transaction transaction, byte[] body) {
    Decision.Command command =
        new Decision.Command(catalogues.clientCommands().named(body), prng.chance(0.05));
    if (command.refused()) {
      throw Refusal.conflict(tag(observe(transaction, command)));
    }
    Decision decision = beginChain(transaction, command, prng.between(0, 2));
    maybeStick("command " + COMMAND, transaction);
    return json(tag(decision));
  }

  private Decision beginChain(Transaction transaction, Cause cause, int effects) {
    Decision decision = extend(transaction, cause, effects);
    if (decision.intents().stream().anyMatch(EmittedEffect::handled)) {
      transaction.put(SHORT_LIVED + decision.number(), json(""), SHORT_LIFETIME);
    }
    return decision;
  }

  private Object onQuery(Records records) {
    Decision decision = observe(records, new Decision.Read());
    maybeStick("query " + QUERY, records);
    return json(tag(decision));
  }

  /** A run sticks when it has decided everything, and wakes to return that. */
  private void maybeStick(String handler, Records records) {
    if (!world.stuckRuns().strikes(records)) {
      return;
    }
    history.record(new Event.LeftBehind(handler + " of " + NAME, records.key()));
    world.reached(
        StuckRuns.isInALastTurn() ? Rare.RUN_LEFT_BEHIND_IN_A_LAST_TURN : Rare.RUN_LEFT_BEHIND);
    for (StackWalker.StackFrame frame : CatchAlls.framesOfTheLoop()) {
      if (CatchAlls.encloses(frame)) {
        history.fail(new Violation("a thread that wakes runs none of its loop's code", frame + ""));
      }
    }
    if (StuckRuns.isAfterAFetch()) {
      world.reached(Rare.RUN_LEFT_BEHIND_AFTER_A_FETCH);
    }
  }

  private void onOutcome(Transaction transaction, Outcome outcome) {
    if (prng.chance(0.03)) {
      world.reached(Rare.OUTCOME_HANDLER_THREW);
      throw new IllegalStateException("a simulated bug in an outcome handler");
    }
    EmittedEffect intent = catalogues.intents().named(outcome.context().getBytes(UTF_8));
    boolean foundShortLived =
        transaction.get(SHORT_LIVED + intent.root(), byte[].class).isPresent();
    Cause cause =
        new Decision.Outcome(intent, outcome.status(), outcome.succeeded(), foundShortLived);
    extend(transaction, cause, prng.chance(0.3) ? 1 : 0);
    maybeStick("outcome handler " + OUTCOME, transaction);
  }

  private Object onTimer(Transaction transaction, byte[] scheduledBy) {
    Decision parent = catalogues.decisions().named(scheduledBy);
    if (prng.chance(0.05)) {
      history.record(new Event.TimerThrew(parent));
      throw new IllegalStateException("a simulated bug in a timer's command");
    }
    boolean found = transaction.get(TIMED + parent.number(), byte[].class).isPresent();
    beginChain(transaction, new Decision.Fired(parent, found), prng.between(0, 1));
    maybeStick("command " + TIMED, transaction);
    return scheduledBy;
  }

  private Decision.TimerStep changeTimer(Transaction transaction, int number) {
    String name = prng.oneOf("a", "b", "c", "d");
    if (prng.chance(0.2)) {
      transaction.unschedule(name);
      return new Decision.TimerStep(name, 0, 0, false);
    }
    long delayMillis = prng.scaled(1, 12_000);
    long dueMillis = world.now() / World.MILLI + delayMillis;
    boolean isRelative = prng.nextBoolean();
    Instant due =
        isRelative
            ? transaction.now().plusMillis(delayMillis)
            : Instant.ofEpochMilli(Machine.WALL_ORIGIN_MILLIS + dueMillis);
    transaction.put(TIMED + number, json(""), SHORT_LIFETIME);
    transaction.schedule(name, due, TIMED, json(catalogues.decisions().tag(number)));
    return new Decision.TimerStep(name, dueMillis * World.MILLI, due.toEpochMilli(), isRelative);
  }

  /** A decision that changes nothing. */
  private Decision observe(Records records, Cause cause) {
    Decision parent = read(records, HEAD);
    int noteSeen = Decision.numberOf(read(records, NOTE));
    int depth = Decision.depthOf(parent);
    return catalogues
        .decisions()
        .add(
            number ->
                new Decision(
                    number,
                    jar,
                    records.key(),
                    world.now(),
                    cause,
                    parent,
                    depth,
                    noteSeen,
                    Note.ABSENT,
                    List.of(),
                    null));
  }

  /** A decision that becomes its key's head. */
  private Decision extend(Transaction transaction, Cause cause, int effects) {
    Decision parent = read(transaction, HEAD);
    int noteSeen = Decision.numberOf(read(transaction, NOTE));
    Note kept = parent == null || noteSeen == Decision.NONE ? Note.ABSENT : parent.note();
    Decision decision =
        catalogues
            .decisions()
            .add(
                number ->
                    new Decision(
                        number,
                        jar,
                        transaction.key(),
                        world.now(),
                        cause,
                        parent,
                        Decision.depthOf(parent) + 1,
                        noteSeen,
                        prng.chance(0.15) ? rewriteNote(transaction, number) : kept,
                        emit(transaction, number, effects, rootOf(cause, number)),
                        prng.chance(0.25) ? changeTimer(transaction, number) : null));
    transaction.put(HEAD, json(HEAD + " " + tag(decision)));
    return decision;
  }

  private Note rewriteNote(Transaction transaction, int writer) {
    // Some notes are larger than a block, and compress to almost nothing.
    String padding = " ".repeat(prng.chance(0.05) ? prng.between(5_000, 40_000) : 0);
    byte[] value = json(catalogues.decisions().tag(writer) + padding);
    int roll = prng.nextInt(6);
    if (roll == 0) {
      transaction.delete(NOTE);
      return Note.ABSENT;
    }
    if (roll == 1) {
      transaction.put(NOTE, value);
      return new Note(writer, Long.MAX_VALUE);
    }
    Duration lifetime = Duration.ofMillis(prng.scaled(100, 5_000));
    transaction.put(NOTE, value, lifetime);
    return new Note(writer, world.now() + lifetime.toNanos());
  }

  private List<EmittedEffect> emit(Transaction transaction, int decision, int count, int root) {
    if (Decision.cancels(decision)) {
      transaction.cancel(EFFECT_NAME);
    }
    List<EmittedEffect> intents = new ArrayList<>();
    for (int i = 0; i < count && !destinations.isEmpty(); i++) {
      String destination = prng.pick(destinations).name();
      Provider provider = Provider.named(destination);
      EmittedEffect intent =
          catalogues
              .intents()
              .add(number -> new EmittedEffect(number, root, provider, prng.chance(0.6)));
      String tag = catalogues.intents().tag(intent.number());
      Effect effect = intent.call(destination, json(tag));
      Duration patience = intent.patience();
      effect = intent.isNamed() ? effect.named(EFFECT_NAME) : effect;
      if (patience != null) {
        Instant deadline = transaction.now().plus(patience);
        history.record(new Event.DeadlineSet(intent.number(), deadline.toEpochMilli()));
        effect = effect.notAfter(deadline);
      }
      transaction.emit(intent.handled() ? effect.then(OUTCOME, tag) : effect);
      intents.add(intent);
    }
    return intents;
  }

  private static int rootOf(Cause cause, int number) {
    return cause instanceof Decision.Outcome outcome ? outcome.intent().root() : number;
  }

  private @Nullable Decision read(Records records, String name) {
    return records.get(name, byte[].class).map(catalogues.decisions()::named).orElse(null);
  }

  private String tag(Decision decision) {
    return catalogues.decisions().tag(decision.number());
  }
}
