package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.HolderFound;
import dev.semel.primary.request.GroupReply.RateShared;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Use;
import dev.semel.primary.request.GroupRequest.FindHolder;
import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.List;
import java.util.UUID;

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

  /** A claim to a chosen key or to a rate. The group that asks draws the nonce. */
  public record Claim(long nonce, GroupRequest.Claim claim) implements Content {}

  /** The answer to the claim with this nonce. */
  public record ClaimAnswer(long nonce, GroupReply.OfClaim claimed) implements Content {}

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
      case Claim(long nonce, ClaimKey claim) -> {
        Use use = claim.use();
        out.int8(use == null ? 0 : 5).int64(nonce);
        out.int64(claim.key().getMostSignificantBits())
            .int64(claim.key().getLeastSignificantBits());
        out.int64(claim.call()).text(claim.effect()).varint(claim.seconds());
        if (use != null) {
          out.int8(use.purpose().ordinal())
              .int64(use.request())
              .int32(use.account())
              .varint(use.sinceMillis())
              .varint(use.lifetimeMillis());
        }
      }
      case ClaimAnswer(long nonce, Claimed claimed) -> {
        out.int8(claimed.expiresMillis() == 0 ? 1 : 6)
            .int64(nonce)
            .int8(claimed.standing().ordinal())
            .text(claimed.first());
        if (claimed.expiresMillis() != 0) {
          out.varint(claimed.expiresMillis()).int8(claimed.fate().ordinal());
        }
      }
      case Mail(byte[] batch) -> out.int8(2).bytes(batch);
      case Claim(long nonce, FindHolder(EffectId id)) ->
          out.int8(7).int64(nonce).text(id.toString());
      case ClaimAnswer(long nonce, HolderFound(HolderFound.Activity activity)) ->
          out.int8(8).int64(nonce).int8(activity.ordinal());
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
      case 0, 5 ->
          new Claim(
              in.int64(),
              new ClaimKey(
                  new UUID(in.int64(), in.int64()),
                  in.int64(),
                  in.text(),
                  in.varint(),
                  tag == 0 ? null : readUse(in)));
      case 1, 6 ->
          new ClaimAnswer(
              in.int64(),
              new Claimed(
                  in.oneOf(Claimed.Standing.values()),
                  in.text(),
                  tag == 1 ? 0 : in.varint(),
                  tag == 1 ? Claimed.Fate.UNTOLD : in.oneOf(Claimed.Fate.values())));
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
      case 7 -> new Claim(in.int64(), new FindHolder(readId(in)));
      case 8 ->
          new ClaimAnswer(in.int64(), new HolderFound(in.oneOf(HolderFound.Activity.values())));
      default -> throw new ByteReader.Malformed("unknown content of a parcel: " + tag);
    };
  }

  private static EffectId readId(ByteReader in) {
    try {
      return EffectId.parse(in.text());
    } catch (IllegalArgumentException e) {
      throw new ByteReader.Malformed("a parcel names no effect");
    }
  }

  private static Use readUse(ByteReader in) {
    return new Use(
        in.oneOf(ClaimKey.Purpose.values()), in.int64(), in.int32(), in.varint(), in.varint());
  }
}
