package dev.semel.engine.entry;

import dev.semel.base.ByteWriter;
import dev.semel.engine.entry.EntryFormat.Mutation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds one entry of decisions after another; {@link Applier} reads them. An app key or a command
 * ID is written only when it changes. An emitted effect's sequence is not written, since it is
 * always the destination's next.
 */
public final class EntryWriter implements AutoCloseable {
  private final ByteWriter mutations = new ByteWriter(4096);
  private final ByteWriter body = new ByteWriter(4096);
  private final Compressor compressor = new Compressor();
  private @Nullable AppKey appKey;
  private long commandId;
  private byte @Nullable [] lastBody;
  private byte @Nullable [] nextDictionary;

  /** The dictionary is that of the log so far, and may be empty. */
  public EntryWriter(byte[] dictionary) {
    if (dictionary.length > 0) {
      compressor.use(dictionary);
    }
  }

  public void put(AppKey owner, byte[] key, byte[] value, long bucket, long replaces) {
    row(Mutation.PUT, owner, key, replaces).varint(bucket).bytes(value);
  }

  public void delete(AppKey owner, byte[] key, long replaces) {
    row(Mutation.DELETE, owner, key, replaces);
  }

  public void emit(int destination, EffectRow effect) {
    select(effect.appKey());
    if (effect.commandId() != commandId) {
      long distance = effect.commandId() - commandId;
      begin(Mutation.COMMAND_ID).varint(distance << 1 ^ distance >> 63);
      commandId = effect.commandId();
    }
    if (effect.nonce() != Nonce.NONE) {
      begin(Mutation.NONCE).int64(effect.nonce());
    }
    Intent intent = effect.intent();
    boolean same = Arrays.equals(intent.body(), lastBody);
    intent.writeHead(begin(same ? Mutation.EMIT_SAME_BODY : Mutation.EMIT).varint(destination));
    if (!same) {
      lastBody = intent.body();
      mutations.bytes(lastBody);
    }
  }

  public void close(int destination, long sequence) {
    begin(Mutation.CLOSE).varint(destination).varint(sequence);
  }

  /** Replaces an effect's whole row, since the applier never reads one. */
  public void amend(int destination, long sequence, EffectRow effect) {
    begin(Mutation.AMEND).varint(destination).varint(sequence).bytes(effect.encode());
  }

  /** Sets a destination's record. A new destination takes the next number. */
  public void destination(int number, DestinationRecord record) {
    record.writeTo(begin(Mutation.DESTINATION).varint(number));
  }

  /** Sets what the entries after this one are compressed with. */
  public void dictionary(byte[] dictionary) {
    begin(Mutation.DICTIONARY).bytes(dictionary);
    nextDictionary = dictionary;
  }

  /** A copy of the start of the mutations, to train a dictionary on. */
  public byte[] firstBytes(int most) {
    return Arrays.copyOf(mutations.array(), Math.min(most, mutations.size()));
  }

  /** The size of the mutations before compression. */
  public int size() {
    return mutations.size();
  }

  /** Returns the entry's body, and starts the next. */
  public byte[] seal(long clockMillis, long watermarkSeconds) {
    body.truncate(0);
    body.int8(EntryFormat.VERSION).varint(clockMillis).varint(watermarkSeconds);
    compressor.compress(mutations.array(), mutations.size(), body);
    if (nextDictionary != null) {
      compressor.use(nextDictionary);
      nextDictionary = null;
    }
    lastBody = null;
    mutations.truncate(0);
    appKey = null;
    commandId = CommandId.NONE;
    return body.toArray();
  }

  @Override
  public void close() {
    compressor.close();
  }

  private ByteWriter row(Mutation mutation, AppKey owner, byte[] key, long replaces) {
    select(owner);
    int shared = owner.prefix().length;
    int rest = key.length - shared;
    return begin(mutation).varint(rest).raw(key, shared, rest).varint(replaces + 1);
  }

  @SuppressWarnings("ReferenceEquality") // A missed match only repeats the app key.
  private void select(AppKey next) {
    if (next != appKey) {
      appKey = next;
      begin(Mutation.APP_KEY).bytes(next.prefix());
    }
  }

  private ByteWriter begin(Mutation mutation) {
    return mutations.int8(mutation.ordinal());
  }
}
