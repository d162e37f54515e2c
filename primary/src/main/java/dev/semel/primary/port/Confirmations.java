package dev.semel.primary.port;

/** When a majority last confirmed one view, and showed its clocks. Thread-safe. */
@FunctionalInterface
public interface Confirmations {
  /**
   * Whether it has done so in a round that began after this time of {@link PrimaryPorts#nanos}.
   * {@link PrimaryPorts#agreedTime} then rests on that round or a later one.
   *
   * <p>If not, it asks for a round. {@code again} runs on the primary's loop when one is answered,
   * once however often it was given, and should ask again. It never runs if the view ends first.
   */
  boolean isConfirmedAfter(long nanos, Runnable again);

  /**
   * The same, once every other member has shown its clock since then too, or is silent. {@link
   * #latestByAnyClock} then rests on those clocks.
   */
  default boolean isWitnessedAfter(long nanos, Runnable again) {
    return isConfirmedAfter(nanos, again);
  }

  /**
   * The latest end of {@code time}, moved on if any one member's clock has run for longer since
   * {@code sinceMillis}. That member is right if most have stood still with their clocks.
   */
  default long latestByAnyClock(long sinceMillis, AgreedTime time) {
    return time.latestMillis();
  }
}
