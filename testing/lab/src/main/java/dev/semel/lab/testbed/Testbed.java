package dev.semel.lab.testbed;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.semel.client.SemelClient;
import dev.semel.http.Tls;
import dev.semel.lab.faults.FaultFiles;
import dev.semel.lab.load.Target;
import dev.semel.lab.load.Workload;
import dev.semel.lab.services.Service;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.config.FreePorts;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that run Larkfield, and its five services, as processes on loopback. Closing it, or this
 * JVM's exit, kills them.
 */
public final class Testbed implements AutoCloseable {
  /** The calls that one event loop of a service takes in a second with ease. */
  private static final int CALLS_A_SERVICE_LOOP = 120_000;

  private static final double NOTIFICATIONS_AN_ORDER = 2.3;
  private static final String CERTS = "certs";

  private final Setup setup;
  private final Path folder;
  private final LocalCluster cluster;
  private final ServiceProcesses services;
  private final @Nullable CappedDisks disks;
  private final SmallPageCache pageCache = new SmallPageCache();
  private final List<JavaProcess> others = new CopyOnWriteArrayList<>();
  private final Thread onExit = new Thread(this::shutDown);
  private volatile boolean keepFolder;

  private Testbed(Setup setup) throws IOException {
    this.setup = setup;
    keepFolder = setup.folder != null;
    folder = setup.folder == null ? Files.createTempDirectory("larkfield-") : fresh(setup.folder);
    disks = setup.diskCap == null ? null : new CappedDisks(CappedDisks.CONTROLLER);
    List<String> nodeOptions = new ArrayList<>(jvmOptions(JavaProcess.NODE_OPTIONS));
    nodeOptions.add("-D" + LabNode.SYNC_DELAY_PROPERTY + "=" + setup.syncDelay.toMillis() + "ms");
    if (setup.nodeMain == LabNode.class) {
      nodeOptions.addAll(App.classPathWithoutLarkfield());
    }
    if (disks != null) {
      nodeOptions.add("-D" + LabNode.GROUP_PROPERTY + "=" + disks.members());
    }
    cluster = new LocalCluster(folder, setup.nodeMain, nodeOptions);
    services = new ServiceProcesses(folder, setup.light, setup.thirdParty);
    if (setup.notifiesAtMostOnce) {
      services.makeThirdParty(Service.NOTIFICATION);
    }
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /**
   * Starts everything, with the groups and retention of the workload, and waits until it serves.
   */
  public static Testbed start(Setup setup, Workload workload) throws Exception {
    workload.check();
    if (setup.nodes < 1) {
      throw new IllegalArgumentException("--nodes must be positive");
    }
    if (setup.diskGigabytes < 1) {
      throw new IllegalArgumentException("--disk-size must be positive");
    }
    Testbed bed = new Testbed(setup);
    try {
      bed.startProcesses(workload);
      return bed;
    } catch (Exception e) {
      bed.close();
      throw e;
    }
  }

  /** The nodes, numbered from 1: {@code start(id)}, {@code node(id).kill()}, and so on. */
  public LocalCluster cluster() {
    return cluster;
  }

  public ServiceProcesses services() {
    return services;
  }

  public Path folder() {
    return folder;
  }

  /** This JVM's children, apart from the services and the load. */
  public LongStream nodeProcessIds() {
    Set<Long> lab =
        Stream.concat(others.stream(), Stream.of(Service.values()).map(services::process))
            .map(child -> child.process().pid())
            .collect(toSet());
    return ProcessHandle.current()
        .children()
        .mapToLong(ProcessHandle::pid)
        .filter(id -> !lab.contains(id));
  }

  /** The running node that leads the most groups. */
  int busiestNode() throws IOException {
    try (ClusterAdmin operator = new ClusterAdmin(cluster.file())) {
      ClusterStatus clusterStatus = operator.clusterStatus();
      return Collections.max(
          clusterStatus.answers().keySet(), Comparator.comparingLong(clusterStatus::ledBy));
    }
  }

  /** Where a node's faults are set, whether or not it runs. */
  public FaultFiles faults(int node) {
    return new FaultFiles(cluster.data(node));
  }

  void capDisk(int node, DiskCap cap) throws IOException {
    Objects.requireNonNull(disks, "the nodes have no capped disks").cap(node, cap);
  }

  /** For the report: what capped disks have written since they were made. */
  Map<String, Long> diskNotes() throws IOException {
    if (disks == null) {
      return Map.of();
    }
    CappedDisks.Written written = disks.written();
    return Map.of("disk_written_bytes", written.all(), "disk_capped_bytes", written.capped());
  }

  /** Leaves the data and logs in place at the end, for a look at what went wrong. */
  public void keepFolder(PrintWriter out) {
    keepFolder = true;
    out.println("Data and logs are kept in " + folder);
  }

  @Override
  public void close() {
    shutDown();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  /** Starts a further process that ends with the rest. */
  public JavaProcess startProcess(
      String name, List<String> options, Class<?> main, List<String> arguments) throws IOException {
    JavaProcess process =
        new JavaProcess(jvmOptions(options), main, arguments, folder.resolve(name + ".log"));
    others.add(process);
    return process;
  }

  /** A client of the nodes, for the caller to close. */
  public SemelClient newClient() throws IOException {
    return Target.of(cluster.urls(), certificates()).client().build();
  }

  @Nullable Path certificates() {
    return setup.tls ? folder.resolve(CERTS) : null;
  }

  private void startProcesses(Workload workload) throws Exception {
    Map<Service, ServiceProcesses.Addresses> addresses = new EnumMap<>(Service.class);
    for (Service service : Service.values()) {
      addresses.put(service, new ServiceProcesses.Addresses(freeAddress(), freeAddress()));
    }
    cluster.configure(clusterSettings(workload, addresses), 0);
    for (int id = 1; id <= setup.nodes; id++) {
      int port = id == 1 && setup.firstPort != 0 ? setup.firstPort : FreePorts.next();
      cluster.declare(id, port, setup.zones == 0 ? "" : "zone-" + id % setup.zones);
      if (setup.tables.stream().anyMatch(table -> table.startsWith("[webhooks."))) {
        cluster.declareWebhookPort();
      }
      if (disks != null && setup.diskCap != null) {
        disks.add(id, cluster.data(id), setup.diskGigabytes, setup.diskCap);
      }
      if (setup.pageCacheMegabytes != null) {
        pageCache.limit(cluster.data(id), setup.pageCacheMegabytes * 1_000_000L);
      }
    }
    List<String> options = new ArrayList<>(List.of("--seed=" + workload.seed));
    options.addAll(setup.serviceOptions);
    if (setup.instantServices) {
      options.add("--instant");
    }
    if (setup.tls) {
      options.addAll(secureServices());
    }
    for (Map.Entry<Service, ServiceProcesses.Addresses> service : addresses.entrySet()) {
      double calls =
          workload.rate * (service.getKey() == Service.NOTIFICATION ? NOTIFICATIONS_AN_ORDER : 1);
      List<String> own = new ArrayList<>(options);
      own.add("--threads=" + (int) Math.ceil(calls / CALLS_A_SERVICE_LOOP));
      services.start(service.getKey(), service.getValue(), own);
    }
    setup.starter.start(cluster);
    services.awaitAll();
  }

  /** The services share the first node's certificate, which is made out to the loopback address. */
  private List<String> secureServices() throws Exception {
    ClusterFile file = cluster.file();
    Credentials credentials = Objects.requireNonNull(file.credentials());
    Authority.complete(credentials, file.nodes());
    Tls tls = credentials.serverTls(1);
    return List.of(
        "--certificate=" + tls.certificate(),
        "--key=" + tls.key(),
        "--token-file=" + credentials.folder().resolve("client.token"));
  }

  private String clusterSettings(
      Workload workload, Map<Service, ServiceProcesses.Addresses> addresses) throws IOException {
    String retention = '"' + Long.toString(workload.retention.toSeconds()) + "s\"";
    List<String> lines = new ArrayList<>(setup.settings);
    if (setup.nodeMain == LabNode.class) {
      lines.add(
          setup.jars.from(setup.app.jar(), folder).stream()
              .map(Path::toString)
              .collect(joining("', '", "applications = ['", "']")));
    }
    lines.add("groups = " + workload.groups);
    lines.add("idempotency-retention = " + retention);
    lines.add("\n[settings.larkfield]\nretention = " + retention);
    if (setup.tls) {
      lines.add("\n[security]\ndirectory = \"" + CERTS + '"');
    }
    lines.addAll(setup.archive.table());
    lines.addAll(setup.tables);
    addresses.forEach(
        (service, address) -> lines.addAll(destination(service.destination(), service, address)));
    for (String name : setup.moreDestinations) {
      Service service = Service.NOTIFICATION;
      lines.addAll(destination(name, service, Objects.requireNonNull(addresses.get(service))));
    }
    return String.join("\n", lines) + "\n";
  }

  private List<String> destination(
      String name, Service service, ServiceProcesses.Addresses address) {
    List<String> lines = new ArrayList<>();
    lines.add("\n[destinations." + name + "]");
    lines.add("url = \"" + (setup.tls ? "https://" : "http://") + address.calls() + '"');
    lines.addAll(destinationSettings(service));
    if (setup.tls) {
      lines.add("tls.authority = \"" + CERTS + "/ca.pem\"");
      lines.add("headers.authorization = \"Bearer ${file:" + CERTS + "/client.token}\"");
    }
    return lines;
  }

  /** A line that the setup gives takes the place of the usual one with its name. */
  private Collection<String> destinationSettings(Service service) {
    List<String> usual =
        services.isThirdParty(service)
            ? service.thirdPartySettings()
            : List.of("kind = \"fenced\"");
    Map<String, String> byName = new LinkedHashMap<>();
    Stream.concat(usual.stream(), setup.destinationSettings.stream())
        .forEach(line -> byName.put(line.split("=", 2)[0].strip(), line));
    return byName.values();
  }

  static String freeAddress() throws IOException {
    return "127.0.0.1:" + FreePorts.next();
  }

  private List<String> jvmOptions(List<String> forSpeed) {
    return setup.light ? JavaProcess.LIGHT_OPTIONS : forSpeed;
  }

  private static Path fresh(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(folder))) {
      if (entries.findAny().isPresent()) {
        throw new IllegalArgumentException("--data must be a new or empty folder: " + folder);
      }
    }
    return folder.toAbsolutePath();
  }

  private synchronized void shutDown() {
    others.forEach(JavaProcess::kill);
    services.close();
    pageCache.close();
    try {
      try (disks;
          cluster) {
        if (disks != null) {
          disks.lift();
        }
      }
      if (!keepFolder && Files.exists(folder)) {
        Folders.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
