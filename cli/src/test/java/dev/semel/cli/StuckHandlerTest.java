package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.report.BarReport;
import dev.semel.primary.request.GroupReply.BarList;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import dev.semel.server.fixtures.FencedService;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.fixtures.Sticker;
import dev.semel.server.map.StatusJson;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run that nothing can stop halts no node, and is not begun on another. */
class StuckHandlerTest extends ProcessTest {
  private static final List<Integer> NODES = List.of(1, 2, 3);
  private static final int GOOD_RUNS = 20;

  private final EventLoopGroup loops = Transport.loops("service", 1);
  private final AtomicInteger actions = new AtomicInteger();
  private FencedService service;
  private SemelClient client;

  private void start(int groups) throws Exception {
    service =
        new FencedService(
            folder.resolve("service"), _ -> Outcome.of(200, "action " + actions.incrementAndGet()));
    int port = FreePorts.next();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    HttpServer.start(loops, address, new ServerOptions(), service);
    Jars.of(folder, Sticker.class);
    cluster.configure(
        """
      groups = %d
      loops = 1
      applications = ["Sticker.jar"]
      settings.sticker.cure = '%s'
      [destinations.service]
      kind = "fenced"
      url = "http://127.0.0.1:%d"
      headers.authorization = "Bearer %s"
      """
            .formatted(groups, folder.resolve("cure"), port, FencedService.TOKEN),
        3);
    cluster.startAll();
    client = SemelClient.builder(cluster.urls()).threads(1).deadline(LocalCluster.PATIENCE).build();
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    loops.shutdownGracefully();
    service.close();
  }

  @Test
  void aCommandThatIsRetriedSticksOnceAndStaysBarredUntilItIsLifted() throws Exception {
    start(1);
    runWell("match");
    assertFails(command("bad", "match"));

    int stuck = theStuckNode();
    assertThat(cluster.node(stuck).output())
        .contains("The command match of sticker cannot be stopped", "java.util.regex");
    client.send(command("good", "match")).join();
    BarReport bar = theBar();
    assertThat(deadNodes()).isEmpty();
    assertThat(Run.on(cluster, "handlers", "list").out())
        .contains(bar.id(), "command match of sticker", "bad", "semel handlers lift");
    assertThat(Run.on(cluster, "status").out()).contains("match of sticker is barred on one key");

    NODES.forEach(id -> cluster.node(id).kill());
    cluster.startAll();
    assertFails(command("bad", "match"));
    assertThat(deadNodes()).isEmpty();

    assertThat(runsLeftBehind()).isOne();

    // A node that is down during the lift must not bring the bar back.
    Files.createFile(folder.resolve("cure"));
    cluster.node(stuck).kill();
    assertThat(Run.on(cluster, "handlers", "lift", "nonsense").exitedWith(2).err())
        .contains("there is no bar nonsense");
    assertThat(Run.on(cluster, "handlers", "lift", bar.id()).succeeded().out())
        .contains("No handler is barred");
    client.send(command("bad", "match")).join();
    cluster.start(stuck);
    cluster.await(
        it -> it.healthy() && it.answers().values().stream().allMatch(n -> n.warnings().isEmpty()));
    assertThat(Run.on(cluster, "handlers", "list").out()).contains("No handler is barred");
    client.send(command("bad", "match")).join();
  }

  @Test
  void anOutcomeHandlerSticksOnceAndWaitsAtEveryLaterPrimary() throws Exception {
    start(1);
    runWell("call");
    client.send(command("bad", "call")).join();

    int stuck = theStuckNode();
    eventually(() -> assertThat(Run.on(cluster, "effects", "list").out()).contains("is barred"));
    assertThat(deadNodes()).isEmpty();

    cluster.node(stuck).kill();
    cluster.start(stuck);
    ClusterStatus whole = cluster.await(ClusterStatus::healthy);
    int primary = whole.groups().getFirst().primary();
    cluster.node(primary).kill();
    client.send(command("good", "call")).join();
    eventually(() -> assertThat(answered("good")).isTrue());
    eventually(() -> assertThat(Run.on(cluster, "effects", "list").out()).contains("is barred"));
    assertThat(deadNodes()).containsExactly(primary);
    assertThat(answered("bad")).isFalse();

    assertThat(runsLeftBehind()).isOne();
    Files.createFile(folder.resolve("cure"));
    Run.on(cluster, "handlers", "lift", theBar().id()).succeeded();
    eventually(() -> assertThat(answered("bad")).isTrue());
    assertThat(actions).hasValue(GOOD_RUNS + 2);
  }

