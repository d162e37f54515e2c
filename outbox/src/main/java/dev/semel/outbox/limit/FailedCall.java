package dev.semel.outbox.limit;

/**
 * What the {@link Window} is told of a call that failed.
 *
 * @param status the reply's HTTP status, or 0 if none came
 * @param attempts the effect's calls so far, this one included
 * @param retriedSoon false if the reply asked for a wait, or the effect is now unknown
 */
public record FailedCall(int status, int attempts, boolean retriedSoon, long calledNanos) {
  /** Whether the service says that it gets too many calls, or each failure costs dearly. */
  boolean showsLimit() {
    return status == 429 || !retriedSoon;
  }

  boolean keepsFailing() {
    return attempts >= 5;
  }

  /** Whether nothing answered, or a gateway says so. */
  boolean showsOutage() {
    return status == 0 || status >= 502;
  }
}
