package dev.semel.primary.port;

/**
 * Hears how calls ended. One listener serves many calls, so that a call needs no callback of its
 * own.
 */
@FunctionalInterface
public interface CallListener {
  void accept(long sequence, Result.OfSend result);
}
