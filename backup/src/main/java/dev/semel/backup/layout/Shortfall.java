package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * Evidence that a cluster may have acted on entries that its archive lacked. The archive is
 * incomplete until it has them.
 *
 * @param why a clause about the archive, for an operator
 * @param ops the last such entry of each group, or empty if there is no bound
 */
public record Shortfall(String why, List<Long> ops) {
  private static final String LOSS = "it lost objects, and had not caught up again";

  /** The archive had these ops, or needs them, and has lost objects. */
  public static Shortfall ofLoss(List<Long> ops) {
    return new Shortfall(LOSS, ops);
  }

  public boolean isLoss() {
    return why.equals(LOSS);
  }

  /** Whether it still stands against an archive that restores a group through this op. */
  public boolean standsAt(int group, long op) {
    return ops.isEmpty() || op < ops.get(group);
  }

  byte[] encode() {
    return new ByteWriter().text(why).list(ops, (op, item) -> item.int64(op)).toArray();
  }

  static Shortfall readFrom(ByteReader in) {
    return new Shortfall(in.text(), in.list(ByteReader::int64));
  }
}
