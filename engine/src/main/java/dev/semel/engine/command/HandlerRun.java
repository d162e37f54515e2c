package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Decision;
import dev.semel.app.Decision.Touched;
import dev.semel.app.Handlers;
import dev.semel.app.OverLimit;
import dev.semel.app.Worker;
import dev.semel.app.WriteSet;
import dev.semel.app.json.MalformedInput;
import dev.semel.base.ThreadAbandoned;
import dev.semel.engine.bars.Bars;
import dev.semel.engine.purge.Purge;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerTable;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.Shape;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of one handler on a primary. What it decides reaches the pending state only through a
 * {@link DecisionWriter}.
 */
final class HandlerRun extends WriteSet<RowRef> implements Worker.Caller {
  /** How a run ended. */
  sealed interface End {}

  record Returned(Decision<RowRef> decision) implements End {}

  record Refused(Refusal refusal, byte[] reply) implements End {}

  record Threw(Throwable cause) implements End {}

  /** The run counts for nothing, and must be repeated when this row has been fetched. */
  record NeedsRow(RowRef ref) implements End {}

  /** What a primary's runs read from and decide into. */
  record Factory(
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      Turn turn,
      Bars bars,
      GroupApplications apps,
      Function<Worker, WorkerRuns> workers,
      Purges purges,
      TimerWriter timers,
      Twins twins) {
    WorkerRuns runsAt(Worker worker) {
      return workers.apply(worker);
    }

    @Nullable Purge purgeOf(AppKey appKey) {
      return purges.of(appKey);
    }

    boolean isOrphan(EffectRow row) {
      return purges.orphans(row);
    }

    RowRef whenSwept(Purge purge) {
      return purges.whenSwept(purge);
    }

    @Nullable String whyNoPurge() {
      return purges.whyNot();
    }

    Purge addPurge(AppKey appKey, Decision<RowRef> decision, @Nullable RowRef answerRow) {
      return purges.add(appKey, decision, answerRow);
    }

    boolean hasCommand(String app, String name) {
      return Objects.requireNonNull(apps.get(app)).command(name) != null;
    }

    @Nullable Class<?> inputOf(String app, String command) {
      Handlers handlers = apps.get(app);
      return handlers == null ? null : handlers.inputOf(command);
    }

    boolean isJar(String app) {
      return apps.isJar(app);
    }

    RowRef coverWholeKey(Pins pins, AppKey appKey, LongConsumer onDone) {
      return pins.coverWholeKey(appKey, clock, onDone);
    }

    @Nullable Pins pinsOf(AppKey appKey, Decision<RowRef> decision, @Nullable EffectRow parent) {
      return Pins.find(
          log,
          clock,
          pending,
          outbox.watermark(),
          timers.reachedMillis(),
          appKey,
          decision,
          parent);
    }

    ActionKeys keysOf(
        AppKey appKey,
        Lineage chain,
        @Nullable LiveChain live,
        boolean followsOutcome,
        Decision<RowRef> decision) {
      TimerRoots roots =
          decision.timers().isEmpty() ? TimerRoots.BY_COMMAND : TimerRoots.of(log, clock);
      return new ActionKeys(pending, outbox, roots, appKey, chain, live, followsOutcome, decision);
    }

    boolean canLogOnceNames() {
      return log.featureLevel() >= FeatureLevel.FEWER_CHOICES;
    }

    OnceNames onceNames(RunRows rows, AppKey appKey, @Nullable EffectRow parent) {
      return new OnceNames(
          pending,
          rows,
          appKey,
          !outbox.doubts().all().isEmpty(),
          parent == null ? null : HeldNames.freedBy(parent));
    }

    Lineage chainOf(EffectRow effect) {
      return ActionKeys.chainOf(log.secret(), effect);
    }

    /** A null {@code allowedDestinations} allows all. */
    HandlerRun begin(
        AppKey appKey,
        byte[] input,
        @Nullable List<String> allowedDestinations,
        Restarts restarts) {
      return new HandlerRun(this, timers, appKey, input, allowedDestinations, restarts);
    }
  }

  private final Factory primary;
  private final TimerWriter timers;
  private final Restarts restarts;
  private final RunRows rows;

  /** The effect whose outcome the run handles, or null if the run begins a chain. */
  private @Nullable EffectRow parent;

