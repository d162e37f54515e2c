package dev.semel.outbox.effect;

import dev.semel.base.Invariant;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An open effect in memory. Exactly one part of its destination queue holds it at a time, and its
 * {@link Stage} says which.
 */
public final class OpenEffect {
  /** Where the effect is on its way from emission to closing. */
  public enum Stage {
    /** It has just been emitted or loaded, and no part holds it yet. */
    NEW,
    /** It waits in one of the ready queues for its turn to be sent. */
    QUEUED,
    /** It is inherited, and the take-over is asking the receiver whether it has taken it. */
    CHECKING,
    /** The take-over has found its answer, which waits its turn for the handler. */
    RECOVERED,
    /**
     * Its {@link EffectProgress.Marked} progress, or the count of its reservation, is in the log
     * and must commit before the call.
     */
    MARKING,
    IN_FLIGHT,
    /** It waits to retry the call, or the handler if it has an answer. It may be spilled. */
    BACKING_OFF,
    /** It has an answer, which its handler is about to get. */
    HANDLING,
    /** Its outcome is unknown, and it waits for an operator. It may be spilled. */
    PARKED,
    CLOSED;

    private boolean mayFollow(Stage before) {
      return switch (before) {
        case NEW -> this != CLOSED && this != IN_FLIGHT && this != RECOVERED;
        case QUEUED -> this == MARKING || this == IN_FLIGHT || isSetAside() || this == HANDLING;
        case CHECKING -> this == QUEUED || this == RECOVERED || this == HANDLING || isSetAside();
        case RECOVERED -> this == HANDLING;
        case MARKING -> this == IN_FLIGHT || this == QUEUED || isSetAside();
        case IN_FLIGHT -> this == HANDLING || this == MARKING || isSetAside();
        case BACKING_OFF, PARKED -> this == QUEUED || this == HANDLING || this == CHECKING;
        case HANDLING -> this == CLOSED || this == BACKING_OFF;
        case CLOSED -> false;
      };
    }

    private boolean isSetAside() {
      return this == BACKING_OFF || this == PARKED;
    }
  }

  /**
   * Whether an earlier attempt may have acted. A later reply never lowers the doubt, because it
   * describes only its own attempt.
   */
  public enum Doubt {
    /** Every attempt certainly did nothing. */
    NONE,
    /** Every attempt was turned away with a 4xx status, but not all of those were proof. */
    REJECTED,
    /** Some attempt had a server's error, or no response at all. */
    UNANSWERED;

    /** What must be assumed of an effect whose attempts are known only from its row. */
    public static Doubt ofStored(DestinationKind kind, EffectRow row) {
      return switch (row.progress()) {
        // A fenced effect's row says nothing of its attempts.
        case EffectProgress.Plain _ when kind != DestinationKind.FENCED -> NONE;
        case EffectProgress.Marked mark when mark.rejected() -> REJECTED;
        default -> UNANSWERED;
      };
    }
  }

  /** About what the objects of one effect take, apart from its texts and bodies. */
  private static final int OVERHEAD_BYTES = 384;

  /** An effect with this many attempts will probably fail again. */
  private static final int ATTEMPTS_WHEN_STUCK = 4;

  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int[] NO_HASHES = {};

  private final DestinationState destinationState;
  public final long sequence;
  public EffectRow row;

  // These parts of the row never change. It is out of the cache when a call or a scan needs them.
  public final long commandId;
  public final boolean hasHandler;
  public final boolean choosesKey;
  public final String path;
  public final byte[] body;

  /** The hashes of rows that its handler is likely to read. They are only a hint. */
  public int[] rowHashes = NO_HASHES;

  /** Null unless it has a handler, and has been in memory since its command ran. */
  public @Nullable LiveChain chain;

  /** The op of the entry that last changed the row. The effect is not sent until that commits. */
  public long op;

  /** The size at which its table has counted it. */
  public int bytes;

  private Stage stage = Stage.NEW;
  public int attempts;
  public long dueNanos;

  /** Whether it was emitted in this view, and its only call, if any, began by {@link #dueNanos}. */
  public boolean recent;

  /** Whether it has never waited for its key's turn, as those of a key that fails soon do. */
  public boolean passing;

  /** Whether it was read back from the store for a retry, and has had no call since. */
  public boolean reloaded;

  /** Whether it has been queued for its handler as a pending outcome, and not as a new answer. */
  public boolean retriesHandler;

  /** What its handler is to be given, once its call or a take-over has found that. */
  public @Nullable ServiceAnswer answer;

  /** When its last call was made, or written to a third party, which the sender's thread notes. */
  public volatile long calledNanos;

  /** Whether an operator has had it sent again since this primary loaded it. */
  public boolean repeatedInThisView;

  public String detail = "";

  public Doubt doubt = Doubt.NONE;

  /**
   * Whether an operator may have seen that it had not acted. That can be ruled out only while it
   * has been in this primary's memory since it was emitted.
   */
  public boolean mayHaveBeenSeenUndone = true;

  /** The memory that its call in flight holds for the answer. */
  public int reservedBytes;

  /** The group time of the first refusal that followed an attempt in doubt, or 0. */
  public long firstRefusalMillis;

  public OpenEffect(DestinationState destinationState, long sequence, EffectRow row, long op) {
    this.destinationState = destinationState;
    this.sequence = sequence;
    this.row = row;
    this.op = op;
    commandId = row.commandId();
    hasHandler = row.intent().hasHandler();
    choosesKey = row.intent().hasChosenKey();
    path = row.intent().path();
    body = row.intent().body();
    if (row.progress() instanceof EffectProgress.Marked mark) {
      firstRefusalMillis = mark.firstRefusalMillis();
    }
  }

  /** Notes that this view has just emitted it. */
  public void onEmitted(long nowNanos) {
    recent = true;
    passing = true;
    mayHaveBeenSeenUndone = false;
    dueNanos = nowNanos + RECENT_NANOS;
  }

  public boolean isRecent(long nowNanos) {
    return recent && attempts == 0 && nowNanos - dueNanos < 0;
  }

  public boolean keepsFailing() {
    return attempts >= ATTEMPTS_WHEN_STUCK;
  }

  /** Notes that it failed before it was loaded, so its next call is no first attempt. */
  public void onFailedBefore(String why) {
    attempts = ATTEMPTS_WHEN_STUCK;
    detail = why;
  }

  /** About how much memory an effect with this row takes. */
  public static int bytesOf(EffectRow row) {
    Intent intent = row.intent();
    return OVERHEAD_BYTES
        + intent.body().length
        + intent.path().length()
        + intent.idempotencyKey().length()
        + intent.context().length()
        + (row.progress() instanceof EffectProgress.Answered answered
            ? answered.answer().body().length
            : 0);
  }

  public Stage stage() {
    return stage;
  }

  /** Changes the stage, and halts the node if that is not a step that an effect can take. */
  public void moveTo(Stage next) {
    if (!next.mayFollow(stage)) {
      Invariant.check(false, "effect " + this + " cannot go from " + stage + " to " + next);
    }
    stage = next;
  }

  /** The number of its destination. */
  public int destination() {
    return destinationState.channel().number();
  }

  public boolean isInDoubt() {
    return doubt != Doubt.NONE;
  }

  public void addDoubt(Doubt more) {
    doubt = more.compareTo(doubt) > 0 ? more : doubt;
  }

  public boolean isAnswered() {
    return row.progress() instanceof EffectProgress.Answered;
  }

  public EffectId id() {
    return destinationState.channel().effectId(sequence);
  }

  @Override
  public String toString() {
    return id().toString();
  }
}
