package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
