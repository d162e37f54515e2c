package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * The committed log position that a group's stored state reflects.
 *
 * @param members the members once the entry at {@code op} has been applied
 */
public record Checkpoint(long op, long view, Members members) {
  /** The checkpoint that the next committed entries lead to. */
  public Checkpoint after(List<Entry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Members reached = members;
    for (Entry entry : entries) {
      reached = reached.after(entry);
    }
    return new Checkpoint(entries.getLast().op(), entries.getLast().view(), reached);
  }

  public void writeTo(ByteWriter out) {
    members.writeTo(out.varint(op).varint(view));
  }

  public static Checkpoint readFrom(ByteReader in) {
    return new Checkpoint(in.varint(), in.varint(), Members.readFrom(in));
  }
}
