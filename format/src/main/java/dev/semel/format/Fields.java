package dev.semel.format;

import static dev.semel.base.ByteWriter.varintBytes;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The optional fields of a stored value, so that a new feature needs a tag and no new layout. They
 * are immutable, and stay encoded: each is its tag and its value as bytes, in order of tag. A field
 * that is empty, or the number 0, is absent and takes no space.
 *
 * @param <F> the registry of the fields that this kind of value can have
 */
public final class Fields<F extends Fields.Field> {
  /** One entry of a registry. A tag that a release has stored never gets another meaning. */
  public interface Field {
    int tag();
  }

  private static final byte[] EMPTY = new byte[0];
  private static final Fields<?> NONE = new Fields<>(EMPTY, 0);

  private final byte[] encoded;

  /** A bit for each tag, modulo 32. It shows most absent fields without a miss of the cache. */
  private final int tags;

  private Fields(byte[] encoded, int tags) {
    this.encoded = encoded;
    this.tags = tags;
  }

  @SuppressWarnings("unchecked")
  public static <F extends Field> Fields<F> none() {
    return (Fields<F>) NONE;
  }

  /** Makes one set of fields after another, which costs less than adding each to none. */
  public static final class Builder<F extends Field> {
    private final ByteWriter out = new ByteWriter();
    private int tags;

    /** Returns where the caller must write so many bytes, at least one. Tags must ascend. */
    public ByteWriter add(F field, int length) {
      tags |= 1 << field.tag();
      return out.varint(field.tag()).varint(length);
    }

    /** Returns the fields that were added since the last call. */
    public Fields<F> build() {
      Fields<F> fields = tags == 0 ? none() : new Fields<>(out.toArray(), tags);
      out.truncate(0);
      tags = 0;
      return fields;
    }
  }

  public boolean isEmpty() {
    return encoded.length == 0;
  }

  /** A copy of the field's value, which is empty if the field is absent. */
  public byte[] bytes(F field) {
    return (tags & (1 << field.tag())) == 0 ? EMPTY : search(field.tag());
  }

  /** Reads the field's value where it lies, which has no bytes if the field is absent. */
  public ByteReader reader(F field) {
    int start = (tags & (1 << field.tag())) == 0 ? encoded.length : offsetOf(field.tag());
    ByteReader in = new ByteReader(encoded, start, encoded.length - start);
    int length = in.hasMore() && in.varint32() == field.tag() ? in.varint32() : 0;
    return new ByteReader(encoded, in.position(), length);
  }

  private byte[] search(int tag) {
    for (ByteReader in = new ByteReader(encoded); in.hasMore(); in.skip(in.varint32())) {
      if (in.varint32() == tag) {
        return in.bytes();
      }
    }
    return EMPTY;
  }

  public String text(F field) {
    byte[] value = bytes(field);
    return value.length == 0 ? "" : new String(value, UTF_8);
  }

  public long number(F field) {
    byte[] value = bytes(field);
    return value.length == 0 ? 0 : new ByteReader(value).varint();
  }

  public Fields<F> with(F field, byte[] value) {
    return with(field.tag(), value);
  }

  public Fields<F> with(F field, String text) {
    return with(field, text.getBytes(UTF_8));
  }

  public Fields<F> with(F field, long number) {
    return with(field, number == 0 ? EMPTY : new ByteWriter(16).varint(number).toArray());
  }

  public Fields<F> with(int tag, byte[] value) {
    int start = offsetOf(tag);
    int end = offsetOf(tag + 1);
    int added = value.length == 0 ? 0 : varintBytes(tag) + varintBytes(value.length) + value.length;
    ByteWriter out = new ByteWriter(encoded.length - (end - start) + added).raw(encoded, 0, start);
    if (value.length > 0) {
      out.varint(tag).bytes(value);
    }
    return new Fields<>(out.raw(encoded, end, encoded.length - end).array(), tags | (1 << tag));
  }

  /** Where the first field with this tag or a higher one starts. */
  private int offsetOf(int tag) {
    ByteReader in = new ByteReader(encoded);
    int offset = 0;
    while (in.hasMore() && in.varint32() < tag) {
      in.skip(in.varint32());
      offset = in.position();
    }
    return offset;
  }

  public int encodedBytes() {
    return encoded.length;
  }

  public void writeTo(ByteWriter out) {
    out.bytes(encoded);
  }

  public static <F extends Field> Fields<F> readFrom(ByteReader in) {
    byte[] encoded = in.bytes();
    int tags = 0;
    for (ByteReader each = new ByteReader(encoded); each.hasMore(); each.skip(each.varint32())) {
      tags |= 1 << each.varint32();
    }
    return new Fields<>(encoded, tags);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Fields<?> fields && Arrays.equals(encoded, fields.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encoded);
  }
}
