package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import java.util.List;
import java.util.UUID;

/** One group's claim to a chosen idempotency key at another group, or what comes back. */
public sealed interface ClaimMessage {
  /** Drawn by the group that asks, and echoed. */
  long nonce();

  /** The nodes that the claim passed before the last, which its answer passes in reverse. */
  List<Integer> route();

  record Request(long nonce, List<Integer> route, int fromGroup, ClaimKey claim)
      implements ClaimMessage {}

  record Response(long nonce, List<Integer> route, Claimed claimed) implements ClaimMessage {}

  default ByteWriter writeTo(ByteWriter out) {
    out.int64(nonce()).list(route(), (node, item) -> item.varint(node));
    return switch (this) {
      case Request(_, _, int fromGroup, ClaimKey claim) ->
          out.int8(0)
              .varint(fromGroup)
              .int64(claim.key().getMostSignificantBits())
              .int64(claim.key().getLeastSignificantBits())
              .int64(claim.call())
              .text(claim.effect())
              .varint(claim.seconds());
      case Response(_, _, Claimed claimed) ->
          out.int8(1).int8(claimed.standing().ordinal()).text(claimed.first());
    };
  }

  static ClaimMessage readFrom(ByteReader in) {
    long nonce = in.int64();
    List<Integer> route = in.list(ByteReader::varint32);
    int tag = in.int8();
    return switch (tag) {
      case 0 ->
          new Request(
              nonce,
              route,
              in.varint32(),
              new ClaimKey(new UUID(in.int64(), in.int64()), in.int64(), in.text(), in.varint()));
      case 1 ->
          new Response(nonce, route, new Claimed(in.oneOf(Claimed.Standing.values()), in.text()));

      default -> throw new ByteReader.Malformed("unknown message about a claim: " + tag);
    };
  }
}
