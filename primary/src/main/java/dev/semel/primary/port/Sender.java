package dev.semel.primary.port;

import dev.semel.format.Range;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls to outside services, each a single attempt with a time limit. Every callback runs
 * exactly once, on the caller's loop, and never inside the call that passed it.
 */
public interface Sender {
  /** Sends one effect, to a destination of any kind. */
  void send(DestinationChannel channel, EffectCall call, CallListener listener);

  /** Sends each call of a run. {@code first} is its first, and has what they all share. */
  default void sendRun(
      DestinationChannel channel, EffectCall first, CallRun run, CallListener listener) {
    for (int i = 0; i < run.size(); i++) {
      send(channel, run.call(i, first), listener);
    }
  }

  /**
   * Raises a fenced receiver's view for this group, and renews that view's lease if one is given.
   */
  void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then);

  /**
   * Asks a fenced receiver for the effects with {@code after < sequence <= upTo} that it has taken
   * and not seen closed: the first {@code limit} of them, or fewer.
   */
  void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then);

  /**
   * Tells a fenced receiver that these effects have committed acknowledgements. It has accepted
   * each of them that is above {@code acceptedAbove}, unless it has been restored since.
   */
  void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then);

  /** An empty file, for an answer that finds no memory. */
  SpoolFile newSpoolFile();

  /**
   * Hides the credentials that calls carry, in a body that is to be shown. Any thread may use the
   * result.
   */
  default UnaryOperator<byte[]> secretMask() {
    return UnaryOperator.identity();
  }
}
