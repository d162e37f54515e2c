package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.Semel;
import dev.semel.client.Keys;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the manual's guide to filling PostgreSQL, and then kills the pipe and a primary. */
@Tag("external")
@Timeout(300)
class ExportGuideTest {
  private static final String DELETED_LATER = "order-1|rorder";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"UTF8, \\u0000", "SQL_ASCII, \\uD83D\\uDE00"})
  void theTableSaysWhichOrdersAreUnpaid(String encoding, String unfitText) throws Exception {
    List<String> blocks =
        Pattern.compile("```(?:sql|sh)\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Program.CHECKOUT.resolve("docs/export.md")))
            .results()
            .map(it -> it.group(1))
            .toList();
    Files.copy(
        Program.CHECKOUT.resolve("examples/postgres/schema.sql"), folder.resolve("schema.sql"));
    Files.writeString(folder.resolve("unpaid.sql"), blocks.get(2));
    String keep =
        "export -p | grep ' PG' > new.env; mv new.env pg.env; until [ -e done ]; do sleep 0.1; done";
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
        Program postgres =
            new Program(
                folder,
                Map.of("PGPORT", String.valueOf(FreePorts.next())),
                "pg_virtualenv",
                "-t",
                "-i",
                "--locale=C --encoding=" + encoding,
                "bash",
                "-c",
                keep)) {
      try {
        cluster.configure("groups = 4\nloops = 1", 3).startAll();
        eventually(() -> assertThat(folder.resolve("pg.env")).as(postgres.output()).exists());
        run("psql -Xq -v ON_ERROR_STOP=1 -f schema.sql");
        follow(cluster, blocks.get(0), blocks.get(1), unfitText);
      } finally {
        Files.createFile(folder.resolve("done"));
        postgres.awaitSuccess();
      }
    }
  }

  private void follow(LocalCluster cluster, String pipe, String orders, String unfitText)
      throws Exception {
    try (Program _ = start(pipe)) {
      run(orders.replace("http://127.0.0.1:7001", cluster.urls().getFirst().toString()));
      eventually(() -> assertThat(run("psql -XAtf unpaid.sql")).isEqualTo("order-2|1999\n"));
      eventually(
          () ->
              assertThat(run("psql -XAtc 'select state from cursors'"))
                  .isEqualTo("current\n".repeat(4)));
      eventually(() -> assertThat(rows()).contains(DELETED_LATER));
    }

    try (SemelClient client = Requests.client(cluster.urls())) {
      client.send(Requests.command("outbox", "order-1", "transact", "{'delete':['order']}")).join();
      String unfit = "{'put':{'order':{'paid':true,'note':'" + unfitText + "'}}}";
      client.send(Requests.command("outbox", "order-2", "transact", unfit)).join();
      client
          .send(
              Requests.command(
                  "outbox",
                  "it's \\é",
                  "transact",
                  "{'put':{'order':{'cents':5,'paid':false},'\\u0000':1}}"))
          .join();
    }
    ClusterStatus status = cluster.await(ClusterStatus::serving);
    cluster.node(status.groups().get(Keys.groupOf("order-2", 4)).primary()).kill();

    try (Program resumed = start(pipe)) {
      eventually(() -> assertThat(run("psql -XAtf unpaid.sql")).isEqualTo("it's \\é|5\n"));
      eventually(
          () -> assertThat(run("psql -XAtc 'select count(*) from rejected'")).isEqualTo("2\n"));
      eventually(() -> assertThat(rows()).doesNotContain(DELETED_LATER));
      assertThat(resumed.output()).doesNotContain("afresh");
    }
  }

  private String rows() throws Exception {
    return run("psql -XAtc 'select key, name from records'");
  }

  private Program start(String script) throws IOException {
    String semel = "semel() { \"$JAVA_HOME/bin/java\" " + Semel.class.getName() + " \"$@\"; }\n";
    return new Program(
        folder,
        Map.of("CLASSPATH", System.getProperty("java.class.path")),
        "bash",
        "-ec",
        ". ./pg.env\n" + semel + script);
  }

  private String run(String script) throws Exception {
    try (Program program = start(script)) {
      return program.awaitSuccess();
    }
  }

  private static void eventually(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofMinutes(1)).pollInSameThread().untilAsserted(assertion);
  }
}
