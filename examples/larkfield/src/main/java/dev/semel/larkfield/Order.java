package dev.semel.larkfield;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a customer submits.
 *
 * @param id chosen by the client, and unique among this customer's orders
 * @param card a payment token
 * @param address where to deliver, with any directions for the courier
 * @param channels optional ways to be told, on top of the confirmation
 */
public record Order(
    String id, String card, String address, List<Item> items, @Nullable Set<Channel> channels) {
  private static final int MAX_ID_LENGTH = 64;

  /** Even with every character escaped, it fits the 16 bits of a {@link StoredOrder}. */
  private static final int MAX_ADDRESS_LENGTH = 10_000;

  private static final int MAX_QUANTITY = 10_000;
  private static final int MAX_PRICE_CENTS = 100_000_000;

  public Order {
    checkId(id);
    require(!card.isEmpty(), "card is required");
    require(
        !address.isEmpty() && address.length() <= MAX_ADDRESS_LENGTH,
        "address must have 1 to 10000 characters");
    require(!items.isEmpty(), "items must have at least one item");
  }

  /** One line of an order, at {@code cents} each. */
  public record Item(String sku, int quantity, int cents) {
    public Item {
      require(!sku.isEmpty(), "sku is required");
      require(quantity >= 1 && quantity <= MAX_QUANTITY, "quantity must be from 1 to 10000");
      require(cents >= 1 && cents <= MAX_PRICE_CENTS, "cents must be from 1 to 100000000");
    }
  }

  /** Lower case, as in the JSON. */
  public enum Channel {
    email(1),
    sms(2),
    push(4);

    final int bit;
    final String path = "/" + name();

    Channel(int bit) {
      this.bit = bit;
    }
  }

  long totalCents() {
    long total = 0;
    for (Item item : items) {
      total += (long) item.quantity() * item.cents();
    }
    return total;
  }

  int channelBits() {
    int bits = 0;
    for (Channel channel : channels == null ? Set.<Channel>of() : channels) {
      bits |= channel.bit;
    }
    return bits;
  }

  static void checkId(String id) {
    require(!id.isEmpty() && id.length() <= MAX_ID_LENGTH, "id must have 1 to 64 characters");
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