  private @Nullable LiveChain live;

  /** Those of the message whose command began the chain, or 0. */
  private int hops;

  private boolean beganByTimer;

  /** See {@link EffectField#TRACE}; or empty. */
  private String trace = "";

  /** See {@link EffectField#RESTART_MILLIS}; or 0. */
  private long restartMillis;

  /** They need rows too, so an outcome handler's are made before its run ends. */
  private @Nullable ActionKeys keys;

  private @Nullable FollowOns followOns;
  private @Nullable OnceNames onceNames;

  /** The key's last purge, while that has a row. */
  private @Nullable Purge purge;

  /** The row that will hold a client's answer. */
  private @Nullable RowRef answerRow;

  private @Nullable Pins pins;
  private boolean lackedTime;

  /** Whether the run has ended after it was left behind. */
  private volatile boolean hasWoken;

  private HandlerRun(
      Factory primary,
      TimerWriter timers,
      AppKey appKey,
      byte[] input,
      @Nullable List<String> allowedDestinations,
      Restarts restarts) {
    super(appKey, input, allowedDestinations);
    this.restarts = restarts;
    this.primary = primary;
    purge = primary.purgeOf(appKey);
    this.timers = timers;
    rows = new RunRows(primary.pending, restarts);
  }

  /**
   * Runs a handler, unless it is barred. If it sticks, this never returns, and the loop's new
   * thread calls {@code ifStuck}.
   *
   * @param kind such as "query"
   */
  End run(
      String kind,
      String name,
      Function<Transaction, Object> handler,
      Consumer<Throwable> ifStuck) {
    if (purge != null && !purge.isSwept() && !kind.equals("query")) {
      return new NeedsRow(primary.whenSwept(purge));
    }
    Supplier<String> which = () -> kind + " " + name + " of " + appKey.app();
    String whyNot = primary.bars.mayRefuse() ? primary.bars.whyNot(which.get(), key()) : null;
    if (whyNot != null) {
      return new Threw(new Hung(which.get(), whyNot));
    }
    End end =
        primary.turn.call(
            () -> attempt(handler),
            () -> {
              primary.bars.onLeftBehind(which.get(), key(), () -> hasWoken);
              ifStuck.accept(new Hung(which.get(), "could not be stopped, and is barred"));
            });
    rows.rethrowStoreFailure();
    if (isStopped()) {
      primary.bars.onStopped(which.get(), key());
      return new Threw(new Hung(which.get(), "ran for too long and was stopped"));
    }
    End checked = withRowsChecked(end);
    if (onceNames != null && mayFailAgain(checked)) {
      onceNames.keepTaken();
    }
    return checked;
  }

  /** A refusal is final, except in an outcome handler or of a webhook's event. */
  private boolean mayFailAgain(End end) {
    return end instanceof Threw(Throwable cause)
        ? !(cause instanceof NotReady)
        : end instanceof Refused && (parent != null || eventId().isPresent());
  }

  private End withRowsChecked(End end) {
    if (end instanceof Returned(Decision<RowRef> decision)) {
      String whyNot = decision.purges() ? primary.whyNoPurge() : null;
      if (whyNot != null) {
        return new Threw(new NotReady(whyNot));
      }
      pins = primary.pinsOf(appKey, decision, parent);
      lackedTime |= pins != null && pins.addsAny() && timers.reachedMillis() == AgreedTime.UNKNOWN;
    } else if (end instanceof Threw(Parked parked)) {
      return new NeedsRow(parked.signal);
    }
    if (lackedTime) {
      return restarts.takeWaitForClocks()
          ? new NeedsRow(timers.whenClocksAreRead())
          : new Threw(new NotReady("the clocks of this group's nodes disagree"));
    } else if (rows.areTooLarge()) {
      return new Threw(
          new OverLimit(
              "with this node's heap, the records that a handler reads, replaces or deletes may"
                  + " come to at most "
                  + primary.pending.mostRunBytes()
                  + " bytes"));
    }
    if (parent != null
        && end instanceof Returned(Decision<RowRef> decision)
        && decision.needsKeys()) {
      Lineage chain = primary.chainOf(parent);
      keys = primary.keysOf(appKey, chain, live, true, decision);
    }
    RowRef missing = missingRow();
    if (missing != null) {
      return restarts.tryAnother(missing, rowsWith(List.of()))
          ? new NeedsRow(missing)
          : new Threw(
              new NotReady("the handler names other records on disk each time that it runs"));
    } else if (pins != null && pins.outlast(restarts.wholeKeyBucket()) && followsUnknownNames()) {
      return new NeedsRow(primary.coverWholeKey(pins, appKey, restarts::onWholeKeyPinned));
    }
    return end;
  }

