package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * Notice that a group will soon be handed to a node.
 *
 * @param weight what the group will add to that node's load
 */
public record TransferTarget(int group, int node, long weight) {
  void writeTo(ByteWriter out) {
    out.varint(group).varint(node).varint(weight);
  }

  static TransferTarget readFrom(ByteReader in) {
    return new TransferTarget(in.varint32(), in.varint32(), in.varint());
  }
}
