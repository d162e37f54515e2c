package dev.semel.server.rehearsal;

import dev.semel.host.port.Jit;
import dev.semel.http.Transport;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.storage.Folders;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays made-up orders and faults once, in the background. That loads and links their code, and
 * shows the compilers a fault's branches, which they would otherwise leave out. It stops well
 * before the code is optimised, since code that is optimised for made-up traffic would be thrown
 * away. Whatever goes wrong in it costs only time.
 */
public final class Rehearsal implements Jit {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** A node with less heap, or less free disk, than this has none to spare. */
  private static final long LEAST_BYTES = 1536L << 20;

  private static final int LEAST_FILES = 4096;

  /** Long enough for the other nodes to take over. */
  private static final Duration PAUSE = Duration.ofMillis(800);

  /** The longest wait for each step of the start, and then for all orders. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);

  private final ClusterFile real;
  private final Path data;
  private volatile boolean ended;

  private Rehearsal(ClusterFile real, Path data) {
    this.real = real;
    this.data = data;
  }

  /**
   * The options of {@code semel node} ask for a warm-up. Small JVMs, such as tests', go without.
   */
  public static Jit forNode(ClusterFile file, Path data) {
    return Boolean.getBoolean("semel.warm-up") && ManagementFactory.getCompilationMXBean() != null
        ? new Rehearsal(file, data)
        : Jit.NONE;
  }

  @Override
  public long compilingNanos() {
    return 1_000_000 * ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  @Override
  public boolean hasRehearsed() {
    return ended;
  }

  /** The node must hold its data folder. Waiting for load would put both on the coldest code. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public void begin() {
    // Every thread that it starts joins this group, and so yields to the real loops.
    ThreadGroup group = new ThreadGroup("rehearsal");
    group.setMaxPriority(Thread.MIN_PRIORITY);
    Thread.ofPlatform().daemon().group(group).name("rehearsal").start(this::run);
  }

  private void run() {
    long startNanos = System.nanoTime();
    try {
      if (Math.min(Runtime.getRuntime().maxMemory(), data.toFile().getUsableSpace()) >= LEAST_BYTES
          && Transport.maxOpenFiles() >= LEAST_FILES) {
        long orders = play(real, DataFolder.rehearsalOf(data), PATIENCE);
        LOG.info(
            "rehearsed {} made-up orders and some faults in {} ms",
            orders,
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      }
    } catch (Exception e) {
      LOG.info("the rehearsal ended early, so the first fail-over may be slow: {}", e.toString());
    } finally {
      ended = true;
    }
  }

  /** Returns how many orders were answered. It leaves no file, socket or thread behind. */
  static long play(ClusterFile real, Path folder, Duration patience) throws Exception {
    Files.createDirectories(folder);
    try (var _ = MutedThreads.begin();
        ReservedPorts ports = new ReservedPorts(real.nodes());
        MockCluster cluster = new MockCluster(real, folder, ports)) {
      cluster.start(patience);
      try (MockClients clients = new MockClients(cluster.file(), patience)) {
        clients.order(300);
        for (int node = 1; node <= 2; node++) {
          cluster.pause(node, PAUSE);
          clients.order(400);
        }
        Thread stop = Thread.ofPlatform().daemon().start(() -> cluster.handOver(3));
        clients.order(150);
        stop.join();
        cluster.kill(3);
        clients.order(150);
        cluster.start(3);
        clients.order(200);
        return clients.awaitAnswers();
      }
    } finally {
      Folders.delete(folder);
    }
  }
}
