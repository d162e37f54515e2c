package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;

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
    /** The first entry of each view: empty, unless the view may have lost a commit. */
    VIEW_START,
    /** The members of the next epoch. */
    RECONFIGURATION
  }

  private static final Kind[] KINDS = Kind.values();

  private static final byte FOLLOWS_RESTORE = 1;
  private static final byte FOLLOWS_RESTARTS = 2;

  /**
   * The body of a view's first entry.
   *
   * @param afterRestarts restarted replicas began the view without hearing from every member
   */
  public static byte[] viewStartBody(boolean afterRestarts) {
    return afterRestarts ? new byte[] {FOLLOWS_RESTARTS} : new byte[0];
  }

  /**
   * The first entry of a view that an operator has let go on from copies.
   *
   * @param commonState see {@link #commonState}
   */
  public static Entry viewStartAfterRestore(
      long op, long view, long previousView, byte[] commonState) {
    byte[] body = new byte[1 + commonState.length];
    body[0] = FOLLOWS_RESTORE;
    System.arraycopy(commonState, 0, body, 1, commonState.length);
    return new Entry(op, view, previousView, Kind.VIEW_START, body);
  }

  /**
   * For an entry that follows a restore, the host's summary of the last state that the lost history
   * is sure to have had too. It is empty if that is the state just before this entry.
   */
  public byte[] commonState() {
    return Arrays.copyOfRange(body, 1, body.length);
  }

  /**
   * Whether this entry starts a view after a restore. The log before it may lack entries that were
   * committed, so an effect that is open here may have been sent, or even settled, since.
   */
  public boolean followsRestore() {
    return isRiskyViewStart() && body[0] == FOLLOWS_RESTORE;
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
