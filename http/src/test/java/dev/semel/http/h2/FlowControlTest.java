package dev.semel.http.h2;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Exception;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FlowControlTest {
  private static final int STREAMS = 100;

  private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
  private int looks;

  @Test
  void aReadOfManyWindowUpdatesLooksAtEachBlockedStreamOnce() {
    Http2Connection connection = new Counting();
    channel.pipeline().addLast(connection);
    channel.writeInbound(noStreamWindow(Unpooled.buffer()));
    for (int id = 1; id < 2 * STREAMS; id += 2) {
      connection.writer.status(200);
      connection.send(id, new byte[1], 0, 1);
    }
    ByteBuf read = Unpooled.buffer();
    for (int frame = 0; frame < 500; frame++) {
      noStreamWindow(read).writeInt(4 << 8 | 8).writeByte(0).writeInt(0).writeInt(1);
    }

    channel.writeInbound(read);

    assertThat(looks).isEqualTo(STREAMS);
    channel.finishAndReleaseAll();
  }

  private static ByteBuf noStreamWindow(ByteBuf wire) {
    return wire.writeInt(6 << 8 | 4).writeByte(0).writeInt(0).writeShort(4).writeInt(0);
  }

  private final class Counting extends Http2Connection {
    Counting() {
      super(channel.pipeline().firstContext(), Duration.ZERO);
    }

    @Override
    public boolean mayResume(int id) {
      looks++;
      return true;
    }

    @Override
    public boolean isOpen(int id) {
      return true;
    }

    @Override
    public void onBroken(Http2Exception cause) {
      throw new AssertionError(cause);
    }

    @Override
    public void onAborted(int id, String why) {}

    @Override
    public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) {}

    @Override
    public void onData(int id, ByteBuf data, boolean endStream) {}
  }
}
