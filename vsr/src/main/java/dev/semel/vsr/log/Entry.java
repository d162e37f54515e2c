package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * One position in a group's log. Two logs that agree on an entry's op and view agree on everything
 * up to it.
 *
 * @param op the position, counted from 1
 * @param view the view that created the entry
 * @param previousView the view of the entry before it, so that the entry can be appended to only
 *     one log
 * @param body never modified
 */
public record Entry(long op, long view, long previousView, Kind kind, byte[] body) {
  /** What an entry's body holds. The order is part of the stored and wire formats. */
  public enum Kind {
    /** A batch of the engine's decisions, opaque to replication. */
    DECISIONS,
    /** The first entry of each view: empty, or one byte if the view may have lost a commit. */
    VIEW_START,
    /** The members of the next epoch. */
    RECONFIGURATION
  }

  private static final Kind[] KINDS = Kind.values();

  private static final byte FOLLOWS_RESTORE = 1;
  private static final byte FOLLOWS_RESTARTS = 2;

  /** The first entry of a view, marked if an operator let the group go on from copies. */
  public static Entry viewStart(long op, long view, long previousView, boolean followsRestore) {
    byte[] body = followsRestore ? new byte[] {FOLLOWS_RESTORE} : new byte[0];
    return new Entry(op, view, previousView, Kind.VIEW_START, body);
  }

  /**
   * Whether this entry starts a view after a restore. The log before it may lack entries that were
   * committed, so an effect that is open here may have been sent, or even settled, since.
   */
  public boolean followsRestore() {
    return isRiskyViewStart() && body[0] == FOLLOWS_RESTORE;
  }

  /** The first entry of a view that restarted replicas began without hearing from every member. */
  public static Entry viewStartAfterRestarts(long op, long view, long previousView) {
    return new Entry(op, view, previousView, Kind.VIEW_START, new byte[] {FOLLOWS_RESTARTS});
  }

  /**
   * Whether this entry starts a view whose log may lack committed entries, because it was chosen
   * among copied or restarted disks.
   */
  public boolean isRiskyViewStart() {
    return kind == Kind.VIEW_START && body.length > 0;
  }

  public void writeTo(ByteWriter out) {
    out.varint(op).varint(view).varint(view - previousView).int8(kind.ordinal()).bytes(body);
  }

  public static Entry readFrom(ByteReader in) {
    long op = in.varint();
    long view = in.varint();
    return new Entry(op, view, view - in.varint(), in.oneOf(KINDS), in.bytes());
  }
}
