package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import dev.semel.vsr.log.Member;
import java.nio.ByteBuffer;

/**
 * The start of every frame. It names the disks at both ends, so that a node with a new disk is
 * never taken for the member that it used to be.
 *
 * @param toDisk unused with parcels, and in a heartbeat, which is how disks are learnt
 */
public record Envelope(Kind kind, int fromNode, DurablePosition position, long toDisk) {
  /** What follows the envelope. The order is part of the wire format. */
  public enum Kind {
    /** One {@link Heartbeat}. */
    HEARTBEAT,
    /** Any number of pairs: a group, and a replica's message. */
    REPLICATION,
    /** A group, and one {@link SnapshotMessage}. */
    SNAPSHOT,
    /** Any number of pairs: a group, and a {@link Parcel} for its primary. */
    PARCELS,
    /** One {@link ArchiveNews}. */
    ARCHIVE
  }

  /** The size is fixed, so that a frame can be filled before its envelope is known. */
  public static final int BYTES = 37;

  private static final Kind[] KINDS = Kind.values();

  public Member sender() {
    return new Member(fromNode, position.disk());
  }

  /** Starts a frame, with room for the envelope that {@link #writeInto} adds last. */
  public static ByteWriter newFrame() {
    return new ByteWriter(256).raw(new byte[BYTES], 0, BYTES);
  }

  public void writeInto(ByteWriter frame) {
    ByteBuffer.wrap(frame.array())
        .put((byte) kind.ordinal())
        .putInt(fromNode)
        .putLong(position.disk())
        .putLong(position.boot())
        .putLong(position.offset())
        .putLong(toDisk);
  }

  public static Envelope readFrom(ByteReader in) {
    return new Envelope(
        in.oneOf(KINDS),
        in.int32(),
        new DurablePosition(in.int64(), in.int64(), in.int64()),
        in.int64());
  }
}
