package dev.semel.lab.services;

/**
 * Random keys that are not 0, each beside its value, so that a search costs one cache miss. It
 * never grows, since that would stall its service.
 */
final class KeyTable {
  private final long[] pairs;
  private int size;

  /** Makes room for this many keys, with at least a quarter of the slots free. */
  KeyTable(int keys) {
    pairs = new long[4 * Integer.highestOneBit(keys + keys / 3 + 1)];
  }

  int size() {
    return size;
  }

  /** What a search reads first, which is 0 only if the key is absent. */
  long firstProbe(long key) {
    return pairs[home(key)];
  }

  /** The value, or 0 if the key is absent. */
  long get(long key) {
    return pairs[find(key) + 1];
  }

  void put(long key, long value) {
    int at = find(key);
    size += pairs[at] == 0 ? 1 : 0;
    pairs[at] = key;
    pairs[at + 1] = value;
  }

  private int find(long key) {
    int at = home(key);
    while (pairs[at] != key && pairs[at] != 0) {
      at = (at + 2) & (pairs.length - 1);
    }
    return at;
  }

  private int home(long key) {
    return (int) key & (pairs.length - 2);
  }
}
