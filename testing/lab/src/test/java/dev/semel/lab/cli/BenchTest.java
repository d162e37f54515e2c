package dev.semel.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.server.config.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path folder;

  @Test
  void runOverTlsWithAKilledNodeIsCleanAndFullyReported() throws IOException {
    Path file = folder.resolve("report.json");
    Path plot = folder.resolve("plot.svg");
    int exit =
        larkfield(
            "bench --light --tls --nodes=3 --groups=4 --rate=100 --warm-up=2 --duration=8 --customers=500"
                + " --preload --shoppers=2 --ask-any-node=0.2 --sync-delay=2ms --fault=kill --feed=3s",
            "--report=" + file,
            "--plot=" + plot);

    assertThat(exit).as(output.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    String figures =
        "seed offered_orders_per_s settled_orders_per_s calls_per_s wait_ms/p50 wait_ms/p99"
            + " wait_ms/p999 wait_ms/max dispatch_ms/p50 dispatch_ms/p99 node_cpu_us_per_order"
            + " wire_bytes_per_order max_rss_bytes max_log_bytes max_disk_bytes view_changes"
            + " in_doubt/count in_doubt/settle_ms audit/orders audit/calls lab_cpu_us_per_order"
            + " thread_cpu_us_per_order/loops thread_cpu_us_per_order/log_writer";
    assertThat(figures.split(" ")).allMatch(field -> report.at("/" + field).asDouble() > 0);
    assertThat(report.at("/audit/read_back")).isEqualTo(report.at("/audit/orders"));
    assertThat(report.at("/not_held_because").toString()).contains("without a hand-over");
    assertThat(plot).content().contains("killed");
    assertThat(output.toString()).contains("Feed       clean");
  }

  @Test
  void runWithThirdPartiesAndAKilledNodeIsClean() throws IOException {
    JsonNode report = cleanShortRun("--third-party", "--tls", "--fault=kill", "--data=" + data());

    assertThat(report.at("/view_changes").intValue()).isPositive();
    assertThat(clusterFile())
        .containsPattern("applications = .*/larkfield-plain/target/larkfield.jar")
        .containsPattern("\\[destinations.payment]\\s+url = \\S+\\s+kind = \"idempotency-key\"")
        .containsPattern("\\[destinations.courier]\\s+url = \\S+\\s+kind = \"idempotency-key\"");
  }

  @Test
  void runOfTheTunedApplicationIsClean() throws IOException {
    cleanShortRun("--app=tuned", "--data=" + data());

    assertThat(clusterFile()).containsPattern("applications = .*/larkfield/target/larkfield.jar");
  }

  /** The stall outlasts the clients' deadline, and a slow machine can only lengthen it. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void stalledDisksInTheWarmUpShowInTheTableAndTheReport() throws IOException {
    Path file = folder.resolve("report.json");
    String words =
        "bench --light --nodes=3 --groups=4 --rate=100 --warm-up=8 --duration=6 --customers=500"
            + " --deadline=2s --steps=-6:stall:0:4000,1:freeze:0:300,2:pace:3";
    assertThat(larkfield(words, "--report=" + file)).as(output.toString()).isZero();

    JsonNode report = new ObjectMapper().readTree(file.toFile());
    List<JsonNode> seconds = report.at("/timeline").valueStream().toList();
    assertThat(sum(seconds.subList(0, 8), "given_up")).isPositive();
    assertThat(sum(seconds, "given_up")).isEqualTo(sum(seconds, "refused"));
    assertThat(seconds).anyMatch(it -> it.at("/longest_sync_ms").asLong() > 2000);
    assertThat(sum(seconds, "slow_syncs")).isGreaterThanOrEqualTo(3);
    assertThat(seconds).allMatch(it -> it.at("/steal_ms").isNumber());
    assertThat(seconds).allMatch(it -> it.at("/turned_away").isNumber());
    assertThat(sum(seconds.subList(12, 14), "offered")).isGreaterThan(400);
    assertThat(output.toString())
        .containsPattern("(?m)^ +[1-8]( +\\S+){6} +[1-9]\\d*( +[\\d,]+){4}$");
  }

  private static long sum(List<JsonNode> seconds, String field) {
    return seconds.stream().mapToLong(second -> second.required(field).longValue()).sum();
  }

  /** An experiment whose change costs a whole core, on a thread that counts as a loop. */
  static final class Waste {
    static volatile boolean on;

    static {
      Thread.ofPlatform().name("loop-waste").daemon().start(Waste::run);
    }

    private Waste() {}

    private static void run() {
      while (true) {
        LockSupport.parkNanos(on ? 0 : 10_000_000);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void ablationChargesWorkToTheSettingThatCausesIt() {
    int exit =
        larkfield(
            "ablate --light --nodes=1 --groups=1 --rate=100 --warm-up=2 --duration=8 --customers=500 --setting=base:",
            "--setting=waste:" + Waste.class.getName() + ".on=true");

    assertThat(exit).as(output.toString()).isZero();
    assertThat(loopMicros("waste")).as(output.toString()).isGreaterThan(2 * loopMicros("base"));
  }

  private double loopMicros(String setting) {
    String row =
        output.toString().lines().filter(it -> it.startsWith(setting)).findAny().orElseThrow();
    return Double.parseDouble(row.split(" +", 3)[1]);
  }

  @Test
  void ablationNamesAFieldThatDoesNotExist() {
    assertThat(larkfield("ablate --setting=typo:dev.semel.app.WriteSet.leen=true")).isEqualTo(2);
    assertThat(output.toString()).contains("NoSuchFieldException: leen");
  }

  @Test
  void wrongOptionIsNamedBeforeAnythingStarts() {
    assertThat(larkfield("bench --rate=0")).isEqualTo(2);
    assertThat(output.toString()).contains("--rate must be positive");
  }

  @Test
  void auditWithoutItsRecordsFails() throws IOException {
    String nobody = "127.0.0.1:" + FreePorts.next();
    assertThat(larkfield("audit --patience=100ms", "--load=" + nobody, "--services=" + nobody))
        .isEqualTo(1);
    assertThat(output.toString()).contains("does not answer");
  }

  @Test
  void timesTheMessagesOfOrders() {
    String words = "messages --light --nodes=3 --groups=4 --rate=100 --warm-up=2 --duration=3";
    assertThat(larkfield(words, "--customers=500")).as(output.toString()).isZero();
    assertThat(output.toString()).containsPattern("Messages +[2-5]\\d\\d answered");
  }

  @Test
  void loadWithoutAClusterGivesUp() throws IOException {
    String nodes = "--nodes=http://127.0.0.1:" + FreePorts.next();
    String records = "--records=127.0.0.1:" + FreePorts.next();
    assertThat(larkfield("load --deadline=1s", nodes, records, "--data=" + folder)).isEqualTo(1);
    assertThat(output.toString()).contains("the load cannot go on");
  }

  private JsonNode cleanShortRun(String... options) throws IOException {
    Path file = folder.resolve("report.json");
    String words = "bench --light --nodes=3 --groups=4 --rate=100 --warm-up=2 --duration=6";
    String[] more =
        Stream.concat(Stream.of(options), Stream.of("--report=" + file)).toArray(String[]::new);
    assertThat(larkfield(words + " --customers=500", more)).as(output.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    long orders = report.at("/audit/orders").longValue();
    assertThat(orders).isGreaterThan(300);
    assertThat(report.at("/audit/calls").longValue()).isGreaterThan(5 * orders);
    return report;
  }

  private Path data() {
    return folder.resolve("data");
  }

  private String clusterFile() throws IOException {
    return Files.readString(data().resolve("cluster.toml"));
  }

  private int larkfield(String words, String... more) {
    PrintWriter out = new PrintWriter(output, true);
    String[] arguments =
        Stream.concat(Stream.of(words.split(" ")), Stream.of(more)).toArray(String[]::new);
    return Lab.commandLine().setOut(out).setErr(out).execute(arguments);
  }
}
