package dev.semel.lab.audit;

/** What is known of one command, over every request that carried its idempotency key. */
final class Command {
  /**
   * How many of its requests may have been applied: those sent, minus those refused for certain.
   */
  int liveAttempts;

  /** The highest version of the customer that anyone had seen when the first of those left. */
  int floor;

  /** 0 until it is answered. */
  int version;

  int answerDigest;

  boolean answered() {
    return version != 0;
  }

  boolean mayHaveRun() {
    return liveAttempts > 0;
  }
}
