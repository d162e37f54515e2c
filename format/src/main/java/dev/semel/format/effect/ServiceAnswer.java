package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;

/**
 * A service's final word on an effect.
 *
 * @param succeeded false if it refused for good, as with a declined card
 * @param status the HTTP status that it gave
 * @param body never modified
 * @param truncated whether the body is only the start of what the service sent, or was undecodable
 */
public record ServiceAnswer(boolean succeeded, int status, byte[] body, boolean truncated) {
  public static final int MAX_BODY_BYTES = 64 << 10;

  /** The outcome of an effect that has never acted, and never will. No service has this status. */
  public static final ServiceAnswer WITHDRAWN = new ServiceAnswer(false, 1, new byte[0]);

  public ServiceAnswer(boolean succeeded, int status, byte[] body) {
    this(succeeded, status, body, false);
  }

  /** A fenced receiver's answer, which is a success if its status is 2xx. */
  public static ServiceAnswer ofStatus(int status, byte[] body, boolean truncated) {
    return new ServiceAnswer(status / 100 == 2, status, body, truncated).bounded();
  }

  /** Reads the form that a step of an entry has. */
  public static ServiceAnswer readFrom(ByteReader in) {
    int head = in.varint32();
    return new ServiceAnswer((head & 1) != 0, head >> 2, in.bytes(), (head & 2) != 0);
  }

  /** Passes over what {@link #readFrom} would read. */
  public static void skip(ByteReader in) {
    in.varint32();
    in.skip(in.varint32());
  }

  public void writeTo(ByteWriter out) {
    out.varint(status << 2 | (truncated ? 2 : 0) | (succeeded ? 1 : 0)).bytes(body);
  }

  public boolean isWithdrawn() {
    return status == WITHDRAWN.status;
  }

  /** This answer with a body of at most {@link #MAX_BODY_BYTES}. */
  public ServiceAnswer bounded() {
    return body.length <= MAX_BODY_BYTES
        ? this
        : new ServiceAnswer(succeeded, status, Arrays.copyOf(body, MAX_BODY_BYTES), true);
  }
}
