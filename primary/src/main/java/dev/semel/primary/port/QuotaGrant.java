package dev.semel.primary.port;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * What a node tells its peers of its part of a destination's rate limit.
 *
 * @param wantsMore whether its calls wait for the limit
 * @param lentGroups how many groups' parts the node {@code borrower} may use; 0 if none
 */
public record QuotaGrant(String destination, boolean wantsMore, int borrower, int lentGroups) {
  public void writeTo(ByteWriter out) {
    out.text(destination).bool(wantsMore).varint(borrower).varint(lentGroups);
  }

  public static QuotaGrant readFrom(ByteReader in) {
    return new QuotaGrant(in.text(), in.bool(), in.varint32(), in.varint32());
  }
}
