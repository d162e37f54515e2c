package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.QuotaGrant;
import java.util.List;

/**
 * A node's own report of its health, as sent in its heartbeats.
 *
 * @param syncIsLate whether a sync of the log is late at this moment, which alone does not make the
 *     disk slow
 * @param canLead whether it can lead a group now
 * @param stable whether it has been healthy for long enough to take groups that are moved only to
 *     spread load
 * @param shortOfRoom whether it would have new commands refused, for want of memory or disk
 * @param transferTargets the hand-overs that it is about to make
 * @param unreachable the destinations to which it has no connection
 * @param rates one for each destination that has a rate limit
 */
public record NodeHealth(
    Syncs syncs,
    boolean syncIsLate,
    boolean canLead,
    boolean stable,
    boolean shortOfRoom,
    NodeLoad load,
    List<TransferTarget> transferTargets,
    List<String> unreachable,
    List<QuotaGrant> rates) {
  /** How the log's syncs have been going. The order is part of the wire format. */
  public enum Syncs {
    QUICK,
    /**
     * Syncs are slow at times, or have not been slow for long. The node keeps its groups, but is
     * given no more.
     */
    DOUBTFUL,
    SLOW
  }

  public static final NodeHealth UNKNOWN =
      new NodeHealth(
          Syncs.QUICK, false, false, false, false, NodeLoad.NONE, List.of(), List.of(), List.of());

  private static final Syncs[] SYNCS = Syncs.values();

  void writeTo(ByteWriter out) {
    out.int8(syncs.ordinal()).bool(syncIsLate).bool(canLead).bool(stable).bool(shortOfRoom);
    load.writeTo(out);
    out.list(transferTargets, TransferTarget::writeTo);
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
