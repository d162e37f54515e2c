package dev.semel.lab.flows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The second workload: customers of the {@link Grocer}, and its partner, which is a third party
 * that charges, delivers and notifies. All of it runs in the lab's own process.
 */
public final class Flows implements AutoCloseable {
  public static final String DESTINATION = Grocer.PARTNER;

  private static final int ITEMS = 100_000;
  private static final double ZIPF_EXPONENT = 0.9;

  /** For how long a violation may be a flow that has yet to end. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /**
   * What the audit found.
   *
   * @param counts how many orders took each way
   * @param violations for each kind, in words, those that were found
   */
  public record Verdict(Map<String, Long> counts, Map<String, List<String>> violations) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer partner;
  private final Map<String, Flow> flows = new ConcurrentHashMap<>();
  private final Queue<Future<Work>> tasks = new ConcurrentLinkedQueue<>();
  private volatile @Nullable SemelClient client;
  private volatile @Nullable Courier courier;
  private volatile boolean ordering = true;

  /** Starts the partner, and adds it and the application to a setup. */
  public Flows(Setup setup) throws IOException {
    partner = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    partner.createContext("/", this::serve);
    partner.setExecutor(threads);
    partner.start();
    setup.jars =
        (larkfield, folder) ->
            List.of(larkfield, LabJar.write(folder.resolve("grocer.jar"), Grocer.class));
    setup.tables.add(Courier.TABLE);
    setup.tables.add(
        """
        [destinations.%s]
        url = "http://127.0.0.1:%s"
        kind = "idempotency-key"
        provider = "http-status"
        key-lifetime = "1d"
        timeout = "3s"
        """
            .formatted(Grocer.PARTNER, partner.getAddress().getPort()));
  }

  /** Places orders until the audit, at Poisson times. */
  public void start(Testbed bed, int perSecond, long seed) throws IOException {
    SemelClient started = bed.newClient();
    client = started;
    courier = new Courier(List.copyOf(bed.cluster().file().webhooks().addresses().values()));
    double[] weights =
        IntStream.rangeClosed(1, ITEMS)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    RandomGenerator random = new SplittableRandom(seed);
    run(
        () -> {
          for (long dueNanos = System.nanoTime(); ordering; ) {
            int item =
                Math.abs(Arrays.binarySearch(weights, random.nextDouble(weights[ITEMS - 1])));
            Flow flow = new Flow("order-" + flows.size(), "item-" + item, random);
            flows.put(flow.key, flow);
            run(() -> flow.order(started));
            dueNanos += (long) (random.nextExponential() * 1e9 / perSecond);
            Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
          }
        });
  }

  /** Has every client send its commands again. After a restore, timers may then be resumed. */
  public void repeatAll() {
    var _ =
        Patient.each(
            List.copyOf(flows.values()).stream(),
            flow -> {
              flow.repeat(requireNonNull(client), requireNonNull(courier));
              return flow;
            });
  }

  /** Looks a call up in the partner's records, as an operator would, and gives its status. */
  public Optional<Integer> lookUp(String order, String idempotencyKey) {
    return requireNonNull(flows.get(order)).answerTo(idempotencyKey);
  }

  /** Stops ordering, lets the flows end, and audits them. */
  public Verdict audit() throws InterruptedException, ExecutionException, TimeoutException {
    ordering = false;
    SemelClient reader = requireNonNull(client);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    // A clean audit is repeated after a time-out's length, by which any stray timer has fired.
    for (int clean = 0; ; Thread.sleep(Grocer.TIMEOUT.multipliedBy(2))) {
      for (Future<?> task; (task = tasks.poll()) != null; ) {
        task.get(PATIENCE.toSeconds(), SECONDS);
      }
      List<FlowAudit.Trace> orders =
          Patient.each(flows.values().stream(), flow -> flow.trace(reader));
      FlowAudit audit =
          new FlowAudit(orders, readStock(reader), Grocer.FIRST_STOCK, Grocer.TIMEOUT);
      clean = audit.violations().isEmpty() ? clean + 1 : 0;
      if (clean == 2 || (clean == 0 && System.nanoTime() - deadline > 0)) {
        return verdict(orders, audit);
      }
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    partner.stop(0);
    if (courier != null) {
      courier.close();
    }
    if (client != null) {
      client.close();
    }
  }

  private interface Work {
    void run() throws InterruptedException;
  }

  private void run(Work work) {
    tasks.add(
        threads.submit(
            () -> {
              work.run();
              return work;
            }));
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      if (key == null) { // A node's probe.
        exchange.sendResponseHeaders(204, -1);
        return;
      }
      String path = exchange.getRequestURI().getPath();
      Flow flow =
          requireNonNull(
              flows.get(
                  StatusJson.read(exchange.getRequestBody().readAllBytes(), Grocer.About.class)
                      .order()));
      if (!flow.act(key, path)) {
        exchange.getResponseHeaders().add("Idempotent-Replayed", "true");
      } else if (path.equals("/book")) {
        run(() -> flow.deliver(requireNonNull(courier)));
      }
      exchange.sendResponseHeaders(flow.statusOf(path), -1);
    }
  }

  private Map<String, Integer> readStock(SemelClient reader) {
    return Patient.each(
            flows.values().stream().map(flow -> flow.item).distinct(),
            item ->
                Map.entry(
                    item,
                    Integer.valueOf(Patient.read(reader, Call.query(Grocer.NAME, item, "stock")))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Verdict verdict(List<FlowAudit.Trace> orders, FlowAudit audit) {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("delivered", orders.stream().filter(FlowAudit.Trace::delivered).count());
    counts.put("unpaid", orders.stream().mapToLong(it -> it.timesOf("/expire").size()).sum());
    counts.put("refunded", orders.stream().mapToLong(it -> it.timesOf("/refund").size()).sum());
    counts.put("declined", orders.stream().mapToLong(it -> it.timesOf("/apologise").size()).sum());
    counts.put("sold out", orders.stream().filter(it -> it.state().equals("SOLD_OUT")).count());
    Map<String, List<String>> violations = new LinkedHashMap<>();
    for (FlowAudit.Kind kind : FlowAudit.Kind.values()) {
      violations.put(
          kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          audit.violations().getOrDefault(kind, List.of()));
    }
    return new Verdict(counts, violations);
  }
}