  @Override
  public Object runAt(Worker worker, Worker.Task task) {
    allowEveryDestination();
    // A worker is told the time whether or not its handler will ask.
    if (timers.presentMillis() == AgreedTime.UNKNOWN && restarts.takeWaitForClocks()) {
      throw new Parked(timers.whenClocksAreRead());
    }
    List<String> kept = parent == null ? List.of() : KeptNames.of(parent).recordNames();
    return primary.runsAt(worker).run(task, this, restarts.visit(), kept);
  }

  /** Only if the run has emitted a name. */
  OnceNames onceNames() {
    return Objects.requireNonNull(onceNames);
  }

  @Nullable FollowOns followOns() {
    return followOns;
  }

  /** Has the rows loaded that a run with a twin needs. Call it before {@link #run}. */
  void mayHaveTwin(@Nullable FollowOns ofTwin) {
    followOns = ofTwin;
  }

  /** Makes this the run of an effect's outcome handler. Call it before {@link #run}. */
  void follows(EffectRow effect, @Nullable LiveChain chain) {
    handlesOutcome();
    parent = effect;
    trace = effect.fields().text(EffectField.TRACE);
    live = chain;
    hops = (int) effect.fields().number(EffectField.HOPS);
    beganByTimer = effect.fields().number(EffectField.TIMED) != 0;
    restartMillis = timers.restart().earliestMillis(effect);
  }

  void continuesTrace(String traceparent) {
    trace = traceparent;
  }

  /** Makes this the run of a message's command. */
  void receives(int messageHops, int restartLead) {
    restartMillis = timers.restart().millisOfLead(restartLead);
    hops = messageHops;
  }

  /** Makes this the run of a timer's command. */
  void fires(long timersRestartMillis) {
    restartMillis = timersRestartMillis;
    beganByTimer = true;
    handlesTimer();
  }

  /** Adds to an effect's fields what began its chain, unless that was a client. */
  Fields<EffectField> withOrigin(Fields<EffectField> own) {
    Fields<EffectField> fields =
        restartMillis == 0 ? own : own.with(EffectField.RESTART_MILLIS, restartMillis);
    fields = trace.isEmpty() ? fields : fields.with(EffectField.TRACE, trace);
    if (purge != null) {
      fields = fields.with(EffectField.AFTER_PURGE, purge.id());
    }
    if (beganByTimer) {
      return fields.with(EffectField.TIMED, 1);
    }
    return hops == 0 ? fields : fields.with(EffectField.HOPS, hops);
  }

  /** The keys of the effects that an outcome handler has emitted, or null if there are none. */
  @Nullable ActionKeys keys() {
    return keys;
  }

  /** The records that this run and its ancestors have used. */
  KeptNames keptNames() {
    List<byte[]> rowKeys = new ArrayList<>(records().size());
    for (Touched<RowRef> record : records()) {
      rowKeys.add(record.row().key);
    }
    return (parent == null ? KeptNames.NONE : KeptNames.of(parent)).with(appKey, rowKeys);
  }

  @Nullable Pins pins() {
    return pins;
  }

  boolean followsUnknownNames() {
    return parent != null && KeptNames.areUnknown(parent);
  }

  boolean beginsChain() {
    return parent == null;
  }

  void answersIn(RowRef row) {
    answerRow = row;
  }

  /** Adds its purge to the open entry, which must not have its effects yet. */
  void writePurge(Decision<RowRef> decision) {
    purge = primary.addPurge(appKey, decision, answerRow);
  }

