package dev.semel.base;

/**
 * A balance of tokens that grows at a steady rate, up to a capacity. A caller that must not exceed
 * the rate uses {@link #tryTake}; one that acts first and waits afterwards uses {@link #take},
 * which can run the balance into debt. Time passes only in {@link #refill}. Not thread-safe.
 */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;

  private double tokensPerSecond;
  private double capacity;
  private double tokens;
  private long refilledNanos;

  /** Starts with no tokens. */
  public TokenBucket(double tokensPerSecond, double capacity, long nowNanos) {
    this.tokensPerSecond = tokensPerSecond;
    this.capacity = capacity;
    this.refilledNanos = nowNanos;
  }

  /**
   * Sets the rate and the capacity. The next refill applies them to all the time that it covers.
   */
  public void setRate(double tokensPerSecond, double capacity) {
    this.tokensPerSecond = tokensPerSecond;
    this.capacity = capacity;
  }

  /**
   * Brings the balance to the given time. A time before the last refill, as read by another thread,
   * takes back what was earned since, so no stretch of time is counted twice.
   */
  public void refill(long nowNanos) {
    add(tokensPerSecond * (nowNanos - refilledNanos) / NANOS_PER_SECOND);
    refilledNanos = nowNanos;
  }

  /** Adds tokens, up to the capacity. */
  public void add(double earned) {
    tokens = Math.min(capacity, tokens + earned);
  }

  /** Takes one token if a whole one is there, and returns whether it did. */
  public boolean tryTake() {
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }

  /** Takes tokens even if that leaves a debt. */
  public void take(double cost) {
    tokens -= cost;
  }

  /** The balance, which is negative in debt. */
  public double tokens() {
    return tokens;
  }

  /** Replaces the balance. Any excess over the capacity lasts only until tokens are next added. */
  public void setTokens(double tokens) {
    this.tokens = tokens;
  }

  /** How long after the last refill the debt is repaid. Negative if there are tokens to spare. */
  public long debtNanos() {
    return Math.round(-tokens / tokensPerSecond * NANOS_PER_SECOND);
  }
}
