package dev.semel.format.message;

import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.rows.Row;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A message from its sending until its outcome has been handled, which deletes the row.
 *
 * @param effect the sender's side of it. The intent's path is the command's name.
 * @param failure why the last attempt at its command or its outcome handler failed; or empty
 */
public record MessageRow(
    MessageId id, AppKey target, EffectRow effect, Ruling ruling, String failure) {

  /** What an operator has said of a message. The order is part of the format. */
  public enum Ruling {
    NONE,
    /** Its target is to refuse it, unless it has run. */
    CANCELLED,
    /** It has not run, whatever a restore has lost. */
    REPEATED
  }

  private static final Ruling[] RULINGS = Ruling.values();
  private static final int TARGET_OFFSET = MessageState.WAITING.key().size();

  public MessageState state() {
    if (answer() != null) {
      return effect.intent().hasHandler() ? MessageState.OUTCOME_PENDING : MessageState.REFUSED;
    } else if (effect.progress() instanceof EffectProgress.Unknown) {
      return MessageState.UNKNOWN;
    }
    return failure.isEmpty() ? MessageState.WAITING : MessageState.STUCK;
  }

  public @Nullable ServiceAnswer answer() {
    return effect.progress() instanceof EffectProgress.Answered done ? done.answer() : null;
  }

  /** 1, and 1 more for each message whose command has led to this one. */
  public int hop() {
    return 1 + (int) effect.fields().number(EffectField.HOPS);
  }

  public MessageRow with(EffectProgress progress, String why) {
    return new MessageRow(id, target, effect.with(progress), ruling, why);
  }

  /** Its row once its sender has been purged. */
  public MessageRow orphaned() {
    return state() == MessageState.REFUSED ? blanked() : markedAsOrphan(effect);
  }

  /** What is kept of a purged sender's refused message: its names and the status. */
  public MessageRow blanked() {
    byte[] none = new byte[0];
    int status = requireNonNull(answer()).status();
    return markedAsOrphan(
        new EffectRow(
            effect.commandId(),
            effect.appKey(),
            new Intent("", "", effect.intent().path(), none),
            new EffectProgress.Answered(new ServiceAnswer(false, status, none))));
  }

  private MessageRow markedAsOrphan(EffectRow kept) {
    EffectRow marked = kept.withFields(effect.fields().with(EffectField.ORPHAN, 1));
    return new MessageRow(id, target, marked, ruling, failure);
  }

  public byte[] key() {
    return id.rowKey(state());
  }

  public byte[] encode() {
    Intent intent = effect.intent();
    ByteWriter out = new ByteWriter(192 + intent.body().length);
    out.varint(id.sequence() - effect.commandId());
    out.bytes(effect.appKey().prefix()).bytes(target.prefix());
    out.text(intent.handler()).text(intent.context()).text(intent.path()).bytes(intent.body());
    EffectProgress.write(effect.progress(), out);
    effect.fields().writeTo(out);
    return out.int8(ruling.ordinal()).text(failure).toArray();
  }

  /** Reads a row of this group's table. */
  public static MessageRow decode(int group, Row row) {
    ByteBuffer key = ByteBuffer.wrap(row.key()).position(TARGET_OFFSET);
    MessageId id = new MessageId(group, key.getInt(), key.getLong());
    ByteReader in = new ByteReader(row.value());
    long commandId = id.sequence() - in.varint();
    AppKey sender = AppKey.parse(in.bytes());
    AppKey target = AppKey.parse(in.bytes());
    EffectRow effect =
        new EffectRow(commandId, sender, Intent.readFrom(in, in), EffectProgress.readFrom(in))
            .withFields(Fields.readFrom(in));
    return new MessageRow(id, target, effect, in.oneOf(RULINGS), in.text());
  }
}
