package dev.semel.server.peer;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The first frame of a connection, from the node that dialled. The answer is an empty frame, or the
 * reason for a refusal as text.
 *
 * @param channelId which of the sender's channels the connection carries
 */
record Hello(String cluster, int from, int to, int channelId) {
  /** Covers this handshake, the framing, and the host's messages within the frames. */
  static final int PROTOCOL = 2;

  /** No frame of the handshake is longer, so an unknown caller cannot make a node buffer more. */
  static final int MAX_BYTES = 1024;

  private static final int MAGIC = 0x53454D4C;

  byte[] encode() {
    return new ByteWriter()
        .int32(MAGIC)
        .varint(PROTOCOL)
        .text(cluster)
        .varint(from)
        .varint(to)
        .int32(channelId)
        .toArray();
  }

  static Hello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (in.int32() != MAGIC) {
      throw new ByteReader.Malformed("the caller is not a Semel node");
    }
    int protocol = in.varint32();
    if (protocol != PROTOCOL) {
      throw new ByteReader.Malformed(
          "the caller speaks protocol " + protocol + ", and this node speaks " + PROTOCOL);
    }
    return new Hello(in.text(), in.varint32(), in.varint32(), in.int32());
  }
}
