package dev.semel.format;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * What makes a third party's idempotency key unique. An effect's ID alone would not do: a cluster
 * that is restored from a copy issues the same IDs again, for other actions.
 *
 * <p>The high half is the wall time of the emission in seconds, and the low half is random.
 */
public final class Nonce {
  /** The nonce of a fenced effect, and of any that format 1 stored. Its key is its ID. */
  public static final long NONE = 0;

  private Nonce() {}

  public static long draw(long wallMillis, RandomGenerator random) {
    return (wallMillis / 1000) << Integer.SIZE | random.nextLong(1, 1L << Integer.SIZE);
  }

  /** No call for the effect was made before this wall time. */
  public static long wallMillis(long nonce) {
    return (nonce >>> Integer.SIZE) * 1000;
  }

  /**
   * The effect's ID, which is a {@linkplain EffectId#prefix prefix} and a sequence, and the nonce.
   */
  public static String idempotencyKey(String idPrefix, long sequence, long nonce) {
    return nonce == NONE
        ? idPrefix + sequence
        : idPrefix + sequence + "-" + HexFormat.of().toHexDigits(nonce);
  }
}
