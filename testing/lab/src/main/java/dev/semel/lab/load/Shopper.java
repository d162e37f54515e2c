package dev.semel.lab.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Transport;
import dev.semel.lab.record.RecordFile;
import dev.semel.lab.record.RestoreStep;
import io.netty.channel.EventLoopGroup;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One thread of load, with its own customers, client and history. It shares nothing. */
final class Shopper implements AutoCloseable {
  /** A cold cluster can take longer than a run's short deadline over its first answer. */
  private static final long TIME_TO_CONNECT_NANOS = SECONDS.toNanos(15);

  /** Requests that are due are sent at the next step. That delay counts in their measured waits. */
  private static final long STEP_MICROS = 250;

  /**
   * A step costs a write and a TLS record for each loop of each node, here and there. So from this
   * many orders a second, steps are about as far apart as the turns of a busy node.
   */
  private static final int BUSY_RATE = 10_000;

  private static final long BUSY_STEP_MICROS = 1_500;

  private static final long PUBLISH_EVERY_MILLIS = 100;

  /** Work that is done a little at a time on the shopper's thread. */
  interface Job {
    /** Sends what is due, and says whether the job is finished. */
    boolean step();
  }

  private final Workload workload;
  private final long stepMicros;
  private final EventLoopGroup loop = Transport.loops("shopper", 1);
  private final SemelClient client;
  private final SplittableRandom random;
  private final Customers customers;
  private final HistoryWriter history;
  private final RecentOrders recentOrders;
  private final RequestSender sender;
  private final RestoreRetries retries;
  private final ShopperOperations operations;

  Shopper(
      Workload workload,
      int number,
      int shoppers,
      Target target,
      RecordFile file,
      Executor writer) {
    this.workload = workload;
    stepMicros = workload.rate / shoppers < BUSY_RATE ? STEP_MICROS : BUSY_STEP_MICROS;
    client = target.client().loops(loop).deadline(workload.deadline).build();
    random = new SplittableRandom(new SplittableRandom(workload.seed).nextLong() + number).split();
    customers = new Customers(workload, number, shoppers);
    history = new HistoryWriter(file, writer);
    recentOrders = new RecentOrders(retainedOrders(workload, shoppers));
    sender = new RequestSender(client, target.nodes(), workload.askAnyNode, history);
    retries = new RestoreRetries(sender, history);
    operations =
        new ShopperOperations(
            workload, number, customers, recentOrders, sender, retries, loop, random);
    loop.execute(Shopper::raisePriority);
    loop.scheduleAtFixedRate(history::flush, 0, PUBLISH_EVERY_MILLIS, MILLISECONDS);
  }

  /** Connects to the primaries, and registers the customers if the workload says so. */
  CompletableFuture<Void> prepare() {
    CompletableFuture<Void> connected = connect(System.nanoTime() + TIME_TO_CONNECT_NANOS);
    return workload.preload
        ? connected.thenCompose(_ -> run(new Preload(client, customers, workload)))
        : connected;
  }

  /** One answer shows that the cluster is there. The run itself will show how well it serves. */
  private CompletableFuture<Void> connect(long untilNanos) {
    CompletableFuture<?>[] probes =
        IntStream.range(0, 8 * workload.groups)
            .mapToObj(i -> client.send(Call.query(RequestSender.APP, "probe-" + i, "customer")))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(probes)
        .exceptionallyCompose(
            failure -> {
              if (!Stream.of(probes).allMatch(CompletableFuture::isCompletedExceptionally)) {
                return CompletableFuture.completedFuture(null);
              }
              System.out.println("No probe was answered: " + failure.getMessage());
              return System.nanoTime() - untilNanos < 0
                  ? CompletableFuture.runAsync(
                          () -> {}, CompletableFuture.delayedExecutor(1, SECONDS))
                      .thenCompose(_ -> connect(untilNanos))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  CompletableFuture<Void> offer(long startMicros, LoadControls controls) {
    Arrivals arrivals =
        new Arrivals(workload, controls, startMicros, customers, operations, random);
    return run(
        () -> {
          retries.step(controls.restoreStep, operations.finished());
          return arrivals.step();
        });
  }

  RestoreStep restoreStep() {
    return retries.reached();
  }

  /** Completes once the whole history is published. */
  CompletableFuture<Void> readBack() {
    return run(new ReadBack(workload, recentOrders, operations, sender))
        .thenComposeAsync(_ -> history.flush(), loop);
  }

  @Override
  public void close() {
    client.close();
    loop.shutdownGracefully(0, 1, SECONDS);
  }

  private CompletableFuture<Void> run(Job job) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    Runnable step =
        () -> {
          try {
            if (!finished.isDone() && job.step()) {
              finished.complete(null);
            }
          } catch (RuntimeException e) {
            finished.completeExceptionally(e);
          }
        };
    var steps = loop.scheduleWithFixedDelay(step, 0, stepMicros, MICROSECONDS);
    return finished.whenComplete((_, _) -> steps.cancel(false));
  }

  /** On a full machine, a shopper's wait for a core would be measured as the cluster's. */
  @SuppressWarnings("ThreadPriorityCheck") // Nothing relies on it. Linux allows it only to root.
  private static void raisePriority() {
    Thread.currentThread().setPriority(Thread.MAX_PRIORITY);
  }

  /** With room for a shopper that has more than its share of the busy customers. */
  private static int retainedOrders(Workload workload, int shoppers) {
    long seconds = Math.min(workload.retention.toSeconds(), workload.warmUp + workload.duration);
    double share = Math.min(1, 1.2 / shoppers + (workload.customers < 1_000_000 ? 0.7 : 0.03));
    return Math.toIntExact((long) (1.05 * share * workload.rate * seconds) + 1000);
  }
}
