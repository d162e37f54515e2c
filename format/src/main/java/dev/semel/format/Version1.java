package dev.semel.format;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Translates the entries that release 1.0.0 left in a log, by making each of their mutations again
 * with today's writer. The result depends only on the log, so it is the same on every replica.
 */
final class Version1 {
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

  private final GroupMetadata metadata;
  private @Nullable EntryWriter writer;

  /** The caller must apply each translated entry to the metadata before it asks for the next. */
  Version1(GroupMetadata metadata) {
    this.metadata = metadata;
  }

  byte[] translate(byte[] body) {
    if (writer == null) {
      writer = new EntryWriter(metadata, metadata.rowHash);
    }
    ByteReader header = new ByteReader(body, 1, body.length - 1);
    long clockMillis = header.varint();
    long watermarkSeconds = header.varint();
    int length = header.varint32();
    byte[] rest = Arrays.copyOfRange(body, header.position(), body.length);
    rewrite(new ByteReader(length == 0 ? rest : decompress(rest, length)), writer);
    return writer.sealAtAnySize(clockMillis, watermarkSeconds);
  }

  private static void rewrite(ByteReader in, EntryWriter out) {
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
        case COMMAND_ID -> commandId += EntryFormat.unzigzag(in.varint());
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
            out.amend(destination, sequence, EffectRow.decode(in.bytes()));
          }
        }
        case DESTINATION ->
            out.destination(
                destination(in, out.destinations() + 1), DestinationRecord.readFrom(in, 1));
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
  private byte[] decompress(byte[] frame, int length) {
    if (length > BlockReader.MOST_EXPANSION * frame.length) {
      throw new ByteReader.Malformed("an entry claims to hold " + length + " bytes");
    }
    try (ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true)) {
      return context.loadDict(metadata.dictionary).decompress(frame, length);
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("an entry does not decompress: " + e.getMessage());
    }
  }
}
