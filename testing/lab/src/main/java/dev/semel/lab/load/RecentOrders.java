package dev.semel.lab.load;

import dev.semel.lab.record.ClientRecord.Facts;
import java.util.Arrays;

/**
 * What a shopper remembers of its latest orders, by sequence, so that it can read them again: 17
 * bytes each, in a ring that is sized for the retention.
 */
final class RecentOrders {
  private static final int UNANSWERED = -1;

  private final int[] customers;
  private final int[] digests;
  private final long[] sentMicros;
  private final byte[] facts;
  private long newest;
  private long oldest = 1;

  RecentOrders(int capacity) {
    customers = new int[capacity];
    digests = new int[capacity];
    sentMicros = new long[capacity];
    facts = new byte[capacity];
    Arrays.fill(customers, UNANSWERED);
  }

  /** The highest sequence so far; 0 before the first order. */
  long newest() {
    return newest;
  }

  /** The lowest remembered sequence that was sent at or after the given time, which only rises. */
  long oldestSince(long micros) {
    while (oldest <= newest && sentMicros(oldest) < micros) {
      oldest++;
    }
    return oldest;
  }

  /** Remembers the next order as not yet answered. */
  void add(long micros, int digest, int orderFacts) {
    int slot = slot(++newest);
    oldest = Math.max(oldest, newest - customers.length + 1);
    customers[slot] = UNANSWERED;
    digests[slot] = digest;
    sentMicros[slot] = micros;
    facts[slot] = (byte) orderFacts;
  }

  void placed(long sequence, int customer) {
    if (sequence >= oldest) {
      customers[slot(sequence)] = customer;
    }
  }

  void cancelled(long sequence) {
    if (sequence >= oldest) {
      facts[slot(sequence)] |= (byte) Facts.CANCEL_ANSWERED;
    }
  }

  /** Whether the order is remembered and the cluster has acknowledged it. */
  boolean isPlaced(long sequence) {
    return sequence >= oldest && sequence <= newest && customer(sequence) != UNANSWERED;
  }

  int customer(long sequence) {
    return customers[slot(sequence)];
  }

  int digest(long sequence) {
    return digests[slot(sequence)];
  }

  long sentMicros(long sequence) {
    return sentMicros[slot(sequence)];
  }

  int facts(long sequence) {
    return Byte.toUnsignedInt(facts[slot(sequence)]);
  }

  private int slot(long sequence) {
    return (int) (sequence % customers.length);
  }
}
