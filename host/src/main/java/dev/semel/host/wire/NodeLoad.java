package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * A node's load and what it can carry. Rates are in requests a second.
 *
 * @param groups how many groups it leads
 * @param offered what those groups are offered, refused requests included
 * @param capacity the rate at which its loops would be as busy as they should ever be
 * @param warmFor the rate that the JIT has had time to compile its code for
 */
public record NodeLoad(int groups, long offered, long capacity, long warmFor) {
  public static final NodeLoad NONE = new NodeLoad(0, 0, 0, 0);

  /** This load with so many more groups and requests, or fewer if they are negative. */
  public NodeLoad plus(int moreGroups, long moreOffered) {
    return new NodeLoad(groups + moreGroups, offered + moreOffered, capacity, warmFor);
  }

  public NodeLoad withCapacityAtMost(long most) {
    return new NodeLoad(groups, offered, Math.min(capacity, most), warmFor);
  }

  void writeTo(ByteWriter out) {
    out.varint(groups).varint(offered).varint(capacity).varint(warmFor);
  }

  static NodeLoad readFrom(ByteReader in) {
    return new NodeLoad(in.varint32(), in.varint(), in.varint(), in.varint());
  }
}
