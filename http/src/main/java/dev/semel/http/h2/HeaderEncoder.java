package dev.semel.http.h2;

import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Writes HPACK (RFC 7541) for a connection whose messages all look alike. Its table is filled once
 * and never evicts, which needs no hashing, and IDs cannot push out what is worth keeping.
 */
final class HeaderEncoder implements FieldWriter {
  // Entries of the static table.
  private static final int PATH_INDEX = 4;
  private static final int STATUS_200_INDEX = 8;
  private static final int CONTENT_LENGTH_INDEX = 28;

  private static final int FIRST_DYNAMIC_INDEX = 62;

  private static final int LOG10_OF_2_IN_4096THS = 1233;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  /** The table is searched from end to end for a field that is not shared, so it stays short. */
  private static final int MAX_ENTRIES = 40;

  /** A sender replaces its shared lists now and then, so all are forgotten at this many. */
  private static final int MAX_SHARED_LISTS = 256;

  /** Shared lists as they were encoded. A change to the table shifts every index, and clears it. */
  @SuppressWarnings("IdentityHashMapUsage") // A list has no equality but its identity.
  private final Map<Headers, byte[]> encoded = new IdentityHashMap<>();

  // The table, oldest first. The names' hashes let a search pass over most without reading them.
  private final int[] hashes = new int[MAX_ENTRIES];
  private final String[] names = new String[MAX_ENTRIES];
  private final String[] values = new String[MAX_ENTRIES];
  private int entries;
  private int freeTableBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

  private byte[] block = new byte[256];

  /** Where the block so far ends in its array. */
  private int end;

  /**
   * Call this between two blocks. The peer's settings may have named a smaller size before this
   * one, which must be signalled too (RFC 7541, section 4.2), so the table is always emptied. If
   * the peer wants a smaller table than the default, it stays empty.
   */
  void limitTable(long bytes) {
    entries = 0;
    encoded.clear();
    freeTableBytes = 0;
    end = 0;
    integer(0x20, 5, 0);
    if (bytes >= Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE) {
      freeTableBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
      integer(0x20, 5, freeTableBytes);
    }
  }

  void status(int status) {
    if (status == 200) {
      reserve(1);
      integer(0x80, 7, STATUS_200_INDEX);
    } else {
      number(STATUS_200_INDEX, AsciiString.EMPTY_STRING, status);
    }
  }

  void path(String start, byte[] rest, int offset, int length) {
    reserve(HeaderField.bytes("", start) + length);
    integer(0x00, 4, PATH_INDEX);
    integer(0x00, 7, start.length() + length);
    characters(start);
    System.arraycopy(rest, offset, block, end, length);
    end += length;
  }

  void contentLength(int bytes) {
    number(CONTENT_LENGTH_INDEX, AsciiString.EMPTY_STRING, bytes);
  }

  @Override
  public void field(CharSequence name, byte[] bytes, int offset, int length) {
    int entry = find(name.toString(), 0);
    if (entry == entries) {
      FieldWriter.super.field(name, bytes, offset, length);
      return;
    }
    reserve(HeaderField.OVERHEAD_BYTES + length);
    integer(0x00, 4, indexOf(entry));
    integer(0x00, 7, length);
    System.arraycopy(bytes, offset, block, end, length);
    end += length;
  }

  @Override
  public void field(CharSequence anyName, CharSequence anyValue) {
    String name = anyName.toString();
    String value = anyValue.toString();
    int nameIndex = 0;
    for (int i = find(name, 0); i < entries; i = find(name, i + 1)) {
      nameIndex = indexOf(i);
      if (values[i].equals(value)) {
        reserve(2);
        integer(0x80, 7, nameIndex);
        return;
      }
    }
    int entryBytes = HeaderField.bytes(name, value);
    reserve(entryBytes);
    // The first value under a name goes in whatever it is, so that the name has an index.
    boolean worthKeeping = nameIndex == 0 || anyValue instanceof AsciiString;
    if (worthKeeping && entries < MAX_ENTRIES && entryBytes <= freeTableBytes) {
      hashes[entries] = name.hashCode();
      names[entries] = name;
      values[entries++] = value;
      freeTableBytes -= entryBytes;
      encoded.clear();
      integer(0x40, 6, nameIndex);
    } else {
      integer(0x00, 4, nameIndex);
    }
    if (nameIndex == 0) {
      string(name);
    }
    string(value);
  }

