package com.example.larkfield;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a customer submits.
 *
 * @param id chosen by the client, and unique among this customer's orders
 * @param card a payment token
 * @param channels optional ways to be told, on top of the confirmation
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Order(
    String id, String card, String address, List<Item> items, @Nullable List<Channel> channels) {
  private static final Pattern CARD = Pattern.compile("[\\w-]+");

  Order {
    checkId(id);
    require(CARD.matcher(card).matches(), "card must be a token of letters, digits, _ and -");
    require(
        !address.isEmpty() && address.length() <= 10_000,
        "address must have 1 to 10000 characters");
    require(!items.isEmpty(), "items must have at least one item");
  }

  /** One line of an order, at {@code cents} each. */
  record Item(String sku, int quantity, int cents) {
    Item {
      require(!sku.isEmpty(), "sku is required");
      require(quantity >= 1 && quantity <= 10_000, "quantity must be from 1 to 10000");
      require(cents >= 1 && cents <= 100_000_000, "cents must be from 1 to 100000000");
    }
  }

  enum Channel {
    @JsonProperty("email")
    EMAIL,
    @JsonProperty("sms")
    SMS,
    @JsonProperty("push")
    PUSH
  }

  long totalCents() {
    return items.stream().mapToLong(item -> (long) item.quantity() * item.cents()).sum();
  }

  boolean wants(Channel channel) {
    return channels != null && channels.contains(channel);
  }

  static void checkId(String id) {
    require(!id.isEmpty() && id.length() <= 64, "id must have 1 to 64 characters");
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
