package dev.semel.app;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Cause;
import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.OnceMarks;
import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.app.Decision.Touched;
import dev.semel.app.codec.Codecs;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.ValueJson;
import dev.semel.app.stack.HandlerStack;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.Shape;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a handler has decided so far, and the rules that it is held to. A primary and the
 * test kit each lay it over their own records, so a handler meets the same rules in both.
 *
 * <p>A handler may keep this object, so it is never used for another run. Its owner and its {@link
 * Decision} are, so every way to them begins with {@link #checkRunning}.
 *
 * @param <R> how the owner finds a record again, when it applies the writes
 */
public final class WriteSet<R> extends ConfinedRun
    implements Transaction, InputOrigin, Worker.Caller {
  public static final byte[] NO_INPUT = new byte[0];

  /**
   * The loop writes this, so it shares no class, and thus no lock, with an application's values.
   */
  record RefusalReply(String detail) {}

  private final RunOwner<R> owner;
  private final Decision<R> decision;
  private final AppKey appKey;
  private final byte[] input;
  private @Nullable Collection<String> allowedDestinations;

  private final TouchedRecords<R> records;

  // Most runs need few of these, so each is made at its first use.
  private @Nullable PartialReads partialReads;
  private @Nullable EmittedEffects effects;
  private @Nullable TimerChanges<R> timers;
  private @Nullable RunNames onceNames;
  private @Nullable Instant now;
  private @Nullable String eventId;
  private @Nullable List<Runnable> afterPurge;

  private Cause cause = Cause.CLIENT;

  /** Whether a jar's outcome handler will read the reply. */
  private boolean isReplyCarried;

  private boolean hasLine;

  /** A worker reads marks itself. One from before marks would take its own call for spent. */
  private boolean isAtWorker;

  private int listedNames;
  private int origins;
  private int joins;
  private int unfinishedJoins;

  /** 1 plus the index that was last given to {@link #turnTo}, or 0. */
  private int turn;

  /** A bit for each earlier {@link #turn} that named an origin or a join. */
  private long spentTurns;

  /** The handler's own copy of the input, which it may change. */
  private volatile byte @Nullable [] rawInput;

  /**
   * Begins a run.
   *
   * @param decision an empty one. If the run is left behind, no other may ever get it.
   * @param allowedDestinations null allows all
   */
  public WriteSet(
      RunOwner<R> owner,
      Decision<R> decision,
      AppKey appKey,
      byte[] input,
      @Nullable Collection<String> allowedDestinations) {
    this.owner = owner;
    this.decision = decision;
    this.appKey = appKey;
    this.input = input;
    this.allowedDestinations = allowedDestinations;
    records = new TouchedRecords<>(decision.records);
  }

  /** Runs the handler. If this returns, the decision is whole. */
  public void decide(Function<Transaction, Object> handler) {
    try {
      byte[] reply = toReply(handler.apply(this));
      if (unfinishedJoins > 0) {
        throw new IllegalStateException("the handler went on after a join was only partly emitted");
      }
      if (onceNames != null) {
        onceNames.keepWatched();
      }
      spend(reply.length);
      decision.reply = reply;
      if (timers != null) {
        timers.sort();
      }
    } finally {
      endAndCheck();
    }
  }

  /** A worker's handler declares its destinations only as it runs. */
  @Override
  public Object runAt(Worker worker, Worker.Task task) {
    checkRunning();
    allowedDestinations = null;
    isAtWorker = true;
    return owner.runAt(worker, task, this);
  }

  /** What the handler has returned, as JSON for whoever will read it. */
  public byte[] toReply(@Nullable Object value) {
    return isReplyCarried ? Codecs.writeReply(value) : Codecs.writeMessage(value);
  }

  /** A refusal's reply as JSON. It is logged as any reply is, so it has the same limit. */
  public byte[] replyTo(Refusal refusal) {
    byte[] reply = Codecs.writeMessage(new RefusalReply(refusal.detail()));
    checkWithinLimit(reply.length);
    return reply;
  }

  @Override
  public String key() {
    return appKey.key();
  }

  @Override
  public <T> Optional<T> get(String name, Class<T> type) {
    HandlerStack.requireSomeRoom();
    Touched<R> record = touch(name);
    ByteWriter values = decision.values;
    int start = values.size();
    if (!append(record, values)) {
      return Optional.empty();
    }
    int end = values.size();
    byte[] bytes = values.int8(0).array();
    try {
      T value = Codecs.readIfOrdinary(bytes, start, end, type, true);
      return Optional.of(
          value != null ? value : bind(name, Arrays.copyOfRange(bytes, start, end), type));
    } finally {
      // A constructor of the application's may have written a record meanwhile.
      values.truncate(values.size() == end + 1 ? start : values.size());
    }
  }

  @Override
  public <T> T bind(byte[] json, Json kind, Class<T> type) {
    HandlerStack.requireRoom();
    if (type == byte[].class) {
      return type.cast(json.clone());
    }
    return switch (kind) {
      case RECORD -> Codecs.read(json, type).value();
      case EVENT -> ValueJson.readEvent(json, type);
      case ANSWER -> ValueJson.readAnswer(json, type);
      case REPLY -> ValueJson.readReply(json, type);
    };
  }

  private <T> T bind(String name, byte[] stored, Class<T> type) {
    if (type == byte[].class) {
      return type.cast(stored);
    }
    StoredJson.Bound<T> record = StoredJson.read(stored, type);
    if (record.bindsWrites()) {
      partialReads = Objects.requireNonNullElseGet(partialReads, PartialReads::new);
      partialReads.add(name, record);
    }
    return record.value();
  }

  @Override
  public List<String> names(String prefix, @Nullable String after, int limit) {
    HandlerStack.requireRoom();
    checkRunning();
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
            wanted ->
                decision.purges
                    ? List.of()
                    : askOwner(() -> owner.storedNames(prefix, after, wanted)));
    listedNames += names.size();
    if (listedNames > HandlerLimits.LISTED_NAMES) {
      throw violated(
          new OverLimit("a run may list at most " + HandlerLimits.LISTED_NAMES + " names"));
    }
    return names;
  }

  @Override
  public void put(String name, Object value) {
    write(name, value, null);
  }

  @Override
  public void put(String name, Object value, Duration lifetime) {
    if (!lifetime.isPositive()) {
      throw new IllegalArgumentException("a record's lifetime must be above zero");
    } else if (name.equals(ReservedNames.LISTS)) {
      throw new IllegalArgumentException(
          "the record " + name + " says which lists its key is in, so it can have no lifetime");
    }
    write(name, value, lifetime);
  }

  @Override
  public void delete(String name) {
    HandlerStack.requireSomeRoom();
    replace(name, 0).write(null, 0, 0, null);
  }

  @Override
  public void emit(Effect effect) {
    emit(isToOwnApplication(effect) ? toOwnApplication(effect) : effect, "");
  }

  private static boolean isToOwnApplication(Effect effect) {
    return effect.targetKey() != null && effect.destination().equals(ReservedNames.OWN_APPLICATION);
  }

  private Effect toOwnApplication(Effect message) {
    Effect own =
        Effect.send(
            appKey.app(), requireNonNull(message.targetKey()), message.path(), message.body());
    return message.handler() == null ? own : own.then(message.handler(), message.context());
  }

  /**
   * Emits a call that an earlier release accepted, with the key that was chosen for it then. It is
   * left to an operator, unless {@code chosenKey} is empty.
   */
  public void emit(Effect effect, String chosenKey) {
    emit(effect, chosenKey, null);
  }

  @Override
  public void emitJoined(List<Effect> members, boolean waitsForAll) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    List<Effect> own = List.copyOf(members);
    JoinRules.check(own);
    requireLevel12("a join");
    int id = turn * HandlerLimits.EFFECTS_PER_HANDLER + joins++;
    // Half a join would never end, so a handler cannot catch what stops it and go on.
    unfinishedJoins++;
    for (int i = 0; i < own.size(); i++) {
      emit(own.get(i), "", new JoinPlace(id, i, own.size(), waitsForAll));
    }
    unfinishedJoins--;
  }

  private void requireLevel12(String what) {
    RuntimeException whyNot = askOwner(() -> owner.whyNotYet(what));
    if (whyNot != null) {
      throw violated(whyNot);
    }
  }

  private void emit(Effect effect, String chosenKey, @Nullable JoinPlace join) {
    HandlerStack.requireSomeRoom();
    byte[] json = sentBodyOf(effect);
    Shape shape = checkEffect(effect);
    String onceName = effect.onceName();
    if (onceName != null) {
      onceNames().take(effect, onceName, effects().nextOrigin());
    }
    effects().add(effect, json, shape, chosenKey, join);
  }

  @Override
  public boolean hasEmitted(String onceName) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    return onceNames().wasEmitted(onceName) || (onceNames().isQueued(onceName) && !isAtWorker);
  }

  private RunNames onceNames() {
    if (onceNames == null) {
      onceNames = new RunNames(this, this, owner, decision);
    }
    return onceNames;
  }

  @Override
  public String newOrigin() {
    HandlerStack.requireRoom();
    return askOwner(owner::origin).text()
        + (turn == 0 ? "." : ".of" + (turn - 1) + ".")
        + origins++;
  }

  @Override
  public void turnTo(int index) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    if (turn != Objects.checkIndex(index, Join.MOST_EFFECTS) + 1) {
      if ((spentTurns & 1L << (index + 1)) != 0) {
        throw new IllegalStateException(
            "turnTo(" + index + ") would repeat that outcome's names; turn to each only once");
      }
      if (origins + joins > 0) {
        spentTurns |= 1L << turn;
      }
      turn = index + 1;
      origins = 0;
      joins = 0;
    }
  }

  @Override
  public void actFor(String origin) {
    HandlerStack.requireRoom();
    checkRunning();
    spend(origin.length());
    effects().nextIsOf(RunOrigin.parse(origin));
  }

  private byte[] sentBodyOf(Effect effect) {
    return effect.body() instanceof byte[] own && effect.targetKey() == null ? own : bodyOf(effect);
  }

  @Override
  public byte[] bodyOf(Effect effect) {
    HandlerStack.requireSomeRoom();
    return effect.targetKey() != null && askOwner(() -> owner.isJar(effect.destination()))
        ? Codecs.writeInput(
            effect.body(), askOwner(() -> owner.inputOf(effect.destination(), effect.path())))
        : Codecs.writeMessage(effect.body());
  }

  @Override
  public void purge() {
    HandlerStack.requireSomeRoom();
    checkRunning();
    decision.purges = true;
    decision.timers.clear();
    decision.records.forEach(Touched::forgetWrite);
    if (partialReads != null) {
      partialReads.onPurged();
    }
    if (effects != null) {
      effects.takeBackStored();
    }
    List<Runnable> steps = Objects.requireNonNullElse(afterPurge, List.of());
    afterPurge = null;
    steps.forEach(Runnable::run);
  }

  @Override
  public void afterPurge(Runnable step) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    afterPurge = Objects.requireNonNullElseGet(afterPurge, ArrayList::new);
    afterPurge.add(step);
  }

  @Override
  public void cancel(String name) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    effects().cancel(name);
    decision.shares |= ReservedNames.releasesStored(name);
    decision.stores |= decision.shares;
  }

  private EmittedEffects effects() {
    if (effects == null) {
      effects = new EmittedEffects(this, appKey, decision);
    }
    return effects;
  }

  @Override
  public void check(Effect effect) {
    HandlerStack.requireSomeRoom();
    byte[] json = sentBodyOf(effect);
    Shape shape = checkEffect(effect);
    effects().check(effect, json, shape);
    decision.stores = true;
    decision.shares |= effect.handler() != null && ReservedNames.releasesStored(effect.handler());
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
        RuntimeException whyNot = owner.whyNotYet("a call with once");
        if (whyNot != null) {
          throw violated(whyNot);
        }
      }
      if (shape != null) {
        owner.admitShape(effect.destination(), shape);
      }
    } finally {
      leaveOwner();
    }
    return shape;
  }

  private void checkWithOwner(Effect effect) {
    String destination = effect.destination();
    if (!owner.hasDestination(destination)) {
      throw new IllegalArgumentException("the cluster has no destination named " + destination);
    }
    if (allowedDestinations != null && !allowedDestinations.contains(destination)) {
      throw new IllegalArgumentException(
          "the command does not declare the destination " + destination);
    }
  }

  @Override
  public void schedule(String name, Instant due, String command, Object input) {
    HandlerStack.requireSomeRoom();
    requireNonNull(input, "a timer's input");
    byte[] json =
        input instanceof byte[] own && !askOwner(() -> owner.isJar(appKey.app()))
            ? own.clone()
            : Codecs.writeInput(input, askOwner(() -> owner.inputOf(appKey.app(), command)));
    if (!askOwner(() -> owner.hasCommand(command))) {
      throw new IllegalArgumentException(appKey.app() + " has no command named " + command);
    }
    changeTimer(name, TimerChanges.millisOf(due), command, ValueJson.normalize(json));
  }

  @Override
  public void unschedule(String name) {
    HandlerStack.requireSomeRoom();
    changeTimer(name, 0, "", NO_INPUT);
  }

  private void changeTimer(String name, long dueMillis, String command, byte[] json) {
    checkRunning();
    spend(appKey.prefix().length + utf8Length("a timer's name", name) + json.length);
    if (timers == null) {
      timers = new TimerChanges<>(decision.timers, timer -> askOwner(() -> owner.findTimer(timer)));
    }
    timers.set(name, dueMillis, command, json);
  }

  @Override
  public Instant now() {
    if (now == null) {
      HandlerStack.requireSomeRoom();
      now = Instant.ofEpochMilli(askOwner(owner::wallMillis));
    }
    return now;
  }

  @Override
  public Instant roughNow() {
    return now != null ? now : Instant.ofEpochMilli(askOwner(owner::roughMillis));
  }

  /** Makes this the run of a timer's command. */
  public void handlesTimer() {
    cause = Cause.TIMER;
  }

  /** Makes this the run of an outcome handler. */
  public void handlesOutcome() {
    cause = Cause.OUTCOME;
  }

  /** Makes this the run of a message's command. */
  public void handlesMessage(boolean jarReadsReply) {
    cause = Cause.MESSAGE;
    isReplyCarried = jarReadsReply;
  }

  @Override
  public boolean isInputCarried() {
    return cause == Cause.TIMER || cause == Cause.MESSAGE;
  }

  @Override
  public <I> @Nullable I ordinaryInput(Class<I> type) {
    return Codecs.readIfOrdinary(rawInput == null ? input : rawInput, type, false);
  }

  @Override
  public Cause cause() {
    return cause;
  }

  /** Whether a refusal ends this run's work. Otherwise that is tried again, perhaps much later. */
  public boolean isRefusalFinal(String handler) {
    return switch (cause) {
      case CLIENT, MESSAGE -> true;
      case TIMER -> !ReservedNames.isOfLibrary(handler);
      case OUTCOME, EVENT -> false;
    };
  }

  /** Makes this the run of a webhook's event. */
  public void handlesEvent(String id) {
    cause = Cause.EVENT;
    eventId = id;
  }

  @Override
  public Optional<String> eventId() {
    return Optional.ofNullable(eventId);
  }

  @Override
  public byte[] rawInput() {
    if (rawInput == null) {
      rawInput = input.clone();
    }
    return rawInput;
  }

  @Override
  public byte[] toJson(Object value) {
    HandlerStack.requireSomeRoom();
    byte[] json = Codecs.writeMessage(value);
    if (partialReads != null) {
      partialReads.onJson(json, value);
    }
    return json;
  }

  private void write(String name, Object value, @Nullable Duration lifetime) {
    HandlerStack.requireSomeRoom();
    checkRunning();
    if (name.startsWith(OnceMarks.RECORDS)) {
      if (!askOwner(owner::storesMarks)) {
        return;
      }
      onceNames().onWritten(name);
    }
    ByteWriter values = decision.values;
    int length =
        partialReads == null
            ? Codecs.write(value, values)
            : partialReads.write(name, value, values);
    int start = values.size() - length;
    // The value counts only once every rule has allowed it.
    values.truncate(start);
    if (!hasLine && name.equals(ReservedNames.NEW_LINE)) {
      // A history never holds a run back.
      hasLine = true;
      allow(
          Math.min(appKey.prefix().length + name.length() + length, HandlerLimits.DECISION_BYTES));
    }
    replace(name, length).write(values, start, length, lifetime);
    values.truncate(start + length);
  }

  /** Appends a record's value as this run sees it, or returns false if it has none. */
  private boolean append(Touched<R> record, ByteWriter values) {
    if (record.isWritten() || decision.purges) {
      values.raw(values.array(), record.start(), record.length());
      return record.hasValue();
    }
    enterOwner();
    try {
      return owner.read(record.row(), values);
    } finally {
      leaveOwner();
    }
  }

  private Touched<R> replace(String name, int valueBytes) {
    Touched<R> record = touch(name);
    if (partialReads != null) {
      partialReads.checkReplacing(name);
    }
    spend(valueBytes);
    return record;
  }

  private Touched<R> touch(String name) {
    checkRunning();
    Touched<R> record = records.get(name);
    if (record != null) {
      return record;
    }
    spend(appKey.prefix().length + utf8Length("a record's name", name));
    enterOwner();
    try {
      return records.add(name, owner.find(name));
    } finally {
      leaveOwner();
    }
  }
}
