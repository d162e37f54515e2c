package dev.semel.lab.load;

import dev.semel.api.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** What load to offer. The defaults are the reference workload. */
public final class Workload {
  private static final int ORDERS_A_SHOPPER = 30_000;

  @Option(names = "--rate", paramLabel = "N", description = "Orders a second (${DEFAULT-VALUE}).")
  public int rate = 1000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The measured time, after the warm-up (${DEFAULT-VALUE}).")
  public int duration = 60;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "The rate climbs for two thirds of it (${DEFAULT-VALUE}).")
  public int warmUp = 30;

  @Option(names = "--seed", paramLabel = "N", description = "By default a new one, printed.")
  public long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--customers",
      paramLabel = "N",
      description = "1 gives one key alone (${DEFAULT-VALUE}).")
  public int customers = 9_000_000;

  @Option(
      names = "--skew",
      paramLabel = "EXPONENT",
      description = "Customers are drawn by Zipf's law with this; 0 is even (${DEFAULT-VALUE}).")
  public double skew = 0.9;

  @Option(names = "--preload", description = "Register every customer beforehand.")
  public boolean preload;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Groups in the cluster (${DEFAULT-VALUE}).")
  public int groups = 64;

  @Option(names = "--one-group", description = "Give every customer a key in group 0.")
  public boolean oneGroup;

  @Option(
      names = "--hot-surge",
      paramLabel = "KEYS",
      description = "What a pace above 1 adds goes to so many keys of one group, and not to all.")
  public int hotSurge = 0;

  @Option(
      names = "--order-bytes",
      paramLabel = "N",
      description = "The median order; the largest is 20 times that (${DEFAULT-VALUE}).")
  public int orderBytes = 400;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      converter = Time.class,
      description = "How long the cluster keeps orders and idempotency keys (2m).")
  public Duration retention = Duration.ofMinutes(2);

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Time.class,
      description = "How long a client retries a request (20s).")
  public Duration deadline = Duration.ofSeconds(20);

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      converter = Time.class,
      description = "How long orders may stay unsettled once the load has ended (60s).")
  public Duration patience = Duration.ofSeconds(60);

  @Option(
      names = "--read-back-every",
      paramLabel = "N",
      description = "After the load, read back one in N of the retained orders (${DEFAULT-VALUE}).")
  public int readBackEvery = 1;

  @Option(
      names = "--ask-any-node",
      paramLabel = "SHARE",
      description = "The share of requests first tried at a random node (${DEFAULT-VALUE}).")
  public double askAnyNode = 0;

  @Option(
      names = "--shoppers",
      paramLabel = "N",
      description = "Load threads in all; by default one for each 30,000 orders a second.")
  public int shoppers = 0;

  /** Reads a time such as {@code 2ms} or {@code 5m}. */
  public static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Settings.parseDuration("it", text);
    }
  }

  /** Throws if the options make no workload, naming the one at fault. */
  public void check() {
    require(rate > 0, "--rate must be positive");
    require(duration > 0, "--duration must be positive");
    require(warmUp >= 0, "--warm-up must not be negative");
    require(customers > 0, "--customers must be positive");
    require(skew >= 0 && skew <= 0.99, "--skew must be from 0 to 0.99");
    require(groups > 0, "--groups must be positive");
    // The largest order must fit a request, or the audit takes its 413 for a wrong answer.
    require(orderBytes >= 300 && orderBytes <= 13_000, "--order-bytes must be from 300 to 13000");
    require(readBackEvery > 0, "--read-back-every must be positive");
    require(askAnyNode >= 0 && askAnyNode <= 1, "--ask-any-node must be from 0 to 1");
    require(hotSurge >= 0, "--hot-surge must not be negative");
    require(shoppers >= 0, "--shoppers must not be negative");
    require(
        retention.compareTo(deadline.multipliedBy(2)) > 0,
        "--retention must be more than twice --deadline, or a retry could outlive its key");
  }

  /** The options that give this workload to another process. */
  public List<String> arguments() {
    return CommandSpec.forAnnotatedObject(this).options().stream()
        .map(option -> option.longestName() + "=" + text(option))
        .toList();
  }

  /** How many shoppers a run of {@code parts} load processes has. */
  int shoppersAmong(int parts) {
    int wanted = shoppers > 0 ? shoppers : Math.ceilDiv(rate, ORDERS_A_SHOPPER);
    return Math.min(customers, Math.ceilDiv(wanted, parts) * parts);
  }

  private static String text(OptionSpec option) {
    Object value = option.getValue();
    return value instanceof Duration time ? time.toMillis() + "ms" : value.toString();
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
