package dev.semel.engine.entry;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses an entry's mutations, once, for the wire and the disks of all five replicas. An entry
 * holds only a command or two, so most of the gain comes from a dictionary. It holds native memory.
 */
public final class Compressor implements AutoCloseable {
  /**
   * The most bytes of mutations that an entry may hold, well within what a segment of the log and a
   * frame between nodes take. An entry is sealed at 256 KiB, and its last decision then adds at
   * most 1 MiB, or under three times that with the framing of very many tiny records.
   */
  public static final int MOST_BYTES = 8 << 20;

  private static final int LEVEL = 1;
  private static final int DICTIONARY_BYTES = 2 << 10;

  /** Fewer bytes than this, such as a few acknowledgements, do not pay for a frame's header. */
  private static final int LEAST_BYTES = 48;

  private final ZstdCompressCtx context =
      new ZstdCompressCtx()
          .setLevel(LEVEL)
          .setMagicless(true)
          .setDictID(false)
          .setContentSize(false);
  private @Nullable ZstdDictCompress dictionary;
  private byte[] compressed = new byte[0];

  /** Makes a dictionary, in some tens of milliseconds. It is empty if the samples give none. */
  public static byte[] train(List<byte[]> samples) {
    byte[] trained = new byte[DICTIONARY_BYTES];
    long length = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), trained);
    return Arrays.copyOf(trained, Zstd.isError(length) ? 0 : (int) length);
  }

  void use(byte[] next) {
    ZstdDictCompress before = dictionary;
    dictionary = new ZstdDictCompress(next, LEVEL);
    context.loadDict(dictionary);
    if (before != null) {
      before.close();
    }
  }

  /**
   * Writes the mutations' length and a zstd frame; or 0 and the mutations themselves, if that is
   * shorter.
   */
  void compress(byte[] mutations, int length, ByteWriter out) {
    // Halting here loses one uncommitted entry. Appending it could halt every replica for good.
    Invariant.check(length <= MOST_BYTES, "an entry is small enough to be stored and sent");
    if (length >= LEAST_BYTES) {
      long bound = Zstd.compressBound(length);
      if (compressed.length < bound) {
        compressed = new byte[(int) (2 * bound)];
      }
      int compressedLength =
          context.compressByteArray(compressed, 0, compressed.length, mutations, 0, length);
      if (compressedLength < length) {
        out.varint(length).raw(compressed, 0, compressedLength);
        return;
      }
    }
    out.varint(0).raw(mutations, 0, length);
  }

  @Override
  public void close() {
    context.close();
    if (dictionary != null) {
      dictionary.close();
    }
  }
}
