package dev.semel.engine.entry;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import java.util.ArrayDeque;

/** Undoes the {@link Compressor}. It holds native memory. */
final class Decompressor implements AutoCloseable {
  /**
   * No zstd frame expands further: a block takes at least 4 bytes and gives at most 128 KiB. There
   * is no limit of size, since a committed entry must be read, and release 1.0.0 wrote larger ones
   * than {@link Compressor#MOST_BYTES}.
   */
  private static final long MOST_EXPANSION = 32 << 10;

  private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
  private final ArrayDeque<Mutations> spare = new ArrayDeque<>();

  void use(byte[] dictionary) {
    try {
      context.loadDict(dictionary);
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("a dictionary is damaged: " + e.getMessage());
    }
  }

  /** The mutations in the rest of an entry's body. */
  Mutations decompress(ByteReader in, byte[] body) {
    int length = in.varint32();
    int start = in.position();
    if (length == 0) {
      Mutations plain = Mutations.take(body.length - start, spare);
      System.arraycopy(body, start, plain.bytes, 0, body.length - start);
      return plain;
    }
    if (length > MOST_EXPANSION * (body.length - start)) {
      throw new ByteReader.Malformed("an entry claims to hold " + length + " bytes");
    }
    Mutations mutations = Mutations.take(length, spare);
    try {
      if (context.decompressByteArray(mutations.bytes, 0, length, body, start, body.length - start)
          < length) {
        throw new ByteReader.Malformed("an entry holds fewer bytes than it claims");
      }
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("an entry does not decompress: " + e.getMessage());
    }
    return mutations;
  }

  @Override
  public void close() {
    context.close();
  }
}
