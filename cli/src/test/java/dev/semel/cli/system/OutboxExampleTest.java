package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's curl commands, cluster file and Python receiver, changing only the ports. */
@Tag("external")
@Timeout(300)
class OutboxExampleTest {
  private static final Path EXAMPLE = Program.CHECKOUT.resolve("examples/outbox");

  @TempDir Path folder;
  private int port;
  private Program receiver;

  @BeforeEach
  void startReceiver() throws Exception {
    port = FreePorts.next();
    Files.writeString(folder.resolve("token"), "a-token-for-this-test\n");
    Path script = EXAMPLE.resolve("receiver.py");
    receiver = new Program(folder, Map.of(), "python3", script, port, "shop.db", "token");
    receiver.awaitListening(port);
  }

  @AfterEach
  void stopReceiver() {
    receiver.close();
  }

  @Test
  void theManualsCommandsGiveTheManualsResults() throws Exception {
    String manual = Files.readString(Program.CHECKOUT.resolve("docs/outbox.md"));
    String file = Files.readString(EXAMPLE.resolve("cluster.toml")).replace(":9000", ":" + port);
    for (int written : List.of(7001, 7002, 7003, 7101, 7102, 7103)) {
      file = file.replace(":" + written, ":" + FreePorts.next());
    }
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      Files.writeString(cluster.config(), file);
      cluster.startAll();
      String commands =
          block(manual, "sh\n(curl .*?)")
              .replace("http://127.0.0.1:7001", cluster.urls().getFirst().toString());

      String output = Program.run(folder, "bash", "-ec", commands);

      assertThat(output)
          .containsSubsequence(
              block(manual, "json\n(.*?)").lines().map(json -> "\"result\":" + json).toList());

      String refund =
          block(manual, "sh\n(curl [^\n]*refund.*?)")
              .replace("http://127.0.0.1:7001", cluster.urls().getFirst().toString());
      assertThat(Program.run(folder, "bash", "-ec", refund)).contains("\"value\":\"refunded\"");
      assertThat(Program.run(folder, "bash", "-ec", refund.replace("order-81", "no-refund")))
          .contains("\"value\":\"refund refused\"");
    }
  }

  @Test
  void theReceiverPassesTheProtocolCheck() throws Exception {
    String url = "http://127.0.0.1:" + port;
    String token = "--token-file=" + folder.resolve("token");
    assertThat(Program.semel(folder, "check-receiver", "--http=1.1", token, url))
        .containsIgnoringCase("passed")
        .doesNotContain("MISSING");
  }

  @Test
  void theReceiverStopsAPageOfLargeOutcomesEarly() throws Exception {
    String script =
        """
        import json, sqlite3, sys, urllib.request
        with sqlite3.connect("shop.db") as db:
            rows = [("0123456789ab-0-1", seq, b"", 200, bytes(65536)) for seq in range(1, 7)]
            db.executemany("insert into taken values(?, ?, ?, ?, ?)", rows)
            (store,) = db.execute("select identity from store").fetchone()
        headers = {"authorization": "Bearer a-token-for-this-test", "semel-view": "1",
                   "semel-source": "0123456789ab-0-1", "semel-store": store}
        ask = b'{"after":0,"through":100,"limit":100}'
        page = json.load(urllib.request.urlopen(urllib.request.Request(sys.argv[1], ask, headers)))
        print([item[0] for item in page["taken"]], page["through"])
        """;
    String url = "http://127.0.0.1:" + port + "/semel/v1/taken";
    assertThat(Program.run(folder, "python3", "-c", script, url).strip())
        .isEqualTo("[1, 2, 3, 4] 4");
  }

  @Test
  void theReceiverTakesNoCallThatWasCutShort() throws Exception {
    String script =
        """
        import socket, sqlite3, sys
        db = sqlite3.connect("shop.db")
        (store,) = db.execute("select identity from store").fetchone()
        call = ("POST /charge HTTP/1.1|authorization: Bearer a-token-for-this-test|semel-view: 1|"
                f"semel-store: {store}|semel-effect: 0123456789ab-0-1-12|content-length: 10||0123456789")
        call = call.replace("|", "\\r\\n").encode()
        for length in range(len(call) + 1):
            with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as connection:
                connection.sendall(call[:length])
                connection.shutdown(socket.SHUT_WR)
                connection.makefile("rb").read()
        print(db.execute("select seq, request from taken").fetchall())
        """;
    assertThat(Program.run(folder, "python3", "-c", script, port).strip())
        .isEqualTo("[(12, b'0123456789')]");
  }

  /** With a rollback journal, SQLite commits by deleting it, and syncs that only at level 3. */
  @Test
  void theReceiverSyncsTheCommitItself() throws Exception {
    String script =
        """
        import http.server, runpy, sys
        http.server.ThreadingHTTPServer.serve_forever = lambda server: None
        path, sys.argv[1:] = sys.argv[1], ["0", "other.db", "token"]
        print(*runpy.run_path(path)["sql"]("pragma synchronous").fetchone())
        """;
    assertThat(Program.run(folder, "python3", "-c", script, EXAMPLE.resolve("receiver.py")).strip())
        .isEqualTo("3");
  }

  private static String block(String markdown, String pattern) {
    return Pattern.compile("```" + pattern + "```", Pattern.DOTALL)
        .matcher(markdown)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
