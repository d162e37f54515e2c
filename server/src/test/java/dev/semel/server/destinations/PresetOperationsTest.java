package dev.semel.server.destinations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.effect.Shape;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Each preset against the operations and replies that its provider's specification lists. */
class PresetOperationsTest {
  private static final Map<String, String> OWN_HEADER =
      Map.of("paypal", "paypal-debug-id", "adyen", "pspreference", "stripe", "stripe-version");

  @TempDir Path folder;

  /** The third column says whether the call is sent again if this reply is lost. */
  @ParameterizedTest
  @CsvFileSource(resources = "preset-replies.txt", delimiter = '|')
  void aReplyHasItsVerdictWhereverTheUrlEnds(
      String provider,
      Meaning meaning,
      String sends,
      String method,
      String path,
      int status,
      String body)
      throws IOException {
    byte[] bytes =
        body == null ? new byte[0] : body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    var reply =
        new Result.Response(status, Map.of(OWN_HEADER.get(provider), "1")::get, bytes, false, 0);
    ReplyRules shared = rules(provider, "POST", "");
    ReplyRules single = rules(provider, method, path);
    Shape shape = new Shape(method, Map.of());

    assertThat(List.of(shared.read(path + "?a=b", shape, reply), single.read("", null, reply)))
        .extracting(ReplyRules.Reading::meaning)
        .containsOnly(meaning);
    assertThat(List.of(shared.allowsRepeat(path, shape), single.allowsRepeat("", null)))
        .containsOnly(sends.equals("again"));
  }

  private ReplyRules rules(String provider, String method, String path) throws IOException {
    String settings =
        "provider='%s'\nmethod='%s'\nurl='http://127.0.0.1/v2%s'".formatted(provider, method, path);
    return Rig.settings(folder, settings).getFirst().destination.replies();
  }
}
