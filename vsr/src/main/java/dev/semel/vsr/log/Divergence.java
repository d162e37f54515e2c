package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * Proof that a committed entry was lost: two nodes have committed different logs.
 *
 * @param op the logs differ at or before this position
 * @param olderNode holds the entries that were committed first, by their views
 * @param newerNode holds the entries that a later view committed in their place
 */
public record Divergence(long op, int olderNode, int newerNode) {
  public void writeTo(ByteWriter out) {
    out.varint(op).varint(olderNode).varint(newerNode);
  }

  public static Divergence readFrom(ByteReader in) {
    return new Divergence(in.varint(), in.varint32(), in.varint32());
  }
}
