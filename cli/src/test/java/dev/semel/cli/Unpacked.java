package dev.semel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.RowHash;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.HexFormat;

/** Whatever unpacks from any offset of some bytes, as zstd with no magic number or as LZ. */
final class Unpacked {
  private static final byte[] ZSTD_MAGIC = HexFormat.of().parseHex("28b52ffd");
  private static final int MOST_BYTES = 1 << 16;
  private static final int HEADER_BYTES = 16;

  private final byte[] bytes;
  private final StringBuilder text = new StringBuilder();

  private Unpacked(byte[] packed) {
    bytes = Arrays.copyOf(packed, packed.length + HEADER_BYTES);
    for (int at = 0; at < packed.length; at++) {
      if (mayStartZstd(at)) {
        addZstd(at);
      }
      int first = numberAt(at);
      if (first > 0) {
        addLz(first, after(at));
        // In a file of blocks, the hashes lie between a payload and its length.
        addLz(numberAt(after(at)), after(after(at)) + first * RowHash.BYTES);
      }
    }
  }

  /**
   * The bytes and what they unpack to. It unpacks twice, since a store packs packed bodies again.
   */
  static String textOf(byte[] packed) {
    String once = new Unpacked(packed).text.toString();
    return new String(packed, ISO_8859_1) + once + new Unpacked(once.getBytes(ISO_8859_1)).text;
  }

  /**
   * Whether a frame's header with no dictionary is there, and then that of a block below 32 KiB.
   */
  private boolean mayStartZstd(int at) {
    int sizeFlag = bytes[at] >> 6 & 3;
    int block = at + 2 + (sizeFlag == 0 ? 0 : (1 << sizeFlag) - (bytes[at] >> 5 & 1));
    int size =
        (bytes[block] & 0xFF) >> 3
            | (bytes[block + 1] & 0xFF) << 5
            | (bytes[block + 2] & 0xFF) << 13;
    return (bytes[at] & 0x1B) == 0 && size > 0 && size < 1 << 15;
  }

  private void addZstd(int at) {
    InputStream whole =
        new SequenceInputStream(
            new ByteArrayInputStream(ZSTD_MAGIC), new ByteArrayInputStream(bytes, at, 1 << 15));
    try (InputStream plain = new ZstdInputStreamNoFinalizer(whole, RecyclingBufferPool.INSTANCE)) {
      for (int next = plain.read(), left = MOST_BYTES;
          next >= 0 && left-- > 0;
          next = plain.read()) {
        text.append((char) next);
      }
    } catch (IOException noMore) {
      // Most offsets start no frame, and a stored block lacks its frame's end.
    }
  }

  /** Adds a payload of this length, and the tail that may follow it. */
  private void addLz(int length, int at) {
    int end = at + length;
    if (length <= 0 || end > bytes.length - HEADER_BYTES || !mayStartLz(at, length)) {
      return;
    }
    BlockReader reader = BlockReader.ofThread();
    Block block = new Block(0, 0, RowHash.UNKEYED, new byte[0], bytes, 0, 0, at, length);
    try {
      byte[] whole = new ByteWriter().varint(length).raw(bytes, at, length).toArray();
      text.append(new String(reader.unpack(whole, 0), ISO_8859_1));
      int tailLength = numberAt(end);
      if (tailLength > 0
          && after(end) + tailLength <= bytes.length
          && mayStartLz(after(end), tailLength)) {
        text.append(new String(reader.tail(block, after(end), tailLength), ISO_8859_1));
      }
    } catch (ByteReader.Malformed none) {
      // Most offsets start no block.
    }
  }

  /** Whether a compressed part starts there, which is empty or has LZ's mark. */
  private boolean mayStartLz(int at, int length) {
    int start = numberAt(at);
    return start == 1 ? length == 1 : start % 2 == 1 && (bytes[after(at)] & 0xF) == 8;
  }

  /** The varint at this offset, or -1 if it is too large for a length in an LZ block. */
  private int numberAt(int at) {
    int number = 0;
    for (int i = 0; i < 3; i++) {
      number |= (bytes[at + i] & 0x7F) << (7 * i);
      if (bytes[at + i] >= 0) {
        return number < 2 * MOST_BYTES ? number : -1;
      }
    }
    return -1;
  }

  private int after(int at) {
    return at + (bytes[at] >= 0 ? 1 : bytes[at + 1] >= 0 ? 2 : 3);
  }
}
