package dev.semel.vsr.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.ResendTimer;

/**
 * A replica's timeouts. None bears on safety. A dead or silent node is noticed sooner, by the
 * host's heartbeats; these catch a group that is stuck although its nodes look well.
 */
public final class ReplicaTimeouts {
  /** Between repeats of an unanswered message, and so between rounds while a backup lags. */
  public static final long RESEND_NANOS = MILLISECONDS.toNanos(50);

  /** Between a primary's rounds while its backups have nothing to learn or to answer. */
  public static final long IDLE_ROUND_NANOS = MILLISECONDS.toNanos(250);

  public static final long PRE_VOTE_EXPIRY_NANOS = MILLISECONDS.toNanos(200);

  /** A primary that no majority has answered for this long refuses clients. */
  public static final long CONTACT_NANOS = MILLISECONDS.toNanos(700);

  /**
   * Silence between a primary and a backup that ends the view. It is long because, with both nodes
   * up, the usual cause is an overloaded loop, which a view change only makes worse.
   */
  public static final long SILENCE_NANOS = MILLISECONDS.toNanos(4_000);

  /** Between the empty frames by which a loop shows that its sleeping primaries could be heard. */
  public static final long PULSE_NANOS = MILLISECONDS.toNanos(500);

  /** Without a pulse for this long, sleeping backups wake in order to time the silence. */
  public static final long LOST_PULSE_NANOS = SILENCE_NANOS / 2;

  /** Silence that ends a sleeping primary's view. It logs its clock well within that. */
  public static final long SLEEPING_SILENCE_NANOS = MILLISECONDS.toNanos(240_000);

  /** For a view change to finish. It doubles with each that fails, twice at most. */
  public static final long VIEW_CHANGE_NANOS = MILLISECONDS.toNanos(3_000);

  /** For the holder of the best log to start sending it to a new primary. */
  public static final long FETCH_NANOS = MILLISECONDS.toNanos(1_500);

  /** Without a commit, while entries wait and a majority of disks is healthy. */
  public static final long STALL_NANOS = MILLISECONDS.toNanos(6_000);

  /** For a primary's last entries to commit before it hands over. */
  public static final long HAND_OVER_NANOS = MILLISECONDS.toNanos(30);

  /** How long a non-voter hears from no primary before it asks whether it may leave. */
  public static final long NON_VOTER_NANOS = MILLISECONDS.toNanos(3_000);

  /** Between offers of a commit point, and between repeats of the news that logs have diverged. */
  public static final long COMPARE_NANOS = MILLISECONDS.toNanos(250);

  private ReplicaTimeouts() {}

  /** For repeats of a request for entries. */
  public static ResendTimer newFetchTimer() {
    return new ResendTimer(RESEND_NANOS, SILENCE_NANOS);
  }
}
