package dev.semel.app;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Cause;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Decision.Touched;
import dev.semel.app.codec.Codecs;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.ValueJson;
import dev.semel.app.stack.HandlerStack;
import dev.semel.format.AppKey;
import dev.semel.format.effect.Shape;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a handler has decided so far, and the rules that it is held to. A primary and the
 * test kit each lay it over their own records, so a handler meets the same rules in both.
 *
 * @param <R> how the owner finds a record again, when it applies the writes
 */
public abstract class WriteSet<R> extends ConfinedRun implements Transaction, InputOrigin {
  public static final byte[] NO_INPUT = new byte[0];

  /**
   * The loop writes this, so it shares no class, and thus no lock, with an application's values.
   */
  record RefusalReply(String detail) {}

  public final AppKey appKey;
  private final byte[] input;
  private @Nullable Collection<String> allowedDestinations;

  private final TouchedRecords<R> records = new TouchedRecords<>();

  // Most runs need few of these, so each is made at its first use.
  private @Nullable PartialReads partialReads;
  private @Nullable EmittedEffects effects;
  private @Nullable TimerChanges<R> timers;
  private @Nullable Set<String> askedNames;
  private @Nullable Instant now;
  private @Nullable String eventId;

  private Cause cause = Cause.CLIENT;

  /** Whether a jar's outcome handler will read the reply. */
  private boolean isReplyCarried;

  private int listedNames;
  private boolean purges;

  /** The handler's own copy of the input, which it may change. */
  private volatile byte @Nullable [] rawInput;

  /**
   * Begins a run. This object is never used for another, because a handler may keep it.
   *
   * @param allowedDestinations null allows all
   */
  protected WriteSet(
      AppKey appKey, byte[] input, @Nullable Collection<String> allowedDestinations) {
    this.appKey = appKey;
    this.input = input;
    this.allowedDestinations = allowedDestinations;
  }

  /** For a handler that declares its destinations only as it runs. */
  protected final void allowEveryDestination() {
    allowedDestinations = null;
  }

  /** Called once for each name that the handler uses. */
  protected abstract R find(String name);

  /** A copy of the value from before this run, or null. */
  protected abstract byte @Nullable [] read(R row);

  /** At least what {@link #names} would have given before this run, in any order. */
  protected abstract List<String> storedNames(String prefix, @Nullable String after, int limit);

  protected abstract boolean hasDestination(String name);

  /** Called once for each timer's name that the handler uses. */
  protected abstract R findTimer(String name);

  /** Whether this key's application has such a command. */
  protected abstract boolean hasCommand(String name);

  /** As {@link Handlers#inputOf}, of any application. It is null if the owner lacks that one. */
  protected abstract @Nullable Class<?> inputOf(String app, String command);

  protected abstract long wallMillis();

  /** As {@link #wallMillis}, but it always answers. */
  protected long roughMillis() {
    return wallMillis();
  }

  /** As {@link Handlers#isJar}, of any application. One that is yet to be deployed is a jar's. */
  protected boolean isJar(String app) {
    return !app.equals(Handlers.OUTBOX);
  }

  /** Applies the owner's own rules to a call's method and headers. */
  protected void admitShape(String destination, Shape shape) {}

  /** Fails unless the owner can store the names of actions that are emitted once. */
  protected void admitOnce() {}

  /** Whether an earlier run has emitted this name. */
  protected abstract boolean isTaken(String onceName);

  /** Runs the handler, and returns what it has decided. */
  public final Decision<R> decide(Function<Transaction, Object> handler) {
    try {
      byte[] reply = toReply(handler.apply(this));
      spend(reply.length);
      return new Decision<>(
          records.all(),
          reply,
          effects == null ? List.of() : effects.emitted(),
          timers == null ? List.of() : timers.all(),
          effects == null ? List.of() : effects.cancelled(),
          purges);
    } finally {
      endAndCheck();
    }
  }

  /** What the handler has returned, as JSON for whoever will read it. */
  public final byte[] toReply(@Nullable Object value) {
    return isReplyCarried ? Codecs.writeReply(value) : Codecs.writeMessage(value);
  }

  /** A refusal's reply as JSON. It is logged as any reply is, so it has the same limit. */
  public final byte[] replyTo(Refusal refusal) {
    byte[] reply = Codecs.writeMessage(new RefusalReply(refusal.detail()));
    checkWithinLimit(reply.length);
    return reply;
  }

