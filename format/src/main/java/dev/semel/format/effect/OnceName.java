package dev.semel.format.effect;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import dev.semel.format.SystemTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An action that an application key emits once, as a hash of that key and the action's name. The
 * text is stored nowhere, so a purge has nothing to erase. What is hashed must never change.
 *
 * <p>A name has three rows. {@link #takenRow} is permanent while an effect holds the name, and gets
 * a lifetime when that closes. {@link #keptRow} keeps it taken for good, and only a withdrawal
 * removes that. {@link #droppedRow} says that a history which a restore dropped has emitted the
 * name.
 */
public record OnceName(long high, long low) {
  private static final int TAKEN = 0;
  private static final int DROPPED = 1;
  private static final int KEPT = 2;
  private static final byte[] TABLE = SystemTable.ONCE_NAMES.key().toArray();
  private static final byte[] NOTHING = new byte[0];

  public static OnceName of(AppKey appKey, String name) {
    return readFrom(Digests.sha256(new ByteWriter().bytes(appKey.prefix()).text(name), NOTHING));
  }

  /** The name that an effect with these fields holds, or null. */
  static @Nullable OnceName in(Fields<EffectField> fields) {
    byte[] stored = fields.bytes(EffectField.ONCE_NAME);
    return stored.length == 0 ? null : readFrom(ByteBuffer.wrap(stored));
  }

  /** The name that any of its rows is for, or null if the row is of another table. */
  public static @Nullable OnceName ofRow(byte[] rowKey) {
    return Arrays.mismatch(rowKey, TABLE) == TABLE.length
        ? readFrom(ByteBuffer.wrap(rowKey).position(TABLE.length))
        : null;
  }

  /** The value of each row, except as below. */
  public static byte[] value() {
    return new byte[] {1};
  }

  /** That of a {@link #keptRow} which keeps its name only once a call has taken it. */
  public static byte[] keptOnceTaken() {
    return new byte[] {2};
  }

  public byte[] takenRow() {
    return writeTo(SystemTable.ONCE_NAMES.key()).int8(TAKEN).toArray();
  }

  public byte[] keptRow() {
    return writeTo(SystemTable.ONCE_NAMES.key()).int8(KEPT).toArray();
  }

  public byte[] droppedRow() {
    return writeTo(SystemTable.ONCE_NAMES.key()).int8(DROPPED).toArray();
  }

  /** The fields of the effect that takes this name. */
  public Fields<EffectField> addTo(Fields<EffectField> fields) {
    return fields.with(EffectField.ONCE_NAME, writeTo(new ByteWriter()).toArray());
  }

  /**
   * Adds the provider's key, which is the same in every history.
   *
   * @param secret the group's, which keeps two clusters on one provider account apart
   */
  public Fields<EffectField> addKeyTo(Fields<EffectField> fields, long secret, String destination) {
    ByteBuffer hash =
        Digests.sha256(writeTo(new ByteWriter().int64(secret).text(destination)), NOTHING);
    return fields.with(EffectField.ONCE_KEY, readFrom(hash).writeTo(new ByteWriter()).toArray());
  }

  /** That key in the form of a random UUID, or null if the effect has none. */
  static @Nullable String keyIn(Fields<EffectField> fields) {
    ByteBuffer key = ByteBuffer.wrap(fields.bytes(EffectField.ONCE_KEY));
    return key.hasRemaining() ? Lineage.asUuid(key.getLong(), key.getLong()) : null;
  }

  private static OnceName readFrom(ByteBuffer in) {
    return new OnceName(in.getLong(), in.getLong());
  }

  private ByteWriter writeTo(ByteWriter out) {
    return out.int64(high).int64(low);
  }
}
