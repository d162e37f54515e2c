package dev.semel.http.h2;

import dev.semel.http.Body;

/** What both ends keep about one open HTTP/2 stream. */
public class Http2Stream {
  public final int id;
  public final Body received = new Body();

  /** The body to send, of which {@link #sentBytes} have been written. */
  byte[] sending = Body.EMPTY;

  int sentBytes;

  /** What the peer has granted to this stream beyond the initial window of its settings. */
  long grantedBytes;

  public Http2Stream(int id) {
    this.id = id;
  }

  public final boolean allSent() {
    return sentBytes == sending.length;
  }
}
