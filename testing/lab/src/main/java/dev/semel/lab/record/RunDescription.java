package dev.semel.lab.record;

import java.util.List;

/**
 * What a load process tells the audit about its run, as JSON at {@link #PATH}.
 *
 * @param rate orders a second, of all load processes together
 * @param shoppers of all load processes together
 * @param preloaded whether each customer was registered, which counts as its first command
 * @param startMicros when the warm-up began; 0 until then
 * @param arguments the options that give this workload
 */
public record RunDescription(
    Phase phase,
    long seed,
    int rate,
    int warmUpSeconds,
    int durationSeconds,
    int customers,
    int shoppers,
    boolean preloaded,
    long startMicros,
    List<String> arguments) {

  public static final String PATH = "/v1/run";

  /** Starts a load that is {@link Phase#READY}. The query is the start, on the load's clock. */
  public static final String START_PATH = "/v1/start";

  /** Sets a load's rate to the query, a multiple of its workload's. */
  public static final String PACE_PATH = "/v1/pace";

  /** Cuts a load's measured time short. The query is its new length in seconds. */
  public static final String END_PATH = "/v1/end";

  /**
   * Asks for the {@link RestoreStep} in the query, and says whether every shopper has reached it.
   */
  public static final String RESTORE_PATH = "/v1/restore";

  /** Tells a load that its records have been checked, so that it can exit. */
  public static final String AUDITED_PATH = "/v1/audited";

  /** A shopper's history is the stream with this name followed by its number. */
  public static final String HISTORY_PREFIX = "shopper-";

  public RunDescription startingAt(long micros) {
    return with(micros, durationSeconds);
  }

  public RunDescription lasting(int seconds) {
    return with(startMicros, seconds);
  }

  private RunDescription with(long micros, int seconds) {
    return new RunDescription(
        phase,
        seed,
        rate,
        warmUpSeconds,
        seconds,
        customers,
        shoppers,
        preloaded,
        micros,
        arguments);
  }

  /** Where a load process stands. */
  public enum Phase {
    PREPARING,
    READY,
    OFFERING,
    READING_BACK,
    /** Everything has been published. */
    DONE
  }
}
