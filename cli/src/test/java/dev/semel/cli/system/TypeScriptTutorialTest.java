package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/workers.md on a freshly packed tarball, with other ports. */
@Tag("external")
@Timeout(300)
class TypeScriptTutorialTest {
  private static final String BASKET =
      "{\"card\":\"visa\",\"items\":[{\"sku\":\"tea\",\"count\":1,\"seller\":\"a\",\"cents\":5}]}";

  @TempDir Path folder;

  private final Map<String, Integer> ports = new HashMap<>();

  @Test
  void itsCommandsGiveItsResults() throws Exception {
    for (String written : "7001 7002 7003 7101 7102 7103 7201 7202 7203 8080 9000".split(" ", -1)) {
      ports.put(written, FreePorts.next());
    }
    List<String> blocks =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(Files.readString(Program.CHECKOUT.resolve("docs/workers.md")))
            .results()
            .map(found -> withFreePorts(found.group(1)))
            .toList();
    Files.createSymbolicLink(folder.resolve("examples"), Program.CHECKOUT.resolve("examples"));
    Path npm = Files.createDirectory(folder.resolve("npm"));
    Program.run(npm, "npm", "pack", "--ignore-scripts", Program.CHECKOUT.resolve("typescript"));
    Program.run(folder, "bash", "-ec", blocks.getFirst().replace(" && ", "\n"));

    Path shop = folder.resolve("ts-market");
    try (var cluster = new LocalCluster(shop, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      Files.writeString(cluster.config(), withFreePorts(Files.readString(cluster.config())));
      try (var receiver =
          new Program(
              shop,
              Map.of(),
              "python3",
              "../examples/outbox/receiver.py",
              port("9000"),
              "db",
              "token")) {
        receiver.awaitListening(port("9000"));
        cluster.startAll();
        String market = cluster.urls().getFirst() + "/v1/apps/market/";
        try (var _ = worker(shop, "1h")) {
          assertThat(shell(shop, blocks.getLast())).startsWith("shipping");
          awaitResults(shop, market, "order-1", "paid");
          shell(
              shop, post(market + "no-void/place", BASKET) + post(market + "no-void/cancel", "0"));
          awaitResults(shop, market, "no-void", "needs-staff");
        }
        try (var _ = worker(shop, "1ms")) {
          shell(shop, post(market + "order-3/place", BASKET));
          awaitResults(shop, market, "order-3", "cancelled");
        }
      }
    }
  }

  private static String post(String url, String body) {
    return "curl -sf '%s?wait=settled' -H 'Idempotency-Key: %s' -d '%s'\n"
        .formatted(url, body.length(), body);
  }

  private static void awaitResults(Path shop, String market, String order, String state) {
    String read = "curl -s %s{%s/state,order-2/state,sku:tea/stock}".formatted(market, order);
    await()
        .atMost(LocalCluster.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(shell(shop, read))
                    .containsSubsequence("result:" + state, "result:shipping", "result:96"));
  }

  private Program worker(Path shop, String patience) throws Exception {
    Map<String, String> variables = Map.of("PORT", "" + port("8080"), "PATIENCE", patience);
    return new Program(shop, variables, "node", "dist/market.js").awaitListening(port("8080"));
  }

  private int port(String written) {
    return Objects.requireNonNull(ports.get(written), written);
  }

  private String withFreePorts(String text) {
    return Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+")
        .matcher(text)
        .replaceAll(found -> "" + port(found.group()));
  }

  private static String shell(Path shop, String commands) throws Exception {
    String semel =
        "\"$JAVA_HOME/bin/java\" -XX:TieredStopAtLevel=1 -cp \"$0\" " + Semel.class.getName();
    return Program.run(
            shop,
            "bash",
            "-ec",
            commands.replace("../bin/semel", semel),
            System.getProperty("java.class.path"))
        .replace("\"", "");
  }
}
