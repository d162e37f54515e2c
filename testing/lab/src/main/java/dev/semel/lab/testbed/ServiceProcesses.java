package dev.semel.lab.testbed;

import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.record.Action;
import dev.semel.lab.services.Service;
import dev.semel.lab.services.ServiceCommand;
import dev.semel.processes.JavaProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Service processes on this machine, each with its data and its log in one folder. */
public final class ServiceProcesses implements AutoCloseable {
  private static final List<String> JVM_OPTIONS =
      List.of(
          // A call costs a tenth less than with G1, and hardly anything lives to reach the old
          // space.
          "-XX:+UseParallelGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+UseTransparentHugePages",
          // A heap that grows or shrinks stalls a service for seconds, in page faults.
          "-Xmn512m",
          // Copying what the start left behind would make the first seven pauses 9 ms, and not 3.
          "-XX:MaxTenuringThreshold=1",
          "-XX:ParallelGCThreads=4",
          "-XX:CICompilerCount=4",
          // These are a node's, and bin/node-jvm.options gives their reasons.
          "-XX:InlineSmallCode=1200",
          "-XX:FreqInlineSize=150",
          "-XX:-SplitIfBlocks",
          "-XX:+AlwaysPreTouch",
          "-XX:+ExitOnOutOfMemoryError",
          "-Dio.netty.leakDetection.level=disabled");

  private static final List<String> FENCED_HEAP = List.of("-Xms2g", "-Xmx2g");

  /** A third party's keys take 22 bytes each, so this holds those of 200,000 calls a second. */
  private static final List<String> THIRD_PARTY_HEAP = List.of("-Xms4g", "-Xmx4g");

  private static final Duration TIME_TO_START = Duration.ofMinutes(3);

  /** A service's two addresses, as HOST:PORT. */
  public record Addresses(String calls, String records) {}

  private record Running(JavaProcess process, RecordSource records) {}

  private final Path folder;
  private final boolean light;
  private final Set<Service> thirdParties = EnumSet.noneOf(Service.class);
  private final Map<Service, Running> running = new ConcurrentSkipListMap<>();

  /**
   * Starts none yet.
   *
   * @param light whether they get small JVMs
   * @param thirdParties whether payment and courier are third parties
   */
  public ServiceProcesses(Path folder, boolean light, boolean thirdParties) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.light = light;
    if (thirdParties) {
      Stream.of(Service.values()).filter(Service::mayBeThirdParty).forEach(this::makeThirdParty);
    }
  }

  /** Call it before that service starts. */
  void makeThirdParty(Service service) {
    thirdParties.add(service);
  }

  /** A service process's entry point. */
  public static void main(String[] args) {
    System.exit(new CommandLine(new ServiceCommand()).execute(args));
  }

  /** Starts one, with further options of {@link ServiceCommand}. */
  public void start(Service service, Addresses addresses, List<String> options) throws IOException {
    String name = service.destination();
    List<String> arguments = new ArrayList<>(options);
    arguments.add("--name=" + name);
    arguments.add("--listen=" + addresses.calls);
    arguments.add("--records=" + addresses.records);
    arguments.add("--data=" + folder.resolve(name));
    List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    jvmOptions.addAll(isThirdParty(service) ? THIRD_PARTY_HEAP : FENCED_HEAP);
    if (isThirdParty(service)) {
      arguments.add("--third-party");
    }
    JavaProcess process =
        new JavaProcess(
            light ? JavaProcess.LIGHT_OPTIONS : jvmOptions,
            ServiceProcesses.class,
            arguments,
            folder.resolve(name + ".log"));
    running.put(
        service, new Running(process, new RecordSource(URI.create("http://" + addresses.records))));
  }

  boolean isThirdParty(Service service) {
    return thirdParties.contains(service);
  }

  boolean isUnfenced(Action action) {
    return action != Action.NONE && thirdParties.contains(Service.of(action));
  }

  /** Waits until each answers, or throws with the output of one that has exited. */
  public void awaitAll() throws IOException, InterruptedException {
    for (Running service : running.values()) {
      await(service.process, service.records);
    }
  }

  /** To kill, pause or restart. */
  public JavaProcess process(Service service) {
    return Objects.requireNonNull(running.get(service)).process;
  }

  /** Where it serves its ledger, its counters and its conditions. */
  public RecordSource records(Service service) {
    return Objects.requireNonNull(running.get(service)).records;
  }

  public List<RecordSource> allRecords() {
    return running.values().stream().map(Running::records).toList();
  }

  @Override
  public void close() {
    running.values().forEach(service -> service.process.kill());
  }

  /** Waits until a child process serves its records, and throws if it exits or takes too long. */
  static void await(JavaProcess process, RecordSource records)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TIME_TO_START.toNanos();
    while (true) {
      try {
        records.streams();
        return;
      } catch (IOException notYet) {
        if (!process.process().isAlive()) {
          throw new IOException("a process has exited, saying:\n" + process.output(), notYet);
        } else if (System.nanoTime() - deadline > 0) {
          throw new IOException("a process does not serve, and says:\n" + process.output(), notYet);
        }
        Thread.sleep(100);
      }
    }
  }
}
