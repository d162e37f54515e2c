package dev.semel.peers.aeron;

import java.util.List;
import picocli.CommandLine.Option;

/** What can be tuned. The defaults held the highest rate of those tried on 32 cores. */
public final class AeronOptions {
  /** What goes through the log. */
  public enum Log {
    COMMANDS,
    DECISIONS
  }

  @Option(
      names = "--aeron-log",
      paramLabel = "WHAT",
      description =
          "COMMANDS, which every member runs, or DECISIONS, which the leader has made"
              + " (${DEFAULT-VALUE}).")
  public Log log = Log.DECISIONS;

  @Option(
      names = "--aeron-shards",
      paramLabel = "N",
      description = "Clusters of five members, led by the nodes in turn (${DEFAULT-VALUE}).")
  public int shards = 1;

  @Option(
      names = "--aeron-loops",
      paramLabel = "N",
      description = "Event loops a node, and partitions a shard (${DEFAULT-VALUE}).")
  public int loops = 12;

  @Option(
      names = "--aeron-linger",
      paramLabel = "MICROS",
      description = "How long work gathers into one message (${DEFAULT-VALUE}).")
  public int lingerMicros = 3000;

  @Option(
      names = "--aeron-park",
      paramLabel = "MICROS",
      description = "How long an idle thread of Aeron's sleeps; 0 spins (${DEFAULT-VALUE}).")
  public int parkMicros = 200;

  @Option(
      names = "--aeron-driver",
      paramLabel = "MODE",
      description = "The media driver's threading mode (${DEFAULT-VALUE}).")
  public String driverThreading = "SHARED";

  @Option(
      names = "--aeron-compress",
      arity = "1",
      paramLabel = "BOOLEAN",
      description = "Compress each message of the log (${DEFAULT-VALUE}).")
  public boolean compress = true;

  /** The same options, for a member's process. */
  public List<String> arguments() {
    return List.of(
        "--aeron-log=" + log,
        "--aeron-shards=" + shards,
        "--aeron-loops=" + loops,
        "--aeron-linger=" + lingerMicros,
        "--aeron-park=" + parkMicros,
        "--aeron-compress=" + compress,
        "--aeron-driver=" + driverThreading);
  }
}
