package dev.semel.engine.purge;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A key's last purge, while something from before it may be left.
 *
 * @param id a command ID above that of every effect which the key had
 * @param kept the rows that the purging run itself has written
 * @param isSwept whether all of the key's other rows have been removed
 */
public record Purge(AppKey appKey, long id, Set<RowKey> kept, boolean isSwept) {
  static Purge decode(Row row) {
    ByteReader key = new ByteReader(row.key());
    key.skip(SystemTable.PURGES.key().size());
    ByteReader in = new ByteReader(row.value());
    return new Purge(
        AppKey.parse(key.bytes()),
        in.varint(),
        new LinkedHashSet<>(in.list(item -> new RowKey(item.bytes()))),
        in.bool());
  }

  /** Whether one of the key's rows counts as removed, although it may still be there. */
  public boolean hides(byte[] rowKey) {
    return !isSwept && !kept.contains(new RowKey(rowKey));
  }

  /**
   * The row keys, in order, of the records that the key may have until it is swept, and whose names
   * have a prefix and follow a name.
   */
  public List<byte[]> keptRecords(String prefix, @Nullable String after) {
    byte[] from = appKey.record(prefix);
    byte[] until = appKey.afterRecords(prefix);
    return kept.stream()
        .map(RowKey::bytes)
        .filter(key -> Arrays.compareUnsigned(from, key) <= 0)
        .filter(key -> Arrays.compareUnsigned(key, until) < 0)
        .filter(key -> after == null || Arrays.compareUnsigned(appKey.record(after), key) < 0)
        .sorted(Arrays::compareUnsigned)
        .toList();
  }

  /** Whether one of the key's calls or messages is from before it, so that no handler follows. */
  public boolean orphans(EffectRow effect) {
    return effect.commandId() <= id && effect.fields().number(EffectField.AFTER_PURGE) < id;
  }

  Purge swept() {
    return new Purge(appKey, id, Set.of(), true);
  }

  byte[] rowKey() {
    return SystemTable.PURGES.key().bytes(appKey.prefix()).toArray();
  }

  byte[] encode() {
    return new ByteWriter()
        .varint(id)
        .list(List.copyOf(kept), (key, out) -> out.bytes(key.bytes()))
        .bool(isSwept)
        .toArray();
  }
}
