package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.SettingsTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookSettingsTest {
  private static final String ROUTE = "app = 'shop', command = 'c', key = 'k', ";
  private static final long TIME = 1_614_265_330;

  /** The first two are the providers' own examples. Python's hmac module made the others. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      scheme = 'standard-webhooks', secret = ['b2xk', 'whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw'] | {"test": 2432232314} | webhook-id>msg_p5jXN8AQM9LWM0D4loKWxJek>webhook-timestamp>1614265330>webhook-signature>v1,b2xk v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE= | true
      scheme = 'github', secret = "It's a Secret to Everybody" | Hello, World! | x-hub-signature-256>sha256=757107ea0eb2509fc211221cce984b8a37570b6d7586c22c46f4379c8b043e17 | false
      scheme = 'stripe', secret = 'whsec_a' | {"a": "é"} | stripe-signature>t=1614265330,v1=00,v1=be7e1828fbb780f13c4b3636af64eaa3b66cbcd6c82c6bbc4f70e109e8e2f0fe,v0=11 | true
      scheme = 'shopify', secret = 'a' | {} | x-shopify-hmac-sha256>1eUsNO9z613zfEeVk1tZ4JvzagHcep2j86whJKSRDZE= | false
      scheme = 'hmac', secret = 'a', id = '{id}', header = 'Sig', format = 'ts={timestamp};h1={signature}', content = '{timestamp}:{path}:{body}', algorithm = 'SHA-1' | {} | sig>ts=1614265330;h1=0E0A37A7D762D1F9527B472FA7EE8137D9C14BFE | true
      """)
  void onlyTheSignedBytesAreBelieved(String settings, String body, String headers, boolean expires)
      throws IOException {
    Verifier verifier = new Verifier(read(ROUTE + settings), new Secrets(Path.of(""), Map.of()));
    String[] signed = headers.split(">");
    assertThat(verifier.whyNot(request(body, signed), TIME + 300)).isNull();
    assertThat(verifier.whyNot(request(body + " ", signed), TIME)).contains("does not match");
    assertThat(verifier.whyNot(request(body), TIME)).contains("no header");
    assertThat(verifier.whyNot(request(body, signed), TIME + 301) != null).isEqualTo(expires);
  }

  @Test
  void theFirstRouteThatTakesAnEventGivesItsKeyAndInput() throws IOException {
    WebhookSettings webhook =
        read(
            "scheme = 'token', secret = 's', id = '{a}/{b}', events = ["
                + "{ field = 'type', is = ['paid', 'sent'], app = 'outbox', key = 'o-{items.0}', input = '{\"unschedule\":[\"w\"]}', fill = { 'put.sum' = 'b' } },"
                + "{ field = 'header:X-Kind', app = 'shop', command = 'c', key = '{none}' }]");
    var command =
        webhook.commandFor(
            request("{\"type\":\"paid\",\"a\":\"x/y\",\"b\":4.50,\"items\":[\"{a}\"]}"));
    assertThat(command.key()).isEqualTo("o-{a}");
    assertThat(command.idempotencyKey()).isEqualTo("w:x%2Fy/4.50");
    assertThat(command.body())
        .asString(UTF_8)
        .isEqualTo("{\"unschedule\":[\"w\"],\"put\":{\"sum\":4.50}}");

    assertThat(webhook.commandFor(request("{\"type\":\"other\"}"))).isNull();
    assertThatThrownBy(() -> webhook.commandFor(request("{\"type\":\"paid\"")))
        .hasMessage("it is not JSON");
    assertThatThrownBy(() -> webhook.commandFor(request("{}", "x-kind", "a")))
        .hasMessage("it has no field none");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      scheme = 'stripe' | secret is missing
      scheme = 'paypal', secret = 'a' | scheme must be
      scheme = 'token', secret = 'a', id = 'id' | id must name
      scheme = 'stripe', secret = 'a', input = '{' | not JSON
      """)
  void aBadSettingIsNamed(String settings, String words) {
    assertThatThrownBy(() -> read(ROUTE + settings)).hasMessageContaining(words);
  }

  /** Either would become a stand-in for any character, so two events or keys would become one. */
  @ParameterizedTest
  @ValueSource(strings = {"\\ud800", "é"})
  void aFieldThatIsNotUnicodeNamesNothing(String id) throws IOException {
    WebhookSettings webhook = read(ROUTE + "scheme = 'stripe', secret = 's'");
    byte[] body = ("{\"id\":\"" + id + "\"}").getBytes(ISO_8859_1);
    assertThatThrownBy(() -> webhook.commandFor(HttpRequest.post("/p", new Headers(), body)))
        .hasMessageContaining("id is not valid Unicode");
  }

  private static HttpRequest request(String body, String... headers) {
    return HttpRequest.post("/p", Headers.of(headers), body.getBytes(UTF_8));
  }

  private static WebhookSettings read(String settings) throws IOException {
    SettingsTable table =
        new SettingsTable(new TomlMapper().readTree("w = {" + settings + "}"), Path.of(""));
    WebhookSettings read = WebhookSettings.readAll(table).getFirst();
    table.refuseUnknown();
    return read;
  }
}
