package dev.semel.format;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names an effect by what caused it, so that a restored history gives the same action the same
 * idempotency key. Only an effect that has a drawn key or an outcome handler stores one.
 *
 * @param rootHigh with {@code rootLow}, a hash of 96 bits of what began the chain of effects
 * @param forked whether the chain has had several outcome handlers waiting at once, so that their
 *     order could differ in another history
 * @param call tells this call from the chain's others, or {@link #NO_CALL} if it has no drawn key
 */
public record Lineage(long rootHigh, int rootLow, boolean forked, long call) {
  public static final long NO_CALL = 0;

  private static final int ROOT_BYTES = Long.BYTES + Integer.BYTES + 1;

  /** Null if the row stores none, as no row below {@link FeatureLevel#TAGGED_FIELDS} does. */
  public static @Nullable Lineage of(Fields<EffectField> fields) {
    ByteBuffer in = ByteBuffer.wrap(fields.bytes(EffectField.LINEAGE));
    return in.hasRemaining()
        ? new Lineage(
            in.getLong(), in.getInt(), in.get() != 0, in.hasRemaining() ? in.getLong() : NO_CALL)
        : null;
  }

  public Lineage withCall(long next) {
    return new Lineage(rootHigh, rootLow, forked, next);
  }

  public Lineage asForked() {
    return new Lineage(rootHigh, rootLow, true, call);
  }

  public Fields<EffectField> toFields() {
    return Fields.of(
        EffectField.LINEAGE, ROOT_BYTES + (call == NO_CALL ? 0 : Long.BYTES), this::writeTo);
  }

  private void writeTo(ByteBuffer out) {
    out.putLong(rootHigh).putInt(rootLow).put((byte) (forked ? 1 : 0));
    if (call != NO_CALL) {
      out.putLong(call);
    }
  }

  /** It has the form of a random UUID, which is what providers ask for. */
  String idempotencyKey() {
    return new UUID((rootHigh & ~0xF000L) | 0x4000L, (call & (-1L >>> 2)) | Long.MIN_VALUE)
        .toString();
  }
}
