package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.lab.record.ClientRecord.Facts;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Writes orders. Each has 138 random characters (ID, card token, drop-off code) besides its random
 * street, products and prices, so no compressor gets it below about 120 bytes.
 */
final class Baskets {
  /** An order's JSON, its total, and the {@link Facts} that the JSON decides. */
  record Basket(byte[] json, int cents, int facts) {}

  private static final double BAD_CARDS = 0.03;

  /** With declines and cancels, this makes 6.25 calls an order. */
  private static final double EACH_CHANNEL = 0.435;

  private static final int BYTES_BESIDE_ITEMS = 240;
  private static final int BYTES_AN_ITEM = 43;
  private static final double SIZE_SIGMA = 0.9;
  private static final int LARGEST_TO_MEDIAN = 20;

  private static final byte[] BASE_64 =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(US_ASCII);
  private static final String[] CHANNELS = {"\"email\"", "\"sms\"", "\"push\""};
  private static final int[] CHANNEL_FACTS = {Facts.EMAIL, Facts.SMS, Facts.PUSH};
  private static final String[] STREET_NAMES = {
    "Alder", "Bridge", "Castle", "Chapel", "Church", "Elm", "Ferry", "Grange", "High", "King",
    "Manor", "Market", "Mill", "New", "North", "Orchard", "Park", "Queen", "School", "Station"
  };
  private static final String[] STREET_KINDS = {" Road", " Street", " Lane", " Close", " Way"};
  private static final String[] TOWNS = {
    "Ashby", "Brent", "Corby", "Derby", "Ely", "Frome", "Goole", "Hythe", "Leeds", "York"
  };

  private final RandomGenerator random;
  private final double medianItems;
  private final int mostItems;
  private final AsciiBuilder json;

  Baskets(RandomGenerator random, int medianBytes) {
    this.random = random;
    this.medianItems = (medianBytes - BYTES_BESIDE_ITEMS) / (double) BYTES_AN_ITEM;
    this.mostItems = (medianBytes * LARGEST_TO_MEDIAN - BYTES_BESIDE_ITEMS) / BYTES_AN_ITEM;
    this.json = new AsciiBuilder(2 * medianBytes * LARGEST_TO_MEDIAN);
  }

  static String orderId(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  Basket next(long number) {
    boolean badCard = random.nextDouble() < BAD_CARDS;
    json.clear();
    json.append("{\"id\":\"").append(orderId(number));
    json.append("\",\"card\":\"").append(badCard ? "declined_" : "tok_");
    appendRandom(22);
    json.append("\",\"address\":\"").append(random.nextInt(1, 400)).append(" ");
    json.append(pick(STREET_NAMES)).append(pick(STREET_KINDS)).append(", ").append(pick(TOWNS));
    json.append("; drop ");
    appendRandom(100);
    json.append("\",\"items\":[");
    int cents = appendItems();
    json.append("],\"channels\":[");
    int facts = appendChannels() | (badCard ? Facts.BAD_CARD : 0);
    json.append("]}");
    return new Basket(json.toBytes(), cents, facts);
  }

  /** 128 random bits. */
  String idempotencyKey() {
    json.clear();
    appendRandom(22);
    return new String(json.toBytes(), US_ASCII);
  }

  private int appendItems() {
    double drawn = medianItems * Math.exp(SIZE_SIGMA * random.nextGaussian());
    int items = Math.clamp(Math.round(drawn), 1, mostItems);
    int total = 0;
    for (int i = 0; i < items; i++) {
      int quantity = random.nextInt(1, 5);
      int cents = random.nextInt(39, 1000);
      json.append(i == 0 ? "{\"sku\":\"" : ",{\"sku\":\"");
      json.append(random.nextInt(1_000_000, 10_000_000));
      json.append("\",\"quantity\":").append(quantity).append(",\"cents\":").append(cents);
      json.append("}");
      total += quantity * cents;
    }
    return total;
  }

  private int appendChannels() {
    int facts = 0;
    for (int i = 0; i < CHANNELS.length; i++) {
      if (random.nextDouble() < EACH_CHANNEL) {
        json.append(facts == 0 ? "" : ",").append(CHANNELS[i]);
        facts |= CHANNEL_FACTS[i];
      }
    }
    return facts;
  }

  private void appendRandom(int characters) {
    for (int left = characters; left > 0; left -= 10) {
      json.appendChosen(BASE_64, random.nextLong(), Math.min(left, 10));
    }
  }

  private String pick(String[] words) {
    return words[random.nextInt(words.length)];
  }
}
