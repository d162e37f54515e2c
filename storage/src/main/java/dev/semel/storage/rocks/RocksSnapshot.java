package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A group's tables, one after another, through cursors that were all opened between flushes. */
final class RocksSnapshot implements StateStore.Snapshot {
  private final Checkpoint checkpoint;
  private final Consumer<RocksSnapshot> onClose;
  private final ArrayDeque<ColumnFamily.Cursor> cursors = new ArrayDeque<>();
  private boolean closed;

  RocksSnapshot(GroupState flushed, Database database, Consumer<RocksSnapshot> onClose) {
    this.checkpoint = Objects.requireNonNull(flushed.checkpoint());
    this.onClose = onClose;
    for (BucketTable table : flushed.tables()) {
      ColumnFamily family = database.find(table.bucket());
      if (family != null) {
        cursors.add(Objects.requireNonNull(family.openCursor(table)));
      }
    }
  }

  @Override
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  @Override
  public synchronized List<Row> next(int maxBytes) {
    if (closed) {
      throw new IllegalStateException("the snapshot or its store is closed");
    }
    List<Row> rows = new ArrayList<>();
    long bytes = 0;
    while (!cursors.isEmpty() && (rows.isEmpty() || bytes < maxBytes)) {
      Row row = cursors.element().next();
      if (row == null) {
        cursors.remove().close();
      } else {
        rows.add(row);
        bytes += row.key().length + row.value().length;
      }
    }
    return rows;
  }

  @Override
  public synchronized void close() {
    closed = true;
    cursors.forEach(ColumnFamily.Cursor::close);
    cursors.clear();
    onClose.accept(this);
  }
}
