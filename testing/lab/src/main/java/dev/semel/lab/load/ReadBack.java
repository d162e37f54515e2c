package dev.semel.lab.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.WallClock;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * After the load, reads every acknowledged order that is still within its retention, oldest first,
 * and asks again until it shows a final status. That proves that the order is whole and that its
 * outcomes were committed.
 */
final class ReadBack implements Shopper.Job {
  private static final int WINDOW = 2048;
  private static final long PAUSE_BETWEEN_PASSES_MICROS = 250_000;

  private final RecentOrders recentOrders;
  private final ShopperOperations operations;
  private final RequestSender sender;
  private final int every;
  private final long patienceMicros;
  private long next = 1;
  private LongArrayFIFOQueue thisPass = new LongArrayFIFOQueue();
  private LongArrayFIFOQueue nextPass = new LongArrayFIFOQueue();
  private long nextPassMicros;
  private long lastProgressMicros = WallClock.micros();

  ReadBack(
      Workload workload,
      RecentOrders recentOrders,
      ShopperOperations operations,
      RequestSender sender) {
    this.recentOrders = recentOrders;
    this.operations = operations;
    this.sender = sender;
    this.every = workload.readBackEvery;
    this.patienceMicros = MICROSECONDS.convert(workload.patience);
  }

  @Override
  public boolean step() {
    long now = WallClock.micros();
    next = Math.max(next, operations.oldestRetained());
    for (; next <= recentOrders.newest() && sender.inFlight() < WINDOW; next += every) {
      read(next, now);
    }
    if (thisPass.isEmpty() && next > recentOrders.newest() && now >= nextPassMicros) {
      thisPass = nextPass;
      nextPass = new LongArrayFIFOQueue();
      nextPassMicros = now + PAUSE_BETWEEN_PASSES_MICROS;
    }
    while (!thisPass.isEmpty() && sender.inFlight() < WINDOW) {
      read(thisPass.dequeueLong(), now);
    }
    boolean allSent = next > recentOrders.newest() && thisPass.isEmpty() && nextPass.isEmpty();
    return allSent && sender.inFlight() == 0;
  }

  private void read(long sequence, long now) {
    if (!recentOrders.isPlaced(sequence)) {
      return;
    }
    boolean lastTry = now - lastProgressMicros > patienceMicros;
    operations.readOrder(
        Kind.READ_BACK,
        sequence,
        lastTry ? Facts.LAST_TRY : 0,
        now,
        reply -> {
          boolean unanswered = reply.ending().unanswered();
          boolean pending = reply.ending() == Ending.ANSWERED && !reply.status().isFinal();
          if (!unanswered && !pending) {
            lastProgressMicros = WallClock.micros();
          } else if (!lastTry) {
            nextPass.enqueue(sequence);
          } else if (unanswered) {
            // The cluster is gone. This order fails the audit; the rest need not each time out.
            next = recentOrders.newest() + 1;
            thisPass.clear();
            nextPass.clear();
          }
        });
  }
}
