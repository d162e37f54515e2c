package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.semel.app.json.Regions;
import dev.semel.app.json.WriterNotes;
import dev.semel.base.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds one document as Jackson spells it. Each value ends with a comma, which a closing bracket
 * replaces.
 */
final class JsonOutput {
  /** Copying a text whole takes an array, which a text of this length does not repay. */
  private static final int SHORT_CHARS = 24;

  private static final int CHARS_AT_ONCE = 48;
  private static final int LONGEST_ESCAPE = 6;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String SHORT_ESCAPES = "\"\\\b\t\n\f\r";
  private static final String ESCAPE_LETTERS = "\"\\btnfr";

  private static final int MOST_SPARE_BYTES = 64 << 10;
  private static final byte[] NO_BYTES = new byte[0];

  /** A thread's last one. A document takes it away, since another may begin before it ends. */
  private static final class Spare {
    @Nullable JsonOutput output;
  }

  private static final ThreadLocal<Spare> SPARE = ThreadLocal.withInitial(Spare::new);

  private final Spare spare;
  private boolean isRecord;

  /** Whether it is for {@code put}, so that another jar may change it and write it back. */
  boolean isStored;

  /** The record classes that the document may not hold, each with why. */
  Map<Class<?>, String> refused = Map.of();

  /** Whether it has a null, or a boolean in another shape, that a command's input may refuse. */
  boolean mayLackAValue;

  // What a stored record notes. See WriterNotes.
  boolean omitsGetters;
  Set<Integer> renames = Set.of();

  private byte[] bytes = NO_BYTES;
  private int size;
  private int depth;

  private JsonOutput(Spare spare) {
    this.spare = spare;
  }

  /** Begins a document. Once that has ended, this object is valid until the thread's next. */
  static JsonOutput begin(boolean isRecord) {
    Spare spare = SPARE.get();
    JsonOutput out = spare.output == null ? new JsonOutput(spare) : spare.output;
    spare.output = null;
    out.isRecord = isRecord;
    out.isStored = false;
    out.mayLackAValue = false;
    out.omitsGetters = false;
    out.size = 0;
    out.depth = 0;
    return out;
  }

  static JsonOutput toStore(Map<Class<?>, String> refused) {
    JsonOutput out = begin(true);
    out.isStored = true;
    out.refused = refused;
    return out;
  }

  /** A field's name with its quotes and colon, for {@link #token(Token)}. */
  static Token encodeName(String name) {
    JsonOutput out = begin(false);
    out.name(name);
    return new Token(Arrays.copyOf(out.bytes, out.size));
  }

  /** Ends the document. */
  byte[] toArray() {
    release();
    return Arrays.copyOf(bytes, size - 1);
  }

  /** Ends the document with its notes, appends it, and returns its length. */
  int appendStored(ByteWriter into) {
    if (omitsGetters) {
      bytes[size++ - 1] = ' ';
    }
    if (!renames.isEmpty()) {
      byte[] noted = WriterNotes.appendRenames(Arrays.copyOf(bytes, size - 1), renames);
      release();
      into.raw(noted, 0, noted.length);
      return noted.length;
    }
    release();
    into.raw(bytes, 0, size - 1);
    return size - 1;
  }

  private void release() {
    refused = Map.of();
    renames = Set.of();
    spare.output = bytes.length <= MOST_SPARE_BYTES ? this : null;
  }

  /** Call it for each value that may be a time. Only a reader of the same class gets a region. */
  void checkRegion(Object value) {
    if (!isRecord) {
      Regions.refuse(value);
    }
  }

  /** False for a reply or an effect's body, which nobody reads back. */
  boolean isRecord() {
    return isRecord;
  }

  boolean isOutermost() {
    return depth == 1;
  }

  int size() {
    return size;
  }

  /** What has been written since it had this size. */
  ByteBuffer since(int start) {
    return ByteBuffer.wrap(bytes, start, size - start);
  }

  boolean isStored() {
    return isStored;
  }

