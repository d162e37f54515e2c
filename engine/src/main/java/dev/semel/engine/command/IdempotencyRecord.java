package dev.semel.engine.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectId;
import dev.semel.rows.Row;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;

/**
 * A command's answer, kept under its idempotency key.
 *
 * @param fingerprint of the command's name and body
 * @param answerBucket when it stops answering repeats, or {@link Row#PERMANENT} if it does so for
 *     as long as its row lasts
 */
public record IdempotencyRecord(
    Fingerprint fingerprint,
    long op,
    long commandId,
    int status,
    List<EffectId> effects,
    byte[] body,
    long answerBucket) {
  private static final byte[] DROPPED =
      "{\"detail\":\"a restore to an earlier time dropped this command, whose effects may have acted\"}"
          .getBytes(UTF_8);

  private static final int CONFLICT = 409;
  private static final int GONE = 410;

  /** What a record says of its command. */
  enum Kind {
    /** It was given this answer. */
    STORED,
    /** It was answered, and the answer was purged with its key. */
    PURGED,
    /** A restore has dropped it, so the state holds nothing of it. A purge does not change that. */
    DROPPED
  }

  /** No handler can answer with 410, and a handler's own 409 has an op. */
  Kind kind() {
    if (status == GONE) {
      return Kind.PURGED;
    }
    return status == CONFLICT && op == 0 ? Kind.DROPPED : Kind.STORED;
  }

  /** Whether a command's run has written this, and not a purge or a restore. */
  public static boolean isOfARun(byte[] value) {
    return decodeAlone(value).kind() == Kind.STORED;
  }

  /** The ID of its command if a purge has blanked it and the command had effects; or 0. */
  public static long purgedCommand(byte[] value) {
    IdempotencyRecord stored = decodeAlone(value);
    return stored.kind() == Kind.PURGED ? stored.commandId : CommandId.NONE;
  }

  /** What is left once its key has been purged. A hash of the body could confirm a guess at it. */
  public static byte[] asPurged(byte[] value) {
    return decodeAlone(value).purged().encode();
  }

  IdempotencyRecord purged() {
    return kind() == Kind.DROPPED
        ? dropped(fingerprint.purged())
        : new IdempotencyRecord(
            fingerprint.purged(), 0, commandId, GONE, List.of(), new byte[0], answerBucket);
  }

  private static IdempotencyRecord decodeAlone(byte[] value) {
    return decode(value, (number, sequence) -> new EffectId(0, 0, number, sequence));
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    writeTo(out);
    return out.toArray();
  }

  void writeTo(ByteWriter out) {
    out.int64(fingerprint.first()).varint(op).varint(commandId);
    out.list(effects, (id, item) -> item.varint(id.destination()).varint(id.sequence()));
    out.varint(status).bytes(body);
    // Every earlier release stops reading before this, so it needs no feature level.
    fingerprint.second().ifPresent(out::int64);
    if (answerBucket != Row.PERMANENT) {
      out.varint(answerBucket);
    }
  }

  /** The record that refuses the retry of a command which a restore has dropped. */
  public static byte[] asDropped(byte[] value) {
    return dropped(decodeAlone(value).fingerprint).encode();
  }

  private static IdempotencyRecord dropped(Fingerprint fingerprint) {
    return new IdempotencyRecord(
        fingerprint, 0, CommandId.NONE, CONFLICT, List.of(), DROPPED, Row.PERMANENT);
  }

  /** {@code ids} makes an effect's ID from its destination and sequence. */
  static IdempotencyRecord decode(byte[] value, BiFunction<Integer, Long, EffectId> ids) {
    ByteReader in = new ByteReader(value);
    long first = in.int64();
    long op = in.varint();
    long commandId = in.varint();
    List<EffectId> effects = in.list(item -> ids.apply(item.varint32(), item.varint()));
    int status = in.varint32();
    byte[] body = in.bytes();
    OptionalLong second = in.hasMore() ? OptionalLong.of(in.int64()) : OptionalLong.empty();
    return new IdempotencyRecord(
        new Fingerprint(first, second),
        op,
        commandId,
        status,
        effects,
        body,
        in.hasMore() ? in.varint() : Row.PERMANENT);
  }
}
