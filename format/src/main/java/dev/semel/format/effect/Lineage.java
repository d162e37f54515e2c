package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names an effect by what caused it, so that a restored history gives the same action the same
 * idempotency key. Only an effect that has a drawn key or an outcome handler stores one.
 *
 * @param rootHigh with {@code rootLow}, a hash of 96 bits of what began the chain of effects
 * @param forked whether the chain has had several outcome handlers waiting at once, so that their
 *     order could differ in another history
 * @param earlier the hashes of the calls that the chain's outcome handlers made, and that no row
 *     counts; never modified
 * @param call tells this call from the chain's others, or {@link #NO_CALL} if it has no drawn key
 */
public record Lineage(long rootHigh, int rootLow, boolean forked, long[] earlier, long call) {
  public static final long NO_CALL = 0;

  private static final long[] NO_HASHES = {};
  private static final int ROOT_BYTES = Long.BYTES + Integer.BYTES + 1;

  /** Null if the row stores none, as no row below {@link FeatureLevel#TAGGED_FIELDS} does. */
  public static @Nullable Lineage of(Fields<EffectField> fields) {
    ByteReader in = fields.reader(EffectField.LINEAGE);
    if (!in.hasMore()) {
      return null;
    }
    long rootHigh = in.int64();
    int rootLow = in.int32();
    int shape = in.int8();
    long[] earlier = shape >> 1 == 0 ? NO_HASHES : new long[shape >> 1];
    for (int i = 0; i < earlier.length; i++) {
      earlier[i] = in.int64();
    }
    return new Lineage(
        rootHigh, rootLow, (shape & 1) != 0, earlier, in.hasMore() ? in.int64() : NO_CALL);
  }

  public Lineage with(boolean hasForked, long[] hashes, long nextCall) {
    return new Lineage(rootHigh, rootLow, hasForked, hashes, nextCall);
  }

  public Fields<EffectField> toFields() {
    Fields.Builder<EffectField> fields = new Fields.Builder<>();
    addTo(fields, forked, earlier, call);
    return fields.build();
  }

  /** Adds the field of {@link #with} these parts. It is an effect's first. */
  public void addTo(
      Fields.Builder<EffectField> fields, boolean hasForked, long[] hashes, long ownCall) {
    int length = ROOT_BYTES + Long.BYTES * (hashes.length + (ownCall == NO_CALL ? 0 : 1));
    ByteWriter out = fields.add(EffectField.LINEAGE, length);
    out.int64(rootHigh).int32(rootLow).int8(hashes.length << 1 | (hasForked ? 1 : 0));
    for (long hash : hashes) {
      out.int64(hash);
    }
    if (ownCall != NO_CALL) {
      out.int64(ownCall);
    }
  }

  String idempotencyKey() {
    return asUuid(rootHigh, call);
  }

  /** A key has the form of a random UUID, which is what providers ask for. */
  static String asUuid(long high, long low) {
    return new UUID((high & ~0xF000L) | 0x4000L, (low & (-1L >>> 2)) | Long.MIN_VALUE).toString();
  }
}
