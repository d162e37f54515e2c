package dev.semel.storage.blocks;

import dev.semel.rows.KeyHash;
import dev.semel.storage.blockfile.OpenIndex;

/**
 * A Bloom filter of a group's permanent keys. A key sets bits in one word, so a probe costs one
 * load, where a call into RocksDB costs microseconds. It never forgets a key, and grows less
 * selective once it is full. One thread writes and any may read, as for {@link OpenIndex#cells}.
 */
final class KeyFilter {
  /** At this load it wrongly says "perhaps" about once in 100 times. */
  private static final int KEYS_PER_WORD = 5;

  private static final int BITS_SET = 5;

  /** Building a filter scans the group, so each has room for several times the keys that it has. */
  private static final int GROWTH = 3;

  private static final int LEAST_WORDS = 8;

  private final long[] words;
  private volatile long keys;

  KeyFilter(long presentKeys) {
    this(new long[Math.toIntExact(bytesFor(presentKeys) / Long.BYTES)]);
  }

  private KeyFilter(long[] words) {
    this.words = words;
  }

  static KeyFilter ofWords(long count) {
    return new KeyFilter(new long[Math.toIntExact(count)]);
  }

  static long bytesFor(long presentKeys) {
    return (LEAST_WORDS + presentKeys * GROWTH / KEYS_PER_WORD) * Long.BYTES;
  }

  /** It needs no secret, since keys chosen to collide only send their own look-ups to RocksDB. */
  static long hash(byte[] key) {
    return KeyHash.of(key, 0, key.length, 0);
  }

  long bytes() {
    return (long) words.length * Long.BYTES;
  }

  long keys() {
    return keys;
  }

  boolean isFull() {
    return hasMoreThan(KEYS_PER_WORD);
  }

  boolean hasMoreThan(int keysPerWord) {
    return keys > (long) words.length * keysPerWord;
  }

  boolean mayContain(long hash) {
    long bits = bitsOf(hash);
    return (words[wordOf(hash)] & bits) == bits;
  }

  void add(long[] hashes, int count) {
    long total = keys;
    for (int i = 0; i < count; i++) {
      total += mayContain(hashes[i]) ? 0 : 1;
      words[wordOf(hashes[i])] |= bitsOf(hashes[i]);
    }
    keys = total;
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  /** Each six of the hash's low bits choose one bit of the word. */
  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_SET; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
