package dev.semel.outbox.limit;

/** The share of an address's recent calls that were answered, and the share of its retries. */
final class AnswerShares {
  /** Each share is a moving average over about this many calls. */
  private static final double SAMPLE = 16;

  /** One answer has faded to this after about 50 failures. */
  private static final double NONE = 0.002;

  private double ofAll;
  private double ofRetries;

  /** Whether the last failed retry was asked to wait. If not, it says nothing of calls that are. */
  private boolean retriesWait;

  boolean showNoAnswers() {
    return ofAll <= NONE;
  }

  /** Every service fails a few calls. */
  boolean showServiceWell() {
    return ofAll > 0.9 || showEffectsAtFault();
  }

  void onAnswers(int count, boolean retries) {
    double weight = Math.min(1, count / SAMPLE);
    ofAll += (1 - ofAll) * weight;
    ofRetries += retries ? (1 - ofRetries) * weight : 0;
  }

  /** Counts a failure, and returns whether the service may be at fault. */
  boolean onFailure(FailedCall call) {
    ofAll -= ofAll / SAMPLE;
    if (call.attempts() > 1) {
      ofRetries -= ofRetries / SAMPLE;
      retriesWait = !call.retriedSoon();
    }
    return !showEffectsAtFault() || !(call.retriedSoon() || retriesWait);
  }

  private boolean showEffectsAtFault() {
    return ofAll > NONE + 4 * ofRetries;
  }
}
