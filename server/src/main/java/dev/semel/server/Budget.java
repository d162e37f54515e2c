package dev.semel.server;

import dev.semel.host.port.HostSettings;
import dev.semel.http.Transport;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.port.Limits;
import dev.semel.storage.blocks.BlockStore;

/**
 * Divides a node's heap and file descriptors among its parts. Each part states its size for a heap
 * of 4 GB, and this is the one place that fits them all to another.
 *
 * @param heapBytes the most heap that the JVM will use
 * @param files the most file descriptors that the process may have open
 */
record Budget(long heapBytes, long files) {
  /** The heap for which each part states its size. */
  private static final long DEFAULT_HEAP_BYTES = 4L << 30;

  /**
   * Key maps get this share of a heap beyond that: all that is left once the other parts have grown
   * in proportion. They alone must grow with the data.
   */
  private static final double KEY_MAP_SHARE = 1.0 / 3;

  /**
   * What a node needs whatever its limits: classes, buffers, and room for the collector to work.
   */
  private static final long FIXED_BYTES = 256 << 20;

  /** The least fraction of the default sizes, so that a tiny heap still has limits above zero. */
  private static final double LEAST_SCALE = 1.0 / 32;

  /** For clients' requests and the answers to them, with a heap of 4 GB. */
  private static final long REQUEST_BYTES = 256 << 20;

  /** With less, a loop could not take the largest request or send the largest answer. */
  private static final long LEAST_REQUEST_BYTES_A_LOOP = 4 << 20;

  /** With a heap of 4 GB. A connection's own buffers take up to about 128 KiB. */
  private static final int CONNECTIONS = 10_000;

  /** A group's rows lie in up to two levels of the store, and twice over during a compaction. */
  private static final int TABLES_A_GROUP = 4;

  static Budget ofThisProcess() {
    return new Budget(Runtime.getRuntime().maxMemory(), Transport.maxOpenFiles());
  }

  Limits fit(Limits usual) {
    return usual.withMemory(
        shrunk(usual.uncommittedBytes()), scaled(usual.memoryBytes()), scaled(usual.cacheBytes()));
  }

  HostSettings fit(HostSettings usual) {
    return usual.withMemory(shrunk(usual.checkpointBytes()), scaled(usual.spareBytes()));
  }

  BlockStore.Settings fit(BlockStore.Settings usual) {
    return usual.withKeyMapBytes(
        scaledTo(Math.min(heapBytes, DEFAULT_HEAP_BYTES), usual.keyMapBytes()) + extraMapBytes());
  }

  long keyMapBytes() {
    return fit(BlockStore.Settings.DEFAULT).keyMapBytes();
  }

  private long extraMapBytes() {
    return Math.round(KEY_MAP_SHARE * Math.max(0, heapBytes - DEFAULT_HEAP_BYTES));
  }

  ServerOptions fit(ServerOptions usual, int loops) {
    return usual.memoryBytes(requestBytes(loops)).maxConnections(connections());
  }

  /** The webhooks' port gets an eighth as much as the clients', beside theirs. */
  ServerOptions fitWebhooks(ServerOptions usual) {
    return usual
        .memoryBytes(Math.max(scaled(REQUEST_BYTES) / 8, LEAST_REQUEST_BYTES_A_LOOP))
        .maxConnections(Math.max(1, connections() / 8));
  }

  long requestBytes(int loops) {
    return Math.max(scaled(REQUEST_BYTES), loops * LEAST_REQUEST_BYTES_A_LOOP);
  }

  /**
   * Clients get three eighths of the file descriptors, which comes to half with the server's spare
   * connections. The store, the log, other nodes and outside calls have the rest.
   */
  int connections() {
    return (int) Math.min(shrunk(CONNECTIONS), files / 8 * 3);
  }

  /** Whether the store can keep tables open for each group, within an eighth of the descriptors. */
  boolean allowsTablePerGroup(int groups) {
    return (long) groups * TABLES_A_GROUP <= files / 8;
  }

  /** For what is better the larger it is, such as a cache. */
  private long scaled(long usual) {
    return scaledTo(heapBytes, usual);
  }

  private static long scaledTo(long bytes, long usual) {
    double scale = (double) (bytes - FIXED_BYTES) / (DEFAULT_HEAP_BYTES - FIXED_BYTES);
    return Math.round(usual * Math.max(LEAST_SCALE, scale));
  }

  /** For a queue, which a larger heap would only make slower to drain. */
  private long shrunk(long usual) {
    return Math.min(usual, scaled(usual));
  }
}
