package dev.semel.http.h2;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Netty's own decoder, with all its checks on, must read back whatever is written. */
class HeaderEncoderTest {
  @Test
  void randomBlocksComeBackWholeThroughFullAndShrunkTables() throws Exception {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      HeaderEncoder encoder = new HeaderEncoder();
      DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(true, 1 << 20);
      Headers shared = new Headers();
      for (int block = 0; block < 40; block++) {
        if (random.nextInt(60) == 0) {
          int tableBytes = random.nextInt(8192);
          decoder.maxHeaderTableSize(tableBytes);
          encoder.limitTable(tableBytes);
        }
        List<String> written = new ArrayList<>();
        for (int field = random.nextInt(10); field >= 0; field--) {
          String name = "n" + random.nextInt(1 + seed % 50);
          int size = random.nextInt(20) == 0 ? random.nextInt(20_000) : random.nextInt(3) * 127;
          String value = "v".repeat(random.nextBoolean() ? size : random.nextInt(4));
          encoder.field(name, random.nextBoolean() ? AsciiString.of(value) : value);
          written.add(name + "=" + value);
          if (random.nextInt(4) == 0) {
            long number = random.nextLong() >>> (1 + random.nextInt(63));
            encoder.number(AsciiString.of(name), AsciiString.of(value), number);
            written.add(name + "=" + value + number);
          }
          if (random.nextInt(4) == 0) {
            encoder.field(name, ("<" + value + ">").getBytes(US_ASCII), 1, value.length());
            written.add(name + "=" + value);
          }
          if (random.nextInt(20) == 0) {
            shared = Headers.of(name, AsciiString.of(value), "lease", "l" + block);
          }
          if (random.nextBoolean()) {
            Headers list =
                random.nextBoolean()
                    ? shared.shared()
                    : new Headers().addAll(shared.shared()).add(name, value);
            encoder.fields(list);
            for (int i = 0; i < list.size(); i++) {
              written.add(list.name(i) + "=" + list.value(i));
            }
          }
        }

        List<String> read = new ArrayList<>();
        decoder
            .decodeHeaders(1, Unpooled.wrappedBuffer(encoder.block(), 0, encoder.length()))
            .forEach(field -> read.add(field.getKey() + "=" + field.getValue()));
        encoder.startNextBlock();
        assertThat(read).as("seed %d", seed).isEqualTo(written);
      }
    }
  }

  @Test
  void aRepeatedFieldTakesOneByte() {
    HeaderEncoder encoder = new HeaderEncoder();
    encoder.field("content-type", "application/json");
    encoder.startNextBlock();

    encoder.field("content-type", "application/json");

    assertThat(encoder.length()).isOne();
  }
}
