package dev.semel.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.Decision.Touched;
import dev.semel.app.codec.Codecs;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.Unicode;
import dev.semel.app.json.ValueJson;
import dev.semel.app.stack.HandlerStack;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Shape;
import dev.semel.format.effect.Terms;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a handler has decided so far, and the rules that it is held to. A primary and the
 * test kit each lay it over their own records, so a handler meets the same rules in both.
 *
 * <p>Only the thread that runs the handler may use the records. It reaches the owner's state only
 * between {@link #enterOwner} and {@link #leaveOwner}, where none of the application's code runs.
 * So that state is whole wherever a handler can stick, and a run that is left behind never reaches
 * it.
 *
 * @param <R> how the owner finds a record again, when it applies the writes
 */
public abstract class WriteSet<R> implements Transaction {
  public static final byte[] NO_INPUT = new byte[0];
  private static final int USUAL_EFFECTS = 6;
  private static final int USUAL_RECORDS = 6;

  /**
   * The loop writes this, so it shares no class, and thus no lock, with an application's values.
   */
  record RefusalReply(String detail) {}

  // Where the run is.
  private static final int IN_HANDLER = 0;
  private static final int IN_OWNER = 1;
  private static final int LEFT_BEHIND = 2;

  private final AtomicInteger place = new AtomicInteger(IN_HANDLER);

  public final AppKey appKey;
  private final byte[] input;
  private @Nullable Collection<String> allowedDestinations;

  /** In the order of their first use. */
  private final List<Touched<R>> records = new ArrayList<>(USUAL_RECORDS);

  /** The places of the records after the usual few, which are searched in order. */
  private Map<String, Integer> laterPlaces = Map.of();

  /** By a record's name, what a class that the run has read it as lacks. */
  private Map<String, String> partlyRead = Map.of();

  /** Those classes. A copy made of one would lose fields once a later run deleted the original. */
  private Map<Class<?>, String> narrowClasses = Map.of();

  /**
   * By identity, each array that {@link #toJson} has made since then, and the value that it is of.
   */
  private Map<Object, Object> jsonSources = Map.of();

  private List<Emitted> emitted = List.of();
  private List<String> cancelled = List.of();
  private @Nullable TimerChanges<R> timers;
  private @Nullable Instant now;
  private @Nullable String eventId;
  private long decidedBytes;

  private boolean purges;
  private boolean ended;
  private volatile boolean stopped;
  private BooleanSupplier isOnOwnThread = () -> true;

  /** A broken rule that fails the run, even if the handler catches it. */
  private volatile @Nullable RuntimeException violation;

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

  protected abstract long wallMillis();

  /** Applies the owner's own rules to an effect for a destination that it has. */
  protected void admit(String destination, @Nullable String chosenKey) {}

  /** The same for a call's own method and headers. */
  protected void admitShape(String destination, Shape shape) {}

  /** Fails unless the owner can store what {@link FeatureLevel#CALL_SHAPES} brought. */
  protected void admitCallShapes() {}

  /** Fails the run while a node that could not read what it is about to store may take over. */
  public final void requireCallShapes() {
    askOwner(
        () -> {
          admitCallShapes();
          return true;
        });
  }

  /** Whether the handler is waiting for the owner's store. Any thread may ask, and never waits. */
  public final boolean isInTheStore() {
    return place.get() == IN_OWNER;
  }

  /** From any thread: voids whatever the run decides, because it has gone on for too long. */
  public final void markStopped() {
    stopped = true;
  }

  public final boolean isStopped() {
    return stopped;
  }

  /**
   * From any thread, while the handler runs: cuts the run off from the owner for good, unless it is
   * in the owner's code just now.
   */
  public final boolean tryLeaveBehind() {
    return place.compareAndSet(IN_HANDLER, LEFT_BEHIND);
  }

  protected final boolean isLeftBehind() {
    return place.get() == LEFT_BEHIND;
  }

  private void enterOwner() {
    if (!place.compareAndSet(IN_HANDLER, IN_OWNER)) {
      throw new IllegalStateException("a handler that was left behind cannot use its records");
    }
  }

  private void leaveOwner() {
    place.setRelease(IN_HANDLER);
  }

  /** Runs the handler, and returns what it has decided. */
  public final Decision<R> decide(Function<Transaction, Object> handler) {
    try {
      byte[] reply = Codecs.writeMessage(handler.apply(this));
      spend(reply.length);
      return new Decision<>(
          records, reply, emitted, timers == null ? List.of() : timers.all(), cancelled, purges);
    } finally {
      endAndCheck();
    }
  }

  /**
   * Makes any use of the records fail the run, unless it passes this test. The engine knows no
   * threads, so whoever runs an application's handler calls this first.
   */
  public final void confine(BooleanSupplier isOnHandlersThread) {
    isOnOwnThread = isOnHandlersThread;
  }

  /** A refusal's reply as JSON. It is logged as any reply is, so it has the same limit. */
  public final byte[] replyTo(Refusal refusal) {
    byte[] reply = Codecs.writeMessage(new RefusalReply(refusal.detail()));
    checkWithinLimit(reply.length);
    return reply;
  }

  protected final List<Touched<R>> records() {
    return records;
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
    if (record.lacks() != null) {
      partlyRead = partlyRead.isEmpty() ? new HashMap<>() : partlyRead;
      partlyRead.put(name, record.lacks());
      narrowClasses = new HashMap<>(narrowClasses);
      for (Class<?> narrow : record.narrow()) {
        narrowClasses.put(
            narrow,
            "this run cannot store a %s, which may be a copy of the record %s, because %s"
                .formatted(narrow.getName(), name, record.lacks()));
      }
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
    List<Touched<R>> written =
        records.stream().filter(it -> it.isWritten() && it.name().startsWith(prefix)).toList();
    TreeSet<String> names =
        new TreeSet<>(
            Comparator.comparing((String name) -> name.getBytes(UTF_8), Arrays::compareUnsigned));
    if (!purges) {
      names.addAll(askOwner(() -> storedNames(prefix, after, limit + written.size())));
    }
    for (Touched<R> record : written) {
      if (record.value() == null) {
        names.remove(record.name());
      } else {
        names.add(record.name());
      }
    }
    return (after == null ? names : names.tailSet(after, false))
        .stream().filter(name -> name.startsWith(prefix)).limit(limit).toList();
  }

  @Override
  public final void put(String name, Object value) {
    write(name, toRecord(value), null);
  }

  @Override
  public final void put(String name, Object value, Duration lifetime) {
    if (!lifetime.isPositive()) {
      throw new IllegalArgumentException("a record's lifetime must be above zero");
    }
    write(name, toRecord(value), lifetime);
  }

  @Override
  public final void delete(String name) {
    HandlerStack.requireSomeRoom();
    write(name, null, null);
  }

  @Override
  public final void emit(Effect effect) {
    HandlerStack.requireSomeRoom();
    add(effect, effect.body() instanceof byte[] own ? own : Codecs.writeMessage(effect.body()));
  }

  @Override
  public final void purge() {
    HandlerStack.requireSomeRoom();
    checkRunning();
    purges = true;
    timers = null;
    partlyRead = Map.of();
    records.replaceAll(it -> new Touched<>(it.name(), it.row(), false, null, null));
  }

  @Override
  public final void cancel(String name) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    checkEffectName(name);
    for (int i = 0; i < emitted.size(); i++) {
      Intent intent = emitted.get(i).intent();
      if (intent.terms() != null && intent.terms().name().equals(name)) {
        emitted.set(
            i,
            new Emitted(
                emitted.get(i).destination(), intent.with(new Terms(name, Terms.LONG_AGO)), null));
      }
    }
    if (cancelled.contains(name)) {
      return;
    } else if (cancelled.size() == HandlerLimits.EFFECTS_PER_HANDLER) {
      throw violated(new OverLimit("a handler may cancel at most " + cancelled.size() + " names"));
    }
    cancelled = cancelled.isEmpty() ? new ArrayList<>() : cancelled;
    cancelled.add(name);
  }

  private @Nullable Terms termsOf(Effect effect) {
    String name = effect.name();
    Instant deadline = effect.deadline();
    if (name != null) {
      checkEffectName(name);
    } else if (deadline == null) {
      return null;
    }
    // Instant.MAX is a usual way to say that there is no deadline.
    long millis =
        deadline == null || deadline.isAfter(HandlerLimits.LATEST_TIME)
            ? 0
            : Math.max(
                Terms.LONG_AGO, deadline.isBefore(Instant.EPOCH) ? 0 : deadline.toEpochMilli());
    return new Terms(Objects.requireNonNullElse(name, ""), millis);
  }

  private void checkEffectName(String name) {
    if (name.isEmpty()
        || name.codePointCount(0, name.length()) > HandlerLimits.EFFECT_NAME_LENGTH) {
      throw new MalformedInput(
          "an effect's name has 1 to " + HandlerLimits.EFFECT_NAME_LENGTH + " characters");
    }
    spend(appKey.prefix().length + utf8Length("an effect's name", name));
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
      if (shape != null) {
        admitCallShapes();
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
    admit(destination, effect.encodedIdempotencyKey());
  }

  private void add(Effect effect, byte[] json) {
    Shape shape = checkEffect(effect);
    int most = HandlerLimits.EFFECTS_PER_HANDLER;
    if (emitted.size() == most) {
      throw violated(new OverLimit("a handler may emit at most " + most + " effects"));
    }
    String handler = Objects.requireNonNullElse(effect.handler(), "");
    byte[] body = effect.body() instanceof byte[] ? sharedCopy(json) : json;
    String key = Objects.requireNonNullElse(effect.encodedIdempotencyKey(), "");
    Intent intent =
        new Intent(handler, effect.context(), effect.path(), body, key, termsOf(effect), shape);
    spend(
        utf8Length("an outcome handler's name", handler)
            + utf8Length("an effect's context", intent.context())
            + intent.path().length()
            + key.length()
            + intent.shapeBytes()
            + intent.body().length);
    AppKey target = effect.targetKey() == null ? null : MessageRules.targetOf(effect, body.length);
    spend(target == null ? 0 : target.prefix().length);
    if (emitted.isEmpty()) {
      emitted = new ArrayList<>(USUAL_EFFECTS);
    }
    emitted.add(new Emitted(effect.destination(), intent, target));
  }

  @Override
  public final void schedule(String name, Instant due, String command, Object input) {
    HandlerStack.requireSomeRoom();
    requireNonNull(input, "a timer's input");
    byte[] json = input instanceof byte[] own ? own.clone() : Codecs.writeMessage(input);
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

  private <T> T askOwner(Supplier<T> question) {
    checkRunning();
    enterOwner();
    try {
      return question.get();
    } finally {
      leaveOwner();
    }
  }

  /** Makes this the run of a webhook's event. */
  public final void handlesEvent(String id) {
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
    if (!narrowClasses.isEmpty()) {
      jsonSources = jsonSources.isEmpty() ? new HashMap<>() : jsonSources;
      jsonSources.put(
          json, value instanceof byte[] ? jsonSources.getOrDefault(value, value) : value);
    }
    return json;
  }

  private byte[] toRecord(Object value) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    if (value instanceof byte[] && jsonSources.containsKey(value)) {
      var _ = Codecs.write(jsonSources.get(value), narrowClasses);
    }
    return Codecs.write(value, narrowClasses);
  }

  /** Effects with equal bytes share one copy, since a body stays in memory until its call ends. */
  private byte[] sharedCopy(byte[] body) {
    byte[] last = emitted.isEmpty() ? null : emitted.getLast().intent().body();
    return last != null && Arrays.equals(body, last) ? last : body.clone();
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
    String lacks = partlyRead.get(name);
    if (lacks != null) {
      throw new IllegalStateException(
          "this run cannot replace or delete the record " + name + ", because " + lacks);
    }
    spend(value == null ? 0 : value.length);
    records.set(index, new Touched<>(name, records.get(index).row(), true, value, lifetime));
  }

  /** The record's place in {@link #records}, or the next one if the run has not used it. */
  private int placeOf(String name) {
    for (int i = 0; i < Math.min(records.size(), USUAL_RECORDS); i++) {
      if (records.get(i).name().equals(name)) {
        return i;
      }
    }
    return laterPlaces.getOrDefault(name, records.size());
  }

  /** Returns the record's place in {@link #records}. */
  private int touch(String name) {
    checkRunning();
    int index = placeOf(name);
    if (index == records.size()) {
      spend(appKey.prefix().length + utf8Length("a record's name", name));
      enterOwner();
      try {
        records.add(new Touched<>(name, find(name), false, null, null));
      } finally {
        leaveOwner();
      }
      if (index >= USUAL_RECORDS) {
        laterPlaces = index == USUAL_RECORDS ? new HashMap<>() : laterPlaces;
        laterPlaces.put(name, index);
      }
    }
    return index;
  }

  /** Refuses text that UTF-8 cannot hold. It would be stored with a '?', as some other text is. */
  private static long utf8Length(String what, String text) {
    int length = Unicode.utf8Length(text);
    if (length == Unicode.MALFORMED) {
      // Such text nearly always comes from a client, so a command gets 400 and the reason.
      throw new MalformedInput(what + " has half of a surrogate pair");
    }
    return length;
  }

  private void spend(long bytes) {
    decidedBytes += bytes;
    checkWithinLimit(decidedBytes);
  }

  private void checkWithinLimit(long bytes) {
    int most = HandlerLimits.DECISION_BYTES;
    if (bytes > most) {
      throw new OverLimit("a handler may write, emit and reply at most " + most + " bytes");
    }
  }

  private void checkRunning() {
    if (ended) {
      throw new IllegalStateException("a handler's records cannot be used after it has returned");
    } else if (!isOnOwnThread.getAsBoolean()) {
      throw violated(
          new IllegalStateException(
              "a handler's records can be used only on its own thread, not in a parallel stream"
                  + " or another task"));
    }
  }

  /** Returns what to throw. The handler gets a wrapper, so it can add nothing to what is logged. */
  protected final RuntimeException violated(RuntimeException rule) {
    if (violation == null) {
      violation = rule;
    }
    return new IllegalStateException(rule.getMessage());
  }

  /** Refuses every later use of the records, on whichever thread the handler may still run. */
  private void endAndCheck() {
    ended = true;
    if (violation != null) {
      throw violation;
    }
  }
}
