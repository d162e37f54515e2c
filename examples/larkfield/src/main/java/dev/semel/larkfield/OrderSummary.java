package dev.semel.larkfield;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What every call says about an order.
 *
 * @param address as a JSON string in UTF-8, quotes included
 * @param channels the bits of the chosen {@link Order.Channel}s
 */
record OrderSummary(String id, long cents, byte[] address, int channels) {
  static OrderSummary of(Order order) {
    byte[] address = JsonText.quoted(order.address()).getBytes(UTF_8);
    return new OrderSummary(order.id(), order.totalCents(), address, order.channelBits());
  }
}
