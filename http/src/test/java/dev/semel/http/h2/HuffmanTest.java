package dev.semel.http.h2;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.BitSet;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HuffmanTest {
  /** Long codes begin with many ones, and so does padding, so most bytes here are all ones. */
  @Test
  void anyBytesMeanWhatTheyMeanToNetty() {
    Random random = new Random(1);
    DefaultHttp2HeadersDecoder netty = new DefaultHttp2HeadersDecoder(false, 1 << 20);
    BitSet seen = new BitSet();
    for (int round = 0; round < 200_000; round++) {
      byte[] coded = new byte[random.nextInt(12)];
      for (int i = 0; i < coded.length; i++) {
        coded[i] =
            (byte) (random.nextBoolean() ? -1 : random.nextInt(256) | random.nextInt(2) * 0xf0);
      }
      byte[] out = new byte[1 + Huffman.mostBytes(coded.length)];

      int end = Huffman.decode(coded, 0, coded.length, out, 1);

      String text = end < 0 ? null : new String(out, 1, end - 1, ISO_8859_1);
      assertThat(text).as("round %d", round).isEqualTo(decode(netty, coded));
      for (int at = 1; at < end; at++) {
        seen.set(out[at] & 0xff);
      }
    }
    assertThat(seen.cardinality()).isEqualTo(256);
  }

  private static @Nullable String decode(DefaultHttp2HeadersDecoder netty, byte[] coded) {
    ByteBuf field = Unpooled.buffer().writeByte(1).writeByte(0x80 | coded.length).writeBytes(coded);
    try {
      return netty.decodeHeaders(1, field).iterator().next().getValue().toString();
    } catch (Http2Exception refused) {
      return null;
    }
  }
}
