package dev.semel.peers.postgres;

import dev.semel.peers.app.Front;
import dev.semel.peers.app.Partition;
import dev.semel.peers.app.Results;
import dev.semel.server.config.ClusterFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The one application process in front of PostgreSQL. It listens at all the nodes' addresses. */
public final class AppServer {
  private static final int CACHED_ROWS = 500_000;
  private static final int BARRIER_THREADS = 6;

  /**
   * Forces index look-ups. The statements are planned while the tables are empty, when a scan would
   * look cheaper.
   */
  private static final String PLANNING =
      """
      SET plan_cache_mode = force_generic_plan; SET jit = off; SET enable_seqscan = off;
      SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
      """;

  private interface Job {
    void run() throws Exception;
  }

  private final QuorumBarrier barrier = new QuorumBarrier();

  @Mixin private PostgresOptions options;

  @Option(names = "--config", required = true)
  private Path config;

  @Option(names = "--url", required = true)
  private String url;

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Front.haltOn(failure));
    CommandLine.populateCommand(new AppServer(), arguments).start();
  }

  private void start() throws Exception {
    ClusterFile file = ClusterFile.read(config);
    Front front = new Front(file, 1, Collections.nCopies(options.partitions, 1));
    for (int i = 0; i < BARRIER_THREADS && isPipelined(); i++) {
      startThread("barrier", () -> barrier.commitForEver(connect("on")));
    }
    front.serve(
        options.loops,
        (group, _, onDurable) -> startPartition(front, group, onDurable),
        file.nodes());
  }

  private Partition.Backend startPartition(Front front, int group, Consumer<Results> onDurable)
      throws SQLException {
    PostgresRowCache cache = new PostgresRowCache(CACHED_ROWS / options.partitions);
    PartitionTables tables = new PartitionTables(connect(isPipelined() ? "off" : "on"), group);
    PartitionWriter writer = new PartitionWriter(tables, cache, front.machine(group, cache));
    Consumer<Results> onCommitted = isPipelined() ? new AfterBarrier(onDurable) : onDurable;
    long paceNanos = TimeUnit.MICROSECONDS.toNanos(options.pipelineMicros);
    startThread("partition", () -> writer.writeForEver(paceNanos, onCommitted));
    return writer;
  }

  /** Passes a partition's results on in order, each once the quorum holds it. */
  private final class AfterBarrier implements Consumer<Results> {
    private final Consumer<Results> onDurable;
    private CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);

    AfterBarrier(Consumer<Results> onDurable) {
      this.onDurable = onDurable;
    }

    @Override
    public void accept(Results results) {
      previous = previous.runAfterBoth(barrier.passed(), () -> onDurable.accept(results));
    }
  }

  private boolean isPipelined() {
    return options.pipelineMicros > 0;
  }

  private Connection connect(String synchronousCommit) throws SQLException {
    Connection connection = DriverManager.getConnection(url);
    try (Statement settings = connection.createStatement()) {
      settings.execute(PLANNING + "SET synchronous_commit = " + synchronousCommit);
    }
    return connection;
  }

  private static void startThread(String name, Job job) {
    Runnable task =
        () -> {
          try {
            job.run();
          } catch (Exception e) {
            Front.haltOn(e);
          }
        };
    Thread.ofPlatform().name(name).start(task);
  }
}
