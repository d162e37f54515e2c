package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyBodiesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":1}       | false
          [1,2]          | false
          {"id":1        | true
          {"id":1}{"i    | true
          199            | true
          charged=199    | true
          {"id":1234567} | true
          """)
  void aBodyThatMayBeCutIsWholeIfItIsOneJsonValueWithinTheLimit(String body, boolean truncated) {
    HttpResponse response = new HttpResponse(200, new Headers(), body.getBytes(UTF_8), true);

    assertThat(ReplyBodies.decode(response, 14).truncated()).isEqualTo(truncated);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeJsonWhoseChecksumFailsStaysFlagged(boolean mayBeCut) throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(gzip)) {
      out.write("{}".getBytes(UTF_8));
    }
    byte[] body = gzip.toByteArray();
    body[body.length - 8] ^= 1;
    HttpResponse response =
        new HttpResponse(200, Headers.of("content-encoding", "gzip"), body, mayBeCut);

    assertThat(ReplyBodies.decode(response, 100).truncated()).isTrue();
  }
}
