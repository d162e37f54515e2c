package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * Notice that a group will soon be handed to a node.
 *
 * @param offered the group's requests a second
 */
public record TransferTarget(int group, int node, long offered) {
  void writeTo(ByteWriter out) {
    out.varint(group).varint(node).varint(offered);
  }

  static TransferTarget readFrom(ByteReader in) {
    return new TransferTarget(in.varint32(), in.varint32(), in.varint());
  }
}
