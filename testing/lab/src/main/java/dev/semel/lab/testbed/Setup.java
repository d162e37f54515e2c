package dev.semel.lab.testbed;

import dev.semel.lab.load.Workload;
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a {@link Testbed} consists of. */
public final class Setup {
  /** Starts whatever serves the nodes' addresses in the cluster file, and waits until it does. */
  public interface Starter {
    void start(LocalCluster cluster) throws Exception;
  }

  /** Gives the nodes' jars. It may write some into the testbed's folder. */
  public interface Jars {
    List<Path> from(Path larkfield, Path folder) throws IOException;
  }

  public static final String THIRD_PARTY =
      "Payment and courier are third parties: they take idempotency keys, and cannot be fenced.";

  @Option(names = "--nodes", paramLabel = "N", description = "Node processes (${DEFAULT-VALUE}).")
  public int nodes = 5;

  @Option(
      names = "--app",
      paramLabel = "WHICH",
      description =
          "Which jar of Larkfield: plain, as a user would write it, joined or tuned (plain).")
  public App app = App.PLAIN;

  @Option(
      names = "--sync-delay",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description = "Makes every sync of a node's log take at least this long (0ms).")
  public Duration syncDelay = Duration.ZERO;

  @Option(
      names = "--disk-cap",
      paramLabel = "MB:OPERATIONS",
      converter = DiskCap.Converter.class,
      description =
          "Gives each node a disk of its own that does so much a second, such as 125:3000. It needs"
              + " root, loop devices and cgroup v1.")
  public @Nullable DiskCap diskCap;

  @Option(
      names = "--disk-size",
      paramLabel = "GB",
      description = "The size of each capped disk (${DEFAULT-VALUE}).")
  public int diskGigabytes = 16;

  @Option(
      names = "--page-cache",
      paramLabel = "MB",
      description = "Only so much of each node's newest data stays in the page cache.")
  public @Nullable Integer pageCacheMegabytes;

  @Option(names = "--tls", description = "TLS and tokens on every connection that is measured.")
  public boolean tls;

  @Option(names = "--third-party", description = THIRD_PARTY)
  public boolean thirdParty;

  @Mixin public ArchiveOptions archive = new ArchiveOptions();

  @Option(names = "--instant-services", description = "Services have no delays and no faults.")
  public boolean instantServices;

  @Option(
      names = "--set",
      paramLabel = "TOML",
      description = "A top-level line for the cluster file, such as 'loops = 4'. Repeatable.")
  public List<String> settings = new ArrayList<>();

  @Option(
      names = "--set-destination",
      paramLabel = "TOML",
      description = "A line for every destination, such as 'timeout = \"9s\"'. Repeatable.")
  public List<String> destinationSettings = new ArrayList<>();

  @Option(
      names = "--service-option",
      paramLabel = "OPTION",
      description = "For every service; see `larkfield service --help`. Repeatable.")
  public List<String> serviceOptions = new ArrayList<>();

  @Option(
      names = "--light",
      description = "Small JVMs that start quickly, and are slow under load.")
  public boolean light;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A new folder for data and logs, which is kept. By default a temporary one.")
  public @Nullable Path folder;

  /** The nodes' main class. It takes the arguments of {@code semel node}. */
  public Class<?> nodeMain = LabNode.class;

  /** Semel's nodes, unless another system is measured in their place. */
  public Starter starter = LocalCluster::startAll;

  /** A built checkout of the release from which a scenario may upgrade. */
  public @Nullable Path previousRelease;

  /** Whether the notification service is a third party that takes no key. */
  public boolean notifiesAtMostOnce;

  public Jars jars = (larkfield, _) -> List.of(larkfield);

  /** Further tables for the cluster file. */
  public final List<String> tables = new ArrayList<>();

  /** The names of further fenced destinations, all at the notification service. */
  public final List<String> moreDestinations = new ArrayList<>();

  /** The zones that the nodes are dealt into, in turn; 0 for none. */
  public int zones;

  /** The first node's HTTP port; 0 for any. */
  public int firstPort;

  /** Small JVMs with one event loop each, which fit a laptop. */
  public static Setup small() {
    Setup setup = new Setup();
    setup.light = true;
    setup.settings.add("loops = 1");
    return setup;
  }
}
