package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import org.jspecify.annotations.Nullable;

/**
 * An effect's place among those whose outcomes go to one handler together.
 *
 * @param id tells the join from the others that its command has led to
 * @param waitsForAll false if its first failure breaks the join
 */
public record JoinPlace(long id, int index, int size, boolean waitsForAll) {
  /** Null unless the effect is joined. */
  public static @Nullable JoinPlace of(EffectRow row) {
    byte[] stored = row.fields().bytes(EffectField.JOIN);
    if (stored.length == 0) {
      return null;
    }
    ByteReader in = new ByteReader(stored);
    int shape = in.int8();
    return new JoinPlace(in.varint(), in.int8(), shape >> 1, (shape & 1) != 0);
  }

  /** Whether its join's handler can run while this effect is open. */
  public boolean canBreakEarly() {
    return size > 1 && !waitsForAll;
  }

  /** The same place, with an ID that is not negative. */
  public JoinPlace withId(long next) {
    return new JoinPlace(next, index, size, waitsForAll);
  }

  public void addTo(Fields.Builder<EffectField> fields) {
    fields
        .add(EffectField.JOIN, 2 + ByteWriter.varintBytes(id))
        .int8(size << 1 | (waitsForAll ? 1 : 0))
        .varint(id)
        .int8(index);
  }
}
