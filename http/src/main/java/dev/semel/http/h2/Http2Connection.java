package dev.semel.http.h2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The half of an HTTP/2 connection that client and server share: settings, pings, the table of
 * streams and flow control (RFC 9113). Netty parses the frames.
 *
 * <p>Bodies are held whole, so the limit on their size is what protects memory, and the receive
 * windows are simply kept wide open.
 */
public abstract class Http2Connection<S extends Http2Stream> extends ByteToMessageDecoder {
  private static final int RECEIVE_WINDOW = 1 << 30;

  public final FrameWriter writer;
  public final IntObjectHashMap<S> streams = new IntObjectHashMap<>();

  private final ReceivedHeaders received = new ReceivedHeaders();
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(received.decoder());
  private final Listener listener = new Listener();

  /** Streams with some body left that the peer's windows do not admit yet, oldest first. */
  private final Set<S> blocked = new LinkedHashSet<>();

  private long sendWindow = DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = DEFAULT_WINDOW_SIZE;

  /** Bytes received since the peer's window was last topped up. */
  private int receivedBytes;

  public Http2Connection(ChannelHandlerContext context, Duration linger) {
    writer = new FrameWriter(context, linger);
  }

  public abstract void onSettings(Http2Settings settings);

  public abstract void onHeaders(int id, ReceivedHeaders headers, boolean endStream)
      throws Http2Exception;

  public abstract void onData(S stream, ByteBuf data, boolean endStream);

  /** The last byte of the stream's outgoing body has been written. */
  public abstract void onSent(S stream);

  /** The stream ended early; {@code refused} means that the peer did nothing with it. */
  public abstract void onAborted(S stream, boolean refused, String why);

  public abstract void onGoAway(int lastStream);

  /** The peer broke the protocol, so the connection cannot go on. */
  public abstract void onBroken(Http2Exception cause);

  /** Writes more of a body that the peer's windows had held back. */
  public void resume(S stream) {
    sendBody(stream);
  }

  public void onPingAnswered(long payload) {}

  public final void open(Http2Settings settings) {
    writer.settings(
        settings.initialWindowSize(RECEIVE_WINDOW).maxHeaderListSize(Body.MAX_HEAD_BYTES));
    writer.growConnectionWindow(RECEIVE_WINDOW - DEFAULT_WINDOW_SIZE);
  }

  /** Sends the header block begun with the writer, and as much of the body as the peer admits. */
  public final void send(S stream, Headers headers, byte[] body) {
    writer.headers(stream.id, headers, body.length == 0);
    stream.sending = body;
    sendBody(stream);
  }

  public final void forget(S stream) {
    streams.remove(stream.id);
    if (!stream.allSent()) {
      blocked.remove(stream);
    }
  }

  public final List<S> openStreams() {
    return new ArrayList<>(streams.values());
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    try {
      reader.readFrame(context, in, listener);
    } catch (Http2Exception.StreamException e) {
      writer.reset(e.streamId(), e.error());
      abort(e.streamId(), false, String.valueOf(e.getMessage()));
    } catch (Http2Exception e) {
      in.skipBytes(in.readableBytes());
      onBroken(e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    reader.close();
  }

  private void sendBody(S stream) {
    long streamWindow = initialStreamWindow + stream.grantedBytes - stream.sentBytes;
    long admitted = Math.max(0, Math.min(sendWindow, streamWindow));
    int length = (int) Math.min(admitted, stream.sending.length - stream.sentBytes);
    writer.data(stream.id, stream.sending, stream.sentBytes, stream.sentBytes + length);
    stream.sentBytes += length;
    sendWindow -= length;
    if (!stream.allSent()) {
      blocked.add(stream);
      return;
    }
    if (!blocked.isEmpty()) {
      blocked.remove(stream);
    }
    onSent(stream);
  }

  private void resumeBlocked() {
    for (S stream : new ArrayList<>(blocked)) {
      if (sendWindow <= 0) {
        return;
      }
      resume(stream);
    }
  }

  private void abort(int id, boolean refused, String why) {
    S stream = streams.get(id);
    if (stream != null) {
      onAborted(stream, refused, why);
    }
  }

  /** Frames for a stream that is not in the table were in flight when it ended, and are dropped. */
  private final class Listener extends Http2FrameAdapter {
    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean endStream) {
      int length = data.readableBytes() + padding;
      receivedBytes += length;
      if (receivedBytes > RECEIVE_WINDOW / 2) {
        writer.growConnectionWindow(receivedBytes);
        receivedBytes = 0;
      }
      S stream = streams.get(id);
      if (stream != null) {
        onData(stream, data, endStream);
      }
      return length;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context, int id, Http2Headers headers, int padding, boolean endStream)
        throws Http2Exception {
      onHeaders(id, received, endStream);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean endStream)
        throws Http2Exception {
      onHeaders(id, received, endStream);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
      Http2Error error = Http2Error.valueOf(code);
      abort(id, error == Http2Error.REFUSED_STREAM, "the stream was reset with " + error);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
      writer.acknowledgeSettings(settings);
      Integer window = settings.initialWindowSize();
      if (window != null) {
        initialStreamWindow = window;
        resumeBlocked();
      }
      onSettings(settings);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes) {
      if (id == 0) {
        sendWindow += bytes;
        resumeBlocked();
        return;
      }
      S stream = streams.get(id);
      if (stream != null) {
        stream.grantedBytes += bytes;
        if (!stream.allSent()) {
          resume(stream);
        }
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long payload) {
      writer.ping(true, payload);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) {
      onPingAnswered(payload);
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int last, long code, ByteBuf debug) {
      onGoAway(last);
    }

    @Override
    public void onPushPromiseRead(
        ChannelHandlerContext context, int id, int promised, Http2Headers headers, int padding)
        throws Http2Exception {
      throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "push is not enabled");
    }
  }
}
