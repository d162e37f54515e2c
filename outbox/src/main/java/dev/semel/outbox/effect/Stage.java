package dev.semel.outbox.effect;

/** Where an {@link OpenEffect} is on its way from emission to closing. */
public enum Stage {
  /** It has just been emitted or loaded, and no part holds it yet. */
  NEW,
  /** It waits in one of the ready queues for its turn to be sent. */
  QUEUED,
  /** It is inherited, and the take-over is asking the receiver whether it has taken it. */
  CHECKING,

  /** Its mark, or the count of its reservation, is in the log and must commit before the call. */
  MARKING,
  IN_FLIGHT,
  /** It waits to retry the call, or the handler if it has an answer. It may be spilled. */
  BACKING_OFF,
  /** It has an answer, which may be logged, and waits for its handler to run. */
  HANDLING,
  /** It is unknown or a kept refusal, and waits for an operator. It may be spilled. */
  PARKED,
  CLOSED;

  boolean mayFollow(Stage before) {
    return switch (before) {
      case NEW -> this != CLOSED && this != IN_FLIGHT;
      case QUEUED -> this == MARKING || this == IN_FLIGHT || isSetAside() || this == HANDLING;
      case CHECKING -> this == QUEUED || this == HANDLING || isSetAside();

      case MARKING -> this == IN_FLIGHT || this == QUEUED || isSetAside();
      case IN_FLIGHT -> this == HANDLING || this == MARKING || isSetAside();
      case BACKING_OFF -> this == PARKED || mayFollow(PARKED);
      case PARKED -> this == QUEUED || this == HANDLING || this == CHECKING;
      case HANDLING -> this == CLOSED || this == BACKING_OFF;
      case CLOSED -> false;
    };
  }

  private boolean isSetAside() {
    return this == BACKING_OFF || this == PARKED;
  }
}
