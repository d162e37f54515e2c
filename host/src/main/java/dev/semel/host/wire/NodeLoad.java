package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * A node's load and its limits, in commands a second.
 *
 * @param current the weight of the groups that it leads
 * @param warmLoad the load that it has warmed up for. This rises in steps, so that the JIT compiles
 *     the code before more load comes.
 * @param ceiling a little less than its load when it was lately short of processor time, or else
 *     {@link #UNLIMITED}
 */
public record NodeLoad(long current, long warmLoad, long ceiling) {
  public static final long UNLIMITED = Integer.MAX_VALUE;
  public static final NodeLoad NONE = new NodeLoad(0, 0, UNLIMITED);

  void writeTo(ByteWriter out) {
    out.varint(current).varint(warmLoad).varint(ceiling);
  }

  static NodeLoad readFrom(ByteReader in) {
    return new NodeLoad(in.varint(), in.varint(), in.varint());
  }
}
