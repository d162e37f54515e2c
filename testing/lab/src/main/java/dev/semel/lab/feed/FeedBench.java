package dev.semel.lab.feed;

import dev.semel.cli.export.Cursors;
import dev.semel.cli.export.Export;
import dev.semel.http.Transport;
import dev.semel.lab.load.Workload;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.testbed.Trial;
import dev.semel.lab.testbed.TrialContext;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Runs the reader of {@code semel export --follow} beside another script. */
public final class FeedBench implements Trial.Script {
  /** How long the reader may take to get the last changes, once the audit has ended. */
  private static final long PATIENCE_MICROS = 20_000_000;

  private final Duration start;
  private final Workload workload;
  private final Trial.Script beside;
  private final PrintWriter out;
  private final FeedAudit audit;
  private final LongAdder bytes = new LongAdder();
  private volatile Thread reader = new Thread();
  private volatile long beganMicros;
  private volatile long warmMicros;

  /** The reader begins at {@code start}, counted from the beginning of the warm-up. */
  public FeedBench(Duration start, Workload workload, Trial.Script beside, PrintWriter out) {
    this.start = start;
    this.workload = workload;
    this.beside = beside;
    this.out = out;
    audit = new FeedAudit(workload.groups);
  }

  @Override
  public void play(TrialContext trial) throws Exception {
    beganMicros = trial.run().startMicros() + start.toNanos() / 1000;
    warmMicros = trial.run().startMicros() + 1_000_000L * trial.run().warmUpSeconds();
    reader = Thread.ofPlatform().daemon().start(() -> follow(trial));
    beside.play(trial);
  }

  @Override
  public void onHistory(int shopper, List<ClientRecord> records) {
    audit.onHistory(shopper, records);
  }

  private void follow(TrialContext trial) {
    EventLoopGroup loops = Transport.loops("export", 1);
    try {
      trial.at((beganMicros - warmMicros) / 1e6);
      ClusterFile cluster = trial.bed().cluster().file();
      Credentials credentials = cluster.credentials();
      String token = credentials == null ? null : credentials.tokenForFeeds();
      OperatorClient client = new OperatorClient(loops.next(), credentials, () -> token);
      Export.Sink sink =
          page -> {
            bytes.add(page.length);
            audit.onPage(page, WallClock.micros());
          };
      new Export(client, cluster.nodes(), "larkfield", true, sink, out::println).run(Cursors.NONE);
    } catch (IOException e) {
      out.println("The feed's reader gave up: " + e.getMessage());
    } catch (InterruptedException ended) {
      // The run is over.
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }

  /** Lets the reader get the last changes, and ends it. The nodes must still be running. */
  public void finish() throws InterruptedException {
    long giveUpMicros = WallClock.micros() + PATIENCE_MICROS;
    while (!(audit.isWhole() && verdict().clean()) && WallClock.micros() < giveUpMicros) {
      Thread.sleep(1000);
    }
    reader.interrupt();
  }

  /** Prints how the reader did, and returns whether it got every order as it was placed. */
  public boolean report() {
    if (!audit.isWhole()) {
      out.printf(
          "Feed       FAILED: not current after %,d MB and %d fresh copies%n",
          bytes.sum() / 1_000_000, audit.restarts());
      return false;
    }
    FeedAudit.Verdict verdict = verdict();
    out.printf(
        "Feed lag   current after %.1f s; then p50 %d, p99 %d, max %d ms over %,d orders; %,d MB, %d fresh copies%n",
        (audit.wholeMicros() - beganMicros) / 1e6,
        verdict.lagMicros().getValueAtPercentile(50) / 1000,
        verdict.lagMicros().getValueAtPercentile(99) / 1000,
        verdict.lagMicros().getMaxValue() / 1000,
        verdict.lagMicros().getTotalCount(),
        bytes.sum() / 1_000_000,
        audit.restarts());
    out.printf(
        "Feed       %s: %,d orders; %d missing, %d wrong, %d stale%n",
        verdict.clean() ? "clean" : "FAILED",
        verdict.orders(),
        verdict.missing(),
        verdict.wrong(),
        verdict.stale());
    return verdict.clean();
  }

  /** An order's lifetime begins before its answer comes, so only half of it is counted on. */
  private FeedAudit.Verdict verdict() {
    return audit.judge(
        audit.copiedMicros() - workload.retention.toNanos() / 2000,
        Math.max(warmMicros, audit.wholeMicros()));
  }
}
