package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one group's rows are at one instant. Replacing this object is what makes a checkpoint
 * visible, all at once.
 *
 * @param generation starts the group's keys in RocksDB; an install takes a new one, never reused
 * @param checkpoint null only before a new group's first write
 * @param tables those that have not expired, latest bucket first, so the permanent one is last
 * @param memtables the writes that RocksDB does not have yet, oldest first; they take precedence
 *     over the tables
 */
record GroupState(
    int generation,
    @Nullable Checkpoint checkpoint,
    long watermarkSeconds,
    List<BucketTable> tables,
    List<Memtable> memtables) {

  static GroupState empty(int generation) {
    return new GroupState(
        generation, null, 0, List.of(BucketTable.empty(generation, Row.PERMANENT, 0)), List.of());
  }

  GroupState plus(Memtable memtable, long newWatermarkSeconds) {
    long watermark = Math.max(watermarkSeconds, newWatermarkSeconds);
    TreeMap<Long, BucketTable> live = new TreeMap<>();
    tables.forEach(table -> live.put(table.bucket(), table));
    for (long bucket : memtable.buckets()) {
      if (!live.containsKey(bucket)) {
        BucketTable before = live.lowerEntry(bucket).getValue();
        long likeBefore = before.bucket() == Row.PERMANENT ? 0 : before.keys() * 5 / 4;
        live.put(bucket, BucketTable.empty(generation, bucket, likeBefore));
      }
    }
    live.subMap(Row.PERMANENT, false, watermark, true).clear();
    List<Memtable> longer = new ArrayList<>(memtables);
    longer.add(memtable);
    return new GroupState(
        generation, checkpoint, watermark, List.copyOf(live.reversed().values()), longer);
  }

  GroupState at(Checkpoint reached) {
    return new GroupState(generation, reached, watermarkSeconds, tables, memtables);
  }

  GroupState without(Set<Memtable> flushed) {
    List<Memtable> rest =
        memtables.stream().filter(memtable -> !flushed.contains(memtable)).toList();
    return new GroupState(generation, checkpoint, watermarkSeconds, tables, rest);
  }

  BucketTable permanent() {
    return tables.getLast();
  }

  long heapBytes() {
    return memtables.stream().mapToLong(Memtable::heapBytes).sum();
  }
}
