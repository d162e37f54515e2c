package dev.semel.format.effect;

import dev.semel.format.FeatureLevel;
import java.util.HexFormat;

/**
 * When a third party's effect was emitted. The high half is the wall time in seconds. Below {@link
 * FeatureLevel#TAGGED_FIELDS} the low half was random, and the whole was part of the effect's key.
 */
public final class Nonce {
  /** The nonce of a fenced effect, and of any that format 1 stored. Its key is its ID. */
  public static final long NONE = 0;

  private Nonce() {}

  public static long at(long wallMillis) {
    return (wallMillis / 1000) << Integer.SIZE;
  }

  /** No call for the effect was made before this wall time. */
  public static long wallMillis(long nonce) {
    return (nonce >>> Integer.SIZE) * 1000;
  }

  /** The key of an effect that has no {@link Lineage}. */
  static String idempotencyKey(EffectId id, long nonce) {
    return nonce == NONE ? id.toString() : id + "-" + HexFormat.of().toHexDigits(nonce);
  }
}
