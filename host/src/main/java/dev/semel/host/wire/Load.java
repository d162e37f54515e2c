package dev.semel.host.wire;

import dev.semel.vsr.ByteReader;
import dev.semel.vsr.ByteWriter;

/**
 * What a node carries and what it could, in commands a second.
 *
 * @param current the weight of the groups that it leads
 * @param accustomed it rises in steps, so that the code is compiled before more load comes
 * @param ceiling a little less than it had when it was lately short of processor time
 */
public record Load(long current, long accustomed, long ceiling) {
  public static final long UNLIMITED = Integer.MAX_VALUE;
  public static final Load NONE = new Load(0, 0, UNLIMITED);

  void writeTo(ByteWriter out) {
    out.varint(current).varint(accustomed).varint(ceiling);
  }

  static Load readFrom(ByteReader in) {
    return new Load(in.varint(), in.varint(), in.varint());
  }
}
