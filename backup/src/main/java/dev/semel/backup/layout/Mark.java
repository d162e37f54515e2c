package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * What one node's stream says of one group, as of the end of a segment.
 *
 * @param lastOp the group's highest op anywhere in the stream so far. It never falls.
 * @param commit the highest op that was known to be committed. Only an import stores later ones.
 * @param archivedOp the archive restores the group through this op. Entries beyond it follow a gap,
 *     and count only once a checkpoint has bridged that.
 * @param archivedHash the log's hash at {@code archivedOp}
 * @param waitsFromOp the entry from which the group's effects wait for the archive, or 0 if they do
 *     not wait
 */
public record Mark(
    int group, long lastOp, long commit, long archivedOp, long archivedHash, long waitsFromOp) {
  /** This mark as the successor of an earlier one in the same stream. */
  Mark after(Mark earlier) {
    Mark further = archivedOp >= earlier.archivedOp ? this : earlier;
    Mark newer = commit >= earlier.commit ? this : earlier;
    return new Mark(
        group,
        Math.max(lastOp, earlier.lastOp),
        newer.commit,
        further.archivedOp,
        further.archivedHash,
        newer.waitsFromOp);
  }

  void writeTo(ByteWriter out) {
    out.varint(group).varint(lastOp).varint(commit);
    out.varint(archivedOp).int64(archivedHash).varint(waitsFromOp);
  }

  static Mark readFrom(ByteReader in) {
    return new Mark(in.varint32(), in.varint(), in.varint(), in.varint(), in.int64(), in.varint());
  }
}
