package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * Whether a group's effects wait for an archive. It is in the group's log, so that a primary with
 * other settings cannot let them leave unarchived.
 *
 * @param cluster the history that it was logged in.
 * @param archive the archive's identity, or 0 until the group's members have agreed on one
 * @param op the entry that logged it
 */
public record Attachment(Mode mode, long cluster, long archive, long op) {
  public static final Attachment NONE = new Attachment(Mode.NONE, 0, 0, 0);

  /** The order is part of the format. */
  public enum Mode {
    /** Effects do not wait, until an archive that they should wait for has caught up. */
    NONE,
    ATTACHED,
    /** Effects are no longer to wait, but do until the archive has the entry that says so. */
    LEAVING,
    /** The archive holds other entries than the log, so effects wait for an operator. */
    FORKED,
    /** An operator has let effects go on. */
    DETACHED,
    /** An operator has asked for that, and effects wait until the archive has this entry. */
    DETACHING
  }

  public static Attachment of(Fields<GroupField> fields) {
    ByteReader in = new ByteReader(fields.bytes(GroupField.ATTACHMENT));
    return in.hasMore()
        ? new Attachment(in.oneOf(Mode.values()), in.varint(), in.int64(), in.varint())
        : NONE;
  }

  public Fields<GroupField> addTo(Fields<GroupField> fields) {
    return fields.with(GroupField.ATTACHMENT, encode());
  }

  public byte[] encode() {
    return new ByteWriter()
        .int8(mode.ordinal())
        .varint(cluster)
        .int64(archive)
        .varint(op)
        .toArray();
  }

  public boolean holdsEffects() {
    return mode != Mode.NONE && mode != Mode.DETACHED;
  }

  /** The entry from which effects wait for this history in this archive, or 0 if they do not. */
  public long waitsFromOp(long inCluster, long inArchive) {
    return mode == Mode.ATTACHED && cluster == inCluster && archive == inArchive ? op : 0;
  }
}
