package dev.semel.app;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.Outcome;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Records;
import dev.semel.api.Registry;
import dev.semel.api.ReservedNames;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.codec.InputShapes;
import dev.semel.app.json.Unicode;
import dev.semel.app.json.ValueJson;
import dev.semel.app.stack.HandlerStack;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.ServiceAnswer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One application's handlers, by name, and the rules for running them. A primary and the test kit
 * both use it. It does not change once it has been made.
 */
public final class Handlers {
  /** A command's declaration. Its destinations are sorted. */
  public record Command<I>(Class<I> input, List<String> destinations, CommandHandler<I> handler) {
    public Object run(Transaction transaction) {
      return handler instanceof Binding own
          ? own.handler.apply(transaction)
          : Handlers.run(handler, input, transaction);
    }
  }

  /** A handler that is registered for bytes, and binds them to {@code input} itself. */
  public record Binding(Class<?> input, Function<Transaction, Object> handler)
      implements CommandHandler<byte[]> {
    @Override
    public Object handle(Transaction transaction, byte[] json) {
      return handler.apply(transaction);
    }
  }

  /** Why no handler can be given a request. If it is not too large, it is malformed. */
  public record BadRequest(boolean tooLarge, String detail) {}

  /**
   * What an outcome handler may call: any destination. The command's declaration is not stored with
   * its effects, and refusing here would strand a chain of calls that has already begun.
   */
  public static final @Nullable List<String> OUTCOME_DESTINATIONS = null;

  /** The name of the built-in outbox. */
  public static final String OUTBOX = "outbox";

  private static final int LONGEST_KEY = 1024;
  private static final byte[] NO_REPLY = new byte[0];

  private final String app;
  private final Settings settings;

  /** If there is one, it is given every run, whatever the handler's name. */
  private final @Nullable Worker worker;

  private final Map<String, Command<?>> commands = new HashMap<>();
  private final Map<String, QueryHandler> queries = new HashMap<>();
  private final Map<String, OutcomeHandler> outcomes = new HashMap<>();

  private final List<String> inputFaults = new ArrayList<>();

  /**
   * Runs the application's {@code register}.
   *
   * @throws IllegalArgumentException naming all its {@link #inputFaults}, if it has any
   */
  public Handlers(Application application, Settings settings, Set<String> allDestinations) {
    this(application, settings, allDestinations, true);
  }

  /** For a report on an application, which goes on past its {@link #inputFaults}. */
  public static Handlers toInspect(
      Application application, Settings settings, Set<String> allDestinations) {
    return new Handlers(application, settings, allDestinations, false);
  }

  private Handlers(
      Application application, Settings settings, Set<String> allDestinations, boolean isToRun) {
    app = application.name();
    this.settings = settings;
    worker = application instanceof Worker remote ? remote : null;
    HandlerStack.requireRoom(); // Its class must not be initialised on a handler's stack.
    application.register(
        new Registry() {
          @Override
          public <I> void command(
              String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
            InputShapes.faultsOf(handler instanceof Binding own ? own.input() : input)
                .forEach(
                    it -> inputFaults.add("the command %s of %s: %s".formatted(name, app, it)));
            ValueJson.expectInput(input);
            add(
                commands,
                "command",
                name,
                new Command<>(input, destinations.stream().sorted().toList(), handler));
          }

          @Override
          public void query(String name, QueryHandler handler) {
            add(queries, "query", name, handler);
          }

          @Override
          public void outcome(String name, OutcomeHandler handler) {
            add(outcomes, "outcome handler", name, handler);
          }

          @Override
          public Set<String> destinations() {
            return allDestinations;
          }
        },
        settings);
    if (isToRun && !inputFaults.isEmpty()) {
      throw new IllegalArgumentException(String.join("; ", inputFaults));
    }
  }

  /** What is wrong with the classes that its commands take, each with the command and the cure. */
  public List<String> inputFaults() {
    return Collections.unmodifiableList(inputFaults);
  }

  public Set<String> commandNames() {
    return Collections.unmodifiableSet(commands.keySet());
  }

  /** Binds a command's input, and gives it to its handler. */
  public static <I> Object run(CommandHandler<I> handler, Class<I> input, Transaction transaction) {
    if (handler instanceof Registry.Internal<I> internal) {
      internal.admit(transaction);
    }
    if (transaction.eventId().isPresent()) {
      return handler.handle(transaction, ValueJson.readEvent(transaction.rawInput(), input));
    }
    I bound = transaction instanceof InputOrigin run ? run.ordinaryInput(input) : null;
    if (bound == null) {
      byte[] json = transaction.rawInput();
      bound =
          isCarried(transaction)
              ? ValueJson.readCarried(json, input)
              : ValueJson.readInput(json, input);
    }
    return handler.handle(transaction, bound);
  }

  private static boolean isCarried(Transaction transaction) {
    return transaction instanceof InputOrigin run && run.isInputCarried();
  }

