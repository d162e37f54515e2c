package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.QuotaGrant;
import java.util.List;

/**
 * How a node says that it is doing.
 *
 * @param syncIsLate whether one is late at this moment, which may mean nothing
 * @param fit whether it can lead a group now
 * @param rested whether it has been well for long enough to take primaries that need not move
 * @param shortOfRoom whether it would have new commands refused, for want of memory or disk
 * @param heirs the hand-overs that it is about to make
 * @param unreachable the destinations to which it has no connection
 * @param rates one for each destination that has a rate limit
 */
public record NodeHealth(
    Syncs syncs,
    boolean syncIsLate,
    boolean fit,
    boolean rested,
    boolean shortOfRoom,
    NodeLoad load,
    List<TransferTarget> heirs,
    List<String> unreachable,
    List<QuotaGrant> rates) {
  /** How the log's syncs have been going. The order is part of the wire format. */
  public enum Syncs {
    QUICK,
    /** Slow at times, or not for long. Neither a reason to hand over nor a place to go. */
    DOUBTFUL,
    SLOW
  }

  public static final NodeHealth UNKNOWN =
      new NodeHealth(
          Syncs.QUICK, false, false, false, false, NodeLoad.NONE, List.of(), List.of(), List.of());

  private static final Syncs[] SYNCS = Syncs.values();

  void writeTo(ByteWriter out) {
    out.int8(syncs.ordinal()).bool(syncIsLate).bool(fit).bool(rested).bool(shortOfRoom);
    load.writeTo(out);
    out.list(heirs, TransferTarget::writeTo);
    out.list(unreachable, (name, item) -> item.text(name));
    out.list(rates, QuotaGrant::writeTo);
  }

  static NodeHealth readFrom(ByteReader in) {
    return new NodeHealth(
        in.oneOf(SYNCS),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        NodeLoad.readFrom(in),
        in.list(TransferTarget::readFrom),
        in.list(ByteReader::text),
        in.list(QuotaGrant::readFrom));
  }
}
