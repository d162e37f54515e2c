package dev.semel.backup.layout;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Checkpoint;
import java.util.Iterator;
import java.util.List;

/**
 * One group's state at one op. It is stored after all of its parts.
 *
 * @param number its place among the group's checkpoints, whose ops never fall
 * @param waitsFromOp as in {@link Mark}
 * @param parts the chunks of a snapshot, in order
 */
public record ArchivedCheckpoint(
    long number, Checkpoint checkpoint, long wallMillis, long waitsFromOp, List<Part> parts) {
  /**
   * One chunk.
   *
   * @param owner the number of the checkpoint that it was uploaded for. Later ones may share it.
   * @param digest of a sealed file's identity, or else of the chunk's bytes
   * @param lender the earlier history that holds it, and that the owner is of; or empty
   */
  public record Part(long owner, String digest, int bytes, String lender) {
    public boolean isBorrowed() {
      return !lender.isEmpty();
    }

    Part lentBy(String history) {
      return isBorrowed() ? this : new Part(owner, digest, bytes, history);
    }
  }

  /** Whether it needs an earlier history, which must then not expire. */
  public boolean borrows() {
    return parts.stream().anyMatch(Part::isBorrowed);
  }

  ArchivedCheckpoint withParts(List<Part> others) {
    return new ArchivedCheckpoint(number, checkpoint, wallMillis, waitsFromOp, others);
  }

  public long op() {
    return checkpoint.op();
  }

  /** The checkpoints for which its parts were uploaded. */
  public List<Long> owners() {
    return parts.stream().map(Part::owner).distinct().toList();
  }

  public long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().varint(number);
    checkpoint.writeTo(out);
    out.varint(wallMillis)
        .varint(waitsFromOp)
        .list(
            parts,
            (part, item) -> item.varint(part.owner()).text(part.digest()).varint(part.bytes()));
    if (borrows()) {
      out.list(parts, (part, item) -> item.text(part.lender()));
    }
    return out.toArray();
  }

  static ArchivedCheckpoint readFrom(ByteReader in) {
    long number = in.varint();
    Checkpoint checkpoint = Checkpoint.readFrom(in);
    long wallMillis = in.varint();
    long waitsFromOp = in.varint();
    List<Part> parts = in.list(item -> new Part(item.varint(), item.text(), item.varint32(), ""));
    if (in.hasMore()) {
      Iterator<Part> own = parts.iterator();
      parts = in.list(item -> own.next().lentBy(item.text()));
    }
    return new ArchivedCheckpoint(number, checkpoint, wallMillis, waitsFromOp, parts);
  }
}
