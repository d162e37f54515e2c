package dev.semel.engine.command;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.EffectId;
import dev.semel.primary.port.GroupId;
import java.util.List;
import java.util.OptionalLong;

/**
 * A command's answer, kept under its idempotency key.
 *
 * @param fingerprint of the command's name and body
 */
record IdempotencyRecord(
    Fingerprint fingerprint,
    long op,
    long commandId,
    int status,
    List<EffectId> effects,
    byte[] body) {
  byte[] encode() {
    ByteWriter out = new ByteWriter(56 + 8 * effects.size() + body.length);
    out.int64(fingerprint.first()).varint(op).varint(commandId);
    out.list(effects, (id, item) -> item.varint(id.destination()).varint(id.sequence()));
    out.varint(status).bytes(body);
    // Every earlier release stops reading before this, so it needs no feature level.
    fingerprint.second().ifPresent(out::int64);
    return out.toArray();
  }

  static IdempotencyRecord decode(byte[] value, GroupId group) {
    ByteReader in = new ByteReader(value);
    long first = in.int64();
    long op = in.varint();
    long commandId = in.varint();
    List<EffectId> effects =
        in.list(
            item -> new EffectId(group.cluster(), group.group(), item.varint32(), item.varint()));
    int status = in.varint32();
    byte[] body = in.bytes();
    OptionalLong second = in.hasMore() ? OptionalLong.of(in.int64()) : OptionalLong.empty();
    return new IdempotencyRecord(
        new Fingerprint(first, second), op, commandId, status, effects, body);
  }
}
