package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * The committed log position that a group's stored state reflects.
 *
 * @param hash that of the entry at {@code op}, or 0 if it has none
 * @param members the members once the entry at {@code op} has been applied
 */
public record Checkpoint(long op, long view, long hash, Members members) {
  /** No log reaches this op, so in its place it says that a hash comes first. */
  private static final long HASHED = Long.MAX_VALUE;

  /** A checkpoint at an entry with no hash, or at the start of a log. */
  public Checkpoint(long op, long view, Members members) {
    this(op, view, 0, members);
  }

  /** The checkpoint that the next committed entries lead to. */
  public Checkpoint after(List<Entry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Members reached = members;
    for (Entry entry : entries) {
      reached = reached.after(entry);
    }
    Entry last = entries.getLast();
    return new Checkpoint(last.op(), last.view(), last.hash(), reached);
  }

  public void writeTo(ByteWriter out) {
    if (hash != 0) {
      out.varint(HASHED).int64(hash);
    }
    members.writeTo(out.varint(op).varint(view));
  }

  public static Checkpoint readFrom(ByteReader in) {
    long first = in.varint();
    long hash = first == HASHED ? in.int64() : 0;
    long op = first == HASHED ? in.varint() : first;
    return new Checkpoint(op, in.varint(), hash, Members.readFrom(in));
  }
}
