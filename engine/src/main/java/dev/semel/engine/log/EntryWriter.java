package dev.semel.engine.log;

import dev.semel.engine.log.Format.Step;
import dev.semel.vsr.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds one entry of decisions after another; {@link Fold} reads them. A subject or an origin is
 * written only when it changes, and an effect's sequence never: it is the destination's next.
 */
public final class EntryWriter implements AutoCloseable {
  private final ByteWriter steps = new ByteWriter(4096);
  private final ByteWriter body = new ByteWriter(4096);
  private final Packer packer = new Packer();
  private @Nullable Subject subject;
  private long origin;
  private byte @Nullable [] lastBody;
  private byte @Nullable [] nextDictionary;

  /** The dictionary is that of the log so far, and may be empty. */
  public EntryWriter(byte[] dictionary) {
    if (dictionary.length > 0) {
      packer.use(dictionary);
    }
  }

  public void put(Subject owner, Key key, byte[] value, long bucket, long replaces) {
    row(Step.PUT, owner, key, replaces).varint(bucket).bytes(value);
  }

  public void delete(Subject owner, Key key, long replaces) {
    row(Step.DELETE, owner, key, replaces);
  }

  public void emit(int destination, EffectRow effect) {
    select(effect.subject());
    if (effect.origin() != origin) {
      long distance = effect.origin() - origin;
      step(Step.ORIGIN).varint(distance << 1 ^ distance >> 63);
      origin = effect.origin();
    }
    if (effect.nonce() != Nonce.NONE) {
      step(Step.NONCE).int64(effect.nonce());
    }
    Intent intent = effect.intent();
    boolean same = Arrays.equals(intent.body(), lastBody);
    intent.writeHead(step(same ? Step.EMIT_SAME_BODY : Step.EMIT).varint(destination));
    if (!same) {
      lastBody = intent.body();
      steps.bytes(lastBody);
    }
  }

  public void close(int destination, long sequence) {
    step(Step.CLOSE).varint(destination).varint(sequence);
  }

  /** Replaces an effect's whole row, since the fold never reads one. */
  public void amend(int destination, long sequence, EffectRow effect) {
    step(Step.AMEND).varint(destination).varint(sequence).bytes(effect.encode());
  }

  /** Sets a destination's record. A new destination takes the next number. */
  public void destination(int number, DestinationRecord record) {
    record.writeTo(step(Step.DESTINATION).varint(number));
  }

  /** Sets what the entries after this one are compressed with. */
  public void dictionary(byte[] dictionary) {
    step(Step.DICTIONARY).bytes(dictionary);
    nextDictionary = dictionary;
  }

  /** A copy of the start of the steps, to train a dictionary on. */
  public byte[] firstBytes(int most) {
    return Arrays.copyOf(steps.array(), Math.min(most, steps.size()));
  }

  /** The size of the steps before compression. */
  public int size() {
    return steps.size();
  }

  /** Returns the entry's body, and starts the next. */
  public byte[] seal(long clockMillis, long horizonSeconds) {
    body.truncate(0);
    body.int8(Format.VERSION).varint(clockMillis).varint(horizonSeconds);
    packer.pack(steps.array(), steps.size(), body);
    if (nextDictionary != null) {
      packer.use(nextDictionary);
      nextDictionary = null;
    }
    lastBody = null;
    steps.truncate(0);
    subject = null;
    origin = Origin.NONE;
    return body.toArray();
  }

  @Override
  public void close() {
    packer.close();
  }

  private ByteWriter row(Step step, Subject owner, Key key, long replaces) {
    select(owner);
    int shared = owner.prefix().length;
    int rest = key.bytes().length - shared;
    return step(step).varint(rest).raw(key.bytes(), shared, rest).varint(replaces + 1);
  }

  @SuppressWarnings("ReferenceEquality") // An equal subject written again is only longer.
  private void select(Subject next) {
    if (next != subject) {
      subject = next;
      step(Step.SUBJECT).bytes(next.prefix());
    }
  }

  private ByteWriter step(Step step) {
    return steps.int8(step.ordinal());
  }
}
