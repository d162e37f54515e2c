package dev.semel.primary.due;

import static java.util.Arrays.compareUnsigned;
import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.entry.InheritedRows;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The permanent rows under one prefix of a system table, to be read in key order. A write reads
 * nothing, and is only appended to a list of the changes that the store may lack. A scan sorts
 * those that it needs, off the loop.
 */
public final class OrderedRows {
  private static final int LEAST_CHUNK_BYTES = 256;
  private static final int MOST_CHUNK_BYTES = 32 << 10;

  /** A change's two lengths and its flag need at most this much room in a {@link ByteWriter}. */
  private static final int FRAMING_BYTES = 21;

  /** Changes packed end to end. Its array never grows, so a reader thread may read a part of it. */
  private static final class Chunk {
    final ByteWriter changes;
    byte @Nullable [] leastKey;
    byte @Nullable [] greatestKey;
    long lastOp;
    @Nullable Chunk next;

    Chunk(int bytes) {
      changes = new ByteWriter(bytes);
    }

    ByteReader from(int offset) {
      return new ByteReader(changes.array(), offset, changes.size() - offset);
    }
  }

  /** Every row from one key up to {@code end}, which falls as far as the limit requires. */
  private static final class Merge {
    final TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
    final byte[] from;
    final int limit;
    byte[] end;

    Merge(Rows store, byte[] from, byte[] until, int limit) {
      this.from = from;
      this.limit = limit;
      if (compareUnsigned(from, until) < 0) {
        store.scan(from, until, limit).forEach(row -> rows.put(row.key(), row));
      }
      // The store may end a scan early, so only an empty one is sure to have reached the end.
      end = rows.isEmpty() ? until : RowKey.after(rows.lastKey());
    }

    void apply(ByteReader changes) {
      while (changes.hasMore()) {
        apply(changes.bytes(), changes.bool() ? changes.bytes() : null);
      }
    }

    void apply(byte[] key, byte @Nullable [] value) {
      if (value == null) {
        rows.remove(key);
      } else if (compareUnsigned(key, from) >= 0 && compareUnsigned(key, end) < 0) {
        rows.put(key, new Row(key, value, Row.PERMANENT));
        end = rows.size() > limit ? rows.pollLastEntry().getKey() : end;
      }
    }
  }

  private final byte[] prefix;
  private final Rows store;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final MemoryAccount memory;

  /** Gives null once the store has all that earlier views logged. */
  private final Supplier<@Nullable InheritedRows> inherited;

  private Chunk oldest = new Chunk(0);
  private Chunk newest = oldest;
  private long chunkBytes;

  OrderedRows(
      byte[] prefix,
      Rows store,
      PrimaryPorts ports,
      DecisionLog log,
      MemoryAccount memory,
      Supplier<@Nullable InheritedRows> inherited) {
    this.prefix = prefix;
    this.store = store;
    this.ports = ports;
    this.log = log;
    this.memory = memory;
    this.inherited = inherited;
  }

  /** Logs a row, which must be absent. The key must never be modified. */
  public void insert(byte[] key, byte[] value) {
    log.entry().insert(key, value);
    onLogged(key, value);
  }

  /** Logs that a row is gone. */
  public void delete(byte[] key) {
    log.entry().delete(key, Row.PERMANENT);
    onLogged(key, null);
  }

  /** Shows scans a change that the caller has just logged itself. A null value is a delete. */
  public void onLogged(byte[] key, byte @Nullable [] value) {
    int bytes = FRAMING_BYTES + key.length + (value == null ? 0 : value.length);
    if (bytes > newest.changes.array().length - newest.changes.size()) {
      addChunk(Math.max(bytes, Math.clamp(chunkBytes, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES)));
    }
    Chunk chunk = newest;
    chunk.changes.bytes(key).bool(value != null);
    if (value != null) {
      chunk.changes.bytes(value);
    }
    chunk.lastOp = log.tipOp();
    if (chunk.leastKey == null || compareUnsigned(key, chunk.leastKey) < 0) {
      chunk.leastKey = key;
    }
    if (chunk.greatestKey == null || compareUnsigned(key, chunk.greatestKey) > 0) {
      chunk.greatestKey = key;
    }
  }

  /**
   * Reads at most {@code limit} rows with {@code from <= key < until}. The page is as of the last
   * decision before {@code then} runs, which is later, on the loop, unless the primary has stopped.
   */
  public void scan(byte[] from, byte[] until, int limit, Consumer<ScanPage<Row>> then) {
    // The store may reach any later checkpoint meanwhile. That is harmless, since every change from
    // the present one on is then applied again, in order.
    InheritedRows logged = inherited.get();
    List<ByteReader> decided = changes(oldest, 0, from, until);
    Chunk last = newest;
    int lastBytes = last.changes.size();
    ports.background(
        () -> {
          Merge merge = new Merge(store, from, until, limit);
          if (logged != null) {
            logged.forEachPermanent(prefix, change -> merge.apply(change.key(), change.value()));
          }
          decided.forEach(merge::apply);
          return merge;
        },
        merge -> {
          if (!log.isStopped()) {
            changes(last, lastBytes, from, merge.end).forEach(merge::apply);
            byte[] next = Arrays.equals(merge.end, until) ? null : merge.end;
            then.accept(new ScanPage<>(List.copyOf(merge.rows.values()), next));
          }
        });
  }

  void onCheckpoint(long op) {
    while (chunkBytes > 0 && oldest.lastOp <= op) {
      if (oldest.next == null) {
        addChunk(0);
      }
      chunkBytes -= oldest.changes.array().length;
      memory.release(oldest.changes.array().length);
      oldest = requireNonNull(oldest.next);
    }
  }

  private void addChunk(int bytes) {
    Chunk added = new Chunk(bytes);
    newest.next = added;
    newest = added;
    chunkBytes += bytes;
    memory.add(bytes);
  }

  /** The changes from an offset of one chunk on, less the chunks that have none in the range. */
  private static List<ByteReader> changes(Chunk first, int offset, byte[] from, byte[] until) {
    List<ByteReader> found = new ArrayList<>();
    int start = offset;
    for (Chunk chunk = first; chunk != null; chunk = chunk.next, start = 0) {
      if (chunk.changes.size() > start
          && compareUnsigned(chunk.greatestKey, from) >= 0
          && compareUnsigned(chunk.leastKey, until) < 0) {
        found.add(chunk.from(start));
      }
    }
    return found;
  }
}
