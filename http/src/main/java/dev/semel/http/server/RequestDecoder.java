package dev.semel.http.server;

import dev.semel.http.h1.Http1;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/**
 * Netty's HTTP/1.1 decoder, with a limit on the number of header fields. An unfinished head of
 * thousands of tiny fields would otherwise take thirty times its length in memory.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_FIELDS = 256;

  private int fields;

  RequestDecoder() {
    super(Http1.limits());
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fields = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("it has more than " + MAX_FIELDS + " header fields");
    }
    return super.splitHeaderName(line, start, length);
  }
}
