package dev.semel.engine.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.engine.log.DestinationFold;
import dev.semel.engine.log.DestinationRecord;
import dev.semel.engine.log.Tally;
import dev.semel.engine.port.Answer;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.report.DestinationReport;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import dev.semel.engine.view.Tip;
import dev.semel.engine.view.ViewContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A primary's open effects, in a lane for each destination. */
public final class Outbox {
  /** Recovered outcomes go in slices, so that the loop's other work is not held up. */
  private static final int RECOVERED_PER_SLICE = 2048;

  private final ViewContext view;
  private final DecisionLog log;
  private final GroupClock clock;
  private final Multiset origins = new Multiset();

  /** In order of number. */
  private final List<Lane> lanes = new ArrayList<>();

  private final Int2ObjectMap<Lane> lanesByNumber = new Int2ObjectOpenHashMap<>();
  private final Map<String, Lane> lanesByName = new HashMap<>();

  private final Horizon horizon;
  private boolean opened;
  private boolean recoveredSinceTick;
  private @Nullable OutcomeTaker outcomes;

  public Outbox(ViewContext view, DecisionLog log, GroupClock clock, Tip tip) {
    this.view = view;
    this.log = log;
    this.clock = clock;

    this.horizon = new Horizon(view, log, clock, tip, this::horizonLimitSeconds);
  }

  /** Makes the lanes, and starts to fence. */
  public void start(Collection<NodeShare> declared, Tally tally, OutcomeTaker taker) {
    List<DestinationFold> logged = tally.destinations();
    outcomes = taker;
    OutboxContext context =
        new OutboxContext(
            view,
            log,
            clock,
            tally.restoredOrigin(),
            origins,
            () -> opened && view.term().inContact(),
            this::onOutcome);
    int lastNumber = logged.size();
    for (NodeShare share : declared) {
      Destination destination = share.destination();
      int number = Reconciliation.numberOf(destination, logged);
      DestinationFold inherited =
          number == 0
              ? new DestinationFold(DestinationRecord.of(destination))
              : logged.get(number - 1);
      Lane lane = new Lane(context, share, number == 0 ? ++lastNumber : number, inherited, false);
      DestinationRecord record =
          inherited
              .record()
              .withKeyLifetime(Reconciliation.keyLifetimeMillis(destination, inherited));
      if (number == 0 || !record.equals(inherited.record())) {
        lane.standing().update(record);
      }
      lanesByNumber.put(lane.number(), lane);
      lanesByName.put(lane.name(), lane);
    }
    for (int number = 1; number <= logged.size(); number++) {
      DestinationFold inherited = logged.get(number - 1);
      if (needsLane(inherited) && !lanesByNumber.containsKey(number)) {
        NodeShare standIn = new NodeShare(Reconciliation.standIn(inherited.record()));
        lanesByNumber.put(number, new Lane(context, standIn, number, inherited, true));
      }
    }
    lanes.addAll(lanesByNumber.values());
    lanes.sort(Comparator.comparingInt(Lane::number));
    tick();
  }

  /** A receiver can still take an effect that an operator gave up, until its lease has run out. */
  private static boolean needsLane(DestinationFold undeclared) {
    DestinationRecord record = undeclared.record();
    return undeclared.sequences().open() > 0
        || (record.forgivenThrough() > 0 && record.leaseMillis() > 0);
  }

  /** The lane for new effects to a destination, or null if this node does not declare it. */
  public @Nullable Lane lane(String destination) {
    return lanesByName.get(destination);
  }

  List<Lane> lanes() {
    return lanes;
  }

  /** A destination has a second lane if its kind was changed while effects were open. */
  List<Lane> lanesNamed(String destination) {
    return lanes.stream().filter(lane -> lane.name().equals(destination)).toList();
  }

  Lane laneOf(OpenEffect effect) {
    return requireNonNull(lanesByNumber.get(effect.destination()));
  }

  @Nullable Lane laneOf(EffectId id) {
    return lanes.stream()
        .filter(lane -> lane.effectId(id.sequence()).equals(id))
        .findFirst()
        .orElse(null);
  }

  /**
   * Whether the view may show. By then every receiver is fenced or has let the old view's lease run
   * out, so nobody who has seen this view can find the old one accepted.
   */
  public boolean isOpened() {
    if (!opened) {
      long nowNanos = view.ports().nanos();
      opened = lanes.stream().allMatch(lane -> lane.letsViewOpen(nowNanos));
    }
    return opened;
  }

  /** Whether, at the tip, nothing is left of what the command with this origin led to. */
  public boolean isSettled(long origin) {
    return !origins.contains(origin)
        && lanes.stream().noneMatch(lane -> lane.backlog().mayHaveStoredOrigin(origin));
  }

  /**
   * Decides an effect's acknowledgement, in the same entry as what its handler has just decided.
   */
  public void close(OpenEffect effect) {
    horizon.onClosed(effect.row);
    afterClosing(effect, laneOf(effect).close(effect));
  }

  private void afterClosing(OpenEffect effect, boolean lastOfOrigin) {
    if (lastOfOrigin) {
      requireNonNull(outcomes).onQuiet(effect.row.origin());
    }
    log.sealIfFull();
  }

  /** Decides the acknowledgement alone, and keeps the outcome for another run of its handler. */
  public void postpone(OpenEffect effect, Answer answer, String why) {
    laneOf(effect).postpone(effect, answer, why);
    log.sealIfFull();
  }

  public void onProgress() {
    long nowNanos = view.ports().nanos();
    for (Lane lane : lanes) {
      lane.advance(nowNanos);
    }
  }

  /** Goes on with a take-over, while that leaves room in the log for commands. */
  public void afterFlush() {
    onProgress();
    if (log.uncommittedBytes() < view.limits().uncommittedBytes() / 2) {
      recover();
    }
  }

  public void tick() {
    long nowNanos = view.ports().nanos();
    for (Lane lane : lanes) {
      lane.tick(nowNanos);
    }
    // Commands that keep the log half full must not stop a take-over altogether.
    if (!recoveredSinceTick && log.uncommittedBytes() < 2 * view.limits().uncommittedBytes()) {
      recover();
    }
    recoveredSinceTick = false;
    horizon.tick(nowNanos);
  }

  public void onCheckpoint(long op) {
    lanes.forEach(lane -> lane.onCheckpoint(op));
    horizon.onCheckpoint(op);
  }

  /** The last decisions before a planned hand-over. */
  public void beforeHandOver() {
    lanes.forEach(Lane::liftUnusedMarks);
  }

  public void stop() {
    lanes.forEach(Lane::stop);
  }

  public long pendingOutcomes() {
    return lanes.stream().mapToLong(Lane::pendingOutcomes).sum();
  }

  public List<DestinationReport> report() {
    return lanes.stream().map(Lane::report).toList();
  }

  private long horizonLimitSeconds() {
    return lanes.stream().mapToLong(Lane::horizonLimitSeconds).min().orElse(Long.MAX_VALUE);
  }

  private void recover() {
    recoveredSinceTick = true;
    int budget = RECOVERED_PER_SLICE;
    for (Lane lane : lanes) {
      budget -= lane.recover(budget);
    }
    if (budget == 0) {
      lanes.forEach(Lane::onRecoveryBurst);
      log.requestFlush();
    }
  }

  private void onOutcome(OpenEffect effect, Answer answer) {
    if (effect.row.intent().hasHandler()) {
      requireNonNull(outcomes).take(effect, answer);
    } else if (answer.succeeded()) {
      close(effect);
    } else {
      afterClosing(effect, laneOf(effect).keepRefusal(effect, answer.status()));
    }
  }
}
