package dev.semel.lab.cost;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.primary.request.GroupRequest;
import java.util.HexFormat;
import java.util.Map;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One group's requests, of the same shapes and sizes as the lab's. */
final class Shop {
  /** A group's part of nine million. */
  static final int CUSTOMERS = 140_000;

  private static final int EVEN_CUSTOMERS = 50_000;
  private static final int ALL_GROUPS = 64;
  private static final double SKEW = 0.9;

  /** A little less than a minute's. */
  private static final int RETAINED_ORDERS = 70_000;

  private static final int RECENT_ORDERS = 100;
  private static final String BASE_64 =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

  private final RandomGenerator random;
  private final boolean isSkewed;
  private final int[] customers = new int[RETAINED_ORDERS];
  private final long[] ids = new long[RETAINED_ORDERS];
  private int placed;

  Shop(RandomGenerator random, boolean isSkewed) {
    this.random = random;
    this.isSkewed = isSkewed;
  }

  GroupRequest register(int customer) {
    return command(customer, "register", text(22), "{}".getBytes(UTF_8));
  }

  GroupRequest place(long id) {
    int customer = drawCustomer();
    customers[placed % RETAINED_ORDERS] = customer;
    ids[placed++ % RETAINED_ORDERS] = id;
    return command(customer, "place", text(22), order(HexFormat.of().toHexDigits(id)));
  }

  GroupRequest readLastOrder() {
    return readOrder(0);
  }

  /** Reads a customer, one of the latest orders, or any order within the retention. */
  GroupRequest readAny() {
    double choice = random.nextDouble();
    return choice < 0.8
        ? readOrder(random.nextInt(Math.min(placed, choice < 0.4 ? RECENT_ORDERS : ids.length)))
        : new GroupRequest.Query("larkfield", key(drawCustomer()), "customer", Map.of());
  }

  private GroupRequest readOrder(int age) {
    int at = (placed - 1 - age) % RETAINED_ORDERS;
    return new GroupRequest.Query(
        "larkfield",
        key(customers[at]),
        "order",
        Map.of("id", HexFormat.of().toHexDigits(ids[at])));
  }

  private int drawCustomer() {
    if (!isSkewed) {
      return random.nextInt(EVEN_CUSTOMERS);
    }
    double area = Math.pow(ALL_GROUPS * CUSTOMERS, 1 - SKEW) - 1;
    return (int) Math.pow(1 + random.nextDouble() * area, 1 / (1 - SKEW)) / ALL_GROUPS;
  }

  private static String key(int customer) {
    return "c" + (1_000_000 + customer);
  }

  /** A node decodes each request's names, so they are not the literals. */
  private static GroupRequest command(int customer, String name, String key, byte[] body) {
    String app = new String("larkfield".toCharArray());
    return new GroupRequest.Command(
        app, key(customer), new String(name.toCharArray()), key, body, 0);
  }

  private byte[] order(String id) {
    StringJoiner items = new StringJoiner(",");
    for (long left = Math.clamp(Math.round(logNormal(random, 3.7, 0.9)), 1, 180);
        left > 0;
        left--) {
      items.add(
          "{\"sku\":\"%d\",\"quantity\":%d,\"cents\":%d}"
              .formatted(
                  random.nextInt(1_000_000, 10_000_000),
                  random.nextInt(1, 5),
                  random.nextInt(39, 1000)));
    }
    StringJoiner channels = new StringJoiner(",");
    Stream.of("\"email\"", "\"sms\"", "\"push\"")
        .filter(_ -> random.nextDouble() < 0.435)
        .forEach(channels::add);
    return """
    {"id":"%s","card":"tok_%s","address":"%d Mill Lane, Derby; drop %s","items":[%s],"channels":[%s]}\
    """
        .formatted(id, text(22), random.nextInt(1, 400), text(100), items, channels)
        .getBytes(UTF_8);
  }

  private String text(int length) {
    char[] text = new char[length];
    for (int i = 0; i < length; i++) {
      text[i] = BASE_64.charAt(random.nextInt(BASE_64.length()));
    }
    return new String(text);
  }

  static double logNormal(RandomGenerator random, double median, double sigma) {
    return median * Math.exp(sigma * random.nextGaussian());
  }
}
