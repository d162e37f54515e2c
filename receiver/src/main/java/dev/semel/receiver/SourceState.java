package dev.semel.receiver;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What a receiver knows of one source. Its size follows the open effects, not the history. */
final class SourceState {
  /** Sees taken effects in sequence order, for as long as it returns true. */
  interface Visitor {
    boolean visit(long sequence, TakenEffect effect);
  }

  // Sequences are dense, so blocks of consecutive sequences keep the tree some fifty times smaller
  // than a node for each effect would, while one stuck effect holds on to only one small array.
  private static final int BLOCK_SIZE = 64;

  /** Blocks by sequence / BLOCK_SIZE. No sequence in them is closed. */
  private final TreeMap<Long, @Nullable TakenEffect[]> blocks = new TreeMap<>();

  private final Fence fence;

  /** The block that was last added to, which most calls go to as well, and its key; -1 for none. */
  private @Nullable TakenEffect[] recentBlock = {};

  private long recentKey = -1;

  private Ranges closed = Ranges.EMPTY;

  /** The highest sequence ever taken. */
  private long highest;

  /**
   * How many reservations were ever made. A reservation that a restore has lost would otherwise
   * look like one that was given back.
   */
  private long reservations;

  SourceState(Fence fence) {
    this.fence = fence;
  }

  /** The fence that it shares with its group's other sources. */
  Fence fence() {
    return fence;
  }

  long highest() {
    return highest;
  }

  void raiseHighest(long sequence) {
    highest = Math.max(highest, sequence);
  }

  long reservations() {
    return reservations;
  }

  void raiseReservations(long count) {
    reservations = Math.max(reservations, count);
  }

  Ranges closed() {
    return closed;
  }

  @Nullable TakenEffect get(long sequence) {
    if (sequence / BLOCK_SIZE == recentKey) {
      return recentBlock[slot(sequence)];
    }
    @Nullable TakenEffect[] block = sequence > highest ? null : blocks.get(sequence / BLOCK_SIZE);
    return block == null ? null : block[slot(sequence)];
  }

  void put(long sequence, TakenEffect effect) {
    if (sequence / BLOCK_SIZE != recentKey) {
      recentKey = sequence / BLOCK_SIZE;
      recentBlock = blocks.computeIfAbsent(recentKey, key -> new TakenEffect[BLOCK_SIZE]);
    }
    recentBlock[slot(sequence)] = effect;
    raiseHighest(sequence);
  }

  /** Whether each of the sequences is taken or closed. */
  boolean knowsAll(Ranges sequences) {
    Ranges open = sequences.minus(closed);
    long[] taken = {0};
    for (int i = 0; i < open.count(); i++) {
      scan(
          open.first(i) - 1,
          open.last(i),
          (sequence, effect) -> {
            taken[0]++;
            return true;
          });
    }
    return taken[0] == open.size();
  }

  void close(Ranges ranges) {
    closed = closed.union(ranges);
    for (int i = 0; i < ranges.count(); i++) {
      forget(ranges.first(i), ranges.last(i));
    }
  }

  /** Drops the taken effects from first to last, inclusive. */
  void forget(long first, long last) {
    Iterator<Map.Entry<Long, @Nullable TakenEffect[]>> touched = blocksOver(first, last);
    while (touched.hasNext()) {
      Map.Entry<Long, @Nullable TakenEffect[]> entry = touched.next();
      long base = entry.getKey() * BLOCK_SIZE;
      @Nullable TakenEffect[] block = entry.getValue();
      boolean empty = true;
      for (int slot = 0; slot < BLOCK_SIZE; slot++) {
        if (base + slot >= first && base + slot <= last) {
          block[slot] = null;
        }
        empty &= block[slot] == null;
      }
      if (empty) {
        touched.remove();
        recentKey = -1;
      }
    }
  }

  void forEach(BiConsumer<Long, TakenEffect> action) {
    scan(
        0,
        Long.MAX_VALUE,
        (sequence, effect) -> {
          action.accept(sequence, effect);
          return true;
        });
  }

  /** Visits the taken effects in (after, through]. */
  void scan(long after, long through, Visitor visitor) {
    Iterator<Map.Entry<Long, @Nullable TakenEffect[]>> touched = blocksOver(after, through);
    while (touched.hasNext()) {
      Map.Entry<Long, @Nullable TakenEffect[]> entry = touched.next();
      long base = entry.getKey() * BLOCK_SIZE;
      for (int slot = 0; slot < BLOCK_SIZE; slot++) {
        TakenEffect effect = entry.getValue()[slot];
        long sequence = base + slot;
        boolean wanted = sequence > after && sequence <= through;
        if (effect != null && wanted && !visitor.visit(sequence, effect)) {
          return;
        }
      }
    }
  }

  private Iterator<Map.Entry<Long, @Nullable TakenEffect[]>> blocksOver(long first, long last) {
    return blocks.subMap(first / BLOCK_SIZE, true, last / BLOCK_SIZE, true).entrySet().iterator();
  }

  private static int slot(long sequence) {
    return (int) (sequence % BLOCK_SIZE);
  }
}
