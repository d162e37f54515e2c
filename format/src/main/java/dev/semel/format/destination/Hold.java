package dev.semel.format.destination;

/** Why a group holds calls to a destination back. The order is part of the stored format. */
public enum Hold {
  /** An operator has paused it. */
  PAUSE(Scope.EFFECTS),
  /** A fenced receiver's store and this log no longer belong together. */
  ALARM(Scope.ALL_BUT_FENCES),
  /** Every member has restarted, perhaps on a snapshot, so inherited effects may have been sent. */
  RESTART(Scope.INHERITED_EFFECTS),
  /** Another destination's receiver has proved that this log went back in time. */
  ROLLBACK(Scope.EFFECTS),
  /** The cluster was restored from an archive. */
  RESTORE(Scope.ALL),
  /** The cluster is a trial restore, whose fences would stop the live cluster. It never ends. */
  DRILL(Scope.ALL),
  /**
   * The same as {@link #RESTORE}, at a receiver whose fence shows whether the archive was complete.
   */
  EXACT_RESTORE(Scope.ALL_BUT_FENCES);

  /**
   * Starts the reason of a {@link #RESTORE} that needs an operator's word that retries are over.
   */
  public static final String INCOMPLETE = "the archive was incomplete";

  /** The reason of such a hold, if it needs no other word. */
  public static final String AWAITS_RETRIES = INCOMPLETE + ", so let clients finish their retries";

  /** Starts the reason of a {@link #RESTORE} that needs an operator's word on an address. */
  public static final String ADDRESS_UNCHECKED =
      INCOMPLETE + ", so check that the old cluster called ";

  /** The reason of an {@link #EXACT_RESTORE}. */
  public static final String RECEIVER_CONFIRMS =
      "the cluster was restored, and this receiver is asked whether the archive was complete";

  /** Its reason once an operator has released it. It then ends when the receiver has confirmed. */
  public static final String RELEASED_UNCONFIRMED =
      "it is released, but its receiver has yet to confirm that its store fits the restored log";

  /** The reason of a {@link #DRILL}. */
  public static final String CALLS_NOBODY = "this cluster is a drill, and calls nobody";

  /** The calls that a hold stops. Each scope includes those before it. */
  public enum Scope {
    NOTHING,
    INHERITED_EFFECTS,
    EFFECTS,
    ALL_BUT_FENCES,
    ALL
  }

  /** Whether {@code release} ends it. A pause and an alarm have commands of their own. */
  public boolean endsOnRelease() {
    return this == RESTART || this == ROLLBACK || this == RESTORE || this == EXACT_RESTORE;
  }

  final Scope scope;

  Hold(Scope scope) {
    this.scope = scope;
  }
}
