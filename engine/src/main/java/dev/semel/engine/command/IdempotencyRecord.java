package dev.semel.engine.command;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.GroupId;
import java.util.List;

/**
 * A command's answer, kept under its idempotency key.
 *
 * @param fingerprint of the command's name and body
 */
record IdempotencyRecord(
    long fingerprint, long op, long commandId, int status, List<EffectId> effects, byte[] body) {
  byte[] encode() {
    ByteWriter out = new ByteWriter(48 + 8 * effects.size() + body.length);
    out.int64(fingerprint).varint(op).varint(commandId);
    out.list(effects, (id, item) -> item.varint(id.destination()).varint(id.sequence()));
    return out.varint(status).bytes(body).toArray();
  }

  static IdempotencyRecord decode(byte[] value, GroupId group) {
    ByteReader in = new ByteReader(value);
    long fingerprint = in.int64();
    long op = in.varint();
    long commandId = in.varint();
    List<EffectId> effects =
        in.list(
            item -> new EffectId(group.cluster(), group.group(), item.varint32(), item.varint()));
    return new IdempotencyRecord(fingerprint, op, commandId, in.varint32(), effects, in.bytes());
  }
}
