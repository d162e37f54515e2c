package dev.semel.http.h2;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.LentText;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The header block that a thread read last. It is reused, and only its strings may be kept. */
public final class ReceivedHeaders {
  /** As over HTTP/1.1, the path and the other fields each have a limit of their own. */
  static final int MAX_BYTES = 2 * Body.MAX_HEAD_BYTES + HeaderField.bytes(":path", "");

  /** Without the pseudo-headers. Values that no table holds still lie in the block. */
  public final Headers fields = new Headers();

  public @Nullable String method;
  public @Nullable String path;

  /** The status, or 0 if there is none, or -1 if it is not three digits. */
  public int status;

  /** The block's size as HPACK counts it, which is about what it takes to hold. */
  public int bytes;

  /** Some fields were over the limit, and were left out. */
  public boolean tooLarge;

  /** Some field has a name that HTTP/2 forbids. */
  public boolean hasBadName;

  /** Why the block is unacceptable, or null if it is not. */
  @Nullable String fault;

  private final LentText[] texts =
      Stream.generate(LentText::new).limit(16).toArray(LentText[]::new);
  private final byte[] decoded = new byte[2048];
  private int lentTexts;
  private int decodedBytes;
  private int pathBytes;

  void start() {
    fields.clear();
    lentTexts = 0;
    decodedBytes = 0;
    pathBytes = 0;
    method = null;
    path = null;
    status = 0;
    bytes = 0;
    tooLarge = false;
    hasBadName = false;
    fault = null;
  }

  void add(HeaderField field) {
    add(field, field.value(), field.valid(), field.bytes());
  }

  /** Adds a field that has the name of {@code named}. */
  void add(HeaderField named, LentText value) {
    add(named, value, HeaderField.isValid(value), HeaderField.bytes(named.name(), value));
  }

  /** A text that is valid until the next block. */
  LentText lend(byte[] block, int offset, int length) {
    LentText text = lentTexts < texts.length ? texts[lentTexts++] : new LentText();
    return text.pointAt(block, offset, length);
  }

  /** The same for a text in Huffman code, or null if that is malformed. */
  @Nullable LentText lendDecoded(byte[] block, int offset, int length) {
    int most = Huffman.mostBytes(length);
    boolean fits = most <= decoded.length - decodedBytes;
    byte[] out = fits ? decoded : new byte[most];
    int start = fits ? decodedBytes : 0;
    int end = Huffman.decode(block, offset, offset + length, out, start);
    decodedBytes = fits ? Math.max(start, end) : decodedBytes;
    return end < 0 ? null : lend(out, start, end - start);
  }

  private void add(HeaderField named, CharSequence value, boolean valid, int size) {
    HeaderField.Kind kind = named.kind();
    if (!valid) {
      fault = "a header has a line break or a NUL";
    } else if ((kind == HeaderField.Kind.PATH && path == null)
        ? value.length() > Body.MAX_HEAD_BYTES
        : bytes - pathBytes + size > Body.MAX_HEAD_BYTES) {
      tooLarge = true;
    } else if (kind == HeaderField.Kind.ORDINARY) {
      bytes += size;
      fields.add(named.name(), value);
    } else {
      bytes += size;
      addSpecial(named, value, size);
    }
  }

  private void addSpecial(HeaderField named, CharSequence value, int size) {
    switch (named.kind()) {
      case METHOD -> method = value.toString();
      case PATH -> {
        path = value.toString();
        pathBytes = size;
      }
      case STATUS -> status = parseStatus(value);
      case BAD_NAME -> {
        hasBadName = true;
        fields.add(named.name(), value);
      }
      case ORDINARY, OTHER_PSEUDO -> {}
    }
  }

  private static int parseStatus(CharSequence text) {
    int number = text.length() == 3 ? 0 : -1;
    for (int i = 0; i < 3 && number >= 0; i++) {
      int digit = text.charAt(i) - '0';
      number = digit < 0 || digit > 9 ? -1 : 10 * number + digit;
    }
    return number;
  }
}
