package dev.semel.format.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.SystemTable;

/**
 * A row of {@link SystemTable#USED_KEYS}. For each generated key that one chain used in a dropped
 * history, it has {@link Lineage#call} and a hash of the call. The hash is short, so that it cannot
 * confirm a guess at a long secret.
 */
public final class UsedKeys {
  private UsedKeys() {}

  /** Whether a call has a generated key that another history may draw for a different call. */
  public static boolean appliesTo(EffectRow call) {
    return call.hasRecurringKey() && !call.intent().hasChosenKey() && !call.hasOnceKey();
  }

  public static byte[] rowKey(Lineage chain) {
    return SystemTable.USED_KEYS.key().int64(chain.rootHigh()).int32(chain.rootLow()).toArray();
  }

  public static byte[] rowKey(EffectRow call) {
    return rowKey(lineageOf(call));
  }

  public static ByteWriter add(EffectRow call, ByteWriter row) {
    return row.int64(lineageOf(call).call()).int32(hash(call.intent()));
  }

  /**
   * Whether this call's key has stood for a different call, whose answer a provider would replay.
   */
  public static boolean isTaken(EffectRow call, byte[] row) {
    if (!appliesTo(call)) {
      return false;
    }
    long key = lineageOf(call).call();
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      long usedKey = in.int64();
      int usedHash = in.int32();
      if (usedKey == key && usedHash != hash(call.intent())) {
        return true;
      }
    }
    return false;
  }

  private static int hash(Intent intent) {
    return Digests.sha256(new ByteWriter().text(intent.head()), intent.body()).getInt();
  }

  private static Lineage lineageOf(EffectRow call) {
    return requireNonNull(Lineage.of(call.fields()));
  }
}
