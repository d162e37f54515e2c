import com.sun.management.ThreadMXBean;
import dev.semel.engine.Engine;
import dev.semel.engine.LoneGroup;
import dev.semel.engine.Primary;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Limits;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import dev.semel.engine.store.Change;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import dev.semel.larkfield.Larkfield;
import dev.semel.vsr.Entry;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The shipped engine and Larkfield for one group, in simulated time, with no network or disk.
 * Prints what an order costs the primary and a fold. The argument is orders a simulated second.
 */
public final class Alone extends LoneGroup implements Rows {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Traffic traffic = new Traffic();
  private final List<List<Runnable>> wheel =
      Stream.<List<Runnable>>generate(ArrayList::new).limit(4096).toList();
  private final Map<ByteBuffer, Row> store = new HashMap<>();
  private final Primary primary;
  private long millis;

  private Alone() throws Exception {
    List<Destination> destinations = Shop.DESTINATIONS.stream().map(Destination::fenced).toList();
    Engine engine = new Engine(List.of(new Larkfield()), Map.of(), destinations, Limits.DEFAULT);
    primary = lead(engine, this);
  }

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]);
    int rounds = Math.max(1, 100_000 / (4 * rate));
    for (int run = 0; run < Integer.getInteger("runs", 5); run++) {
      Alone group = new Alone();
      group.round(rate, new double[5]);
      double[] sums = new double[5];
      for (int round = 0; round < rounds; round++) {
        group.round(rate, sums);
      }
      double orders = 4.0 * rate * rounds;
      System.out.printf(
          "primary %.1f us, %.0f B allocated; fold %.1f us, %.0f B allocated; log %.0f B%n",
          sums[0] / orders / 1e3,
          sums[1] / orders,
          sums[2] / orders / 1e3,
          sums[3] / orders,
          sums[4] / orders);
    }
  }

  /** Four seconds of orders, and a checkpoint. */
  private void round(int rate, double[] sums) throws Exception {
    for (int i = 0; i < 4 * rate; i++) {
      Shop.Placed order = traffic.order();
      Request request =
          new Request.Command(
              "larkfield", order.key(), "place", order.idempotencyKey(), order.body(), 0);
      after(1 + traffic.random.nextInt(4000), () -> primary.submit(request, Alone::expectDone));
    }
    measure(sums, 0, this::serve);
    checkpoint(log -> fold(log, sums));
  }

  private void fold(List<Entry> log, double[] sums) {
    List<Change> changes = new ArrayList<>();
    measure(sums, 2, () -> changes.addAll(Engine.fold(this, log).changes()));
    changes.forEach(
        change ->
            store.compute(
                ByteBuffer.wrap(change.key()),
                (_, _) ->
                    change.value() == null
                        ? null
                        : new Row(change.key(), change.value(), change.bucket())));
    sums[4] += log.stream().mapToInt(entry -> entry.body().length).sum();
  }

  private static void expectDone(Reply reply) {
    if (!(reply instanceof Reply.Done)) {
      throw new AssertionError(reply);
    }
  }

  private void serve() {
    for (int i = 0; i < 4000; i++) {
      List<Runnable> due = wheel.get((int) (++millis % wheel.size()));
      due.forEach(Runnable::run);
      due.clear();
      if (millis % 10 == 0) {
        primary.tick();
      }
    }
  }

  private static void measure(double[] sums, int at, Runnable work) {
    sums[at] -= THREADS.getCurrentThreadCpuTime();
    sums[at + 1] -= THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    sums[at] += THREADS.getCurrentThreadCpuTime();
    sums[at + 1] += THREADS.getCurrentThreadAllocatedBytes();
  }

  @Override
  protected void after(long delayMillis, Runnable task) {
    wheel.get((int) ((millis + Math.clamp(delayMillis, 1, 4000)) % wheel.size())).add(task);
  }

  @Override
  protected long callMillis(String destination) {
    return (long) traffic.delayMillis(destination);
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    throw new UnsupportedOperationException("nothing spills");
  }

  @Override
  public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
    throw new UnsupportedOperationException("nothing is stuck");
  }

  @Override
  public Row peek(byte[] key) {
    return get(key);
  }

  @Override
  public Row get(byte[] key) {
    return store.get(ByteBuffer.wrap(key));
  }
}
