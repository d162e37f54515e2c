package dev.semel.http.server;

import dev.semel.http.h1.Http1;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Netty's HTTP/1.1 decoder, with a limit on the number of header fields. An unfinished head of
 * thousands of tiny fields would otherwise take thirty times its length in memory.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_FIELDS = 256;

  private final ConnectionBudget budget;
  private int fields;
  private boolean inHead = true;

  /** What has been parsed of the head that is arriving. */
  private int headBytes;

  RequestDecoder(ConnectionBudget budget) {
    super(Http1.limits());
    this.budget = budget;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int before = in.readableBytes();
    super.decode(context, in, out);
    headBytes = out.isEmpty() ? headBytes + before - in.readableBytes() : 0;
    inHead = out.isEmpty() ? inHead : out.get(out.size() - 1) instanceof LastHttpContent;
    budget.onUnfinishedHead(inHead && out.isEmpty() ? headBytes + in.readableBytes() : 0);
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