  /**
   * Whether its handlers read Java values. A worker does not, and the outbox passes its JSON on to
   * providers, so both get a value as a provider would.
   */
  public boolean isJar() {
    return worker == null && !app.equals(OUTBOX);
  }

  /** Whether a library's flow or a join waits for this effect's outcome. */
  public static boolean isAwaited(EffectRow effect) {
    return ReservedNames.isOfLibrary(effect.intent().handler()) || JoinPlace.of(effect) != null;
  }

  /** Why a request with this key and body cannot be given to any handler; or null. */
  public static @Nullable BadRequest check(String key, int bodyBytes) {
    if (key.isEmpty() || key.codePointCount(0, key.length()) > LONGEST_KEY) {
      return new BadRequest(false, "a key has 1 to " + LONGEST_KEY + " characters");
    } else if (!Unicode.isWellFormed(key)) {
      return new BadRequest(false, "the key has half of a surrogate pair");
    } else if (bodyBytes > HandlerLimits.BODY_BYTES) {
      return new BadRequest(
          true, "a command's body has at most " + HandlerLimits.BODY_BYTES + " bytes");
    }
    return null;
  }

  /**
   * The app key for one of this application's keys. It shares this object's name string, which is
   * quicker to look up than a request's copy.
   */
  public AppKey appKey(String key) {
    return AppKey.of(app, key);
  }

  public @Nullable Command<?> command(String name) {
    return worker == null
        ? commands.get(name)
        : new Command<>(
            byte[].class,
            List.of(),
            (tx, input) -> atWorker(tx, new Worker.OfCommand(name, input, isCarried(tx))));
  }

  /** The class that a jar's command takes, or null if there is no such command. */
  public @Nullable Class<?> inputOf(String name) {
    Command<?> command = commands.get(name);
    if (command == null) {
      return null;
    }
    return command.handler() instanceof Binding own ? own.input() : command.input();
  }

  private Object atWorker(Records run, Worker.Task task) {
    return ((Worker.Caller) run).runAt(Objects.requireNonNull(worker), task);
  }

  /** A query, ready to run. Each run gets its own copy of the parameters. */
  public @Nullable Function<Transaction, Object> query(
      String name, Map<String, String> parameters) {
    QueryHandler handler =
        worker == null
            ? queries.get(name)
            : (records, own) -> atWorker(records, new Worker.OfQuery(name, own));
    return handler == null
        ? null
        : records -> handler.handle(records, new LinkedHashMap<>(parameters));
  }

  /** The outcome handler that a call names, ready to run on this answer. */
  public @Nullable Function<Transaction, Object> outcome(Intent effect, ServiceAnswer answer) {
    return outcome(effect, answer, false);
  }

  /** The same for a call or a message. */
  public @Nullable Function<Transaction, Object> outcome(
      Intent effect, ServiceAnswer answer, boolean isOfMessage) {
    OutcomeHandler handler = handlerOf(effect);
    if (handler == null) {
      return null;
    }
    return transaction -> {
      raiseLimitIfLibrary(transaction, effect);
      handler.handle(transaction, new GivenOutcome(answer, effect.context(), isOfMessage, 0));
      return NO_REPLY;
    };
  }

  /** The same for some outcomes of a join. */
  public @Nullable Function<Transaction, Object> outcome(Intent effect, Gathering gathering) {
    OutcomeHandler handler = handlerOf(effect);
    if (handler == null) {
      return null;
    }
    return transaction -> {
      raiseLimitIfLibrary(transaction, effect);
      Outcome due = gathering.gather(transaction);
      if (due != null) {
        handler.handle(transaction, due);
      }
      return NO_REPLY;
    };
  }

  private static void raiseLimitIfLibrary(Transaction transaction, Intent effect) {
    if (ReservedNames.isOfLibrary(effect.handler()) && transaction instanceof ConfinedRun run) {
      run.finishesAcceptedWork();
    }
  }

  private @Nullable OutcomeHandler handlerOf(Intent effect) {
    return worker == null
        ? outcomes.get(effect.handler())
        : (tx, outcome) -> atWorker(tx, new Worker.OfOutcome(effect.handler(), outcome));
  }

  public Settings settings() {
    return settings;
  }

  public Set<String> outcomeNames() {
    return Collections.unmodifiableSet(outcomes.keySet());
  }

  public static String noneNamed(String app) {
    return "no application is named " + app;
  }

  /** Says that the application has no handler of some kind, such as "query", with this name. */
  public String lacks(String kind, String name) {
    return app + " has no " + kind + " named " + name;
  }

  private <H> void add(Map<String, H> handlers, String kind, String name, H handler) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("application " + app + " has a " + kind + " with no name");
    }
    if (handlers.putIfAbsent(name, handler) != null) {
      throw new IllegalArgumentException(
          "application " + app + " declares the " + kind + " " + name + " twice");
    }
  }
}