  void addRename(int rename) {
    renames = renames.isEmpty() ? new TreeSet<>() : renames;
    renames.add(rename);
  }

  void open(char bracket) {
    if (++depth > StreamReadConstraints.DEFAULT_MAX_DEPTH) {
      throw new NotStorable("is nested too deeply", "Split it");
    }
    makeRoom(1);
    bytes[size++] = (byte) bracket;
  }

  void close(char bracket) {
    depth--;
    size -= bytes[size - 1] == ',' ? 1 : 0;
    makeRoom(1);
    bytes[size++] = (byte) bracket;
    bytes[size++] = ',';
  }

  void token(Token encoded) {
    makeRoom(encoded.length() + Token.SHORT_BYTES);
    encoded.copyTo(bytes, size);
    size += encoded.length();
  }

  void constant(Token json) {
    token(json);
    bytes[size++] = ',';
  }

  void name(String name) {
    text(name);
    bytes[size - 1] = ':';
  }

  void raw(byte[] json) {
    makeRoom(json.length);
    System.arraycopy(json, 0, bytes, size, json.length);
    size += json.length;
    bytes[size++] = ',';
  }

  void ascii(String json) {
    append(json);
    bytes[size++] = ',';
  }

  void number(long whole) {
    makeRoom(20);
    size =
        whole >= 0 && whole < Words.NINE_DIGITS
            ? Words.setDigits(bytes, size, (int) whole)
            : NumberOutput.outputLong(whole, bytes, size);
    bytes[size++] = ',';
  }

  void text(String text) {
    makeRoom(text.length() + 2 + Long.BYTES);
    bytes[size++] = '"';
    int copied = text.length() <= SHORT_CHARS ? 0 : copyPlainStart(text);
    for (int from = copied; from < text.length(); from += CHARS_AT_ONCE) {
      encode(text, from, Math.min(text.length(), from + CHARS_AT_ONCE));
    }
    bytes[size++] = '"';
    bytes[size++] = ',';
  }

  /** Copies characters up to the first that needs more than its own byte, and counts them. */
  private int copyPlainStart(String text) {
    byte[] latin1 = text.getBytes(ISO_8859_1);
    System.arraycopy(latin1, 0, bytes, size, latin1.length);
    bytes[size + latin1.length] = '"';
    // The JDK puts a question mark in the place of any character beyond Latin-1.
    int count = -1;
    do {
      count = Words.endOfPlainText(bytes, size + count + 1, '?') - size;
    } while (count < latin1.length && text.charAt(count) == '?');
    size += count;
    return count;
  }

  private void encode(String text, int from, int end) {
    makeRoom(LONGEST_ESCAPE * (end - from) + 1);
    byte[] to = bytes;
    int at = size;
    for (int i = from; i < end; i++) {
      char c = text.charAt(i);
      if (Words.isPlain(c)) {
        to[at++] = (byte) c;
      } else if (c < 0x80 || Character.isSurrogate(c)) {
        size = at;
        escape(c);
        at = size;
      } else if (c < 0x800) {
        to[at++] = (byte) (0xC0 | (c >> 6));
        to[at++] = (byte) (0x80 | (c & 0x3F));
      } else {
        to[at++] = (byte) (0xE0 | (c >> 12));
        to[at++] = (byte) (0x80 | ((c >> 6) & 0x3F));
        to[at++] = (byte) (0x80 | (c & 0x3F));
      }
    }
    size = at;
  }

  private void escape(char c) {
    int known = SHORT_ESCAPES.indexOf(c);
    bytes[size++] = '\\';
    bytes[size++] = (byte) (known < 0 ? 'u' : ESCAPE_LETTERS.charAt(known));
    if (known < 0) {
      append(HEX.toHexDigits(c));
    }
  }

  private void append(String ascii) {
    makeRoom(ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      bytes[size++] = (byte) ascii.charAt(i);
    }
  }

  /** For so many bytes and a comma. */
  private void makeRoom(int more) {
    if (more >= bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more + 1));
    }
  }
}
