package dev.semel.format.legacy;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.EffectTail;
import dev.semel.format.effect.Intent;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockReader;
import java.util.Arrays;

/**
 * Translates the entries that release 1.0.0 left in a log, by making each of their mutations again
 * with today's writer. The result depends only on the log, so it is the same on every replica.
 */
public final class Version1 {
  /** The order is part of the format. */
  private enum Mutation {
    APP_KEY,
    PUT,
    DELETE,
    COMMAND_ID,
    EMIT,
    CLOSE,
    AMEND,
    DESTINATION,
    EMIT_SAME_BODY,
    DICTIONARY
  }

  private static final Mutation[] MUTATIONS = Mutation.values();

  /** What makes each mutation again. Its methods are those of the writer of entries. */
  public interface Target {
    void endDecision();

    void put(byte[] key, byte[] value, long bucket, long replaces);

    void delete(byte[] key, long bucket);

    void emit(int destination, EffectRow effect);

    void close(int destination, long sequence);

    void amend(int destination, long sequence, EffectRow effect);

    void destination(int number, DestinationRecord record);

    void compressWith(BlockCompressor next);

    int destinations();

    long issued(int destination);

    byte[] sealAtAnySize(long clockMillis, long watermarkSeconds);
  }

  private Version1() {}

  /** The writer and the dictionary must be as of the entry before this one. */
  public static byte[] translate(byte[] body, byte[] dictionary, Target writer) {
    ByteReader header = new ByteReader(body, 1, body.length - 1);
    long clockMillis = header.varint();
    long watermarkSeconds = header.varint();
    int length = header.varint32();
    byte[] rest = Arrays.copyOfRange(body, header.position(), body.length);
    rewrite(new ByteReader(length == 0 ? rest : decompress(rest, length, dictionary)), writer);
    return writer.sealAtAnySize(clockMillis, watermarkSeconds);
  }

  private static void rewrite(ByteReader in, Target out) {
    byte[] prefix = new byte[0];
    long commandId = CommandId.NONE;
    byte[] body = new byte[0];
    while (in.hasMore()) {
      Mutation mutation = in.oneOf(MUTATIONS);
      switch (mutation) {
        case APP_KEY -> {
          out.endDecision();
          prefix = in.bytes();
        }
        case PUT -> {
          byte[] key = key(prefix, in.bytes());
          long replaces = in.varint() - 1;
          long bucket = in.varint();
          out.put(key, in.bytes(), bucket, replaces);
        }
        case DELETE -> out.delete(key(prefix, in.bytes()), in.varint() - 1);
        case COMMAND_ID -> commandId += EffectTail.unzigzag(in.varint());
        case EMIT, EMIT_SAME_BODY -> {
          int destination = destination(in, out.destinations());
          String handler = in.text();
          String context = in.text();
          String path = in.text();
          body = mutation == Mutation.EMIT ? in.bytes() : body;
          Intent intent = new Intent(handler, context, path, body);
          out.emit(
              destination,
              new EffectRow(commandId, AppKey.parse(prefix), intent, EffectProgress.PLAIN));
        }
        case CLOSE, AMEND -> {
          int destination = destination(in, out.destinations());
          long sequence = in.varint();
          if (sequence < 1 || sequence > out.issued(destination)) {
            throw new ByteReader.Malformed("an entry changes the unknown effect " + sequence);
          } else if (mutation == Mutation.CLOSE) {
            out.close(destination, sequence);
          } else {
            out.amend(destination, sequence, OldRows.effect(in.bytes()));
          }
        }
        case DESTINATION ->
            out.destination(destination(in, out.destinations() + 1), OldRows.destination(in, 1));
        case DICTIONARY -> out.compressWith(new BlockCompressor(in.bytes()));
      }
    }
  }

  private static int destination(ByteReader in, int highest) {
    int number = in.varint32();
    if (number < 1 || number > highest) {
      throw new ByteReader.Malformed("an entry names the unknown destination " + number);
    }
    return number;
  }

  private static byte[] key(byte[] prefix, byte[] rest) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + rest.length);
    System.arraycopy(rest, 0, key, prefix.length, rest.length);
    return key;
  }

  /** There is no limit of size, since a committed entry must be read, and 1.0.0 had none. */
  private static byte[] decompress(byte[] frame, int length, byte[] dictionary) {
    if (length > BlockReader.MOST_EXPANSION * frame.length) {
      throw new ByteReader.Malformed("an entry claims to hold " + length + " bytes");
    }
    try (ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true)) {
      return context.loadDict(dictionary).decompress(frame, length);
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("an entry does not decompress: " + e.getMessage());
    }
  }
}
