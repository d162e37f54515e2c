package dev.semel.outbox.fate;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallEvent.Restarted;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.Protection;
import dev.semel.format.Fields;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells the rules what an effect's row cannot: that an earlier view may have sent it, or a history
 * that was lost when every member restarted, or one that a restore left behind.
 *
 * @param inheritedThrough the last sequence that an earlier view issued
 * @param undeclared whether this node lacks the destination, and so knows no address for it
 */
public record LostHistories(
    FullRestart restart,
    RestoreDoubts doubts,
    DecisionLog log,
    GroupClock clock,
    DestinationState destinationState,
    Sequences sequences,
    long inheritedThrough,
    boolean undeclared) {
  private static final String WHY =
      "all of the group's nodes have restarted, so effects of earlier commands wait. If no disk was put back from a snapshot, release them."
          + " Otherwise they may have been sent already: resolve those first";

  private static final String WHY_WITH_KEYS = WHY + ". Calls that a key protects go on";

  /**
   * Releases below level 12 ended a keyed destination's hold with these words once a key was too
   * old. Below level 8 a later restart replaced the first one's time, so nothing else shows that.
   */
  private static final String STORED_KEYS_TOO_OLD = "resolve those first";

  /** Stands for any address but the present one. */
  private static final String ELSEWHERE = "an earlier address";

  /** What must be assumed of an effect that is known only from its row. */
  public static CallState stateOf(DestinationKind kind, EffectRow row) {
    // A fenced effect's row says nothing of its attempts, and a logged answer may be an operator's.
    boolean mayBeUnlogged =
        row.progress() instanceof EffectProgress.Answered
            ? !row.isKeptRefusal()
            : kind == DestinationKind.FENCED;
    return stateOf(row, mayBeUnlogged ? Doubt.UNANSWERED : Doubt.NONE);
  }

  private static CallState stateOf(EffectRow row, Doubt unlogged) {
    CallState state = CallState.of(row.progress(), row.repeats() > 0, unlogged);
    return row.mayShareKey() ? CallRules.after(state, Fact.KEY_SHARED) : state;
  }

  /**
   * The state of an effect that this view has emitted, or has had in memory before.
   *
   * @param doubt that of its attempts, or null if only its row is known
   */
  public CallState resumed(EffectRow row, @Nullable Doubt doubt) {
    return afterRestart(doubt == null ? stateOf(kind(), row) : stateOf(row, doubt), row);
  }

  /** The state of an earlier view's effect. The caller must log its progress, if that differs. */
  public CallState inherited(long sequence, EffectRow row) {
    RestoreRecord restore = destinationState.record().restore();
    boolean isFenced = kind() == DestinationKind.FENCED;
    boolean isRestored = isFenced ? doubts.covers(row) : sequence <= restore.through();
    EffectRow bound =
        row.progress() instanceof Marked mark
            ? row.with(withPresentKey(mark, isRestored ? restore.origin() : ""))
            : row;
    CallState state = afterRestart(CallRules.after(stateOf(kind(), bound), Fact.INHERITED), row);
    if (isRestored) {
      // Its call may have been made after the copy was taken, so it is in doubt from its emission.
      long emittedMillis = Nonce.wallMillis(row.nonce());
      state =
          CallRules.after(
              state, new CallEvent.Restored(emittedMillis, bind(restore.origin()), clock.millis()));
    }
    CallEvent idInDoubt = idInDoubt(sequence, row);
    return idInDoubt == null ? state : CallRules.after(state, idInDoubt);
  }

  /**
   * What this node's settings say about a mark's key. Its lifetime can only shrink. Older data
   * stored no account in a mark, and format 1 no address.
   */
  private Marked withPresentKey(Marked mark, String origin) {
    long declaredMillis = destinationState.channel().destination().keyLifetime().toMillis();
    return mark.withKey(
        bind(mark.address().isEmpty() ? origin : mark.address()),
        undeclared ? mark.keyLifetimeMillis() : Math.min(mark.keyLifetimeMillis(), declaredMillis));
  }

  private String bind(String address) {
    return undeclared ? address : destinationState.bind(address);
  }

  /** Null unless a restore has left it open whether the effect's ID is its own. */
  public @Nullable CallEvent idInDoubt(long sequence, EffectRow row) {
    int restores = sequences.timesUncertain(sequence);
    if (restores == 0) {
      return null;
    } else if (kind() == DestinationKind.FENCED) {
      // Its restore ends before its effects are loaded, so the row counts the restores behind it.
      return new CallEvent.IdInDoubt(row.isRepeatedSince(restores));
    }
    // No third party's effect can be repeated while its restore is pending.
    boolean isRepeatedSince = row.repeats() > 0 && !destinationState.record().restore().isPending();
    return isRepeatedSince ? null : new CallEvent.IdInDoubt(false);
  }

  private CallState afterRestart(CallState state, EffectRow row) {
    return mayHaveSent(row) ? CallRules.after(state, restartOf(row)) : state;
  }

  /**
   * Tells an effect of what has happened to its destination since: a release, a new address, or an
   * accepted loss at its receiver. So none of those has to visit the effects.
   */
  public void update(OpenEffect effect) {
    CallState state = effect.state();
    if (state.restart() != null && !mayHaveSent(effect.row())) {
      effect.tell(Fact.RELEASED);
    } else if (state.restart() != null && state.phase() == CallState.Open.WAITING) {
      effect.tell(restartOf(effect.row()));
    }
    if (effect.sequence <= inheritedThrough
        && kind() == DestinationKind.FENCED
        && !state.isInDoubt()
        && !state.isRepeat()
        && sequences.excused().contains(effect.sequence)) {
      effect.tell(Fact.RECEIVER_LOST);
    }
  }

  /**
   * Whether a history that was lost when every member restarted may have had this effect: one of an
   * earlier command, or of a timer or a message that it can have run. A release ends that.
   */
  public boolean mayHaveSent(EffectRow row) {
    return restart.op() > 0 && restart.earliestMillis(row) != 0 && releasedOp() < restart.op();
  }

  /** Picks the effects that a lost part of the log may have sent. Any thread may use the result. */
  public Predicate<EffectRow> maybeSentUnlogged() {
    if (destinationState.holds().has(Hold.ROLLBACK)) {
      return _ -> true;
    }
    return releasedOp() < restart.op() ? row -> restart.earliestMillis(row) != 0 : _ -> false;
  }

  /**
   * Whether an earlier primary had this effect, or a cluster that a restore replaced had its twin.
   * Any thread may ask.
   */
  public boolean isOfEarlierPrimary(long sequence, EffectRow row) {
    return sequence <= inheritedThrough
        || doubts.covers(row)
        || row.progress().equals(EffectProgress.NAME_DROPPED);
  }

  private Restarted restartOf(EffectRow row) {
    boolean wereKeysTooOld =
        destinationState
            .holds()
            .reasons()
            .getOrDefault(Hold.RESTART, "")
            .endsWith(STORED_KEYS_TOO_OLD);
    // One that was emitted before the restart is the same row in both histories.
    boolean mayKeyDiffer =
        row.fields().number(EffectField.RESTART_MILLIS) != 0 && !row.hasTrustedKey();
    return new Restarted(
        wereKeysTooOld ? 0 : restart.sinceMillis(row, releasedOp()),
        mayHaveGoneElsewhere(row) ? ELSEWHERE : destinationState.keyScope(),
        mayKeyDiffer);
  }

  /** Logs the hold that asks an operator for a release, and returns its reason. */
  public String awaitRelease() {
    String why = kind() == DestinationKind.IDEMPOTENCY_KEY ? WHY_WITH_KEYS : WHY;
    destinationState.hold(Hold.RESTART, why);
    return why;
  }

  private DestinationKind kind() {
    return destinationState.record().kind();
  }

  private long releasedOp() {
    return destinationState.record().fields().number(DestinationField.RELEASED_OP);
  }

  /** Whether a lost history may have used its key at an address that is not the present one. */
  private boolean mayHaveGoneElsewhere(EffectRow effect) {
    Fields<DestinationField> fields = destinationState.record().fields();
    return hasMoved()
        || (fields.number(DestinationField.MOVED_OP) > releasedOp()
            && (effect.commandId() <= fields.number(DestinationField.MOVED_THROUGH)
                || effect.fields().number(EffectField.RESTART_MILLIS) != 0));
  }

  /** Whether the log has another address than this node's settings. A new destination has none. */
  private boolean hasMoved() {
    String logged = destinationState.record().calls().address();
    return !logged.isEmpty()
        && !Protection.isSame(destinationState.keyScope(), destinationState.bind(logged));
  }

  /** Logs a third party's present address, and which calls may have gone to its former one. */
  public void logAddress() {
    DestinationRecord record = destinationState.record();
    String address = destinationState.keyScope();
    if (address.equals(record.calls().address())) {
      return;
    } else if (releasedOp() < restart.op() && hasMoved()) {
      record =
          record.withFields(
              record
                  .fields()
                  .with(DestinationField.MOVED_OP, log.tipOp())
                  .with(DestinationField.MOVED_THROUGH, restart.lastCommandId()));
    }
    destinationState.update(record.withAddress(address));
  }
}