  /** Adds its timers to the open entry. The keys must have been committed. */
  void writeTimers(
      Decision<RowRef> decision, @Nullable ActionKeys drawn, @Nullable FollowOns followOns) {
    for (int i = 0; i < decision.timers().size(); i++) {
      Decision.TimerChange<RowRef> change = decision.timers().get(i);
      if (change.schedules()) {
        long twinMillis = followOns == null ? 0 : followOns.earliestMillis();
        timers.schedule(
            change,
            Objects.requireNonNull(drawn)
                .drawForTimer(i, followOns != null && followOns.mayNamesDiffer()),
            keptNames(),
            twinMillis,
            restartMillis,
            drawn.mayTimersDiffer());
      } else {
        timers.unschedule(change);
      }
    }
  }

  /** The rows that this run has touched, after some others. */
  List<RowRef> rowsWith(List<RowRef> others) {
    List<RowRef> all = new ArrayList<>(others);
    records().forEach(record -> all.add(record.row()));
    addOtherRowsTo(all);
    return all;
  }

  private void addOtherRowsTo(List<RowRef> all) {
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
  }

  /** A row that the run used and that must be fetched first; or null. */
  private @Nullable RowRef missingRow() {
    List<RowRef> doubtful = new ArrayList<>(0);
    for (Touched<RowRef> record : records()) {
      if (!record.row().isLoaded()) {
        doubtful.add(record.row());
      }
    }
    addOtherRowsTo(doubtful);
    return doubtful.isEmpty() ? null : rows.firstMissing(doubtful);
  }

  private End attempt(Function<Transaction, Object> handler) {
    End end = endOf(handler);
    if (isLeftBehind()) {
      hasWoken = true;
      ThreadAbandoned.raise();
    }
    return end;
  }

  /** It touches only this run, so it may go on after the run has been left behind. */
  private End endOf(Function<Transaction, Object> handler) {
    try {
      try {
        return new Returned(decide(handler));
      } catch (Refusal refusal) {
        return new Refused(refusal, replyTo(refusal));
      }
    } catch (Throwable cause) { // Whatever an application does, it fails only this request.
      return new Threw(cause);
    }
  }

  @Override
  protected boolean hasDestination(String name) {
    return primary.outbox.queue(name) != null;
  }

  @Override
  protected void admitOnce() {
    if (!primary.canLogOnceNames()) {
      throw violated(new NotReady("a call with once needs every node of its group to be upgraded"));
    }
  }

  @Override
  protected boolean isTaken(String onceName) {
    if (onceNames == null) {
      onceNames = primary.onceNames(rows, appKey, parent);
    }
    return onceNames.isTaken(onceName);
  }

  @Override
  protected void admitShape(String destination, Shape shape) {
    DestinationQueue queue = Objects.requireNonNull(primary.outbox.queue(destination));
    String whyNot = queue.declared().allowed().whyNot(destination, shape, /* asSent= */ false);
    if (whyNot != null) {
      throw new MalformedInput(whyNot);
    }
  }

  @Override
  protected byte @Nullable [] read(RowRef ref) {
    if (rows.areTooLarge()) {
      throw new RunRows.Abandoned();
    } else if (purge != null && purge.hides(ref.key)) {
      return null;
    }
    return rows.read(ref);
  }

  @Override
  protected boolean hasCommand(String name) {
    return primary.hasCommand(appKey.app(), name);
  }

  @Override
  protected @Nullable Class<?> inputOf(String app, String command) {
    return primary.inputOf(app, command);
  }

  @Override
  protected boolean isJar(String app) {
    return primary.isJar(app);
  }

  @Override
  protected long roughMillis() {
    return timers.roughMillis();
  }

  @Override
  protected long wallMillis() {
    long millis = timers.presentMillis();
    if (millis == AgreedTime.UNKNOWN) {
      lackedTime = true;
      throw new RunRows.Abandoned();
    }
    return millis;
  }

  @Override
  protected RowRef findTimer(String name) {
    return rows.findOther(TimerTable.rowKey(appKey, name));
  }

  @Override
  protected RowRef find(String name) {
    return rows.find(appKey.record(name));
  }

  @Override
  protected List<String> storedNames(String prefix, @Nullable String after, int limit) {
    if (purge != null && !purge.isSwept()) {
      return purge.keptRecords(prefix, after).stream()
          .filter(key -> rows.read(rows.findOther(key)) != null)
          .map(AppKey::nameOf)
          .toList();
    }
    return rows.names(appKey, prefix, after, limit);
  }
}
