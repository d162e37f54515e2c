package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import java.util.UUID;

/** One group's claim to a chosen idempotency key at another group, or what comes back. */
public sealed interface ClaimMessage {
  /** Drawn by the group that asks, and echoed. */
  long nonce();

  record Request(long nonce, int fromGroup, ClaimKey claim) implements ClaimMessage {}

  record Response(long nonce, Claimed claimed) implements ClaimMessage {}

  /** The sender does not lead the group, and this node may. */
  record Redirect(long nonce, int node) implements ClaimMessage {}

  default ByteWriter writeTo(ByteWriter out) {
    out.int64(nonce());
    return switch (this) {
      case Request(_, int fromGroup, ClaimKey claim) ->
          out.int8(0)
              .varint(fromGroup)
              .int64(claim.key().getMostSignificantBits())
              .int64(claim.key().getLeastSignificantBits())
              .int64(claim.call())
              .text(claim.effect())
              .varint(claim.seconds());
      case Response(_, Claimed claimed) ->
          out.int8(1).int8(claimed.standing().ordinal()).text(claimed.first());
      case Redirect(_, int node) -> out.int8(2).varint(node);
    };
  }

  static ClaimMessage readFrom(ByteReader in) {
    long nonce = in.int64();
    int tag = in.int8();
    return switch (tag) {
      case 0 ->
          new Request(
              nonce,
              in.varint32(),
              new ClaimKey(new UUID(in.int64(), in.int64()), in.int64(), in.text(), in.varint()));
      case 1 -> new Response(nonce, new Claimed(in.oneOf(Claimed.Standing.values()), in.text()));
      case 2 -> new Redirect(nonce, in.varint32());
      default -> throw new ByteReader.Malformed("unknown message about a claim: " + tag);
    };
  }
}
