package dev.semel.http.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ContentCodingTest {
  private static final byte[] TEXT = "{\"paid\":true}".repeat(50).getBytes(UTF_8);

  @Test
  void decodesGzipAndBothFormsOfDeflateInAnyOrder() throws IOException {
    assertWhole(decode("GZIP", gzip(TEXT)));
    assertWhole(decode("deflate", deflate(TEXT, false)));
    assertWhole(decode("deflate", deflate(TEXT, true)));
    assertWhole(decode("deflate, gzip", gzip(deflate(TEXT, false))));
    assertWhole(decode("identity", TEXT));
  }

  @Test
  void stopsAtTheLimit() throws IOException {
    HttpResponse response = decode("gzip", gzip(new byte[20 << 20]));

    assertThat(response.body()).hasSize(TEXT.length);
    assertThat(response.truncated()).isTrue();
  }

  @Test
  void flagsWhatItCannotDecodeAndKeepsTheStatus() throws IOException {
    byte[] encoded = gzip(TEXT);
    for (HttpResponse response :
        new HttpResponse[] {
          decode("br", TEXT),
          decode("gzip", TEXT),
          decode("gzip", Arrays.copyOf(encoded, encoded.length / 2))
        }) {
      assertThat(response.status()).isEqualTo(201);
      assertThat(response.truncated()).isTrue();
      assertThat(response.body()).isEqualTo(Arrays.copyOf(TEXT, response.body().length));
    }
  }

  private static void assertWhole(HttpResponse response) {
    assertThat(response.body()).isEqualTo(TEXT);
    assertThat(response.truncated()).isFalse();
  }

  private static HttpResponse decode(String coding, byte[] body) {
    Headers headers = Headers.of("content-encoding", coding);
    return ContentCoding.decode(new HttpResponse(201, headers, body), TEXT.length);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  private static byte[] deflate(byte[] plain, boolean bare) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, bare);
    try (OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(plain);
    } finally {
      deflater.end();
    }
    return bytes.toByteArray();
  }
}
