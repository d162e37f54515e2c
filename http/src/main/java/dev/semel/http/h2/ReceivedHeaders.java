package dev.semel.http.h2;

import dev.semel.http.h2.HeaderField.Kind;
import dev.semel.http.Body;
import dev.semel.http.Headers;
import org.jspecify.annotations.Nullable;

/** The header block that a thread read last. It is reused, but what it refers to may be kept. */
public final class ReceivedHeaders {
  /** As over HTTP/1.1, the path and the other fields each have a limit of their own. */
  static final int MAX_BYTES = 2 * Body.MAX_HEAD_BYTES + HeaderField.bytes(":path", "");

  /** Without the pseudo-headers. */
  public Headers fields = new Headers();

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

  private int pathBytes;

  void start() {
 pathBytes = 0;
    fields = new Headers();
    method = null;
    path = null;
    status = 0;
    bytes = 0;
    tooLarge = false;
    hasBadName = false;
    fault = null;
  }

  void add(HeaderField field) {
    if (field.valid()) {
      add(field.name(), field.kind(), field.value(), field.bytes());
    } else {
      fault = "a header has a line break or a NUL";
    }
  }

  /** Adds a field whose value is known to be valid. */
  void add(String name, Kind kind, String value) {
    add(name, kind, value, HeaderField.bytes(name, value));
  }

  private void add(String name, Kind kind, String value, int fieldBytes) {
    boolean firstPath = kind == Kind.PATH && path == null;
    if ((firstPath ? value.length() : bytes - pathBytes + fieldBytes) > Body.MAX_HEAD_BYTES) {
      tooLarge = true;
      return;
    }
    bytes += fieldBytes;
    switch (kind) {
      case ORDINARY -> fields.add(name, value);
      case METHOD -> method = value;
      case PATH -> {
        path = value;
        pathBytes = fieldBytes;
      }
      case STATUS -> status = parseStatus(value);
      case OTHER_PSEUDO -> {}
      case BAD_NAME -> {
        hasBadName = true;
        fields.add(name, value);
      }
    }
  }

  private static int parseStatus(String text) {
    int number = text.length() == 3 ? 0 : -1;
    for (int i = 0; i < 3 && number >= 0; i++) {
      int digit = Character.digit(text.charAt(i), 10);
      number = digit < 0 ? -1 : 10 * number + digit;
    }
    return number;
  }
}
