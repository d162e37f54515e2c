package dev.semel.storage.rocks;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group without a lock. A row changes in RocksDB only while a memtable hides that row, so
 * a result is correct if the group's state was the same object before and after the read.
 */
final class GroupRows implements Rows {
  private interface Read {
    @Nullable Row from(ColumnFamily family, byte[] storedKey, byte[] key);
  }

  private final Database database;
  private volatile @Nullable GroupState state;
  private volatile boolean closed;

  GroupRows(Database database) {
    this.database = database;
  }

  @Nullable GroupState state() {
    return state;
  }

  void publish(@Nullable GroupState next) {
    state = next;
  }

  /** Comes before the database closes, so that a closed family is never taken for an empty one. */
  void close() {
    closed = true;
  }

  @Override
  public @Nullable Row peek(byte[] key) {
    GroupState seen = state;
    if (seen != null) {
      // Only a peek counts as use, because only a primary peeks. Every replica calls get at each
      // checkpoint.
      seen.tables().forEach(BucketTable::noteUse);
    }
    return find(key, ColumnFamily::peek);
  }

  @Override
  public @Nullable Row get(byte[] key) {
    return find(key, ColumnFamily::get);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    while (true) {
      GroupState seen = state;
      List<Row> rows = seen == null ? List.of() : scan(seen, from, until, limit);
      if (isStill(seen)) {
        return rows;
      }
    }
  }

  @Override
  public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
    while (true) {
      GroupState seen = state;
      TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      if (seen != null) {
        seen.memtables().stream()
            .flatMap(memtable -> memtable.between(from, until).stream())
            .filter(change -> Row.expiresBy(change.bucket(), throughSeconds))
            .forEach(change -> keys.add(change.key()));
        seen.tables().stream()
            .filter(table -> Row.expiresBy(table.bucket(), throughSeconds))
            .forEach(table -> keys.addAll(flushedKeys(table, from, until, limit)));
      }
      if (isStill(seen)) {
        return keys.stream().limit(limit).toList();
      }
    }
  }

  private List<byte[]> flushedKeys(BucketTable table, byte[] from, byte[] until, int limit) {
    ColumnFamily family = database.find(table.bucket());
    try (ColumnFamily.Cursor stored =
        family == null ? null : family.openCursor(table.storedKey(from), table.storedKey(until))) {
      return stored == null
          ? List.of()
          : Stream.generate(stored::nextKey).takeWhile(Objects::nonNull).limit(limit).toList();
    }
  }

  private @Nullable Row find(byte[] key, Read read) {
    long hash = KeyFilter.hash(key);
    while (true) {
      GroupState seen = state;
      Row row = seen == null ? null : find(seen, key, hash, read);
      if (isStill(seen)) {
        return row;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isStill(@Nullable GroupState seen) {
    if (closed) {
      throw new IllegalStateException("the state store is closed");
    }
    return state == seen;
  }

  private @Nullable Row find(GroupState seen, byte[] key, long hash, Read read) {
    List<Memtable> memtables = seen.memtables();
    for (int i = memtables.size() - 1; i >= 0; i--) {
      Change change = memtables.get(i).find(key);
      if (change != null) {
        return change.value() == null ? null : new Row(key, change.value(), change.bucket());
      }
    }
    List<BucketTable> tables = seen.tables();
    for (int i = 0; i < tables.size(); i++) {
      BucketTable table = tables.get(i);
      ColumnFamily family = table.mayContain(hash) ? database.find(table.bucket()) : null;
      if (family != null) {
        Row row = read.from(family, table.storedKey(key), key);
        if (row != null) {
          return row;
        }
      }
    }
    return null;
  }

  private List<Row> scan(GroupState seen, byte[] from, byte[] until, int limit) {
    BucketTable table = seen.permanent();
    ColumnFamily family = database.find(Row.PERMANENT);
    try (ColumnFamily.Cursor stored =
        family == null ? null : family.openCursor(table.storedKey(from), table.storedKey(until))) {
      if (stored == null) {
        return List.of();
      }
      List<List<Change>> newer =
          seen.memtables().stream().map(memtable -> memtable.between(from, until)).toList();
      return overlay(Memtable.merge(newer), stored, limit);
    }
  }

  private static List<Row> overlay(List<Change> changes, ColumnFamily.Cursor stored, int limit) {
    List<Row> rows = new ArrayList<>();
    Row row = stored.next();
    int next = 0;
    while (rows.size() < limit && (row != null || next < changes.size())) {
      if (row != null
          && (next == changes.size()
              || Arrays.compareUnsigned(row.key(), changes.get(next).key()) < 0)) {
        rows.add(row);
        row = stored.next();
        continue;
      }
      Change change = changes.get(next++);
      if (row != null && Arrays.equals(row.key(), change.key())) {
        row = stored.next();
      }
      if (change.value() != null && change.bucket() == Row.PERMANENT) {
        rows.add(new Row(change.key(), change.value(), Row.PERMANENT));
      }
    }
    return rows;
  }
}
