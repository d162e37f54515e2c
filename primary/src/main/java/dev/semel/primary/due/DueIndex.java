package dev.semel.primary.due;

import dev.semel.format.DueKind;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.Applier;
import dev.semel.format.entry.InheritedRows;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A primary's {@link DueQueue}s and {@link OrderedRows}. One that is empty costs no read. */
public final class DueIndex {
  /** A head holds a few rows however little memory there is, and about 2,000 at most. */
  private static final int LEAST_HEAD_BYTES = 512;

  private static final int MOST_HEAD_BYTES = 256 << 10;

  /** Between those, it has one part in this many of the primary's share of the cache. */
  private static final int HEADS_PER_SHARE = 16;

  private final Rows store;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final LongSupplier mostHeadBytes;
  private final MemoryAccount changesMemory;
  private final MemoryAccount headsMemory;
  private final MemoryBudget budget;
  private final Map<RowKey, byte[]> inheritedSummaries = new HashMap<>();
  private final Map<RowKey, OrderedRows> ordered = new LinkedHashMap<>();
  private final Map<RowKey, DueQueue> queues = new LinkedHashMap<>();
  private final long inheritedOp;
  private @Nullable InheritedRows inherited;

  public DueIndex(
      Rows store,
      PrimaryPorts ports,
      Limits limits,
      MemoryBudget memory,
      DecisionLog log,
      Applier applier) {
    this.store = store;
    this.ports = ports;
    this.log = log;
    mostHeadBytes =
        () ->
            Math.clamp(
                limits.cacheBytes() / memory.primaries() / HEADS_PER_SHARE,
                LEAST_HEAD_BYTES,
                MOST_HEAD_BYTES);
    changesMemory = new MemoryAccount(memory);
    budget = memory;
    headsMemory = new MemoryAccount(memory);
    inherited = applier.records();
    inheritedOp = applier.metadata().op();
    for (Row row : applier.table(SystemTable.DUE_SUMMARIES)) {
      inheritedSummaries.put(new RowKey(row.key()), row.value());
    }
  }

  /**
   * The same queue at each call.
   *
   * @param part tells apart a kind's queues, which must not hold each other up
   */
  public DueQueue queue(DueKind kind, int part) {
    byte[] prefix = kind.prefix(SystemTable.DUE, part);
    return queues.computeIfAbsent(
        new RowKey(kind.prefix(SystemTable.DUE_SUMMARIES, part)),
        key ->
            new DueQueue(
                prefix,
                key.bytes(),
                inheritedSummaries.remove(key),
                ordered(prefix),
                log,
                mostHeadBytes));
  }

  /** A queue whose rows can be deferred. Call it once for a part, and change that only by it. */
  public DeferringQueue deferring(DueKind kind, int part, ToLongFunction<byte[]> lineOfId) {
    return new DeferringQueue(
        queue(kind, part), lineOfId, log, budget, changesMemory, ports.nanos());
  }

  /** The same rows at each call. They must be told of every write under the prefix. */
  public OrderedRows ordered(byte[] prefix) {
    return ordered.computeIfAbsent(
        new RowKey(prefix),
        _ -> new OrderedRows(prefix, store, ports, log, changesMemory, () -> inherited));
  }

  /** The store now reflects every entry up to {@code op}. */
  public void onCheckpoint(long op) {
    inherited = op >= inheritedOp ? null : inherited;
    ordered.values().forEach(rows -> rows.onCheckpoint(op));
    headsMemory.set(queues.values().stream().mapToLong(DueQueue::headBytes).sum());
  }

  /** Gives the memory back to the node. Called once, when the primary stops. */
  public void stop() {
    changesMemory.close();
    headsMemory.close();
  }
}
