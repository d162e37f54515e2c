package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.host.disk.DurablePosition;
import dev.semel.vsr.log.Member;
import java.util.Arrays;

/**
 * The start of every frame. It names the disks at both ends, so that a node with a new disk is
 * never taken for the member that it used to be.
 *
 * @param toDisk unused in a heartbeat, which is how disks are learnt
 */
public record Envelope(Kind kind, int fromNode, DurablePosition position, long toDisk) {
  /** What follows the envelope. The order is part of the wire format. */
  public enum Kind {
    /** One {@link Heartbeat}. */
    HEARTBEAT,
    /** Any number of pairs: a group, and a replica's message. */
    REPLICATION,
    /** A group, and one {@link SnapshotMessage}. */
    SNAPSHOT
  }

  private static final Kind[] KINDS = Kind.values();

  public Member sender() {
    return new Member(fromNode, position.disk());
  }

  /** The whole frame. */
  public byte[] around(ByteWriter body) {
    ByteWriter head = new ByteWriter().int8(kind.ordinal()).varint(fromNode);
    position.writeTo(head);
    head.int64(toDisk);
    byte[] frame = Arrays.copyOf(head.array(), head.size() + body.size());
    System.arraycopy(body.array(), 0, frame, head.size(), body.size());
    return frame;
  }

  public static Envelope readFrom(ByteReader in) {
    return new Envelope(in.oneOf(KINDS), in.varint32(), DurablePosition.readFrom(in), in.int64());
  }
}
