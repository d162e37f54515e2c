package dev.semel.engine.command;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.app.ChainNames;
import dev.semel.app.Decision;
import dev.semel.app.Decision.Touched;
import dev.semel.app.Handlers;
import dev.semel.app.Inherited;
import dev.semel.app.RunOrigin;
import dev.semel.app.RunOwner;
import dev.semel.app.Worker;
import dev.semel.app.WriteSet;
import dev.semel.app.json.MalformedInput;
import dev.semel.base.ByteWriter;
import dev.semel.base.ThreadAbandoned;
import dev.semel.engine.purge.Purge;
import dev.semel.engine.timer.TimerTable;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.effect.ChosenByTiming;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.effect.Shape;
import dev.semel.format.timer.StoredTimer;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.SharedEffects;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The context of a primary's present run: what has caused it, what it has found, and what it has
 * decided. The {@link Runner} uses it for one run after another. A handler never sees it, and
 * reaches it only through a {@link WriteSet} of that one run.
 */
final class HandlerRun implements RunOwner<RowRef> {
  record Refused(Refusal refusal, byte[] reply) {}

  /** What has caused a run. */
  interface Namer {
    /** Tells the run from all others, and has its twin noted. */
    UUID nameOf(HandlerRun run);
  }

  record EmittedCall(DestinationQueue queue, long sequence, EffectRow row) {
    EffectId id() {
      return queue.effectId(sequence);
    }
  }

  private final DecisionLog log;
  private final PendingState pending;
  private final Outbox outbox;
  private final GroupApplications apps;
  private final TimerWriter timers;
  private final Function<Worker, WorkerRuns> workers;
  private final LineNames lines;
  private final RunRows rows;
  private final Decision<RowRef> decision = new Decision<>();
  private final Fields.Builder<EffectField> ownFields = new Fields.Builder<>();
  private final List<EmittedCall> calls = new ArrayList<>();

  /** Whether the run has ended after it was left behind. No other follows such a run. */
  private volatile boolean hasWoken;

  // Each field below is of one run, so begin sets it or clear resets it.

  private @Nullable WriteSet<RowRef> transaction;
  private @Nullable AppKey appKey;

  /** The effect whose outcome the run handles, or null if the run begins a chain. */
  private @Nullable EffectRow parent;

  private @Nullable LiveChain live;

  private Inherited inherited = Inherited.NOTHING;

  /** See {@link EffectField#RESTART_MILLIS}; or 0. */
  private long restartMillis;

  /** Whether timing has chosen the chain of what caused it. */
  private boolean followsTiming;

  /** Whether it has a twin only because it ends a wait that has. */
  private boolean hasOnlyWaitsTwin;

  private @Nullable Namer namer;
  private @Nullable ActionKeys keys;
  private @Nullable FollowOns followOns;
  private @Nullable OnceNames onceNames;

  /** The key's last purge, while that has a row. */
  private @Nullable Purge purge;

  /** The row that will hold a client's answer. */
  private @Nullable RowRef answerRow;

  private @Nullable Pins pins;
  private @Nullable ListChange listChange;
  private boolean lackedTime;
  private long commandId;
  private long firstJoinId;

  HandlerRun(
      DecisionLog log,
      PendingState pending,
      Outbox outbox,
      GroupApplications apps,
      TimerWriter timers,
      Function<Worker, WorkerRuns> workers,
      LineNames lines) {
    this.lines = lines;
    this.log = log;
    this.pending = pending;
    this.outbox = outbox;
    this.apps = apps;
    this.timers = timers;
    this.workers = workers;
    rows = new RunRows(pending);
  }

  void begin(
      AppKey key,
      byte[] input,
      @Nullable List<String> allowedDestinations,
      Restarts restarts,
      @Nullable Purge lastPurge) {
    transaction = new WriteSet<>(this, decision, key, input, allowedDestinations);
    appKey = key;
    purge = lastPurge;
    rows.begin(restarts);
  }

  /** Forgets a run that has ended. */
  void clear() {
    decision.clear();
    calls.clear();
    transaction = null;
    parent = null;
    live = null;
    inherited = Inherited.NOTHING;
    restartMillis = 0;
    followsTiming = false;
    hasOnlyWaitsTwin = false;
    namer = null;
    keys = null;
    followOns = null;
    onceNames = null;
    answerRow = null;
    pins = null;
    listChange = null;
    lackedTime = false;
    commandId = 0;
    firstJoinId = 0;
  }

  /** Has the rows loaded that a run with a twin needs. */
  void mayHaveTwin(@Nullable FollowOns ofTwin) {
    if (ofTwin != null) {
      followOns = ofTwin;
      hasOnlyWaitsTwin = false;
    }
  }

