package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies to {@code taken} that were cut off at the sender's limit. */
class TakenPageTest {
  private static final String FIRST = "{\"other\":[{}],\"taken\":[[11,200,\"b2s=\"";
  private static final byte[] PAGE =
      (FIRST + "],[123],[1234,402,\"bm8=\"]],\"through\":9999}").getBytes(UTF_8);

  @Test
  void whereverAPageIsCutItNeverPassesOverAnEffectOrMisreadsOne() throws IOException {
    List<String> whole = describe(TakenPage.read(PAGE, false, 0, 9999));
    assertThat(whole).containsExactly("11 200 ok", "123 in progress", "1234 402 no");

    for (int length = 0; length < PAGE.length; length++) {
      byte[] start = Arrays.copyOf(PAGE, length);
      assertThatIOException().isThrownBy(() -> TakenPage.read(start, false, 0, 9999));
      if (length < FIRST.length()) {
        assertThatIOException().isThrownBy(() -> TakenPage.read(start, true, 0, 9999));
      } else {
        Result.Page page = TakenPage.read(start, true, 0, 9999);
        assertThat(page.more()).isTrue();
        assertThat(describe(page)).isEqualTo(whole.subList(0, page.effects().size()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "\\/", "\\u002f"})
  void anOutcomeThatIsLongerThanTheWholeReplyGivesItsStart(String slash) throws IOException {
    byte[] outcome = new byte[Endpoint.MAX_CONTROL_BYTES];
    Arrays.fill(outcome, (byte) 0xff);
    String text = Base64.getEncoder().encodeToString(outcome).replace("/", slash);
    byte[] reply = ("{\"taken\":[[5,201,\"" + text).getBytes(UTF_8);

    Result.Page page = TakenPage.read(Arrays.copyOf(reply, Endpoint.MAX_CONTROL_BYTES), true, 0, 9);

    assertThat(page.more()).isTrue();
    assertThat(page.effects()).extracting(Result.Taken::sequence).containsExactly(5L);
    ServiceAnswer answer = page.effects().getFirst().answer();
    assertThat(answer.status()).isEqualTo(201);
    assertThat(answer.truncated()).isTrue();
    assertThat(answer.body()).isEqualTo(Arrays.copyOf(outcome, ServiceAnswer.MAX_BODY_BYTES));
  }

  private static List<String> describe(Result.Page page) {
    return page.effects().stream().map(it -> it.sequence() + " " + describe(it.answer())).toList();
  }

  private static String describe(ServiceAnswer answer) {
    return answer == null
        ? "in progress"
        : answer.status() + " " + new String(answer.body(), UTF_8);
  }
}
