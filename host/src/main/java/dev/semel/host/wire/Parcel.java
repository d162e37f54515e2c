package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.RateShared;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.List;

/**
 * What one group's primary sends to another's.
 *
 * @param passed the nodes that it has left, the sender's first
 * @param ahead the nodes that it must pass after the one that gets it
 * @param wantsDetour whether what comes back should pass the same nodes in reverse
 */
public record Parcel(
    int fromGroup,
    List<Integer> passed,
    List<Integer> ahead,
    boolean wantsDetour,
    Content content) {

  /** What a parcel holds. */
  public sealed interface Content {}

  /** A claim to a rate. The group that asks draws the nonce. */
  public record Claim(long nonce, GroupRequest.Claim claim) implements Content {}

  /** The answer to the claim with this nonce. */
  public record ClaimAnswer(long nonce, GroupReply.OfClaim claimed) implements Content {}

  /**
   * A question or an answer about a chosen key, from a node below level 12. It is dropped. Such a
   * node makes no call and takes no operator's word until it has an answer.
   */
  public record Retired() implements Content {}

  /** A batch of messages between keys, which only the engine reads. It is never modified. */
  public record Mail(byte[] batch) implements Content {
    @Override
    public String toString() {
      return "Mail[" + batch.length + " bytes]";
    }
  }

  public void writeTo(ByteWriter out) {
    out.varint(fromGroup).list(passed, (node, item) -> item.varint(node));
    out.list(ahead, (node, item) -> item.varint(node)).bool(wantsDetour);
    switch (content) {
      case Retired _ -> throw new IllegalStateException("a retired parcel is not passed on");
      case Mail(byte[] batch) -> out.int8(2).bytes(batch);
      case Claim(long nonce, ShareRate claim) -> {
        out.int8(3).int64(nonce).text(claim.destination());
        out.varint(claim.node()).varint(claim.address()).varint(claim.serial());
        out.varint(claim.groups()).varint(claim.holds()).varint(claim.wants());
      }
      case ClaimAnswer(long nonce, RateShared(int share)) -> out.int8(4).int64(nonce).varint(share);
    }
  }

  public static Parcel readFrom(ByteReader in) {
    return new Parcel(
        in.varint32(),
        in.list(ByteReader::varint32),
        in.list(ByteReader::varint32),
        in.bool(),
        readContent(in));
  }

  private static Content readContent(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0, 1, 5, 6, 7, 8 -> skipRetired(tag, in);
      case 2 -> new Mail(in.bytes());
      case 3 ->
          new Claim(
              in.int64(),
              new ShareRate(
                  in.text(),
                  in.varint32(),
                  in.varint32(),
                  in.varint(),
                  in.varint32(),
                  in.varint32(),
                  in.varint32()));
      case 4 -> new ClaimAnswer(in.int64(), new RateShared(in.varint32()));
      default -> throw new ByteReader.Malformed("unknown content of a parcel: " + tag);
    };
  }

  private static Retired skipRetired(int tag, ByteReader in) {
    // A nonce, then a key's and a call's hashes in a claim, or one code in an answer.
    in.skip(Long.BYTES + (tag == 0 || tag == 5 ? 3 * Long.BYTES : tag == 7 ? 0 : 1));
    if (tag != 8) {
      in.skip(in.varint32()); // An effect's ID.
    }
    if (tag == 0 || tag == 5 || tag == 6) {
      var _ = in.varint();
    }
    if (tag == 5) {
      in.skip(1 + Long.BYTES + Integer.BYTES);
      var _ = in.varint();
      var _ = in.varint();
    } else if (tag == 6) {
      in.skip(1);
    }
    return new Retired();
  }
}