  protected final List<Touched<R>> records() {
    return records.all();
  }

  @Override
  public final String key() {
    return appKey.key();
  }

  @Override
  public final <T> Optional<T> get(String name, Class<T> type) {
    HandlerStack.requireSomeRoom();
    byte[] stored = copyOf(name);
    if (stored == null) {
      return Optional.empty();
    }
    if (type == byte[].class) {
      return Optional.of(type.cast(stored));
    }
    StoredJson.Bound<T> record = Codecs.read(stored, type);
    if (record.bindsWrites()) {
      partialReads = Objects.requireNonNullElseGet(partialReads, PartialReads::new);
      partialReads.add(name, record);
    }
    return Optional.of(record.value());
  }

  @Override
  public final List<String> names(String prefix, @Nullable String after, int limit) {
    HandlerStack.requireRoom();
    if (limit < 1 || limit > MOST_NAMES) {
      throw new MalformedInput("the limit of a list of names must be from 1 to " + MOST_NAMES);
    }
    spend(
        utf8Length("a prefix", prefix)
            + (after == null ? 0 : utf8Length("a record's name", after)));
    List<String> names =
        records.names(
            prefix,
            after,
            limit,
            wanted -> purges ? List.of() : askOwner(() -> storedNames(prefix, after, wanted)));
    listedNames += names.size();
    if (listedNames > HandlerLimits.LISTED_NAMES) {
      throw violated(
          new OverLimit("a run may list at most " + HandlerLimits.LISTED_NAMES + " names"));
    }
    return names;
  }

  @Override
  public final void put(String name, Object value) {
    write(name, toRecord(name, value), null);
  }

  @Override
  public final void put(String name, Object value, Duration lifetime) {
    if (!lifetime.isPositive()) {
      throw new IllegalArgumentException("a record's lifetime must be above zero");
    }
    write(name, toRecord(name, value), lifetime);
  }

  @Override
  public final void delete(String name) {
    HandlerStack.requireSomeRoom();
    write(name, null, null);
  }

  @Override
  public final void emit(Effect effect) {
    emit(effect, "");
  }

  /**
   * Emits a call that an earlier release accepted, with the key that was chosen for it then. It is
   * left to an operator, unless {@code chosenKey} is empty.
   */
  public final void emit(Effect effect, String chosenKey) {
    HandlerStack.requireSomeRoom();
    byte[] json =
        effect.body() instanceof byte[] own && effect.targetKey() == null ? own : bodyOf(effect);
    Shape shape = checkEffect(effect);
    String onceName = effect.onceName();
    if (onceName != null && hasEmitted(onceName)) {
      throw violated(OnceRules.secondEmission(onceName));
    }
    effects().add(effect, json, shape, chosenKey);
  }

