package dev.semel.rows;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.semel.base.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compresses blocks. A block and its tail are one zstd frame that is flushed between the two, so
 * the tail can refer to the block's rows, and the block can be read without the tail. Only data
 * from below feature level 6 has dictionaries. From level 12, most of an entry's blocks are {@link
 * Lz} instead, with the same two parts.
 */
public final class BlockCompressor {
  /** The lowest that codes literals. Lower ones save time, but cost an eighth more disk. */
  private static final int LEVEL = 1;

  /** In a frame below this size, a table of codes takes about as many bytes as it saves. */
  private static final int LEAST_CODED_BYTES = 1024;

  private static final int UNCODED_LEVEL = -1;

  /** A table of 2,048 places finds nearly all of a block's matches, and takes little cache. */
  private static final int HASH_LOG = 11;

  private static final byte[] NO_DICTIONARY = new byte[0];

  /** Fewer bytes than this do not pay for a frame's header. */
  private static final int LEAST_BYTES = 48;

  /** Input and output pass through native buffers of this size, in pieces if they are larger. */
  private static final int BUFFER_BYTES = 32 << 10;

  /**
   * Shared by all of a thread's compressors. A context for each group would have left the cache by
   * that group's next entry. It digests a dictionary again only when it is given another.
   */
  private static final ThreadLocal<Workspace> WORKSPACE = ThreadLocal.withInitial(Workspace::new);

  private static final class Workspace {
    final ZstdCompressCtx context =
        new ZstdCompressCtx()
            .setHashLog(HASH_LOG)
            .setMagicless(true)
            .setDictID(false)
            .setContentSize(false);
    final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
    byte[] dictionary = NO_DICTIONARY;
    byte[] frame = new byte[BUFFER_BYTES];
  }

  /** The one with no dictionary. */
  public static final BlockCompressor PLAIN = new BlockCompressor(NO_DICTIONARY);

  private static final ThreadLocal<LzEncoder> LZ = ThreadLocal.withInitial(LzEncoder::new);

  private final byte[] dictionary;

  /** Null if it uses only zstd. */
  private final @Nullable CoderTrials trials;

  /** The dictionary may be empty. */
  public BlockCompressor(byte[] dictionary) {
    this(dictionary, null);
  }

  private BlockCompressor(byte[] dictionary, @Nullable CoderTrials trials) {
    this.dictionary = dictionary;
    this.trials = trials;
  }

  /**
   * One whose blocks only feature level 12 can read. It learns what suits its blocks, so it is for
   * one writer.
   */
  public static BlockCompressor withLz() {
    return new BlockCompressor(NO_DICTIONARY, new CoderTrials());
  }

  public boolean usesLz() {
    return trials != null;
  }

  public byte[] dictionary() {
    return dictionary;
  }

  /** Compresses bytes that are not a block. See {@link BlockReader#unpack}. */
  public void pack(ByteWriter plain, ByteWriter out) {
    compress(plain, new ByteWriter(0), out);
  }

  /**
   * Writes the payload and then the tail, each after its length. Each starts with its plain length
   * times two, plus one if it is compressed. An empty tail has no such start.
   */
  void compress(ByteWriter rows, ByteWriter tail, ByteWriter out) {
    int plainBytes = rows.size() + tail.size();
    if (plainBytes < LEAST_BYTES) {
      writeAsTheyAre(rows, tail, out);
      return;
    }
    if (trials == null || plainBytes > Lz.MOST_BYTES) {
      writeZstd(rows, tail, out);
    } else if (plainBytes < LEAST_CODED_BYTES) {
      writeLz(rows, tail, out);
    } else {
      int start = out.size();
      if (trials.triesNext()) {
        writeZstd(rows, tail, out);
        int byZstd = out.size() - start;
        out.truncate(start);
        writeLz(rows, tail, out);
        trials.onTried(out.size() - start, byZstd);
        out.truncate(start);
      }
      if (trials.prefersLz()) {
        writeLz(rows, tail, out);
      } else {
        writeZstd(rows, tail, out);
      }
    }
  }

  private static void writeLz(ByteWriter rows, ByteWriter tail, ByteWriter out) {
    LzEncoder lz = LZ.get();
    lz.encode(rows, tail);
    writeSmaller(rows, tail, lz.coded(), lz.split(), lz.size(), out);
  }

  private void writeZstd(ByteWriter rows, ByteWriter tail, ByteWriter out) {
    int plainBytes = rows.size() + tail.size();
    Workspace space = WORKSPACE.get();
    if (!Arrays.equals(space.dictionary, dictionary)) {
      space.context.loadDict(dictionary);
    }
    space.dictionary = dictionary;
    space.context.setLevel(plainBytes < LEAST_CODED_BYTES ? UNCODED_LEVEL : LEVEL);
    space.context.setPledgedSrcSize(plainBytes);
    // Rows are only flushed even if no tail follows, so that every payload is read alike.
    int split = rows.size() == 0 ? 0 : feed(space, rows, EndDirective.FLUSH, 0);
    int end = feed(space, tail, EndDirective.END, split);
    writeSmaller(rows, tail, space.frame, split, end, out);
  }

  private static void writeSmaller(
      ByteWriter rows, ByteWriter tail, byte[] coded, int split, int end, ByteWriter out) {
    if (end < rows.size() + tail.size()) {
      part(rows.size(), true, coded, 0, split, out);
      tail(tail.size(), true, coded, split, end - split, out);
    } else {
      writeAsTheyAre(rows, tail, out);
    }
  }

  private static void writeAsTheyAre(ByteWriter rows, ByteWriter tail, ByteWriter out) {
    part(rows.size(), false, rows.array(), 0, rows.size(), out);
    tail(tail.size(), false, tail.array(), 0, tail.size(), out);
  }

  /** Compresses into the frame from {@code start} on, and returns where the frame now ends. */
  private static int feed(Workspace space, ByteWriter plain, EndDirective last, int start) {
    int end = start;
    int fed = 0;
    do {
      int piece = Math.min(BUFFER_BYTES, plain.size() - fed);
      space.input.clear().put(plain.array(), fed, piece).flip();
      fed += piece;
      EndDirective directive = fed == plain.size() ? last : EndDirective.CONTINUE;
      boolean drained;
      do {
        drained =
            space.context.compressDirectByteBufferStream(
                space.output.clear(), space.input, directive);
        int length = space.output.position();
        if (end + length > space.frame.length) {
          space.frame = Arrays.copyOf(space.frame, 2 * (end + length));
        }
        space.output.get(0, space.frame, end, length);
        end += length;
      } while (space.input.hasRemaining() || (!drained && directive != EndDirective.CONTINUE));
    } while (fed < plain.size());
    return end;
  }

  private static void tail(
      int plainBytes, boolean compressed, byte[] source, int offset, int length, ByteWriter out) {
    if (plainBytes == 0) {
      out.varint(0);
    } else {
      part(plainBytes, compressed, source, offset, length, out);
    }
  }

  private static void part(
      int plainBytes, boolean compressed, byte[] source, int offset, int length, ByteWriter out) {
    long start = 2L * plainBytes + (compressed ? 1 : 0);
    out.varint((long) ByteWriter.varintBytes(start) + length)
        .varint(start)
        .raw(source, offset, length);
  }
}
