package dev.semel.http.h2;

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

  void start() {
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
    if (!field.valid()) {
      fault = "a header has a line break or a NUL";
    } else if (!fits(field)) {
      tooLarge = true;
    } else {
      bytes += field.bytes();
      switch (field.kind()) {
        case ORDINARY -> fields.add(field.name(), field.value());
        case METHOD -> method = field.value();
        case PATH -> path = field.value();
        case STATUS -> status = parseStatus(field.value());
        case OTHER_PSEUDO -> {}
        case BAD_NAME -> {
          hasBadName = true;
          fields.add(field.name(), field.value());
        }
      }
    }
  }

  private boolean fits(HeaderField field) {
    if (path == null && field.kind() == HeaderField.Kind.PATH) {
      return field.value().length() <= Body.MAX_HEAD_BYTES;
    }
    int pathBytes = path == null ? 0 : HeaderField.bytes(":path", path);
    return bytes - pathBytes + field.bytes() <= Body.MAX_HEAD_BYTES;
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
