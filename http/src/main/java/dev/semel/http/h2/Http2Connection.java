package dev.semel.http.h2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import dev.semel.http.Body;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The half of an HTTP/2 connection that client and server share: settings, pings and flow control
 * (RFC 9113). It knows streams by their IDs, and keeps nothing about one unless flow control
 * concerns it. Frames may come for a stream that has ended, since they were in flight at the time.
 *
 * <p>Bodies are held whole, so the limit on their size is what protects memory, and the receive
 * windows are simply kept wide open.
 */
public abstract class Http2Connection extends ChannelInboundHandlerAdapter
    implements FrameReader.Listener {
  /**
   * A setting of our own, by which a client names the server's event loop that should serve the
   * connection. Other servers and proxies ignore settings that they do not know.
   */
  public static final char LOOP_SETTING = 0xf53e;

  private static final int RECEIVE_WINDOW = 1 << 30;

  public final FrameWriter writer;

  private final ChannelHandlerContext context;
  private final ControlFrames controlFrames = new ControlFrames();
  private final FrameReader reader = new FrameReader(this);
  private final DefaultHttp2FrameReader controlReader = new DefaultHttp2FrameReader(false);

  /** The streams whose windows the peer has widened, or whose bodies have been held back. */
  private final IntObjectHashMap<Flow> flows = new IntObjectHashMap<>();

  /** Streams with some body left that the peer's windows do not admit yet, oldest first. */
  private final Set<Flow> blocked = new LinkedHashSet<>();

  private long sendWindow = DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = DEFAULT_WINDOW_SIZE;

  private boolean sentBodySinceAsked;

  /** The current read has changed a window that all streams share. */
  private boolean windowsChanged;

  /** Bytes received since the peer's window was last topped up. */
  private int receivedBytes;

  public Http2Connection(ChannelHandlerContext context, Duration linger) {
    this.context = context;
    writer = new FrameWriter(context, linger);
  }

  /** The settings have been acknowledged, and those that concern sending have been applied. */
  public void onSettings(Http2Settings settings) {}

  /** Whether the stream has begun, and {@link #forget} has not been called for it. */
  public abstract boolean isOpen(int id);

  /** The last byte of a body that had been held back has been written. */
  public void onSent(int id) {}

  /**
   * The stream ended early. The peer may have acted on it even if it says REFUSED_STREAM, which
   * HAProxy sends for a request that it has passed on.
   */
  public abstract void onAborted(int id, String why);

  /** A server need do nothing: the client's streams carry on, and it closes when they are done. */
  public void onGoAway(int lastStream) {}

  /** The peer broke the protocol, so the connection cannot go on. */
  public abstract void onBroken(Http2Exception cause);

  /** Whether more of a body that has been held back may be written now. */
  public boolean mayResume(int id) {
    return true;
  }

  /** More of a body that had been held back has been written. */
  public void onResumed(int id) {}

  public void onPingAnswered(long payload) {}

  public final void open(Http2Settings settings) {
    writer.settings(
        settings.initialWindowSize(RECEIVE_WINDOW).maxHeaderListSize(ReceivedHeaders.MAX_BYTES));
    writer.growConnectionWindow(RECEIVE_WINDOW - DEFAULT_WINDOW_SIZE);
  }

  /**
   * Sends the header block begun with the writer, and as much of the body as the peer admits.
   * Returns whether that was all of it. If not, the array is kept, and must not change, until
   * {@link #onSent} or {@link #forget}.
   */
  public final boolean send(int id, byte[] body, int offset, int length) {
    if (length == 0 || (length <= sendWindow && length <= initialStreamWindow)) {
      writer.message(id, body, offset, length);
      sendWindow -= length;
      sentBodySinceAsked |= length > 0;
      return true;
    }
    writer.headers(id, false);
    Flow flow = flowOf(id);
    flow.body = body;
    flow.next = offset;
    flow.end = offset + length;
    if (sendAdmitted(flow)) {
      forget(id);
      return true;
    }
    blocked.add(flow);
    return false;
  }

  /** Whether some of the stream's body is still held back. */
  public final boolean isSending(int id) {
    Flow flow = blocked.isEmpty() ? null : flows.get(id);
    return flow != null && flow.next < flow.end;
  }

  /** Whether flow control holds any body back. */
  public final boolean isHeldBack() {
    return !blocked.isEmpty();
  }

  /** Whether flow control holds bodies back, and has let no byte pass since the last call. */
  public final boolean isStalled() {
    boolean stalled = isHeldBack() && !sentBodySinceAsked;
    sentBodySinceAsked = false;
    return stalled;
  }

  /** The size so far of the header block that awaits its continuation, or 0. */
  public final int unfinishedBlockBytes() {
    return reader.unfinishedBlockBytes();
  }

  /** Must be called for each stream that ends. */
  public final void forget(int id) {
    Flow flow = flows.isEmpty() ? null : flows.remove(id);
    if (flow != null) {
      blocked.remove(flow);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) throws Exception {
    ByteBuf in = (ByteBuf) message;
    try {
      reader.read(in);
      // Once for each read, which may hold a thousand such frames while as many streams wait.
      if (windowsChanged) {
        windowsChanged = false;
        resumeBlocked();
      }
    } catch (Http2Exception e) {
      onBroken(e);
    } finally {
      in.release();
    }
  }

  @Override
  public final void onWindowUsed(int bytes) {
    receivedBytes += bytes;
    if (receivedBytes > RECEIVE_WINDOW / 2) {
      writer.growConnectionWindow(receivedBytes);
      receivedBytes = 0;
    }
  }

  @Override
  public final void onControlFrame(ByteBuf frame) throws Http2Exception {
    controlReader.readFrame(context, frame, controlFrames);
  }

  @Override
  public final void onStreamError(Http2Exception.StreamException cause) {
    writer.reset(cause.streamId(), cause.error());
    onAborted(cause.streamId(), String.valueOf(cause.getMessage()));
  }

  private Flow flowOf(int id) {
    return flows.computeIfAbsent(id, Flow::new);
  }

  /** Returns whether the whole body has now been written. */
  private boolean sendAdmitted(Flow flow) {
    long admitted = Math.max(0, Math.min(sendWindow, initialStreamWindow + flow.extraWindow));
    int length = (int) Math.min(admitted, flow.end - flow.next);
    writer.data(flow.id, flow.body, flow.next, flow.next + length, flow.next + length == flow.end);
    flow.next += length;
    flow.extraWindow -= length;
    sendWindow -= length;
    sentBodySinceAsked |= length > 0;
    return flow.next == flow.end;
  }

  private void resume(Flow flow) {
    if (!blocked.contains(flow) || !mayResume(flow.id)) {
      return;
    }
    boolean all = sendAdmitted(flow);
    if (all) {
      forget(flow.id);
    }
    onResumed(flow.id);
    if (all) {
      onSent(flow.id);
    }
  }

  private void resumeBlocked() {
    for (Flow flow : new ArrayList<>(blocked)) {
      if (sendWindow <= 0) {
        return;
      }
      resume(flow);
    }
  }

  /** One stream's window, and what is left to send of its body. */
  private static final class Flow {
    final int id;

    /** The stream's window, less the initial window of the peer's settings. */
    long extraWindow;

    byte[] body = Body.EMPTY;
    int next;
    int end;

    Flow(int id) {
      this.id = id;
    }
  }

  /** Netty checks and reads the frames that carry no message, which are rare. */
  private final class ControlFrames extends Http2FrameAdapter {
    @Override
    public void onRstStreamRead(ChannelHandlerContext unused, int id, long code) {
      onAborted(id, "the stream was reset with " + Http2Error.valueOf(code));
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings) {
      writer.acknowledgeSettings(settings);
      Integer window = settings.initialWindowSize();
      if (window != null) {
        initialStreamWindow = window;
        windowsChanged = true;
      }
      onSettings(settings);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext unused, int id, int bytes) {
      if (id == 0) {
        sendWindow += bytes;
        windowsChanged = true;
      } else if (isOpen(id)) {
        Flow flow = flowOf(id);
        flow.extraWindow += bytes;
        resume(flow);
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext unused, long payload) {
      writer.ping(true, payload);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext unused, long payload) {
      onPingAnswered(payload);
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext unused, int last, long code, ByteBuf debug) {
      onGoAway(last);
    }
  }
}
