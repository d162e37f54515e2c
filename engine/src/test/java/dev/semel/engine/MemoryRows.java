package dev.semel.engine;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A store that checks what the engine promises of its changes. */
final class MemoryRows implements Rows {
  final TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
  BooleanSupplier cold = () -> false;

  /** How many rows all scans have returned. */
  int scanned;

  void write(StoreChanges changes) {
    byte[] previous = new byte[0];
    for (Change change : changes.changes()) {
      if (Arrays.compareUnsigned(previous, change.key()) >= 0) {
        throw new AssertionError("changes are not sorted");
      }
      previous = change.key();
      Row old =
          change.value() == null
              ? rows.remove(change.key())
              : rows.put(change.key(), new Row(change.key(), change.value(), change.bucket()));
      if (old == null ? change.replaces() == Row.PERMANENT : old.bucket() != change.replaces()) {
        throw new AssertionError("a change names the wrong bucket as replaced");
      }
    }
    rows.values()
        .removeIf(
            row -> row.bucket() != Row.PERMANENT && row.bucket() <= changes.watermarkSeconds());
  }

  @Override
  public Row peek(byte[] key) {
    return cold.getAsBoolean() ? NOT_IN_MEMORY : get(key);
  }

  @Override
  public Row get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
    return rows.subMap(from, until).values().stream()
        .filter(row -> Row.expiresBy(row.bucket(), throughSeconds))
        .limit(limit)
        .map(Row::key)
        .toList();
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    List<Row> found = rows.subMap(from, until).values().stream().limit(limit).toList();
    scanned += found.size();
    return found;
  }
}
