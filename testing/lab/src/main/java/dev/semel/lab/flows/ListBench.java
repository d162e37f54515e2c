package dev.semel.lab.flows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.TrialContext;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Fills a list, times its first page under load, and then checks all of it. */
public final class ListBench implements AutoCloseable {
  private static final String LIST = "/v1/lists/larkfield/" + TrackedLarkfield.WithList.LATE;

  /** A primary keeps a range that it has read for 10 s, so each of these pages is read afresh. */
  private static final int SECONDS_BETWEEN_PAGES = 12;

  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final EventLoopGroup loops = Transport.loops("lists", 1);
  private final List<Long> pageMillis = new ArrayList<>();
  private final ClusterFile cluster;
  private final OperatorClient support;
  private final int keys;

  /** The nodes must run {@link Tracked#LIST}. */
  public ListBench(Testbed bed, int keys) throws IOException {
    this.keys = keys;
    cluster = bed.cluster().file();
    Credentials credentials = cluster.credentials();
    String token = credentials == null ? null : credentials.operatorToken();
    support = new OperatorClient(loops.next(), credentials, () -> token);
    try (SemelClient client = bed.newClient()) {
      var _ =
          Patient.each(
              IntStream.range(0, keys).mapToObj(ListBench::keyOf),
              key ->
                  Patient.ask(client, Call.command("larkfield", key, "mark", "m", new byte[] {'0'}))
                      .status());
    }
  }

  public void play(TrialContext trial) throws InterruptedException {
    for (int second = 0; second < trial.run().durationSeconds(); second += SECONDS_BETWEEN_PAGES) {
      trial.at(second);
      long beganNanos = System.nanoTime();
      var _ = page("");
      pageMillis.add((System.nanoTime() - beganNanos) / 1_000_000);
    }
  }

  /** Returns whether the list has each key once, and no other. */
  public boolean report(PrintWriter out) {
    long beganNanos = System.nanoTime();
    List<String> listed = new ArrayList<>();
    JsonNode page = page("?limit=1000");
    for (; page.has("next"); page = page("?limit=1000&after=" + page.path("next").asText())) {
      listed.addAll(page.findValuesAsText("key"));
    }
    listed.addAll(page.findValuesAsText("key"));
    Set<String> distinct = new HashSet<>(listed);
    boolean isExact =
        listed.size() == keys
            && IntStream.range(0, keys).allMatch(it -> distinct.contains(keyOf(it)));
    out.printf(
        "List       %,d keys of %,d, %s, in %,d ms; its first page took %s ms%n",
        listed.size(),
        keys,
        isExact ? "exact" : "WRONG",
        (System.nanoTime() - beganNanos) / 1_000_000,
        pageMillis);
    return isExact;
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully();
  }

  /** Asks again while a group is busy, as a client would, and that time counts. */
  private JsonNode page(String query) {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    HttpResponse page;
    do {
      page = support.get(cluster.nodes().getFirst(), LIST + query, PATIENCE).join();
    } while ((page.status() == 503 || page.status() == 429) && System.nanoTime() - endNanos < 0);
    if (page.status() != 200) {
      throw new IllegalStateException("a page was refused: " + OperatorClient.detail(page));
    }
    return StatusJson.read(page.body(), JsonNode.class);
  }

  private static String keyOf(int number) {
    return "late-" + number;
  }
}