  @Override
  public final boolean hasEmitted(String onceName) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    OnceRules.checkName(onceName);
    if (askedNames == null) {
      askedNames = new HashSet<>();
    }
    if (askedNames.add(onceName)) {
      spend(OnceRules.BYTES_A_NAME + onceName.length());
    }
    return (effects != null && effects.has(onceName)) || askOwner(() -> isTaken(onceName));
  }

  private byte[] bodyOf(Effect effect) {
    return effect.targetKey() != null && askOwner(() -> isJar(effect.destination()))
        ? Codecs.writeInput(
            effect.body(), askOwner(() -> inputOf(effect.destination(), effect.path())))
        : Codecs.writeMessage(effect.body());
  }

  @Override
  public final void purge() {
    HandlerStack.requireSomeRoom();
    checkRunning();
    purges = true;
    timers = null;
    records.forgetWrites();
    if (partialReads != null) {
      partialReads.onPurged();
    }
  }

  @Override
  public final void cancel(String name) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    effects().cancel(name);
  }

  private EmittedEffects effects() {
    if (effects == null) {
      effects = new EmittedEffects(this, appKey);
    }
    return effects;
  }

  @Override
  public final void check(Effect effect) {
    HandlerStack.requireSomeRoom();
    checkEffect(effect);
  }

  private @Nullable Shape checkEffect(Effect effect) {
    checkRunning();
    if (effect.targetKey() != null) {
      MessageRules.check(effect);
      return null;
    }
    Shape shape = ShapeRules.shapeOf(effect);
    enterOwner();
    try {
      checkWithOwner(effect);
      if (effect.onceName() != null) {
        OnceRules.checkName(effect.onceName());
        admitOnce();
      }
      if (shape != null) {

        admitShape(effect.destination(), shape);
      }
    } finally {
      leaveOwner();
    }
    return shape;
  }

  private void checkWithOwner(Effect effect) {
    String destination = effect.destination();
    if (!hasDestination(destination)) {
      throw new IllegalArgumentException("the cluster has no destination named " + destination);
    }
    if (allowedDestinations != null && !allowedDestinations.contains(destination)) {
      throw new IllegalArgumentException(
          "the command does not declare the destination " + destination);
    }
  }

  @Override
  public final void schedule(String name, Instant due, String command, Object input) {
    HandlerStack.requireSomeRoom();
    requireNonNull(input, "a timer's input");
    byte[] json =
        input instanceof byte[] own && !askOwner(() -> isJar(appKey.app()))
            ? own.clone()
            : Codecs.writeInput(input, askOwner(() -> inputOf(appKey.app(), command)));
    if (!askOwner(() -> hasCommand(command))) {
      throw new IllegalArgumentException(appKey.app() + " has no command named " + command);
    }
    changeTimer(name, TimerChanges.millisOf(due), command, ValueJson.normalize(json));
  }

  @Override
  public final void unschedule(String name) {
    HandlerStack.requireSomeRoom();
    changeTimer(name, 0, "", NO_INPUT);
  }

  private void changeTimer(String name, long dueMillis, String command, byte[] json) {
    checkRunning();
    spend(appKey.prefix().length + utf8Length("a timer's name", name) + json.length);
    if (timers == null) {
      timers = new TimerChanges<>(timer -> askOwner(() -> findTimer(timer)));
    }
    timers.set(name, dueMillis, command, json);
  }

  @Override
  public final Instant now() {
    if (now == null) {
      HandlerStack.requireSomeRoom();
      now = Instant.ofEpochMilli(askOwner(this::wallMillis));
    }
    return now;
  }

  @Override
  public final Instant roughNow() {
    return now != null ? now : Instant.ofEpochMilli(askOwner(this::roughMillis));
  }

  /** Makes this the run of a timer's command. */
  public final void handlesTimer() {
    cause = Cause.TIMER;
  }

  /** Makes this the run of an outcome handler. */
  public final void handlesOutcome() {
    cause = Cause.OUTCOME;
  }

  /** Makes this the run of a message's command. */
  public final void handlesMessage(boolean jarReadsReply) {
    cause = Cause.MESSAGE;
    isReplyCarried = jarReadsReply;
  }

  @Override
  public final boolean isInputCarried() {
    return cause == Cause.TIMER || cause == Cause.MESSAGE;
  }

  @Override
  public final Cause cause() {
    return cause;
  }

  /** Makes this the run of a webhook's event. */
  public final void handlesEvent(String id) {
    cause = Cause.EVENT;
    eventId = id;
  }

  @Override
  public final Optional<String> eventId() {
    return Optional.ofNullable(eventId);
  }

  @Override
  public final byte[] rawInput() {
    if (rawInput == null) {
      rawInput = input.clone();
    }
    return rawInput;
  }

  @Override
  public final byte[] toJson(Object value) {
    HandlerStack.requireSomeRoom();
    byte[] json = Codecs.writeMessage(value);
    if (partialReads != null) {
      partialReads.onJson(json, value);
    }
    return json;
  }

  private byte[] toRecord(String name, Object value) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    return partialReads == null ? Codecs.write(value) : partialReads.toRecord(name, value);
  }

  private byte @Nullable [] copyOf(String name) {
    Touched<R> record = records.get(touch(name));
    if (record.isWritten()) {
      return record.value() == null ? null : record.value().clone();
    } else if (purges) {
      return null;
    }
    enterOwner();
    try {
      return read(record.row());
    } finally {
      leaveOwner();
    }
  }

  private void write(String name, byte @Nullable [] value, @Nullable Duration lifetime) {
    int index = touch(name);
    if (partialReads != null) {
      partialReads.checkReplacing(name);
    }
    spend(value == null ? 0 : value.length);
    records.write(index, value, lifetime);
  }

  /** Returns the record's place in {@link #records}. */
  private int touch(String name) {
    checkRunning();
    int index = records.placeOf(name);
    if (index != TouchedRecords.UNTOUCHED) {
      return index;
    }
    spend(appKey.prefix().length + utf8Length("a record's name", name));
    enterOwner();
    try {
      return records.add(name, find(name));
    } finally {
      leaveOwner();
    }
  }
}
