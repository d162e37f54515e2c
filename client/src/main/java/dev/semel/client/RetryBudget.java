package dev.semel.client;

import dev.semel.base.TokenBucket;

/**
 * Limits the retries after a 429 to about half of the calls that get through. Backing off is not
 * enough: each refused call comes back many times before its deadline, so three times a cluster's
 * capacity would reach it as thirty times.
 */
final class RetryBudget {
  private static final double MAX_RETRIES = 1000;
  private static final double EARNED_PER_ANSWER = 0.5;

  /** Time earns retries too, so that some are made even while no call gets through. */
  private static final double EARNED_PER_SECOND = 50;

  private final TokenBucket retries;

  RetryBudget(long nowNanos) {
    retries = new TokenBucket(EARNED_PER_SECOND, MAX_RETRIES, nowNanos);
    retries.setTokens(MAX_RETRIES);
  }

  void onAnswer() {
    retries.add(EARNED_PER_ANSWER);
  }

  boolean tryRetry(long nowNanos) {
    retries.refill(nowNanos);
    return retries.tryTake();
  }
}
