package dev.semel.outbox.limit;

/** One queue's exempt calls since it last told the {@link Window}, which needs a lock. */
final class ExemptCalls {
  private int started;
  private int answered;
  private long totalNanos;
  private long newestNanos;

  void onStarted() {
    started++;
  }

  void onAnswer(long calledNanos, long nowNanos) {
    newestNanos = answered == 0 || calledNanos - newestNanos > 0 ? calledNanos : newestNanos;
    answered++;
    totalNanos += nowNanos - calledNanos;
  }

  boolean isEmpty() {
    return (started | answered) == 0;
  }

  void moveTo(Window window) {
    window.onExemptCalls(started);
    if (answered > 0) {
      window.onAnswers(Permit.EXEMPT, false, answered, (double) totalNanos / answered, newestNanos);
    }
    started = 0;
    answered = 0;
    totalNanos = 0;
  }
}
