package dev.semel.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.testbed.ServiceProcesses;
import dev.semel.processes.JavaProcess;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import dev.semel.storage.Folders;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A benchmark of the CPU that a service takes for a call over TLS. Each argument is the JVM options
 * of one service, such as a {@code -cp} of another build. All run at once, so a noisy host slows
 * them alike.
 */
final class ServiceCost {
  private static final int GROUPS = 20;
  private static final int CALLS_A_GROUP_AND_STEP = 64;
  private static final int STEP_MILLIS = 16;
  private static final int STEPS_A_REPORT = 16;
  private static final int WARM_UP_MILLIS = 30_000;
  private static final int MEASURED_MILLIS = 20_000;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final String BODY_END =
      "\",\"customer\":\"c1234567\",\"cents\":4250,\"address\":\"" + "x".repeat(130) + "\"}";

  private final JavaProcess process;
  private final RecordSource records;
  private final EventLoop loop = Transport.loops("sender", 1).next();
  private final List<HttpClient> connections = new ArrayList<>();
  private Headers common = new Headers();
  private long steps;
  private long sequence;

  private ServiceCost(String jvmOptions, Path folder) throws Exception {
    String listen = "127.0.0.1:" + FreePorts.next();
    String admin = "127.0.0.1:" + FreePorts.next();
    Credentials credentials = new Credentials(folder.resolve("certificates"));
    Address address = Address.parse(listen);
    Authority.complete(
        credentials, List.of(new NodeEntry(1, address, address, "", NodeEntry.State.ACTIVE)));
    Tls own = credentials.serverTls(1);
    process =
        new JavaProcess(
            List.of(jvmOptions.split(" ")),
            ServiceProcesses.class,
            List.of(
                "--name=store",
                "--listen=" + listen,
                "--records=" + admin,
                "--data=" + folder,
                "--certificate=" + own.certificate(),
                "--key=" + own.key()),
            folder.resolve("log"));
    records = new RecordSource(URI.create("http://" + admin));
    for (int group = 0; group < GROUPS; group++) {
      ClientOptions options = new ClientOptions().tls(credentials.clientTls());
      connections.add(new HttpClient(loop, URI.create("https://" + listen), options));
    }
  }

  public static void main(String[] variants) throws Exception {
    Path folder = Files.createTempDirectory("service-cost-");
    List<ServiceCost> services = new ArrayList<>();
    try {
      for (String options : variants) {
        services.add(new ServiceCost(options, Files.createTempDirectory(folder, "")));
      }
      for (ServiceCost service : services) {
        service.startCalls();
      }
      Thread.sleep(WARM_UP_MILLIS);
      List<Reading> before = read(services);
      Thread.sleep(MEASURED_MILLIS);
      List<Reading> after = read(services);
      for (int i = 0; i < variants.length; i++) {
        long calls = after.get(i).calls - before.get(i).calls;
        double micros = (double) (after.get(i).cpuMicros - before.get(i).cpuMicros) / calls;
        System.out.printf("%d: %.2f us a call, for %,d calls%n", i + 1, micros, calls);
      }
    } finally {
      services.forEach(service -> service.process.kill());
      Folders.delete(folder);
    }
  }

  private record Reading(long cpuMicros, long calls) {}

  private static List<Reading> read(List<ServiceCost> services) throws IOException {
    List<Reading> readings = new ArrayList<>();
    for (ServiceCost service : services) {
      var counters = new ObjectMapper().readTree(service.records.text("/v1/counters"));
      long cpuMicros = Long.parseLong(service.records.text("/v1/cpu"));
      readings.add(new Reading(cpuMicros, counters.path("accepted").longValue()));
    }
    return readings;
  }

  private void startCalls() throws Exception {
    while (!process.output().contains("listens on")) {
      if (!process.process().isAlive()) {
        throw new IOException(process.output());
      }
      Thread.sleep(100);
    }
    common = Headers.of("semel-view", AsciiString.of("1"));
    // The first lease on a connection goes into its table of headers, and later ones do not.
    for (int group = 0; group < GROUPS; group++) {
      post(group, "/", Headers.of("semel-lease", "first.1"), "").join();
    }
    HttpResponse fenced = control(0, "fence", "").join();
    String[] clock = Objects.requireNonNull(fenced.headers().get("semel-clock")).split("\\.", 2);
    common
        .add("semel-store", AsciiString.of(PaymentProcess.json(fenced).path("store").textValue()))
        .add("semel-lease", clock[0] + "." + (Long.parseLong(clock[1]) + 3_600_000))
        .add("content-type", AsciiString.of("application/json"));
    loop.scheduleAtFixedRate(this::step, 0, STEP_MILLIS, MILLISECONDS);
  }

  private void step() {
    for (int i = 0; i < CALLS_A_GROUP_AND_STEP; i++) {
      sequence++;
      String body = "{\"order\":\"" + HexFormat.of().toHexDigits(sequence) + BODY_END;
      for (int group = 0; group < GROUPS; group++) {
        Headers own = Headers.of("semel-effect", source(group) + "-" + sequence);
        own.add("semel-acknowledged", Long.toString(Math.max(0, sequence - 1000)));
        post(group, "/ticket", own, body);
      }
    }
    if (++steps % STEPS_A_REPORT == 0) {
      for (int group = 0; group < GROUPS; group++) {
        control(
            group,
            "closed",
            "{\"closed\":[[1," + (sequence - 1000) + "]],\"acceptedAbove\":" + sequence + "}");
      }
    }
  }

  private CompletableFuture<HttpResponse> control(int group, String name, String body) {
    return post(group, "/semel/v1/" + name, Headers.of("semel-source", source(group)), body);
  }

  private CompletableFuture<HttpResponse> post(int group, String path, Headers own, String body) {
    HttpRequest request = HttpRequest.post(path, own.addAll(common), body.getBytes(UTF_8));
    return connections.get(group).send(request, TIMEOUT_MILLIS);
  }

  private static String source(int group) {
    return "3fa85f64c1d2-" + group + "-1";
  }
}
