package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.ChainNames;
import dev.semel.app.Decision;
import dev.semel.app.Gathering;
import dev.semel.app.GivenOutcome;
import dev.semel.app.HandlerLimits;
import dev.semel.app.Handlers;
import dev.semel.app.MessageRules;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.ServiceAnswer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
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
  private static final Comparator<Timer> FIRING_ORDER =
      Comparator.comparing(Timer::due)
          .thenComparing(Timer::key)
          .thenComparing(timer -> timer.name().getBytes(UTF_8), Arrays::compareUnsigned);

  private final Set<String> destinations;
  private final Store store = new Store();
  private final List<Call> open = new ArrayList<>();
  private final Map<Store.Name, Timer> timers = new HashMap<>();
  private final Map<Store.Name, Reply> events = new HashMap<>();
  private Handlers handlers;
  private long decisions;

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

  /** Lets other code take over the records, calls and timers. */
  void deploy(Application application) {
    handlers = new Handlers(application, new Settings(Map.of()), destinations);
  }

  /**
   * Runs a command.
   *
   * @throws Refusal if the handler refuses, or with status 400 if the key or the input does not fit
   */
  public Reply command(String key, String name, Object input) {
    return run(key, name, input, null);
  }

  /**
   * Runs a command as a webhook's event does, unless this key has taken an event with this ID.
   *
   * @throws Refusal if the handler refuses, after which the provider would send the event again
   */
  public Reply event(String key, String name, String id, Object event) {
    return events.computeIfAbsent(new Store.Name(key, id), _ -> run(key, name, event, id));
  }

  private Reply run(String key, String name, Object input, @Nullable String eventId) {
    byte[] body = toJson(input);
    check(key, body);
    Handlers.Command<?> command = found(handlers.command(name), "command", name);
    Run run = start(key, ValueJson.normalize(body), command.destinations());
    if (eventId != null) {
      run.transaction.handlesEvent(eventId);
    }
    try {
      Decision<Store.Name> decision = decide(run, command::run);
      apply(key, Chain.begin(0), decision);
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
   * open. Returns them all in that order. Messages to this application are delivered instead.
   */
  public List<Call> settle(Consumer<Call> script) {
    List<Call> answered = new ArrayList<>();
    while (!open.isEmpty()) {
      Call call = open.getFirst();
      if (isOwnMessage(call)) {
        deliver(call);
      } else {
        script.accept(call);
      }
      if (open.contains(call)) {
        throw new AssertionError("the script did not answer " + call);
      }
      answered.add(call);
    }
    return answered;
  }

  /**
   * Delivers the messages to this application, oldest first, and those that follow, until none is
   * open.
   */
  public void deliverMessages() {
    while (open.stream().anyMatch(this::isOwnMessage)) {
      calls().stream().filter(this::isOwnMessage).forEach(this::deliver);
    }
  }

  /** The timers that have yet to fire, soonest first. */
  public List<Timer> timers() {
    return timers.values().stream().sorted(FIRING_ORDER).toList();
  }

  /**
   * What handlers get from {@link Transaction#now}. It starts at the real time, and only {@link
   * #advance} moves it.
   */
  public Instant now() {
    return store.now();
  }

  /**
   * Lets time pass. Each timer fires at its due time, and records expire at the earliest moment
   * that a cluster could drop them. A once name lapses 7 days after its call, as by default. If a
   * timer's command throws, the clock stops there and the timer stays.
   */
  public void advance(Duration time) {
    Instant end = now().plus(time);
    while (!timers.isEmpty()) {
      Timer next = Collections.min(timers.values(), FIRING_ORDER);
      if (next.due().isAfter(end)) {
        break;
      }
      moveTo(next.due());
      fire(next);
    }
    moveTo(end);
  }

  private void moveTo(Instant time) {
    store.advance(Duration.between(now(), time));
    expire();
  }

  private void fire(Timer timer) {
    Handlers.Command<?> command =
        found(handlers.command(timer.command()), "command", timer.command());
    try {
      Run run = start(timer.key(), timer.change.input(), command.destinations());
      run.transaction.handlesTimer();
      run.timersCommand = timer.command();
      Function<Transaction, Object> handler =
          tx -> {
            Object reply = command.run(tx);
            ChainNames.handOn(tx, run.decision, timer.command(), timer::rememberedNames);
            return reply;
          };
      apply(timer.key(), Chain.begin(0), decide(run, handler));
    } catch (Refusal refusal) {
      // As on a node, a refusal changes nothing and uses the timer up, unless it is a library's.
      if (ReservedNames.isOfLibrary(timer.command())) {
        throw refusal;
      }
    }
    timers.remove(timer.change.row(), timer);
  }

  void answer(Call call, ServiceAnswer answer) {
    if (!open.contains(call)) {
      throw new IllegalStateException(call + " has been answered already");
    }
    Optional<Store.Name> name = call.onceName().map(it -> new Store.Name(call.key(), it));
    Optional<Runnable> takeBack = name.filter(_ -> answer.isWithdrawn()).map(store.onceNames::free);
    try {
      handle(call, answer);
    } catch (RuntimeException | Error failure) {
      takeBack.ifPresent(Runnable::run);
      throw failure;
    }
    name.filter(_ -> !answer.isWithdrawn()).ifPresent(it -> store.onceNames.onClosed(it, now()));
    open.remove(call);
    expire();
  }

  private void handle(Call call, ServiceAnswer answer) {
    Intent intent = call.effect.intent();
    if (call.hasHandler()) {
      Run run = start(call.key(), NOTHING, Handlers.OUTCOME_DESTINATIONS);
      run.transaction.handlesOutcome();
      run.hops = call.chain.hops();
      boolean isReply = call.targetKey().isPresent();
      JoinPlace join = call.effect.join();
      Function<Transaction, Object> handler =
          join == null
              ? handlers.outcome(intent, answer, isReply)
              : handlers.outcome(
                  intent,
                  new Gathering(
                      call.decision,
                      join,
                      List.of(new GivenOutcome(answer, intent.context(), isReply, join.index()))));
      apply(
          call.key(), call.chain, decide(run, found(handler, "outcome handler", intent.handler())));
    }
  }

  /** What would leave the message stuck on a node is thrown here, and leaves it open. */
  void deliver(Call message) {
    if (!isOwnMessage(message) || !open.contains(message)) {
      throw new IllegalStateException(
          message
              + " is no open message to this application; answer others with succeed or refuse");
    }
    int hops = message.chain.hops() + 1;
    if (hops > HandlerLimits.MESSAGE_HOPS) {
      message.delivered = MessageRules.TOO_DEEP;
    } else if (message.delivered == null) {
      String key = message.targetKey().orElseThrow();
      Handlers.Command<?> command =
          found(handlers.command(message.path()), "command", message.path());
      try {
        Run run =
            start(key, ValueJson.normalize(message.body(byte[].class)), command.destinations());
        run.transaction.handlesMessage(message.hasHandler());
        run.hops = hops;
        Decision<Store.Name> decision = decide(run, command::run);
        apply(key, Chain.begin(hops), decision);
        message.delivered = ServiceAnswer.ofStatus(200, decision.reply(), false);
      } catch (Refusal refusal) {
        message.delivered =
            ServiceAnswer.ofStatus(
                refusal.status(), toJson(Map.of("detail", refusal.detail())), false);
      }
    }
    answer(message, message.delivered);
  }

  private boolean isOwnMessage(Call call) {
    return call.targetKey()
        .filter(key -> handlers.appKey(key).app().equals(call.destination()))
        .isPresent();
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
    return new Run(store, handlers, destinations, handlers.appKey(key), input, allowedDestinations);
  }

  private static Decision<Store.Name> decide(Run run, Function<Transaction, Object> handler) {
    try {
      run.transaction.decide(handler);
      return run.decision;
    } catch (Refusal refusal) {
      var _ =
          run.transaction.replyTo(
              refusal); // It throws if the refusal is too long for a node to keep.
      if (!run.transaction.isRefusalFinal(run.timersCommand)) {
        run.keepMetNames();
      }
      throw refusal;
    } catch (RuntimeException | Error failure) {
      run.keepMetNames();
      throw failure;
    }
  }

  private void apply(String key, Chain before, Decision<Store.Name> decision) {
    if (decision.purges()) {
      store.purge(key);
      timers.keySet().removeIf(name -> name.key().equals(key));
      open.stream().filter(call -> call.key().equals(key)).forEach(Call::orphan);
    }
    Set<Store.Name> used = new HashSet<>();
    for (Decision.Touched<Store.Name> record : decision.records()) {
      used.add(record.row());
      if (record.isWritten()) {
        store.set(record.row(), record.value(), record.lifetime());
      }
    }
    Chain chain = before.after(handlers.appKey(key), used);
    Set<Store.Name> timersNames = before.namesWith(used);
    if (before.areNamesUnknown()) {
      store.namesOf(key).forEach(name -> timersNames.add(new Store.Name(key, name)));
    }
    long[] dueMillis = decision.dueMillis(now().toEpochMilli() + 1);
    for (int i = 0; i < dueMillis.length; i++) {
      Decision.TimerChange<Store.Name> change = decision.timers().get(i);
      Instant due = Instant.ofEpochMilli(dueMillis[i]);
      timers.compute(
          change.row(),
          (_, _) -> change.schedules() ? new Timer(key, due, change, timersNames, chain) : null);
    }
    open.stream()
        .filter(
            call ->
                call.key().equals(key)
                    && call.name().filter(decision.cancelled()::contains).isPresent())
        .forEach(Call::cancel);
    decisions++;
    for (Decision.Emitted effect : decision.effects()) {
      Chain own = effect.origin() == null ? chain : Chain.ofStored(effect.origin());
      open.add(new Call(this, key, effect, own, decisions));
      if (effect.onceName() != null) {
        store.onceNames.hold(new Store.Name(key, effect.onceName()));
      }
    }
    decision.keptNames().forEach(name -> store.onceNames.keep(new Store.Name(key, name)));
  }

  /** A timer, or an open call with a handler, keeps the records that its chain has used. */
  private void expire() {
    Set<Store.Name> names = new HashSet<>();
    Set<String> wholeKeys = new HashSet<>();
    timers.values().forEach(timer -> names.addAll(timer.kept));
    for (Call call : open) {
      if (call.hasHandler()) {
        names.addAll(call.chain.names());
        if (call.chain.keepsWholeKey()
            || ReservedNames.mayHoldUpOthers(call.effect.intent().handler())) {
          wholeKeys.add(call.key());
        }
      }
    }
    store.expire(name -> names.contains(name) || wholeKeys.contains(name.key()));
  }
}
