package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * What a node carries and what it could, in commands a second.
 *
 * @param current the weight of the groups that it leads
 * @param accustomed it rises in steps, so that the code is compiled before more load comes
 * @param ceiling a little less than it had when it was lately short of processor time
 */
public record NodeLoad(long current, long accustomed, long ceiling) {
  public static final long UNLIMITED = Integer.MAX_VALUE;
  public static final NodeLoad NONE = new NodeLoad(0, 0, UNLIMITED);

  void writeTo(ByteWriter out) {
    out.varint(current).varint(accustomed).varint(ceiling);
  }

  static NodeLoad readFrom(ByteReader in) {
    return new NodeLoad(in.varint(), in.varint(), in.varint());
  }
}
