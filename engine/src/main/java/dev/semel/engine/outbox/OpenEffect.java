package dev.semel.engine.outbox;

import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Progress;
import dev.semel.engine.port.Destination;

/**
 * An effect that is in a primary's memory. One part of its lane has it at a time: see {@link
 * Stage}.
 */
public final class OpenEffect {
  /** Who has the effect. */
  enum Stage {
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
  enum Doubt {
    /** Every attempt certainly did nothing. */
    NONE,
    /** Every attempt was turned away with a 4xx status, but not all of those were proof. */
    REJECTED,
    /** Some attempt had a server's error, or no response at all. */
    UNANSWERED;

    /** What must be assumed of an effect whose attempts are known only from its row. */
    static Doubt ofStored(Destination.Kind kind, EffectRow row) {
      // A fenced effect's row says nothing of its attempts.
      return kind != Destination.Kind.FENCED && row.progress() instanceof Progress.Plain
          ? NONE
          : UNANSWERED;
    }
  }

  private final Standing standing;
  final long sequence;
  EffectRow row;

  /** The entry that last changed the row. It is not sent before that commits. */
  long op;

  Stage stage = Stage.QUEUED;
  int attempts;
  long dueNanos;
  String detail = "";

  Doubt doubt = Doubt.NONE;

  /** Whether a fenced receiver has answered that it is closed. */
  boolean saidClosed;

  /** The group time of the first refusal that could not be believed, or the most a long holds. */
  long firstRefusalMillis = Long.MAX_VALUE;

  OpenEffect(Standing standing, long sequence, EffectRow row, long op) {
    this.standing = standing;
    this.sequence = sequence;
    this.row = row;
    this.op = op;
  }

  public EffectRow row() {
    return row;
  }

  /** The number of its destination. */
  int destination() {
    return standing.channel().number();
  }

  boolean isInDoubt() {
    return doubt != Doubt.NONE;
  }

  void addDoubt(Doubt more) {
    doubt = more.compareTo(doubt) > 0 ? more : doubt;
  }

  boolean isAnswered() {
    return row.progress() instanceof Progress.Answered;
  }

  @Override
  public String toString() {
    return standing.channel().effectId(sequence).toString();
  }
}
