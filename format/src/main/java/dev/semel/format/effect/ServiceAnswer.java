package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A service's final word on an effect.
 *
 * @param succeeded false if it refused for good, as with a declined card
 * @param status the HTTP status that it gave
 * @param body never modified
 * @param truncated whether the body is only the start of what the service sent, or was undecodable
 * @param headers those that its destination keeps, by lower-case name; none below feature level 12
 */
public record ServiceAnswer(
    boolean succeeded, int status, byte[] body, boolean truncated, Map<String, String> headers) {
  public static final int MAX_BODY_BYTES = 64 << 10;

  /** Added to a stored status, it says that headers follow the body. */
  private static final int HAS_HEADERS = 1024;

  /** The outcome of an effect that has never acted, and never will. No service has this status. */
  public static final ServiceAnswer WITHDRAWN = new ServiceAnswer(false, 1, new byte[0]);

  public ServiceAnswer(boolean succeeded, int status, byte[] body) {
    this(succeeded, status, body, false);
  }

  public ServiceAnswer(boolean succeeded, int status, byte[] body, boolean truncated) {
    this(succeeded, status, body, truncated, Map.of());
  }

  /** A fenced receiver's answer, which is a success if its status is 2xx. */
  public static ServiceAnswer ofStatus(int status, byte[] body, boolean truncated) {
    return new ServiceAnswer(status / 100 == 2, status, body, truncated).bounded();
  }

  /** Reads the form that a step of an entry has. */
  public static ServiceAnswer readFrom(ByteReader in) {
    int head = in.varint32();
    return new ServiceAnswer((head & 1) != 0, head >> 2, in.bytes(), (head & 2) != 0)
        .andHeaders(in);
  }

  /** Passes over what {@link #readFrom} would read. */
  public static void skip(ByteReader in) {
    int head = in.varint32();
    in.skip(in.varint32());
    if (head >> 2 >= HAS_HEADERS) {
      readHeaders(in);
    }
  }

  public void writeTo(ByteWriter out) {
    out.varint(storedStatus() << 2 | (truncated ? 2 : 0) | (succeeded ? 1 : 0)).bytes(body);
    writeHeaders(out);
  }

  /** Every stored form has this in place of the status, and ends with {@link #writeHeaders}. */
  int storedStatus() {
    return headers.isEmpty() ? status : status + HAS_HEADERS;
  }

  void writeHeaders(ByteWriter out) {
    if (!headers.isEmpty()) {
      out.varint(headers.size());
      new TreeMap<>(headers).forEach((name, value) -> out.text(name).text(value));
    }
  }

  /** Completes an answer that was read with its {@link #storedStatus}. */
  ServiceAnswer andHeaders(ByteReader in) {
    return status < HAS_HEADERS
        ? this
        : new ServiceAnswer(succeeded, status - HAS_HEADERS, body, truncated, readHeaders(in));
  }

  private static Map<String, String> readHeaders(ByteReader in) {
    Map<String, String> headers = new HashMap<>();
    for (int left = in.varint32(); left > 0; left--) {
      headers.put(in.text(), in.text());
    }
    return Map.copyOf(headers);
  }

  public boolean isWithdrawn() {
    return status == WITHDRAWN.status;
  }

  /** This answer with a body of at most {@link #MAX_BODY_BYTES}. */
  public ServiceAnswer bounded() {
    return body.length <= MAX_BODY_BYTES
        ? this
        : new ServiceAnswer(succeeded, status, Arrays.copyOf(body, MAX_BODY_BYTES), true, headers);
  }
}