  @Override
  public void number(AsciiString name, AsciiString prefix, long number) {
    int entry = find(name.toString(), 0);
    if (entry == entries) {
      FieldWriter.super.number(name, prefix, number);
    } else {
      number(indexOf(entry), prefix, number);
    }
  }

  private void number(int nameIndex, AsciiString prefix, long number) {
    int guess =
        ((Long.SIZE - Long.numberOfLeadingZeros(number | 1)) * LOG10_OF_2_IN_4096THS) >>> 12;
    int digits = (number | 1) < POWERS_OF_TEN[guess] ? guess : guess + 1;
    int prefixBytes = prefix.length();
    reserve(HeaderField.OVERHEAD_BYTES + prefixBytes + digits);
    integer(0x00, 4, nameIndex);
    integer(0x00, 7, prefixBytes + digits);
    byte[] bytes = block;
    System.arraycopy(prefix.array(), prefix.arrayOffset(), bytes, end, prefixBytes);
    int first = end + prefixBytes;
    end = first + digits;
    long rest = number;
    for (int at = first + digits - 1; at >= first; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
  }

  @Override
  public void fields(Headers headers) {
    if (headers.isShared()) {
      shared(headers);
      return;
    }
    Headers start = headers.sharedStart();
    if (start != null) {
      shared(start);
    }
    for (int i = start == null ? 0 : start.size(); i < headers.size(); i++) {
      field(headers.name(i), headers.value(i));
    }
  }

  private void shared(Headers headers) {
    byte[] bytes = encoded.get(headers);
    if (bytes != null) {
      reserve(bytes.length);
      System.arraycopy(bytes, 0, block, end, bytes.length);
      end += bytes.length;
      return;
    }
    int start = end;
    int entriesBefore = entries;
    FieldWriter.super.fields(headers);
    // Bytes that add to the peer's table must not be sent twice.
    if (entries == entriesBefore) {
      if (encoded.size() == MAX_SHARED_LISTS) {
        encoded.clear();
      }
      encoded.put(headers, Arrays.copyOfRange(block, start, end));
    }
  }

  /** The block so far is {@link #length} of these bytes. */
  byte[] block() {
    return block;
  }

  int length() {
    return end;
  }

  void startNextBlock() {
    end = 0;
  }

  /** The next entry with this name, or else {@link #entries}. */
  private int find(String name, int from) {
    int hash = name.hashCode();
    int entry = from;
    while (entry < entries && !(hashes[entry] == hash && names[entry].equals(name))) {
      entry++;
    }
    return entry;
  }

  private int indexOf(int entry) {
    return FIRST_DYNAMIC_INDEX + entries - 1 - entry;
  }

  private void string(String text) {
    integer(0x00, 7, text.length());
    characters(text);
  }

  private void characters(String text) {
    byte[] bytes = block;
    int at = end;
    for (int i = 0; i < text.length(); i++) {
      bytes[at + i] = AsciiString.c2b(text.charAt(i));
    }
    end = at + text.length();
  }

  private void integer(int pattern, int prefixBits, int value) {
    int most = (1 << prefixBits) - 1;
    block[end++] = (byte) (pattern | Math.min(value, most));
    if (value >= most) {
      int rest = value - most;
      for (; rest >= 0x80; rest >>>= 7) {
        block[end++] = (byte) (0x80 | rest);
      }
      block[end++] = (byte) rest;
    }
  }

  private void reserve(int bytes) {
    if (end + bytes > block.length) {
      block = Arrays.copyOf(block, 2 * (end + bytes));
    }
  }
}
