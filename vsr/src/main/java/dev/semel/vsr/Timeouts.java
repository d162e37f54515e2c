package dev.semel.vsr;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A replica's timeouts. None bears on safety. A dead or silent node is noticed sooner, by the
 * host's heartbeats; these catch a group that is stuck although its nodes look well.
 */
final class Timeouts {
  /** Between a primary's rounds, and between repeats of any unanswered message. */
  static final long RESEND_NANOS = MILLISECONDS.toNanos(50);

  static final long WISH_EXPIRY_NANOS = MILLISECONDS.toNanos(200);

  /** A primary that no majority has answered for this long refuses clients. */
  static final long CONTACT_NANOS = MILLISECONDS.toNanos(700);

  /**
   * Silence between a primary and a backup that ends the view. With both nodes up, the usual cause
   * is a swamped loop, which a view change only makes worse.
   */
  static final long SILENCE_NANOS = MILLISECONDS.toNanos(4_000);

  /** For a view change to finish. It doubles with each that fails, twice at most. */
  static final long VIEW_CHANGE_NANOS = MILLISECONDS.toNanos(3_000);

  /** For the holder of the best log to start sending it to a new primary. */
  static final long FETCH_NANOS = MILLISECONDS.toNanos(1_500);

  /** Without a commit, while entries wait and a majority of disks is healthy. */
  static final long STALL_NANOS = MILLISECONDS.toNanos(6_000);

  /** For a primary's last entries to commit before it hands over. */
  static final long HAND_OVER_NANOS = MILLISECONDS.toNanos(30);

  /** Before a replica with no seat, and no primary that feeds it, asks whether it may leave. */
  static final long UNSEATED_NANOS = MILLISECONDS.toNanos(3_000);

  /** Between offers of a commit point, and between repeats of the news that logs have diverged. */
  static final long COMPARE_NANOS = MILLISECONDS.toNanos(250);

  private Timeouts() {}
}
