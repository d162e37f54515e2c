package dev.semel.http.h2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

import dev.semel.http.LentText;
import dev.semel.http.h2.HeaderField.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.stream.IntStream;

/**
 * Reads one connection's HPACK (RFC 7541). A field that is in a table costs no object, and is
 * checked only once. Netty supplies the static table.
 */
final class HeaderDecoder {
  private static final int STATIC_ENTRIES = 61;
  private static final HeaderField[] STATIC_TABLE =
      IntStream.rangeClosed(1, STATIC_ENTRIES)
          .mapToObj(HeaderDecoder::staticEntry)
          .toArray(HeaderField[]::new);

  /** As many of the smallest entries as the table can hold, which is a power of two. */
  private static final int MAX_ENTRIES = DEFAULT_HEADER_TABLE_SIZE / HeaderField.OVERHEAD_BYTES;

  /** The dynamic table is a ring, whose newest entry is at {@link #newest}. */
  private final HeaderField[] table = new HeaderField[MAX_ENTRIES];

  private int newest;
  private int entries;
  private int tableBytes;
  private int maxTableBytes = DEFAULT_HEADER_TABLE_SIZE;

  /** Where the block that is being read goes on. */
  private int at;

  /**
   * Reads a whole block, even if one of its fields is unacceptable, so that the table stays in step
   * with the peer's.
   *
   * @throws Http2Exception if the block is not HPACK, which ends the connection
   */
  void decode(byte[] block, int from, int to, ReceivedHeaders out) throws Http2Exception {
    out.start();
    at = from;
    while (at < to && (block[at] & 0xe0) == 0x20) {
      resize(integer(block, to, 5));
    }
    while (at < to) {
      int first = block[at];
      if (first < 0) {
        out.add(entry(integer(block, to, 7)));
      } else if (first >= 0x40) {
        HeaderField field = literal(block, to, integer(block, to, 6), true, out);
        insert(field);
        out.add(field);
      } else if (first >= 0x20) {
        throw malformed("the table's size changes in the middle of a block");
      } else {
        passing(block, to, integer(block, to, 4), out);
      }
    }
  }

  /** Reads a field that no table keeps. */
  private void passing(byte[] block, int to, int nameIndex, ReceivedHeaders out)
      throws Http2Exception {
    if (nameIndex == 0) {
      out.add(literal(block, to, nameIndex, false, out));
    } else {
      out.add(entry(nameIndex), text(block, to, out));
    }
  }

  /** A name that is kept is interned, so that a search finds the very constant that it asks for. */
  private HeaderField literal(
      byte[] block, int to, int nameIndex, boolean kept, ReceivedHeaders out)
      throws Http2Exception {
    if (nameIndex != 0) {
      HeaderField named = entry(nameIndex);
      return new HeaderField(named.name(), named.kind(), text(block, to, out));
    }
    String name = text(block, to, out).toString();
    return new HeaderField(kept ? name.intern() : name, Kind.of(name), text(block, to, out));
  }

  private LentText text(byte[] block, int to, ReceivedHeaders out) throws Http2Exception {
    int start = at;
    int length = integer(block, to, 7);
    if (length > to - at) {
      throw malformed("a string passes the end of its block");
    }
    at += length;
    LentText text =
        block[start] >= 0
            ? out.lend(block, at - length, length)
            : out.lendDecoded(block, at - length, length);
    if (text == null) {
      throw malformed("a string is not in Huffman code");
    }
    return text;
  }

  /** Reads up to 28 bits beyond the prefix, which is more than any index or length may be. */
  private int integer(byte[] block, int to, int prefixBits) throws Http2Exception {
    if (at == to) {
      throw malformed("a block ends within a field");
    }
    int most = (1 << prefixBits) - 1;
    int value = block[at++] & most;
    if (value < most) {
      return value;
    }
    for (int shift = 0; shift < 28 && at < to; shift += 7) {
      int next = block[at++];
      value += (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed("a number is too long, or passes the end of its block");
  }

  private HeaderField entry(int index) throws Http2Exception {
    int age = index - STATIC_ENTRIES - 1;
    if (index == 0 || age >= entries) {
      throw malformed("no table has the index " + index);
    }
    return age < 0 ? STATIC_TABLE[index - 1] : table[(newest - age) & (MAX_ENTRIES - 1)];
  }

  private void insert(HeaderField field) {
    evictDownTo(maxTableBytes - field.bytes());
    if (field.bytes() <= maxTableBytes) {
      newest = (newest + 1) & (MAX_ENTRIES - 1);
      table[newest] = field;
      entries++;
      tableBytes += field.bytes();
    }
  }

  private void resize(int bytes) throws Http2Exception {
    if (bytes > DEFAULT_HEADER_TABLE_SIZE) {
      throw malformed("the table may not have " + bytes + " bytes");
    }
    maxTableBytes = bytes;
    evictDownTo(bytes);
  }

  /** An evicted entry's place is overwritten, so that its text does not stay in memory. */
  private void evictDownTo(int bytes) {
    while (entries > 0 && tableBytes > bytes) {
      int oldest = (newest - --entries) & (MAX_ENTRIES - 1);
      tableBytes -= table[oldest].bytes();
      table[oldest] = STATIC_TABLE[0];
    }
  }

  private static Http2Exception malformed(String what) {
    return Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, "%s", what);
  }

  private static HeaderField staticEntry(int index) {
    try {
      ByteBuf indexed = Unpooled.wrappedBuffer(new byte[] {(byte) (0x80 | index)});
      var field = new DefaultHttp2HeadersDecoder(false).decodeHeaders(0, indexed).iterator().next();
      String name = field.getKey().toString().intern();
      String value = field.getValue().toString().intern();
      return new HeaderField(name, Kind.of(name), value, true, HeaderField.bytes(name, value));
    } catch (Http2Exception e) {
      throw new IllegalStateException("Netty lacks entry " + index + " of the static table", e);
    }
  }
}
