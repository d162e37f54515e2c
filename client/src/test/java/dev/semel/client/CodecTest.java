package dev.semel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import java.net.URLEncoder;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecTest {
  private static final String ANSWER =
      "{\"group\":12,\"view\":0,\"op\":98765432101,\"effects\":[%s],\"result\":{\"a\":\"é\"}}\n";

  @ParameterizedTest
  @ValueSource(strings = {"", "\"3fa8-1-2-30\"", "\"a-1\",\"b-2\",\"\""})
  void theUsualFormMeansWhatTheParserMakesOfIt(String effects) {
    byte[] body = ANSWER.formatted(effects).getBytes(UTF_8);
    byte[] spaced = (" " + ANSWER.formatted(effects)).getBytes(UTF_8);

    assertThat(UsualAnswer.read(200, spaced)).isNull();
    assertThat(UsualAnswer.read(200, body))
        .usingRecursiveComparison()
        .isEqualTo(Codec.answer(HttpResponse.json(200, spaced)));
    for (int length = 0; length < body.length; length++) {
      assertThat(UsualAnswer.read(200, Arrays.copyOf(body, length))).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\\u0041\"", "\"é\"", "\"a\", \"b\"", "\"a b\""})
  void otherFormsAreLeftToTheParser(String effects) {
    assertThat(UsualAnswer.read(200, ANSWER.formatted(effects).getBytes(UTF_8))).isNull();
  }

  @Test
  void eachCharacterOfAKeyIsEscapedIfItNeedsIt() {
    for (char each = 0; each < 300; each++) {
      String key = "k" + each;

      assertThat(Codec.target(Call.query("a", key, "q")))
          .isEqualTo("/v1/apps/a/" + URLEncoder.encode(key, UTF_8).replace("+", "%20") + "/q");
    }
  }
}