  @ParameterizedTest
  @CsvSource({"wait, 200", "match, 200"})
  void aHandlerThatSticksOnEveryKeyOnEveryNodeAtOnceHaltsNone(String name, int earlierRuns)
      throws Exception {
    start(3);
    for (int run = 0; run < earlierRuns; run++) {
      client.send(command("good" + run, name)).join();
    }

    IntStream.range(0, 48)
        .mapToObj(key -> client.send(command("bad" + key, name)))
        .toList()
        .forEach(answer -> assertFails(answer));

    eventually(() -> assertThat(nodesThatLeftARunBehind()).isGreaterThan(1));
    assertThat(deadNodes()).isEmpty();
    assertThat(Run.on(cluster, "status", "--wait").exitedWith(3).out())
        .contains("of sticker is barred on every key");
    client.send(command("good", "call")).join();
    eventually(() -> assertThat(answered("good")).isTrue());
  }

  @Test
  void aRunThatEndsAfterItsGroupHasMovedChangesNothingAndNeedsNoLift() throws Exception {
    start(1);
    assertFails(command("bad", "pause"));
    int stuck = theStuckNode();
    cluster.node(stuck).pause();
    cluster.await(it -> it.serving() && it.ledBy(stuck) == 0);
    Files.createFile(folder.resolve("cure"));
    cluster.node(stuck).resume();

    eventually(
        () ->
            assertThat(Run.on(cluster, "handlers", "list").succeeded().out())
                .contains("No handler is barred"));
    assertThat(answered("bad")).isFalse();
    assertThat(deadNodes()).isEmpty();
  }

  @Test
  void theLoopsOtherRequestsLoseNothingWhereverARunSticksAndWhenItWakes() throws Exception {
    start(3);
    List<Call> sticking =
        List.of(
            Call.query("sticker", "bad0", "lock"),
            Call.command("sticker", "bad1", "bind", "once", "{\"any\":0}".getBytes(UTF_8)),
            command("bad2", "throw"),
            command("bad3", "accept"));
    var failures = sticking.stream().map(client::send).toList();
    int rounds = 0;
    while (!failures.stream().allMatch(CompletableFuture::isDone)) {
      countOnEachKey(++rounds);
    }
    failures.forEach(answer -> assertFails(answer));
    eventually(() -> assertThat(runsLeftBehind()).isEqualTo(sticking.size()));

    Files.createFile(folder.resolve("cure"));
    do {
      countOnEachKey(++rounds);
    } while (Run.on(cluster, "handlers", "list").out().matches("(?s).*bad[012].*"));
    for (String key : List.of("bad1", "bad3")) {
      assertThat(client.send(Call.query("sticker", key, "count")).join().body())
          .asString()
          .isEqualTo("0");
    }
    assertThat(deadNodes()).isEmpty();
  }

  private void countOnEachKey(int expected) {
    IntStream.range(0, 30)
        .mapToObj(key -> client.send(command("key" + key, "count")))
        .toList()
        .forEach(it -> assertThat(it.join().body()).asString().isEqualTo("" + expected));
  }

  private long runsLeftBehind() throws IOException {
    long count = 0;
    for (int id : NODES) {
      count +=
          cluster.node(id).output().lines().filter(it -> it.contains("and is left behind")).count();
    }
    return count;
  }

  private int nodesThatLeftARunBehind() throws IOException {
    int count = 0;
    for (int id : NODES) {
      count += cluster.node(id).output().contains("and is left behind") ? 1 : 0;
    }
    return count;
  }

  /** A handler is no more trusted for having returned often. */
  private void runWell(String name) {
    for (int run = 0; run < GOOD_RUNS; run++) {
      String key = "earlier" + run;
      client.send(command(key, name)).join();
      eventually(() -> assertThat(name.equals("match") || answered(key)).isTrue());
    }
  }

  private int theStuckNode() {
    eventually(() -> assertThat(Run.on(cluster, "handlers", "list").out()).contains("sticker"));
    return theBar().node();
  }

  private List<Integer> deadNodes() {
    return NODES.stream().filter(id -> !cluster.node(id).process().isAlive()).toList();
  }

  private BarReport theBar() {
    String json = Run.on(cluster, "handlers", "list", "--json").succeeded().out();
    List<BarReport> bars = StatusJson.read(json.getBytes(UTF_8), BarList.class).bars();
    assertThat(bars).extracting(BarReport::key).containsExactly("bad");
    return bars.getFirst();
  }

  private boolean answered(String key) {
    byte[] body = client.send(Call.query("sticker", key, "answered")).join().body();
    return Boolean.parseBoolean(new String(body, UTF_8));
  }

  private void assertFails(Call call) {
    assertFails(client.send(call));
  }

  private static void assertFails(CompletableFuture<?> answer) {
    assertThatThrownBy(answer::join)
        .cause()
        .isInstanceOfSatisfying(SemelException.class, it -> assertThat(it.status()).isEqualTo(500));
  }

  private static Call command(String key, String name) {
    return Call.command("sticker", key, name, UUID.randomUUID().toString(), "\"\"".getBytes(UTF_8));
  }
}
