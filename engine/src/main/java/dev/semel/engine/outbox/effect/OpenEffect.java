package dev.semel.engine.outbox.effect;

import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.port.Destination;

/**
 * An effect that is in a primary's memory. One part of its lane has it at a time: see {@link
 * Stage}.
 */
public final class OpenEffect {
  /** Who has the effect. */
  public enum Stage {
    /** In one of the backlog's queues, never tried in this view. */
    QUEUED,
    /** Inherited; the receiver is being asked whether it has taken it. */
    CHECKING,
    /** Its mark is on the way to a majority. */
    MARKING,
    IN_FLIGHT,
    /** Among the retries: of the call, or of the handler if it is answered. May be shelved. */
    BACKING_OFF,
    /** It has an answer, which its handler is about to get. */
    HANDLING,
    /** Unknown. May be shelved. */
    PARKED,
    CLOSED
  }

  /** What the attempts so far leave open. It only rises, since no later reply takes it back. */
  public enum Doubt {
    /** Every attempt certainly did nothing. */
    NONE,
    /** Every attempt was turned away with a 4xx status, but not all of those were proof. */
    REJECTED,
    /** Some attempt had a server's error, or no response at all. */
    UNANSWERED;

    /** What must be assumed of an effect whose attempts are known only from its row. */
    public static Doubt ofStored(Destination.Kind kind, EffectRow row) {
      // A fenced effect's row says nothing of its attempts.
      return kind != Destination.Kind.FENCED && row.progress() instanceof EffectProgress.Plain
          ? NONE
          : UNANSWERED;
    }
  }

  private final DestinationState destinationState;
  public final long sequence;
  public EffectRow row;

  /** The entry that last changed the row. It is not sent before that commits. */
  public long op;

  public Stage stage = Stage.QUEUED;
  public int attempts;
  public long dueNanos;
  public String detail = "";

  public Doubt doubt = Doubt.NONE;

  /** Whether a fenced receiver has answered that it is closed. */
  public boolean saidClosed;

  /** The group time of the first refusal that could not be believed, or the most a long holds. */
  public long firstRefusalMillis = Long.MAX_VALUE;

  public OpenEffect(DestinationState destinationState, long sequence, EffectRow row, long op) {
    this.destinationState = destinationState;
    this.sequence = sequence;
    this.row = row;
    this.op = op;
  }

  public EffectRow row() {
    return row;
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

  @Override
  public String toString() {
    return destinationState.channel().effectId(sequence).toString();
  }
}
