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
import dev.semel.server.config.FreePorts;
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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Another team's first day: clone the repository, build the archive, run the demo from both, and
 * use the archive's libraries in projects of their own.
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
      settings.outbox.destinations = "shop"

      [destinations.shop]
      kind = "fenced"
      url = "SHOP"
      http = "1.1"
      headers.authorization = "Bearer ${env:TOKEN}"

      [destinations.payments]
      kind = "fenced"
      url = "URL"
      headers.authorization = "Bearer ${env:TOKEN}"

      [destinations.mail]
      kind = "fenced"
      url = "URL"
      headers.authorization = "Bearer ${env:TOKEN}"
      """;

  @TempDir static Path built;
  private static Path home;
  private static String clonesDemo;

  @TempDir Path folder;
  private final List<AutoCloseable> running = new ArrayList<>();
  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final Semaphore charges = new Semaphore(0);

  /** While set, the service acts on effects but never answers them. */
  private volatile boolean losingAnswers = true;

  /** The clone is gone before any test runs, so the archive cannot depend on it. */
  @BeforeAll
  @Timeout(900)
  static void cloneAndPackage() throws Exception {
    // The work tree is committed afresh, so that this tests changes that are not committed yet.
    String cloneWorkTree =
        """
        git init -q --bare origin.git
        git --git-dir=origin.git --work-tree="$0" add --all
        git --git-dir=origin.git --work-tree="$0" -c user.name=test -c user.email=test@example.com \\
          commit -q --no-gpg-sign -m test
        git clone -q "file://$PWD/origin.git" clone
        """;
    Program.run(built, "bash", "-ec", cloneWorkTree, Program.CHECKOUT);
    Program.run(built, built.resolve("clone/bin/package"));
    clonesDemo = Program.run(built, built.resolve("clone/bin/larkfield"), "demo");
    home = Files.createDirectory(built.resolve("a folder with spaces and an é"));
    String unpack = "tar -xf clone/dist/semel-*.tar.gz -C \"$0\" --strip-components=1";
    Program.run(built, "bash", "-c", unpack, home);
    Program.run(built, "rm", "-rf", "clone", "origin.git");
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : running.reversed()) {
      each.close();
    }
  }

  @Test
  @Timeout(300)
  void theDemoSettlesOrdersFromACloneAndFromTheArchive() throws Exception {
    String archivesDemo = Program.run(folder, home.resolve("bin/larkfield"), "demo");

    assertThat(List.of(clonesDemo, archivesDemo))
        .allSatisfy(output -> assertThat(output).containsPattern("Audit +clean"));
  }

  @Test
  void holdsItsManualAndItsLibrariesSources() throws Exception {
    assertThat(deadLinks()).isEmpty();
    for (String artifact : List.of("api", "base", "http", "testkit", "client", "receiver")) {
      assertThat(home.resolve("maven/dev/semel/semel-" + artifact))
          .isDirectoryRecursivelyContaining("glob:**-sources.jar");
    }
    for (String artifact : List.of("api", "testkit", "client", "receiver")) {
      assertThat(home.resolve("maven/dev/semel/semel-" + artifact))
          .isDirectoryRecursivelyContaining("glob:**-javadoc.jar");
    }
  }

  /** {@link TypeScriptTutorialTest} runs such a build against a cluster. */
  @Test
  @Timeout(300)
  void anNpmProjectBuildsWithItsTarball() throws Exception {
    String build =
        """
        cp "$0"/examples/typescript/* .
        npm install --no-audit "$0"/npm/semel-sdk-*.tgz
        npx tsc
        node --input-type=module -e 'import { Client } from "@semel/sdk"; console.log(Client)'
        """;

    assertThat(Program.run(folder, "bash", "-ec", build, home)).contains("class Client");
    assertThat(folder.resolve("node_modules/@semel/sdk/LICENSE")).exists();
  }

  @Test
  @Timeout(600)
  void projectsBuiltElsewhereWorkAndSettleThroughAFailOver() throws Exception {
    assertThat(maven(home.resolve("examples/tickets"), "package"))
        .contains("Tests run: 2, Failures: 0");

    // Only its cluster file and its view from outside are used: the nodes are the archive's.
    LocalCluster cluster = new LocalCluster(folder.resolve("run"), Semel.class, List.of());
    int shopPort = FreePorts.next();
    cluster.configure(
        SETTINGS.replace("URL", startService()).replace("SHOP", "http://127.0.0.1:" + shopPort), 3);
    List<Program> nodes = List.of(node(cluster, 1), node(cluster, 2), node(cluster, 3));
    Program.run(folder, home.resolve("bin/semel"), "init", "--config", cluster.config());
    cluster.await(ClusterStatus::healthy);
    assertThat(
            maven(
                Path.of("src/test/consumer").toAbsolutePath(),
                "test",
                "-Dsemel.url=" + cluster.urls().getFirst(),
                "-Dshop.port=" + shopPort,
                "-Dshop.token=" + FencedService.TOKEN))
        .contains("Tests run: 1, Failures: 0");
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

  private static List<String> deadLinks() throws IOException {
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
  private String maven(Path sources, String... arguments) throws Exception {
    Program.run(folder, "cp", "-r", sources, folder);
    Path repository = Files.createTempDirectory(folder, "repository");
    try (Stream<Path> groups = Files.list(Path.of(System.getProperty("localRepository")))) {
      for (Path group : groups.filter(path -> !path.endsWith("dev")).toList()) {
        Files.createSymbolicLink(repository.resolve(group.getFileName()), group);
      }
    }
    Stream<String> maven =
        Stream.of("mvn", "-B", "-Dsemel.home=" + home, "-Dmaven.repo.local=" + repository);
    String output =
        Program.run(
            folder.resolve(sources.getFileName()),
            Stream.concat(maven, Stream.of(arguments)).toArray());
    Program.run(folder, "find", repository, "-maxdepth", "1", "-type", "l", "-delete");
    return output;
  }

  private Program node(LocalCluster cluster, int id) throws IOException {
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
