package dev.semel.server.peer;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.server.map.Address;
import java.util.OptionalLong;

/**
 * The first frame of a connection, from the node that dialled. The answer is a {@link #welcome}, or
 * the reason for a refusal as text.
 *
 * @param channelId which of the sender's channels the connection carries
 * @param address where the sender listens for nodes
 * @param process drawn by the sender when it started
 */
record Hello(String cluster, int from, int to, int channelId, Address address, long process) {
  static final long UNKNOWN_PROCESS = 0;

  /**
   * Covers this handshake, the framing, and the host's messages within the frames. A caller offers
   * a range, its oldest version first and its newest last, so that releases can share a cluster.
   */
  static final int PROTOCOL = 4;

  /** No frame of the handshake is longer, so an unknown caller cannot make a node buffer more. */
  static final int MAX_BYTES = 1024;

  /** The first TLS handshake of a busy JVM can take seconds. */
  static final int HANDSHAKE_SECONDS = 10;

  private static final int MAGIC = 0x53454D4C;

  byte[] encode() {
    return new ByteWriter()
        .int32(MAGIC)
        .varint(PROTOCOL)
        .text(cluster)
        .varint(from)
        .varint(to)
        .int32(channelId)
        .varint(PROTOCOL)
        .text(address.toString())
        .int64(process)
        .toArray();
  }

  /** The answer that admits a caller. */
  static byte[] welcome(long calleeProcess) {
    return new ByteWriter().int8(0).int64(calleeProcess).toArray();
  }

  /** The callee's process if the answer is a welcome, and nothing if it is a refusal. */
  static OptionalLong welcomedBy(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    return in.int8() == 0 ? OptionalLong.of(in.int64()) : OptionalLong.empty();
  }

  static Hello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (in.int32() != MAGIC) {
      throw new ByteReader.Malformed("the caller is not a Semel node");
    }
    int oldest = in.varint32();
    if (oldest > PROTOCOL) {
      throw unspoken(oldest);
    }
    String cluster = in.text();
    int from = in.varint32();
    int to = in.varint32();
    int channelId = in.int32();
    int newest = in.hasMore() ? in.varint32() : oldest;
    if (newest < PROTOCOL) {
      throw unspoken(newest);
    }
    try {
      return new Hello(cluster, from, to, channelId, Address.parse(in.text()), in.int64());
    } catch (IllegalArgumentException e) {
      throw new ByteReader.Malformed("the caller's address is not a host and a port");
    }
  }

  private static ByteReader.Malformed unspoken(int nearest) {
    return new ByteReader.Malformed(
        ("the caller speaks protocol %d and the node that it called speaks %d, so their releases cannot"
                + " share a cluster; stop every node of the older release, and start it with the newer")
            .formatted(nearest, PROTOCOL));
  }
}
