package dev.semel.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.ByteArrayOutputStream;
import java.util.Queue;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The other end is always Netty's own handler. */
class TlsHandlerTest {
  private final Random random = new Random(1);
  private final EmbeddedChannel ours = new EmbeddedChannel();
  private final EmbeddedChannel theirs = new EmbeddedChannel();

  @Test
  void carriesWritesOfAnySizeThatAreCutAnywhere() throws Exception {
    assertThat(connect("TLSv1.3", null).isEstablished()).isTrue();
    for (int round = 0; round < 300; round++) {
      byte[] text = text(random.nextInt(1 << random.nextInt(19)));
      byte[] records = written(theirs, text);
      for (int at = 0, length; at < records.length; at += length) {
        length = Math.min(records.length - at, 1 + random.nextInt(1 << random.nextInt(19)));
        ours.writeInbound(Unpooled.buffer(length).writeBytes(records, at, length));
      }
      assertThat(drain(ours.inboundMessages())).isEqualTo(text);

      feed(theirs, written(ours, text));
      assertThat(drain(theirs.inboundMessages())).isEqualTo(text);
    }
  }

  @Test
  void writesThatTheSocketStillHoldsAreNotOverwritten() throws Exception {
    connect("TLSv1.3", null);
    ours.writeOutbound(Unpooled.wrappedBuffer(new byte[] {1}));

    feed(theirs, written(ours, new byte[] {2}));

    assertThat(drain(theirs.inboundMessages())).containsExactly(1, 2);
  }

  @Test
  void aDamagedRecordEndsTheInputAfterThoseBeforeIt() throws Exception {
    connect("TLSv1.3", null);
    byte[] sound = text(100);
    theirs.writeOutbound(Unpooled.wrappedBuffer(sound));
    byte[] records = written(theirs, text(100));
    records[records.length - 30] ^= 1;

    assertThatThrownBy(() -> feed(ours, records)).hasCauseInstanceOf(SSLException.class);
    feed(ours, written(theirs, text(100)));

    assertThat(drain(ours.inboundMessages())).isEqualTo(sound);
  }

  @Test
  void answersARequestForNewKeysAtOnceAndGoesOn() throws Exception {
    connect("TLSv1.3", null);
    byte[] text = text(100);
    theirs.pipeline().get(SslHandler.class).engine().beginHandshake();

    feed(ours, written(theirs, text));

    assertThat(ours.outboundMessages()).isNotEmpty();
    feed(theirs, written(ours, drain(ours.inboundMessages())));
    assertThat(drain(theirs.inboundMessages())).isEqualTo(text);
  }

  @Test
  void hearsTheOtherEndsClose() throws Exception {
    TlsHandler handler = connect("TLSv1.3", null);
    theirs.pipeline().get(SslHandler.class).closeOutbound();

    feed(ours, drain(theirs.outboundMessages()));

    assertThat(handler.sslCloseFuture().isSuccess()).isTrue();
  }

  @Test
  void announcesItsOwnClose() throws Exception {
    connect("TLSv1.3", null);
    SslHandler other = theirs.pipeline().get(SslHandler.class);
    ours.close();

    feed(theirs, drain(ours.outboundMessages()));

    assertThat(other.sslCloseFuture().isSuccess()).isTrue();
  }

  @Test
  void leavesOlderVersionsToNetty() throws Exception {
    assertThat(connect("TLSv1.2", null).isEstablished()).isFalse();
  }

  @Test
  void leavesOtherProtocolsToNetty() throws Exception {
    assertThat(connect("TLSv1.3", "h2").isEstablished()).isFalse();
  }

  @Test
  void aRecordThatBeginsWithTheEndOfTheHandshakeIsFinishedByNetty() throws Exception {
    TlsHandler handler = beginToConnect("TLSv1.3", null);
    byte[] text = text(100);
    byte[] records = written(theirs, text);

    ours.writeInbound(Unpooled.buffer().writeBytes(records, 0, records.length - 50));
    ours.writeInbound(Unpooled.buffer().writeBytes(records, records.length - 50, 50));

    assertThat(drain(ours.inboundMessages())).isEqualTo(text);
    assertThat(handler.isEstablished()).isTrue();
  }

  private TlsHandler connect(String version, @Nullable String protocol) throws Exception {
    TlsHandler handler = beginToConnect(version, protocol);
    makeRoundTrip();
    assertThat(handler.handshakeFuture().isSuccess()).isTrue();
    return handler;
  }

  private TlsHandler beginToConnect(String version, @Nullable String protocol) throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=a").setIsCertificateAuthority(true).buildSelfSigned();
    var server = SslContextBuilder.forServer(own.toKeyManagerFactory()).protocols(version).build();
    var client =
        SslContextBuilder.forClient()
            .trustManager(own.toTrustManagerFactory())
            .endpointIdentificationAlgorithm(null)
            .build();
    TlsHandler handler = new TlsHandler(server.newEngine(ByteBufAllocator.DEFAULT), protocol);
    ours.pipeline().addLast(handler);
    theirs.pipeline().addLast(client.newHandler(ByteBufAllocator.DEFAULT));
    makeRoundTrip();
    return handler;
  }

  private void makeRoundTrip() {
    feed(ours, drain(theirs.outboundMessages()));
    feed(theirs, drain(ours.outboundMessages()));
  }

  private byte[] text(int length) {
    byte[] text = new byte[length];
    random.nextBytes(text);
    return text;
  }

  private static byte[] written(EmbeddedChannel channel, byte[] text) {
    channel.writeOutbound(Unpooled.wrappedBuffer(text));
    return drain(channel.outboundMessages());
  }

  private static void feed(EmbeddedChannel channel, byte[] records) {
    channel.writeInbound(Unpooled.buffer().writeBytes(records));
  }

  private static byte[] drain(Queue<Object> buffers) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (ByteBuf each; (each = (ByteBuf) buffers.poll()) != null; each.release()) {
      all.writeBytes(ByteBufUtil.getBytes(each));
    }
    return all.toByteArray();
  }
}
