package dev.semel.peers.aeron;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.peers.app.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records in memory, packed into large arrays so that the collector has nothing to trace. A record
 * is the lengths of its row and value, then the two.
 */
final class SlabStore implements RecordStore {
  /** With its header, an array of this size just fills whole regions of the heap. */
  private static final int SLAB_BYTES = (8 << 20) - 64;

  private static final int HEAD_BYTES = 2 * Integer.BYTES;
  private static final long ABSENT = -1;

  /** Many small indexes, so that growing one is no pause to speak of. */
  private static final int INDEX_BITS = 6;

  private final Long2LongHashMap[] indexes = new Long2LongHashMap[1 << INDEX_BITS];
  private final List<ByteBuffer> slabs = new ArrayList<>(List.of(ByteBuffer.allocate(SLAB_BYTES)));

  SlabStore() {
    // Unequal load factors keep them from all growing in the same instant.
    Arrays.setAll(
        indexes, i -> new Long2LongHashMap(64, 0.35f + 0.35f * i / indexes.length, ABSENT));
  }

  @Override
  public byte @Nullable [] get(String row) {
    byte[] name = row.getBytes(UTF_8);
    long slot = slotFor(name);
    long address = index(slot).get(slot);
    if (address == ABSENT) {
      return null;
    }
    int start = offset(address) + HEAD_BYTES + name.length;
    return Arrays.copyOfRange(slab(address).array(), start, start + valueLength(address));
  }

  @Override
  public void put(String row, byte[] value) {
    byte[] name = row.getBytes(UTF_8);
    long slot = slotFor(name);
    long address = index(slot).get(slot);
    if (address != ABSENT && valueLength(address) == value.length) {
      slab(address).put(offset(address) + HEAD_BYTES + name.length, value);
      return;
    }
    if (slabs.getLast().remaining() < HEAD_BYTES + name.length + value.length) {
      slabs.add(ByteBuffer.allocate(SLAB_BYTES));
    }
    ByteBuffer slab = slabs.getLast();
    index(slot).put(slot, (slabs.size() - 1L) * SLAB_BYTES + slab.position());
    slab.putInt(name.length).putInt(value.length).put(name).put(value);
  }

  /** The row's hash, or the first number after it that no other row has taken. */
  private long slotFor(byte[] name) {
    long slot = 0;
    for (byte next : name) {
      slot = (slot + next) * 0x9E3779B97F4A7C15L;
    }
    while (true) {
      long address = index(slot).get(slot);
      if (address == ABSENT) {
        return slot;
      }
      int start = offset(address) + HEAD_BYTES;
      int end = start + slab(address).getInt(offset(address));
      if (Arrays.equals(slab(address).array(), start, end, name, 0, name.length)) {
        return slot;
      }
      slot++;
    }
  }

  private Long2LongHashMap index(long slot) {
    return indexes[(int) (slot >>> (Long.SIZE - INDEX_BITS))];
  }

  private int valueLength(long address) {
    return slab(address).getInt(offset(address) + Integer.BYTES);
  }

  private ByteBuffer slab(long address) {
    return slabs.get((int) (address / SLAB_BYTES));
  }

  private static int offset(long address) {
    return (int) (address % SLAB_BYTES);
  }
}
