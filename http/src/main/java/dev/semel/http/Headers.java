package dev.semel.http;

import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A short list of header fields. Names are in lower case. The library sets {@code host}, {@code
 * content-length} and {@code connection} itself, and never changes a list that it is given, so one
 * list can serve many messages.
 *
 * <p>Give a value that many messages share as an {@link AsciiString}: HTTP/2 then sends it once a
 * connection. Other values are sent in full each time they change, which suits IDs.
 */
public final class Headers {
  private CharSequence[] fields;
  private int size;
  private boolean shared;

  /** Has the bit of each name's hash, so that most searches for an absent name end at once. */
  private long nameBits;

  private @Nullable Headers sharedStart;

  public Headers() {
    this(6);
  }

  private Headers(int capacity) {
    fields = new CharSequence[2 * capacity];
  }

  /** Makes a list from alternating names and values. */
  public static Headers of(CharSequence... namesAndValues) {
    Headers headers = new Headers();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      headers.add(namesAndValues[i], namesAndValues[i + 1]);
    }
    return headers;
  }

  public Headers add(CharSequence name, CharSequence value) {
    checkUnshared();
    if (2 * size == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    String text = name.toString();
    nameBits |= 1L << text.hashCode();
    fields[2 * size] = text;
    fields[2 * size + 1] = value;
    size++;
    return this;
  }

  public Headers addAll(Headers other) {
    if (size == 0 && other.shared) {
      sharedStart = other;
    }
    for (int i = 0; i < other.size; i++) {
      add(other.name(i), other.value(i));
    }
    return this;
  }

  /** A list that is not shared, and that owns the values which this one has as {@link LentText}. */
  public Headers copy() {
    Headers copy = new Headers(Math.max(1, size));
    for (int i = 0; i < 2 * size; i++) {
      copy.fields[i] = fields[i] instanceof LentText lent ? lent.toString() : fields[i];
    }
    copy.size = size;
    copy.nameBits = nameBits;
    return copy;
  }

  /** Empties a list that is not shared. */
  public void clear() {
    checkUnshared();
    size = 0;
    nameBits = 0;
    sharedStart = null;
  }

  private void checkUnshared() {
    if (shared) {
      throw new IllegalStateException("a shared list of headers cannot change");
    }
  }

  /**
   * Marks a list that many messages will carry. It can no longer change, and HTTP/2 encodes it once
   * a connection.
   */
  public Headers shared() {
    shared = true;
    return this;
  }

  public boolean isShared() {
    return shared;
  }

  /** The shared list with which this one began, and whose encoding serves for those fields. */
  public @Nullable Headers sharedStart() {
    return sharedStart;
  }

  /** The first value under a lower-case name. */
  public @Nullable String get(CharSequence name) {
    CharSequence value = find(name);
    return value == null ? null : value.toString();
  }

  /** As {@link #get}, but with no copy of a value that is {@link LentText}. */
  public @Nullable CharSequence find(CharSequence name) {
    int index = indexOf(name);
    return index < 0 ? null : value(index);
  }

  /** Whether the first value under a name is exactly this text. */
  public boolean is(CharSequence name, String text) {
    CharSequence value = find(name);
    return value != null && text.contentEquals(value);
  }

  /** Whether the first value under a name is what {@link FieldWriter#number} would write. */
  public boolean isNumbered(CharSequence name, AsciiString prefix, long number) {
    CharSequence value = find(name);
    if (value == null) {
      return false;
    }
    int end = value.length();
    long rest = number;
    do {
      if (end == 0 || value.charAt(--end) != '0' + rest % 10) {
        return false;
      }
      rest /= 10;
    } while (rest > 0);
    return end == prefix.length()
        && (value instanceof LentText lent
            ? lent.startsWith(prefix)
            : value.toString().startsWith(prefix.toString()));
  }

  /** All the values under a lower-case name, as one list with commas. */
  public @Nullable String getAll(String name) {
    String all = null;
    for (int i = 0; i < size; i++) {
      if (name(i).equals(name)) {
        all = all == null ? value(i).toString() : all + ", " + value(i);
      }
    }
    return all;
  }

  /** The first value under a name as a decimal number, or {@code otherwise} if it is not one. */
  public long getLong(CharSequence name, long otherwise) {
    CharSequence value = find(name);
    try {
      return value == null ? otherwise : Long.parseLong(value, 0, value.length(), 10);
    } catch (NumberFormatException e) {
      return otherwise;
    }
  }

  public boolean contains(CharSequence name) {
    return indexOf(name) >= 0;
  }

  public int size() {
    return size;
  }

  public String name(int index) {
    return (String) fields[2 * index];
  }

  public CharSequence value(int index) {
    return fields[2 * index + 1];
  }

  /** A string keeps its hash, so the characters of other names are hardly ever read. */
  private int indexOf(CharSequence name) {
    String wanted = name.toString();
    int hash = wanted.hashCode();
    if ((nameBits & (1L << hash)) == 0) {
      return -1;
    }
    for (int i = 0; i < size; i++) {
      if (name(i).hashCode() == hash && name(i).equals(wanted)) {
        return i;
      }
    }
    return -1;
  }
}
