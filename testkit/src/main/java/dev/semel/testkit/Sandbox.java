package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.Decision;
import dev.semel.app.Handlers;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One application with its records in memory. Each effect waits as an open {@link Call} until the
 * test answers it, so a test can try any outcomes in any order.
 *
 * <p>Values are bound as on a node. Wherever a test gives one, a {@code String} is taken to be JSON
 * text. Whatever a handler throws reaches the test, and that run then has changed nothing.
 */
public final class Sandbox {
  private static final byte[] NOTHING = new byte[0];

  private final Set<String> destinations;
  private final Handlers handlers;
  private final Store store = new Store();
  private final List<Call> open = new ArrayList<>();

  /** Runs the application with no settings, in a cluster that has these destinations. */
  public Sandbox(Application application, String... destinations) {
    this(application, Map.of(), destinations);
  }

  public Sandbox(Application application, Map<String, String> settings, String... destinations) {
    this.destinations = Set.of(destinations);
    Settings given = new Settings(settings);
    handlers = new Handlers(application, given, this.destinations);
    if (!given.unread().isEmpty()) {
      throw new IllegalArgumentException("the application has no settings " + given.unread());
    }
  }

  /**
   * Runs a command.
   *
   * @throws Refusal if the handler refuses, or with status 400 if the key or the input does not fit
   */
  public Reply command(String key, String name, Object input) {
    byte[] body = toJson(input);
    check(key, body);
    Handlers.Command<?> command = found(handlers.command(name), "command", name);
    Run run = start(key, ValueJson.normalize(body), command.destinations());
    try {
      Decision<Store.Name> decision = decide(run, command::run);
      apply(key, Set.of(), decision);
      return new Reply(decision.reply());
    } catch (MalformedInput e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    }
  }

  public Reply query(String key, String name) {
    return query(key, name, Map.of());
  }

  public Reply query(String key, String name, Map<String, String> parameters) {
    check(key, NOTHING);
    Run run = start(key, NOTHING, List.of());
    return new Reply(decide(run, found(handlers.query(name, parameters), "query", name)).reply());
  }

  /** The open calls, oldest first. */
  public List<Call> calls() {
    return List.copyOf(open);
  }

  /** The one open call to this path. Fails the test if there is none, or more than one. */
  public Call call(String destination, String path) {
    List<Call> found =
        open.stream()
            .filter(call -> call.destination().equals(destination) && call.path().equals(path))
            .toList();
    if (found.size() != 1) {
      throw new AssertionError(
          "expected one open call to "
              + destination
              + " "
              + path
              + ", but the open ones are "
              + open);
    }
    return found.getFirst();
  }

  /**
   * Hands each open call to a script that must answer it, then those that follow, until none is
   * open. Returns them all in that order.
   */
  public List<Call> settle(Consumer<Call> script) {
    List<Call> answered = new ArrayList<>();
    while (!open.isEmpty()) {
      Call call = open.getFirst();
      script.accept(call);
      if (open.contains(call)) {
        throw new AssertionError("the script did not answer " + call);
      }
      answered.add(call);
    }
    return answered;
  }

  /** Lets time pass. Records expire at the earliest moment that a cluster could drop them. */
  public void advance(Duration time) {
    store.advance(time);
    expire();
  }

  void answer(Call call, ServiceAnswer answer) {
    if (!open.contains(call)) {
      throw new IllegalStateException(call + " has been answered already");
    }
    Intent intent = call.effect.intent();
    if (intent.hasHandler()) {
      Run run = start(call.key(), NOTHING, Handlers.OUTCOME_DESTINATIONS);
      apply(
          call.key(),
          call.kept,
          decide(
              run, found(handlers.outcome(intent, answer), "outcome handler", intent.handler())));
    }
    open.remove(call);
    expire();
  }

  static byte[] toJson(Object value) {
    return value instanceof String text ? text.getBytes(UTF_8) : ValueJson.writePlain(value);
  }

  private static void check(String key, byte[] body) {
    var failure = Handlers.check(key, body.length);
    if (failure != null) {
      throw Refusal.invalid(failure.detail());
    }
  }

  private <H> H found(@Nullable H handler, String kind, String name) {
    if (handler == null) {
      throw new IllegalArgumentException(handlers.lacks(kind, name));
    }
    return handler;
  }

  private Run start(String key, byte[] input, @Nullable List<String> allowedDestinations) {
    return new Run(store, destinations, handlers.appKey(key), input, allowedDestinations);
  }

  private static Decision<Store.Name> decide(Run run, Function<Transaction, Object> handler) {
    try {
      return run.decide(handler);
    } catch (Refusal refusal) {
      var _ = run.replyTo(refusal); // It throws if the refusal is too long for a node to keep.
      throw refusal;
    }
  }

  private void apply(String key, Set<Store.Name> usedBefore, Decision<Store.Name> decision) {
    Set<Store.Name> used = new HashSet<>(usedBefore);
    for (Decision.Touched<Store.Name> record : decision.records()) {
      used.add(record.row());
      if (record.isWritten()) {
        store.set(record.row(), record.value(), record.lifetime());
      }
    }
    decision.effects().forEach(effect -> open.add(new Call(this, key, effect, used)));
  }

  /** An open call with a handler keeps the records that its chain has used. */
  private void expire() {
    store.expire(
        open.stream()
            .filter(call -> call.effect.intent().hasHandler())
            .flatMap(call -> call.kept.stream())
            .collect(Collectors.toSet()));
  }
}
