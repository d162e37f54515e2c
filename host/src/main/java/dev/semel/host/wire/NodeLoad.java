package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.policy.Policy.Balancing;

/**
 * A node's load.
 *
 * @param groups how many groups it leads
 * @param offered the requests a second that those groups are offered, without their retries
 * @param busyPercent the share of their time that its loops have lately worked, or 100 if its work
 *     is late all the same
 */
public record NodeLoad(int groups, long offered, int busyPercent) {
  public static final NodeLoad NONE = new NodeLoad(0, 0, 0);

  /** This load with so many more groups and requests, or fewer if they are negative. */
  public NodeLoad plus(int moreGroups, long moreOffered, int morePercent) {
    return new NodeLoad(groups + moreGroups, offered + moreOffered, busyPercent + morePercent);
  }

  /** In requests a second. */
  public double weight() {
    return offered + Balancing.IDLE_WEIGHT * groups;
  }

  public boolean fillsTheLoops() {
    return busyPercent > Balancing.FULL_PERCENT;
  }

  void writeTo(ByteWriter out) {
    out.varint(groups).varint(offered).varint(busyPercent);
  }

  static NodeLoad readFrom(ByteReader in) {
    return new NodeLoad(in.varint32(), in.varint(), in.varint32());
  }
}