  /** Takes the doubts of the waits that an earlier start of this run has ended. */
  void inheritTwinsOfWaits(Twins twins) {
    int ofWaits = restarts().twinsOfWaits();
    if (ofWaits == 0) {
      return;
    }
    hasOnlyWaitsTwin = followOns == null && restartMillis == 0;
    if (followOns == null && (ofWaits & TimerTable.AFTER_RESTORE) != 0) {
      followOns = twins.ofWait();
    }
    if (restartMillis == 0 && (ofWaits & TimerTable.AFTER_RESTART) != 0) {
      restartMillis = Math.max(1, timers.restart().wallMillis());
    }
  }

  void followsTiming(boolean isChosen) {
    followsTiming = isChosen;
  }

  /** With no twin there is nothing that its keys could differ from. */
  private boolean isChosenByTiming() {
    return (followOns != null || restartMillis != 0)
        && hasLevel13()
        && (followsTiming || Timing.mayHaveChosen(decision));
  }

  /**
   * What a timer that it schedules stores of that. A doubt that it has from a wait goes to no later
   * wait, or a signal that is awaited again and again would keep it for good.
   */
  Fields<StoredTimer.Field> timingOf(String timer) {
    Fields<StoredTimer.Field> none = Fields.none();
    if (isChosenByTiming()) {
      boolean isDoubtedWait = ReservedNames.isWait(timer) && !hasOnlyWaitsTwin;
      return none.with(StoredTimer.Field.BY_TIMING, 1)
          .with(StoredTimer.Field.DOUBTED_WAIT, isDoubtedWait ? 1 : 0);
    }
    return restartMillis != 0 && hasLevel13() && requireNonNull(keys).mayTimersDiffer()
        ? none.with(StoredTimer.Field.BY_TIMING, 1)
        : none;
  }

  void isNamedBy(Namer cause) {
    namer = cause;
  }

  /** Makes this the run of an effect's outcome handler. */
  void follows(EffectRow effect, @Nullable LiveChain chain) {
    transaction().handlesOutcome();
    parent = effect;
    live = chain;
    inherited = Inherited.of(effect);
    restartMillis = timers.restart().earliestMillis(effect);
    followsTiming = ChosenByTiming.in(effect.fields()) != ChosenByTiming.NOTHING;
  }

  void continuesTrace(String traceparent) {
    inherited = inherited.withTrace(traceparent);
  }

  /** Makes this the run of a message's command. */
  void receives(int messageHops, int restartLead, boolean jarReadsReply) {
    transaction().handlesMessage(jarReadsReply);
    restartMillis = timers.restart().millisOfLead(restartLead);
    inherited = inherited.withHops(messageHops);
  }

  /** Makes this the run of a timer's command. */
  void fires(long timersRestartMillis) {
    transaction().handlesTimer();
    restartMillis = timersRestartMillis;
    inherited = inherited.withFlag(Inherited.BY_TIMER);
  }

  void answersIn(RowRef row) {
    answerRow = row;
  }

  /**
   * Calls the handler. It touches only this run, so it may go on after the run has been left
   * behind, and then ends its thread.
   *
   * @return null if the handler has returned; or else a {@link Refused}, or what it has thrown
   */
  @Nullable Object call(Function<Transaction, Object> handler) {
    WriteSet<RowRef> own = transaction();
    Object end = null;
    try {
      try {
        own.decide(handler);
      } catch (Refusal refusal) {
        end = new Refused(refusal, own.replyTo(refusal));
      }
    } catch (Throwable cause) { // Whatever an application does, it fails only this request.
      end = cause;
    }
    if (own.isLeftBehind()) {
      hasWoken = true;
      ThreadAbandoned.raise();
    }
    return end;
  }

  boolean hasWoken() {
    return hasWoken;
  }

  WriteSet<RowRef> transaction() {
    return requireNonNull(transaction);
  }

  AppKey appKey() {
    return requireNonNull(appKey);
  }

  long secret() {
    return log.secret();
  }

  String key() {
    return appKey().key();
  }

  Decision<RowRef> decision() {
    return decision;
  }

  Restarts restarts() {
    return rows.restarts();
  }

  @Nullable EffectRow parent() {
    return parent;
  }

  @Nullable LiveChain live() {
    return live;
  }

  boolean followsUnknownNames() {
    return parent != null && ChainNames.areUnknown(parent);
  }

  long restartMillis() {
    return restartMillis;
  }

  @Nullable FollowOns followOns() {
    return followOns;
  }

  @Nullable RowRef answerRow() {
    return answerRow;
  }

  @Nullable Purge purge() {
    return purge;
  }

  void onPurged(Purge own) {
    purge = own;
  }

  boolean lackedTime() {
    return lackedTime;
  }

  @Nullable Pins pins() {
    return pins;
  }

  void pinWith(@Nullable Pins found) {
    pins = found;
  }

