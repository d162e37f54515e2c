package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.effect.KeptNames;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One kind of thing that waits to run a handler, and keeps its chain's records until then. */
public interface Waiting {
  /** What one of them keeps. */
  record Chain(AppKey appKey, KeptNames names) {}

  /** Some of them. The last page has no {@code next}. */
  record Page(List<Chain> chains, byte @Nullable [] next) {}

  /**
   * A group time through which all that they keep lasts as it is. For an effect that is the time of
   * its command. It is {@link Long#MAX_VALUE} if nothing waits, and 0 is always safe.
   */
  long oldestSeconds();

  /** About how many a scan would find, if there may be very many. */
  default long count() {
    return 0;
  }

  /**
   * Reads a page, from the start if the cursor is null. The pages together must hold each one that
   * was in the last checkpoint and has waited throughout, unless its records last past the present.
   */
  void scan(byte @Nullable [] cursor, Consumer<Page> then);
}
