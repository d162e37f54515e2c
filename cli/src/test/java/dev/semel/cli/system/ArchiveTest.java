package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.command;
import static dev.semel.cli.system.Requests.result;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.cli.Semel;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.FencedService;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Another team's first day: build the archive, build an application of their own against its Maven
 * artifacts, run it on the unpacked archive, and lose a primary with charges in flight.
 */
@Tag("external")
class ArchiveTest {
  private static final int SEATS = 60;
  private static final Duration SETTLING = Duration.ofSeconds(30);

  private static final String SETTINGS =
      """
      groups = 4
      loops = 1
      applications = ["../tickets/target/tickets.jar"]
      settings.tickets.price-cents = 1900

      [destinations.payments]
      kind = "fenced"
      url = "URL"
      headers.authorization = "Bearer ${env:TOKEN}"

      [destinations.mail]
      kind = "fenced"
      url = "URL"
      headers.authorization = "Bearer ${env:TOKEN}"
      """;

  @TempDir Path folder;
  private final List<AutoCloseable> running = new ArrayList<>();
  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final Semaphore charges = new Semaphore(0);

  /** While set, the service acts on effects but never answers them. */
  private volatile boolean losingAnswers = true;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : running.reversed()) {
      each.close();
    }
  }

  @Test
  @Timeout(600)
  void anApplicationBuiltElsewhereSettlesThroughAFailOver() throws Exception {
    Path home = buildAndUnpackArchive();
    assertThat(deadLinks(home)).isEmpty();
    buildApplication(home);

    // Only its cluster file and its view from outside are used: the nodes are the archive's.
    LocalCluster cluster = new LocalCluster(folder.resolve("run"), Semel.class, List.of());
    cluster.configure(SETTINGS.replace("URL", startService()), 3);
    List<Program> nodes =
        List.of(node(home, cluster, 1), node(home, cluster, 2), node(home, cluster, 3));
    Program.run(folder, home.resolve("bin/semel"), "init", "--config", cluster.config());
    cluster.await(ClusterStatus::healthy);
    SemelClient client = keep(Requests.client(cluster.urls()));

    List<Call> purchases = IntStream.range(0, SEATS).mapToObj(ArchiveTest::purchase).toList();
    purchases.forEach(purchase -> client.send(purchase).join());
    charges.acquire(SEATS);
    ClusterStatus clusterStatus = cluster.await(ClusterStatus::healthy);
    int busiest =
        Stream.of(1, 2, 3).max(Comparator.comparingLong(clusterStatus::ledBy)).orElseThrow();
    nodes.get(busiest - 1).close();
    losingAnswers = false;

    List<String> expected = new ArrayList<>();
    for (int seat = 0; seat < SEATS; seat++) {
      Answer repeat = client.send(purchases.get(seat).awaitSettled(SETTLING)).join();
      JsonNode now = result(client.send(Call.query("tickets", "s" + seat, "seat")).join());
      assertThat(repeat.status()).isEqualTo(200);
      assertThat(now.path("state").asText()).isEqualTo(declined(seat) ? "free" : "sold");
      expected.add("/charges s" + seat + " 1900");
      if (!declined(seat)) {
        expected.add("/tickets s" + seat + " 0");
      }
    }
    assertThat(actions).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** From a copy, since the build that runs this test is using the checkout's own output. */
  private Path buildAndUnpackArchive() throws Exception {
    Path copy = Files.createDirectory(folder.resolve("checkout"));
    String copySources =
        "tar -C \"$0\" --exclude={.git,target,dist,node_modules,semel-data} -c . | tar -C \"$1\" -x";
    Program.run(folder, "bash", "-o", "pipefail", "-c", copySources, Program.CHECKOUT, copy);
    Program.run(folder, copy.resolve("bin/package"));
    Path home = Files.createDirectory(folder.resolve("a folder with spaces and an é"));
    String unpack = "tar -xf checkout/dist/semel-*.tar.gz -C \"$0\" --strip-components=1";
    Program.run(folder, "bash", "-c", unpack, home);
    Program.run(folder, "rm", "-r", copy);
    for (String artifact : List.of("api", "base", "http", "testkit", "client", "receiver")) {
      assertThat(home.resolve("maven/dev/semel/semel-" + artifact))
          .isDirectoryRecursivelyContaining("glob:**-sources.jar");
    }
    return home;
  }

  private static List<String> deadLinks(Path home) throws IOException {
    assertThat(home.resolve("README.md")).exists();
    Pattern link = Pattern.compile("]\\((?!https?:)([^)#]+)");
    List<String> dead = new ArrayList<>();
    try (Stream<Path> files = Files.walk(home)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        link.matcher(Files.readString(page))
            .results()
            .filter(found -> !Files.exists(page.resolveSibling(found.group(1))))
            .forEach(found -> dead.add(page.getFileName() + ": " + found.group(1)));
      }
    }
    return dead;
  }

  /** With a local repository of its own, which shares the user's downloads but not their Semel. */
  private void buildApplication(Path home) throws Exception {
    Path project = folder.resolve("tickets");
    Program.run(folder, "cp", "-r", home.resolve("examples/tickets"), project);
    Path repository = Files.createDirectory(folder.resolve("repository"));
    try (Stream<Path> groups = Files.list(Path.of(System.getProperty("localRepository")))) {
      for (Path group : groups.filter(path -> !path.endsWith("dev")).toList()) {
        Files.createSymbolicLink(repository.resolve(group.getFileName()), group);
      }
    }
    String output =
        Program.run(
            project,
            "mvn",
            "-B",
            "package",
            "-Dsemel.home=" + home,
            "-Dmaven.repo.local=" + repository);
    assertThat(output).contains("Tests run: 2, Failures: 0");
    Program.run(folder, "find", repository, "-maxdepth", "1", "-type", "l", "-delete");
  }

  private Program node(Path home, LocalCluster cluster, int id) throws IOException {
    return keep(
        new Program(
            folder,
            Map.of(
                "TOKEN", FencedService.TOKEN, "SEMEL_JAVA_OPTS", "-Xms64m -Xmx512m", "LC_ALL", "C"),
            home.resolve("bin/semel"),
            "node",
            "--config=" + cluster.config(),
            "--id=" + id,
            "--data=" + cluster.data(id)));
  }

  private String startService() throws IOException {
    FencedService service =
        keep(
            new FencedService(
                folder.resolve("service"),
                request -> {
                  JsonNode body = ValueJson.read(request.body(), JsonNode.class);
                  actions.add(
                      request.path()
                          + " "
                          + body.path("seat").asText()
                          + " "
                          + body.path("cents").asInt());
                  charges.release();
                  return Outcome.of(body.path("card").asText().equals("bad") ? 402 : 200, "{}");
                }));
    HttpHandler lossy =
        (request, responder) -> {
          boolean lose = losingAnswers && request.headers().contains("semel-effect");
          service.serve(request, lose ? _ -> {} : responder::respond);
        };
    EventLoopGroup loops = Transport.loops("service", 1);
    running.add(loops::shutdownGracefully);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = keep(HttpServer.start(loops, address, new ServerOptions(), lossy));
    return "http://127.0.0.1:" + server.address().getPort();
  }

  private static Call purchase(int seat) {
    String card = declined(seat) ? "bad" : "good";
    return command(
        "tickets", "s" + seat, "buy", "{'email': 'a@b.invalid', 'card': '" + card + "'}");
  }

  private static boolean declined(int seat) {
    return seat % 10 == 0;
  }

  private <T extends AutoCloseable> T keep(T resource) {
    running.add(resource);
    return resource;
  }
}