  /** Call it once the decision is whole, and before the run's rows are checked. */
  void findListChange() {
    try {
      listChange = ListChange.find(appKey(), decision, rows);
    } catch (RunRows.Abandoned lacksNote) {
      rows.rethrowStoreFailure();
    }
  }

  @Nullable ListChange listChange() {
    return listChange;
  }

  /** Null unless its decision needs keys. */
  @Nullable ActionKeys keys() {
    return keys;
  }

  void drawWith(ActionKeys found) {
    keys = found;
  }

  /** Only if the run has emitted a name. */
  OnceNames onceNames() {
    return requireNonNull(onceNames);
  }

  /** See {@link OnceNames#keepMet}. */
  void keepMetNames() {
    if (onceNames != null) {
      onceNames.keepMet(hasLevel13());
    }
  }

  /** The ID under which its decision has been written, or 0. */
  long commandId() {
    return commandId;
  }

  void writeUnder(long id) {
    commandId = id;
  }

  /** The calls that its decision has emitted, which the writer adds. */
  List<EmittedCall> calls() {
    return calls;
  }

  /**
   * The fields of its next effect, whose keys must have been committed.
   *
   * @param kept what an effect with a handler keeps. A stored one keeps its whole key. If its
   *     handler says so, it has these names only to have them read ahead.
   */
  Fields<EffectField> fieldsOf(int index, KeptNames kept) {
    requireNonNull(keys).addLineage(index, ownFields);
    RunOrigin stored = decision.effects().get(index).origin();
    byte[] names = kept.encode();
    Intent intent = decision.effects().get(index).intent();
    boolean hasNames =
        stored == null ? intent.hasHandler() : ReservedNames.releasesStored(intent.handler());
    if (hasNames && names.length > 0) {
      ownFields.add(EffectField.KEPT, names.length).raw(names, 0, names.length);
    }
    JoinPlace join = decision.effects().get(index).join();
    if (join != null) {
      join.withId(firstJoinId() + join.id()).addTo(ownFields);
    }
    if (stored != null) {
      Fields<EffectField> own =
          withOrigin(ownFields.build(), stored.inherited(), restartMillisOf(stored));
      if (!hasLevel13()) {
        return own;
      }
      own = Timing.ofStored(decision.effects().get(index), stored).addTo(own);
      return Twins.twinMillisOf(stored, outbox.doubts()) == 0 ? afterRestores(own) : own;
    }
    Fields<EffectField> fields = withOrigin(ownFields.build(), inherited, restartMillis);
    if (isChosenByTiming()) {
      fields = ChosenByTiming.CHAIN.addTo(fields);
    }
    if (parent != null && followOns == null && outbox.doubts().isNew(parent)) {
      fields = afterRestores(fields);
    }
    return kept.isWholeKey() && !followsUnknownNames()
        ? fields.with(EffectField.MANY_NAMES, 1)
        : fields;
  }

  /** It may have the ID of a command from before a restore, whose doubts are not its own. */
  private Fields<EffectField> afterRestores(Fields<EffectField> fields) {
    int restores = outbox.doubts().all().size();
    return restores == 0 ? fields : fields.with(EffectField.AFTER_RESTORES, restores);
  }

  /** It is the same in every history, since the name of a join's runs is made from it. */
  private long firstJoinId() {
    if (parent != null && firstJoinId == 0) {
      firstJoinId = requireNonNull(namer).nameOf(this).getMostSignificantBits() >>> 2;
    }
    return firstJoinId;
  }

  /** The history that a later restart has lost had the stored effect too, and may have sent it. */
  private long restartMillisOf(RunOrigin stored) {
    return RunOrigin.earlier(
        RunOrigin.earlier(restartMillis, stored.restartMillis()),
        timers.restart().earliestMillisAfter(stored.restartOp()));
  }

  /** Adds to an effect's fields what began its chain, unless that was a client. */
  private Fields<EffectField> withOrigin(Fields<EffectField> own, Inherited from, long lostMillis) {
    Fields<EffectField> fields =
        lostMillis == 0 ? own : own.with(EffectField.RESTART_MILLIS, lostMillis);
    if (purge != null) {
      fields = fields.with(EffectField.AFTER_PURGE, purge.id());
    }
    if (parent != null && SharedEffects.include(parent) && hasLevel13()) {
      fields = fields.with(EffectField.SHARED, 1);
    }
    return from.addTo(fields);
  }

  private boolean hasLevel13() {
    return log.featureLevel() >= FeatureLevel.STORED_EFFECTS;
  }

  /** The records that this run and its ancestors have used. */
  KeptNames keptNames() {
    List<Touched<RowRef>> records = decision.records();
    List<byte[]> rowKeys = new ArrayList<>(records.size());
    for (int i = 0; i < records.size(); i++) {
      if (!LineNames.include(records.get(i))) {
        rowKeys.add(records.get(i).row().key);
      }
    }
    return ChainNames.add(
        parent == null ? KeptNames.NONE : ChainNames.usedBefore(parent), appKey(), rowKeys);
  }

