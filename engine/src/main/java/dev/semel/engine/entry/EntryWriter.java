package dev.semel.engine.entry;

import dev.semel.base.ByteWriter;
import dev.semel.engine.entry.EntryFormat.Mutation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds one entry of decisions after another; {@link Applier} reads them. A subject or an origin
 * is written only when it changes, and an effect's sequence never: it is the destination's next.
 */
public final class EntryWriter implements AutoCloseable {
  private final ByteWriter steps = new ByteWriter(4096);
  private final ByteWriter body = new ByteWriter(4096);
  private final Compressor compressor = new Compressor();
  private @Nullable AppKey appKey;
  private long origin;
  private byte @Nullable [] lastBody;
  private byte @Nullable [] nextDictionary;

  /** The dictionary is that of the log so far, and may be empty. */
  public EntryWriter(byte[] dictionary) {
    if (dictionary.length > 0) {
      compressor.use(dictionary);
    }
  }

  public void put(AppKey owner, RowKey key, byte[] value, long bucket, long replaces) {
    row(Mutation.PUT, owner, key, replaces).varint(bucket).bytes(value);
  }

  public void delete(AppKey owner, RowKey key, long replaces) {
    row(Mutation.DELETE, owner, key, replaces);
  }

  public void emit(int destination, EffectRow effect) {
    select(effect.appKey());
    if (effect.origin() != origin) {
      long distance = effect.origin() - origin;
      step(Mutation.ORIGIN).varint(distance << 1 ^ distance >> 63);
      origin = effect.origin();
    }
    if (effect.nonce() != Nonce.NONE) {
      step(Mutation.NONCE).int64(effect.nonce());
    }
    Intent intent = effect.intent();
    boolean same = Arrays.equals(intent.body(), lastBody);
    intent.writeHead(step(same ? Mutation.EMIT_SAME_BODY : Mutation.EMIT).varint(destination));
    if (!same) {
      lastBody = intent.body();
      steps.bytes(lastBody);
    }
  }

  public void close(int destination, long sequence) {
    step(Mutation.CLOSE).varint(destination).varint(sequence);
  }

  /** Replaces an effect's whole row, since the fold never reads one. */
  public void amend(int destination, long sequence, EffectRow effect) {
    step(Mutation.AMEND).varint(destination).varint(sequence).bytes(effect.encode());
  }

  /** Sets a destination's record. A new destination takes the next number. */
  public void destination(int number, DestinationRecord record) {
    record.writeTo(step(Mutation.DESTINATION).varint(number));
  }

  /** Sets what the entries after this one are compressed with. */
  public void dictionary(byte[] dictionary) {
    step(Mutation.DICTIONARY).bytes(dictionary);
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
  public byte[] seal(long clockMillis, long watermarkSeconds) {
    body.truncate(0);
    body.int8(EntryFormat.VERSION).varint(clockMillis).varint(watermarkSeconds);
    compressor.pack(steps.array(), steps.size(), body);
    if (nextDictionary != null) {
      compressor.use(nextDictionary);
      nextDictionary = null;
    }
    lastBody = null;
    steps.truncate(0);
    appKey = null;
    origin = CommandId.NONE;
    return body.toArray();
  }

  @Override
  public void close() {
    compressor.close();
  }

  private ByteWriter row(Mutation mutation, AppKey owner, RowKey key, long replaces) {
    select(owner);
    int shared = owner.prefix().length;
    int rest = key.bytes().length - shared;
    return step(mutation).varint(rest).raw(key.bytes(), shared, rest).varint(replaces + 1);
  }

  @SuppressWarnings("ReferenceEquality") // An equal subject written again is only longer.
  private void select(AppKey next) {
    if (next != appKey) {
      appKey = next;
      step(Mutation.SUBJECT).bytes(next.prefix());
    }
  }

  private ByteWriter step(Mutation mutation) {
    return steps.int8(mutation.ordinal());
  }
}
