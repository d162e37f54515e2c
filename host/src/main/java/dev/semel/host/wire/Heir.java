package dev.semel.host.wire;

import dev.semel.vsr.ByteReader;
import dev.semel.vsr.ByteWriter;

/**
 * Notice that a group will soon be handed to a node.
 *
 * @param weight what the group will add to that node's load
 */
public record Heir(int group, int node, long weight) {
  void writeTo(ByteWriter out) {
    out.varint(group).varint(node).varint(weight);
  }

  static Heir readFrom(ByteReader in) {
    return new Heir(in.varint32(), in.varint32(), in.varint());
  }
}
