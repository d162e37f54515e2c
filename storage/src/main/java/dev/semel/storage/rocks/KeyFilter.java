package dev.semel.storage.rocks;

import dev.semel.rows.KeyHash;
import dev.semel.rows.SortedChanges;
import java.util.Arrays;

/**
 * A Bloom filter that grows by adding larger layers. A key sets bits in one word of one layer, so a
 * probe costs one load a layer, where a call into RocksDB costs microseconds.
 *
 * <p>Any thread may probe, without a lock. It is sure to see a key only if it has read a volatile
 * value, such as the group's state, that was written after the key was added.
 */
final class KeyFilter {
  /** Sixteen bits a key: a full layer wrongly says "perhaps" about once in 200 times. */
  private static final int KEYS_PER_WORD = 4;

  private static final int BITS_SET = 5;
  private static final int GROWTH = 3;

  private volatile long[][] layers;
  private int keysInLastLayer;
  private long keys;

  KeyFilter(int expectedKeys) {
    layers = new long[][] {new long[Math.ceilDiv(expectedKeys, KEYS_PER_WORD)]};
  }

  /** How many keys a filter of this size has room for. */
  static int keysIn(long bytes) {
    return Math.toIntExact(bytes / Long.BYTES * KEYS_PER_WORD);
  }

  /**
   * The hash needs no salt, because keys chosen to collide only send their own look-ups on to
   * RocksDB.
   */
  static long hash(byte[] key) {
    return KeyHash.of(key, 0, key.length, 0);
  }

  static long hash(SortedChanges changes, int index) {
    return changes.hashKey(index, 0);
  }

  boolean mayContain(long hash) {
    long bits = bitsOf(hash);
    for (long[] layer : layers) {
      if ((layer[wordOf(hash, layer)] & bits) == bits) {
        return true;
      }
    }
    return false;
  }

  /** Adds the first {@code count} hashes. One that is there already takes no room. */
  synchronized void add(long[] hashes, int count) {
    long[] layer = layers[layers.length - 1];
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      if (!mayContain(hash)) {
        if (keysInLastLayer == layer.length * KEYS_PER_WORD) {
          layer = addLayer(layer.length * GROWTH);
        }
        layer[wordOf(hash, layer)] |= bitsOf(hash);
        keysInLastLayer++;
        keys++;
      }
    }
  }

  synchronized long keys() {
    return keys;
  }

  long bytes() {
    return Arrays.stream(layers).mapToLong(layer -> (long) layer.length * Long.BYTES).sum();
  }

  private long[] addLayer(int words) {
    long[] layer = new long[words];
    long[][] grown = Arrays.copyOf(layers, layers.length + 1);
    grown[grown.length - 1] = layer;
    layers = grown;
    keysInLastLayer = 0;
    return layer;
  }

  private static int wordOf(long hash, long[] layer) {
    return (int) (((hash >>> Integer.SIZE) * layer.length) >>> Integer.SIZE);
  }

  /** Each six of the hash's low bits pick one bit of the word. */
  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_SET; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
