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
  private CharSequence[] fields = new CharSequence[12];
  private int size;
  private boolean shared;

  /** Makes a list from alternating names and values. */
  public static Headers of(CharSequence... namesAndValues) {
    Headers headers = new Headers();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      headers.add(namesAndValues[i], namesAndValues[i + 1]);
    }
    return headers;
  }

  public Headers add(CharSequence name, CharSequence value) {
    if (shared) {
      throw new IllegalStateException("a shared list of headers cannot change");
    }
    if (2 * size == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    fields[2 * size] = name.toString();
    fields[2 * size + 1] = value;
    size++;
    return this;
  }

  public Headers addAll(Headers other) {
    for (int i = 0; i < other.size; i++) {
      add(other.name(i), other.value(i));
    }
    return this;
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

  /** The first value under a lower-case name. */
  public @Nullable String get(CharSequence name) {
    int index = indexOf(name);
    return index < 0 ? null : value(index).toString();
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
    String value = get(name);
    try {
      return value == null ? otherwise : Long.parseLong(value);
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
    for (int i = 0; i < size; i++) {
      if (name(i).hashCode() == hash && name(i).equals(wanted)) {
        return i;
      }
    }
    return -1;
  }
}
