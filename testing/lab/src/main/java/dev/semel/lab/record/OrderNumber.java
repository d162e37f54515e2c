package dev.semel.lab.record;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Order numbers look random, so that they neither compress nor sort well, yet the audit can tell
 * from one which shopper placed the order and its sequence among that shopper's orders.
 */
public final class OrderNumber {
  private static final int SEQUENCE_BITS = 48;

  private OrderNumber() {}

  /** A shopper's sequences count from 1, so no order has the number 0. */
  public static long of(int shopper, long sequence) {
    return HashCommon.mix(((long) shopper << SEQUENCE_BITS) | sequence);
  }

  public static int shopper(long number) {
    return (int) (HashCommon.invMix(number) >>> SEQUENCE_BITS);
  }

  public static long sequence(long number) {
    return HashCommon.invMix(number) & ((1L << SEQUENCE_BITS) - 1);
  }
}