  void rethrowStoreFailure() {
    rows.rethrowStoreFailure();
  }

  boolean areRowsTooLarge() {
    return rows.areTooLarge();
  }

  /** A new list of the rows that this run has touched. */
  List<RowRef> rows() {
    List<RowRef> all = new ArrayList<>();
    decision.records().forEach(record -> all.add(record.row()));
    rows.addOthersTo(all);
    if (followOns != null) {
      followOns.addRowsTo(all);
    }
    if (keys != null) {
      keys.addRowsTo(all);
    }
    if (pins != null) {
      pins.addRowsTo(all);
    }
    return all;
  }

  /** A row that the run used and that must be fetched first; or null. */
  @Nullable RowRef missingRow() {
    boolean mayLackAny =
        rows.mayLackAny() || followOns != null || pins != null || (keys != null && keys.hasRows());
    return mayLackAny ? rows.firstMissing(rows()) : null;
  }

  @Override
  public Object runAt(Worker worker, Worker.Task task, Transaction own) {
    // A worker is told the time whether or not its handler will ask.
    if (timers.presentMillis() == AgreedTime.UNKNOWN && restarts().takeWaitForClocks()) {
      throw new Parked(timers.whenClocksAreRead());
    }
    List<String> kept = parent == null ? List.of() : KeptNames.of(parent).recordNames();
    return workers.apply(worker).run(task, own, restarts().visit(), kept);
  }

  @Override
  public RunOrigin origin() {
    String name = "~" + requireNonNull(namer).nameOf(this);
    return new RunOrigin(
        followOns == null ? 0 : followOns.earliestMillis(),
        restartMillis,
        outbox.doubts().all().size(),
        timers.restart().op(),
        hasLevel13() ? inherited : Inherited.NOTHING,
        name);
  }

  @Override
  public boolean hasDestination(String name) {
    return outbox.queue(name) != null;
  }

  @Override
  public @Nullable RuntimeException whyNotYet(String feature) {
    return log.featureLevel() >= FeatureLevel.FEWER_CHOICES
        ? null
        : new NotReady(feature + " needs every node of its group to be upgraded");
  }

  @Override
  public boolean storesMarks() {
    return hasLevel13();
  }

  @Override
  public boolean isTaken(String onceName) {
    if (onceNames == null) {
      onceNames =
          new OnceNames(
              pending,
              rows,
              appKey(),
              !outbox.doubts().all().isEmpty(),
              parent == null ? null : HeldNames.freedBy(parent));
    }
    return onceNames.isTaken(onceName);
  }

  @Override
  public void onFoundQueued(String onceName) {
    onceNames().onFoundQueued(onceName);
  }

  @Override
  public void admitShape(String destination, Shape shape) {
    DestinationQueue queue = requireNonNull(outbox.queue(destination));
    String whyNot = queue.declared().allowed().whyNot(destination, shape, /* asSent= */ false);
    if (whyNot != null) {
      throw new MalformedInput(whyNot);
    }
  }

  @Override
  public boolean read(RowRef ref, ByteWriter out) {
    if (rows.areTooLarge()) {
      throw new RunRows.Abandoned();
    } else if (purge != null && purge.hides(ref.key)) {
      return false;
    }
    return rows.read(ref, out);
  }

  @Override
  public boolean hasCommand(String name) {
    return requireNonNull(apps.get(appKey().app())).command(name) != null;
  }

  @Override
  public @Nullable Class<?> inputOf(String app, String command) {
    Handlers handlers = apps.get(app);
    return handlers == null ? null : handlers.inputOf(command);
  }

  @Override
  public boolean isJar(String app) {
    return apps.isJar(app);
  }

  @Override
  public long roughMillis() {
    return timers.roughMillis();
  }

  @Override
  public long wallMillis() {
    long millis = timers.presentMillis();
    if (millis == AgreedTime.UNKNOWN) {
      lackedTime = true;
      throw new RunRows.Abandoned();
    }
    return millis;
  }

  @Override
  public RowRef findTimer(String name) {
    return rows.findOther(TimerTable.rowKey(appKey(), name));
  }

  @Override
  public RowRef find(String name) {
    return name.equals(ReservedNames.NEW_LINE)
        ? lines.next(appKey())
        : rows.find(appKey().record(name));
  }

  @Override
  public List<String> storedNames(String prefix, @Nullable String after, int limit) {
    if (purge != null && !purge.isSwept()) {
      return purge.keptRecords(prefix, after).stream()
          .filter(key -> rows.read(rows.findOther(key)) != null)
          .map(AppKey::nameOf)
          .toList();
    }
    return rows.names(appKey(), prefix, after, limit);
  }
}
