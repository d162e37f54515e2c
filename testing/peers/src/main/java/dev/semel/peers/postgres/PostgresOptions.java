package dev.semel.peers.postgres;

import java.util.List;
import picocli.CommandLine.Option;

/** What can be tuned. The defaults held the highest rate of those tried on 32 cores. */
public final class PostgresOptions {
  @Option(
      names = "--postgres-partitions",
      paramLabel = "N",
      description = "Partitions of the customers, each with one writer (${DEFAULT-VALUE}).")
  public int partitions = 12;

  @Option(
      names = "--postgres-loops",
      paramLabel = "N",
      description = "Event loops of the application server (${DEFAULT-VALUE}).")
  public int loops = 4;

  @Option(
      names = "--postgres-pipeline",
      paramLabel = "MICROS",
      description =
          "Start a partition's next transaction this long after its last, while that is still being"
              + " replicated; 0 waits for each commit (${DEFAULT-VALUE}).")
  public int pipelineMicros = 4000;

  @Option(
      names = "--postgres-spare-log",
      paramLabel = "GB",
      description =
          "Log files to write beforehand on each copy, as a server that has run for a while"
              + " recycles them (${DEFAULT-VALUE}).")
  public int spareLogGigabytes = 4;

  /** The same options, for the application server's process. */
  public List<String> arguments() {
    return List.of(
        "--postgres-partitions=" + partitions,
        "--postgres-loops=" + loops,
        "--postgres-pipeline=" + pipelineMicros);
  }
}
