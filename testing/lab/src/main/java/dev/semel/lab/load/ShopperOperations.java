package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.semel.client.Call;
import dev.semel.lab.load.Baskets.Basket;
import dev.semel.lab.load.RequestSender.RequestInfo;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.OrderNumber;
import dev.semel.lab.record.WallClock;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** What a shopper does at an arrival: place an order, with what follows from it, or read. */
final class ShopperOperations implements Arrivals.Operations {
  private static final double RESUBMITTED = 0.01;
  private static final double CANCELLED = 0.01;
  private static final double READS_OF_A_CUSTOMER = 0.2;
  private static final double READS_OF_A_RECENT_ORDER = 0.4;
  private static final long RECENT_ORDERS = 1000;

  /** Follow-ups come 1 ms to 3 s later, so that they race with every step of the order. */
  private static final double LONGEST_FOLLOW_UP_MILLIS = 3000;

  private final int shopper;
  private final Customers customers;
  private final RecentOrders recentOrders;
  private final RequestSender sender;
  private final RestoreRetries retries;
  private final ScheduledExecutorService loop;
  private final RandomGenerator random;
  private final Baskets baskets;
  private final long retentionMicros;
  private int followUps;

  ShopperOperations(
      Workload workload,
      int shopper,
      Customers customers,
      RecentOrders recentOrders,
      RequestSender sender,
      RestoreRetries retries,
      ScheduledExecutorService loop,
      RandomGenerator random) {
    this.shopper = shopper;
    this.customers = customers;
    this.recentOrders = recentOrders;
    this.sender = sender;
    this.retries = retries;
    this.loop = loop;
    this.random = random;
    this.baskets = new Baskets(random, workload.orderBytes);
    this.retentionMicros = MICROSECONDS.convert(workload.retention);
  }

  @Override
  public boolean finished() {
    return followUps == 0 && sender.inFlight() == 0;
  }

  /** The first order that the cluster must keep for a good while yet. */
  long oldestRetained() {
    return recentOrders.oldestSince(WallClock.micros() - retentionMicros + retentionMicros / 50);
  }

  @Override
  public void place(int customer, long scheduledMicros) {
    if (retries.holdsArrivals()) {
      return;
    }
    long sequence = recentOrders.newest() + 1;
    long number = OrderNumber.of(shopper, sequence);
    Basket basket = baskets.next(number);
    int digest = LarkfieldReply.digest(basket.json(), 0, basket.json().length);
    boolean resubmit = random.nextDouble() < RESUBMITTED;
    boolean cancel = random.nextDouble() < CANCELLED;
    int facts =
        basket.facts() | (resubmit ? Facts.WILL_RESUBMIT : 0) | (cancel ? Facts.WILL_CANCEL : 0);
    recentOrders.add(scheduledMicros, digest, facts);

    String key = customers.key(customer);
    long retainedUntil = scheduledMicros + retentionMicros;
    RequestInfo order =
        new RequestInfo(customer, key, number, basket.cents(), digest, facts, retainedUntil);
    Call call =
        Call.command(RequestSender.APP, key, "place", baskets.idempotencyKey(), basket.json());
    Consumer<LarkfieldReply> remember =
        reply -> {
          if (reply.ending() == Ending.ANSWERED) {
            recentOrders.placed(sequence, customer);
          }
        };
    if (resubmit) {
      later(followUpMicros(), at -> sender.send(Kind.RESUBMIT, order, call, at, remember));
    }
    Consumer<LarkfieldReply> then =
        cancel ? remember.andThen(cancellation(order, sequence)) : remember;
    retries.onCommand(Kind.RESUBMIT, order, call, remember);
    sender.send(Kind.PLACE, order, call, scheduledMicros, then);
  }

  /** Reads the customer, one of the latest orders, or any order within the retention. */
  @Override
  public void read(int customer, long scheduledMicros) {
    if (retries.holdsArrivals()) {
      return;
    }
    double choice = random.nextDouble();
    double position = random.nextDouble();
    long retained = recentOrders.newest() - oldestRetained() + 1;
    long span = choice < READS_OF_A_RECENT_ORDER ? Math.min(retained, RECENT_ORDERS) : retained;
    long sequence = recentOrders.newest() - (long) (position * span);
    if (choice < 1 - READS_OF_A_CUSTOMER && recentOrders.isPlaced(sequence)) {
      readOrder(Kind.READ_ORDER, sequence, 0, scheduledMicros, _ -> {});
    } else {
      String key = customers.key(customer);
      RequestInfo about = new RequestInfo(customer, key, 0, 0, 0, 0, Long.MAX_VALUE);
      Call call = Call.query(RequestSender.APP, key, "customer");
      sender.send(Kind.READ_CUSTOMER, about, call, scheduledMicros, _ -> {});
    }
  }

  void readOrder(
      Kind kind, long sequence, int moreFacts, long scheduled, Consumer<LarkfieldReply> then) {
    int customer = recentOrders.customer(sequence);
    String key = customers.key(customer);
    long number = OrderNumber.of(shopper, sequence);
    int facts = recentOrders.facts(sequence) | moreFacts;
    long retainedUntil = recentOrders.sentMicros(sequence) + retentionMicros;
    RequestInfo order =
        new RequestInfo(
            customer, key, number, 0, recentOrders.digest(sequence), facts, retainedUntil);
    Call call = Call.query(RequestSender.APP, key, "order", "id", Baskets.orderId(number));
    sender.send(kind, order, call, scheduled, then);
  }

  /** Draws at once, so that a seed gives the same requests whenever the answers come. */
  private Consumer<LarkfieldReply> cancellation(RequestInfo order, long sequence) {
    byte[] json = ("{\"id\":\"" + Baskets.orderId(order.order()) + "\"}").getBytes(US_ASCII);
    Call call =
        Call.command(RequestSender.APP, order.key(), "cancel", baskets.idempotencyKey(), json);
    long delayMicros = followUpMicros();
    Consumer<LarkfieldReply> remember =
        reply -> {
          if (reply.ending() == Ending.ANSWERED) {
            recentOrders.cancelled(sequence);
          }
        };
    return placed -> {
      if (placed.ending() == Ending.ANSWERED) {
        later(
            delayMicros,
            at -> {
              retries.onCommand(Kind.CANCEL, order, call, remember);
              sender.send(Kind.CANCEL, order, call, at, remember);
            });
      }
    };
  }

  private long followUpMicros() {
    return (long) (1000 * Math.pow(LONGEST_FOLLOW_UP_MILLIS, random.nextDouble()));
  }

  private void later(long delayMicros, LongConsumer action) {
    long scheduledMicros = WallClock.micros() + delayMicros;
    followUps++;
    Runnable due =
        () -> {
          followUps--;
          action.accept(scheduledMicros);
        };
    loop.schedule(due, delayMicros, MICROSECONDS);
  }
}
