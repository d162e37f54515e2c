package dev.semel.lab.flows;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Trial;
import dev.semel.lab.testbed.TrialContext;
import dev.semel.server.map.StatusJson;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;
import org.HdrHistogram.Histogram;

/** Collects the round trips that {@link StockedLarkfield} has timed since the warm-up. */
public final class MessageBench implements Trial.Script {
  private static final int MOST_KEYS = 1000;

  private final SemelClient client;
  private final int nodes;
  private volatile Histogram inWarmUp = new Histogram(3);

  public MessageBench(SemelClient client, int nodes) {
    this.client = client;
    this.nodes = nodes;
  }

  public static void prepare(Setup setup) {
    LabJar.replaceLarkfield(setup, StockedLarkfield.class);
  }

  @Override
  public void play(TrialContext trial) throws InterruptedException {
    trial.at(0);
    inWarmUp = trips();
  }

  /** Prints the round trips, and returns whether there were any. */
  public boolean report(PrintWriter out) throws InterruptedException {
    Histogram trips = trips();
    trips.subtract(inWarmUp);
    out.printf(
        "Messages   %,d answered; round trip p50 %d, p99 %d, p99.9 %d ms%n",
        trips.getTotalCount(),
        trips.getValueAtPercentile(50),
        trips.getValueAtPercentile(99),
        trips.getValueAtPercentile(99.9));
    return trips.getTotalCount() > 0;
  }

  /** A query runs at its key's primary, so it tries keys until every node has answered. */
  private Histogram trips() throws InterruptedException {
    Histogram all = new Histogram(3);
    Set<Long> heard = new HashSet<>();
    for (int key = 0; key < MOST_KEYS && heard.size() < nodes; key++) {
      byte[] body = Patient.ask(client, Call.query("larkfield", "trips-" + key, "trips")).body();
      StockedLarkfield.Trips trips = StatusJson.read(body, StockedLarkfield.Trips.class);
      if (heard.add(trips.process())) {
        for (int millis = 0; millis <= StockedLarkfield.MOST_MILLIS; millis++) {
          all.recordValueWithCount(millis, trips.counts().get(millis));
        }
      }
    }
    return all;
  }
}
