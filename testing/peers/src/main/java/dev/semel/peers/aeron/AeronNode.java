package dev.semel.peers.aeron;

import dev.semel.peers.app.Front;
import dev.semel.server.config.ClusterFile;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One of the five processes: a media driver, a member of every shard, and the HTTP front. */
public final class AeronNode {
  private static final int WINDOW_BYTES = 4 << 20;

  @Mixin private AeronOptions options;

  @Option(names = "--config", required = true)
  private Path config;

  @Option(names = "--id", required = true)
  private int id;

  @Option(names = "--data", required = true)
  private Path data;

  @Option(names = "--driver", required = true, description = "A folder in shared memory.")
  private String driver;

  @Option(names = "--members", required = true, description = "Once for each shard.")
  private List<String> members;

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Front.haltOn(failure));
    CommandLine.populateCommand(new AeronNode(), arguments).start();
  }

  private void start() throws Exception {
    ClusterFile file = ClusterFile.read(config);
    int nodes = file.nodes().size();
    List<Integer> leaders =
        IntStream.range(0, options.shards * options.loops)
            .mapToObj(group -> 1 + shardOf(group) % nodes)
            .toList();
    Front front = new Front(file, id, leaders);
    List<Replication> groups =
        IntStream.range(0, leaders.size()).mapToObj(group -> replication(front, group)).toList();
    launchDriver();
    List<Shard> shards = new ArrayList<>();
    List<OrderService> services = new ArrayList<>();
    for (int n = 0; n < options.shards; n++) {
      Path folder = data.resolve("shard-" + n);
      shards.add(new Shard(n, id - 1, n % nodes, members.get(n), driver, folder, this::idle));
      services.add(new OrderService(groups));
      shards.getLast().launch(services.getLast());
    }
    front.serve(
        options.loops,
        (group, loop, onDurable) -> {
          services.get(shardOf(group)).lead(group, onDurable);
          Shard shard = shards.get(shardOf(group));
          return new Ingress(shard.connect(), group, groups.get(group), loop, options);
        },
        List.of(file.node(id)));
  }

  private Replication replication(Front front, int group) {
    return switch (options.log) {
      case COMMANDS -> new CommandLog(front.machine(group, new SlabStore()));
      case DECISIONS -> new ReplicatedDecisions(front, group);
    };
  }

  private int shardOf(int group) {
    return group / options.loops;
  }

  private void launchDriver() {
    MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(driver)
            .threadingMode(ThreadingMode.valueOf(options.driverThreading))
            .sharedIdleStrategy(idle())
            .sharedNetworkIdleStrategy(idle())
            .conductorIdleStrategy(idle())
            .senderIdleStrategy(idle())
            .receiverIdleStrategy(idle())
            .termBufferSparseFile(false)
            .initialWindowLength(WINDOW_BYTES)
            .socketRcvbufLength(WINDOW_BYTES)
            .socketSndbufLength(WINDOW_BYTES));
  }

  private IdleStrategy idle() {
    return options.parkMicros == 0
        ? BusySpinIdleStrategy.INSTANCE
        : new SleepingIdleStrategy(TimeUnit.MICROSECONDS.toNanos(options.parkMicros));
  }
}
