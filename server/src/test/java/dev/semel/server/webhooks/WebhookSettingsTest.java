package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.SettingsTable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
      scheme = 'stripe', secret = '$STRIPE_SECRET' | would be that very text
      scheme = 'stripe', secret = 'a', field = '{type}' | field must name
      scheme = 'stripe', secret = 'a', field = '$.type' | field must name
      scheme = 'stripe', secret = 'a', field = 'items[0].id' | field must name
      scheme = 'stripe', secret = 'a', field = '', is = 'paid' | field must name
      scheme = 'stripe', secret = 'a', field = 'type', is = 'paid, sent' | each whole value
      scheme = 'stripe', secret = 'a', field = 'type', is = ['charge.*'] | each whole value
      scheme = 'stripe', secret = 'a', field = 'type', is = [] | at least one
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      { app = 'outbox', key = 'k', input = '{"unshedule": ["late"]}' } | unshedule is no field
      { app = 'outbox', key = 'k', fill = { 'puts.delivery' = '.' } } | puts is no field
      { app = 'outbox', key = 'k', fill = { 'schedule.a.transact.putt.b' = '.' } } | putt is no field
      { app = 'outbox', key = 'k', input = '{"effects": [{"notafter": 1}]}' } | notafter is no field
      { app = 'a', command = 'c', key = 'k' }, { field = 'f', app = 'a', command = 'd', key = 'k' } | number 2
      """)
  void aRouteThatWouldNotDoWhatItSaysIsRefused(String routes, String words) {
    assertThatThrownBy(() -> read("scheme = 'stripe', secret = 's', events = [" + routes + "]"))
        .hasMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "[1]", "450"})
  void aFieldWithNoValuesMayHoldAnything(String value) throws IOException {
    WebhookSettings webhook = read(ROUTE + "scheme = 'stripe', secret = 's', field = 'refund'");
    assertThat(webhook.commandFor(request("{\"id\":1,\"refund\":" + value + "}"))).isNotNull();
    assertThat(webhook.commandFor(request("{\"id\":1,\"refund\":null}"))).isNull();
  }

  @Test
  void fieldsThatJoinToOneIdDifferInTheirParts() throws IOException {
    WebhookSettings webhook = read(ROUTE + "scheme = 'token', secret = 's', id = '{a}-{b}'");
    var one = webhook.commandFor(request("{\"a\":\"A-1\",\"b\":2}"));
    var other = webhook.commandFor(request("{\"a\":\"A\",\"b\":\"1-2\"}"));
    assertThat(List.of(one.idempotencyKey(), other.idempotencyKey())).containsOnly("w:A-1-2");
    assertThat(one.eventParts()).isNotEqualTo(other.eventParts());
  }

  @Test
  void aSecretWhoseFileIsGoneIsNoLongerBelieved(@TempDir Path folder) throws IOException {
    Path old = Files.writeString(folder.resolve("old"), "leaked");
    Files.writeString(folder.resolve("new"), "fresh");
    Verifier verifier =
        new Verifier(
            read(ROUTE + "scheme = 'token', id = '{id}', secret = ['${file:old}', '${file:new}']"),
            new Secrets(folder, Map.of()));
    Files.delete(old);
    assertThatThrownBy(verifier::reload).hasMessageContaining("no such file");
    assertThat(verifier.whyNot(request("{}", "authorization", "leaked"), TIME)).isNotNull();
    assertThat(verifier.whyNot(request("{}", "authorization", "fresh"), TIME)).isNull();
  }

  @Test
  void theOnlySecretOutlastsAnUnreadableFileButNotAnEmptyOne(@TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("only"), "leaked");
    Verifier verifier =
        new Verifier(
            read(ROUTE + "scheme = 'github', secret = '${file:only}'"),
            new Secrets(folder, Map.of()));
    HttpRequest unsigned = request("{}");
    HttpRequest signed =
        request(
            "{}",
            "x-hub-signature-256",
            verifier.sign(unsigned, "1", TIME).get("x-hub-signature-256"));
    // Even root cannot read a socket as a file.
    Files.delete(file);
    try (ServerSocketChannel socket = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      socket.bind(UnixDomainSocketAddress.of(file));
    }
    for (int i = 0; i < Credentials.BAD_READINGS; i++) {
      assertThatThrownBy(verifier::reload).hasMessageContaining("cannot be read");
    }
    // Nor can it tell whether a link to itself leads to a file, as in a folder that is shut.
    Files.delete(file);
    Files.createSymbolicLink(file, file);
    for (int i = 0; i < Credentials.BAD_READINGS; i++) {
      assertThatThrownBy(verifier::reload).hasMessageContaining("cannot be read");
    }
    Files.delete(file);
    Files.writeString(file, "");
    for (int i = 0; i < Credentials.BAD_READINGS; i++) {
      assertThat(verifier.whyNot(signed, TIME)).isNull();
      assertThatThrownBy(verifier::reload).hasMessageContaining("is empty");
    }
    assertThat(verifier.whyNot(signed, TIME)).isNotNull();
  }

  @Test
  void theManualsIdForAdyenTellsAFailedCaptureFromItsCapture() throws IOException {
    String id = inManual("settings.md", "\"(\\{notificationItems[^\"]*)\"").group(1);
    WebhookSettings webhook = read(ROUTE + "scheme = 'token', secret = 's', id = '" + id + "'");
    assertThat(
            Stream.of(
                    "CAPTURE true 1", "CAPTURE true 2", "CAPTURE false 1", "CAPTURE_FAILED true 1")
                .map(it -> webhook.commandFor(request(adyensEvent(it))).idempotencyKey())
                .distinct())
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"REFUND", "REFUND_FAILED", "REFUNDED_REVERSED", "refund.failed"})
  void theManualsRefundsRouteEachEventThatCanUndoOne(String event) throws IOException {
    assertThat(inManual("webhooks.md", "is = \\[[^]]*\"(" + event + ")\"").group(1))
        .isEqualTo(event);
  }

  /** Stripe copies a payment's metadata to its charge, and not to a dispute or a refund. */
  @Test
  void theManualsRouteForStripeFindsItsOrder() throws IOException {
    MatchResult route = inManual("webhooks.md", "(?s)is = \\[\"([^\"]+)\".*?(key = \"[^\"]+\")");
    WebhookSettings webhook =
        read("scheme = 'stripe', secret = 's', app = 'shop', command = 'c', " + route.group(2));
    String metadata = route.group(1).matches("charge\\.\\w+") ? "{\"order\":\"81\"}" : "{}";
    assertThat(
            webhook
                .commandFor(
                    request(
                        "{\"id\":\"evt_1\",\"data\":{\"object\":{\"metadata\":" + metadata + "}}}"))
                .key())
        .isEqualTo("order-81");
  }

  @Test
  void aFillTakesNoTextThatWasNotUtf8() throws IOException {
    WebhookSettings webhook =
        read(ROUTE + "scheme = 'stripe', secret = 's', fill = { payee = 'name' }");
    byte[] body = "{\"id\":1,\"name\":[\"Müller\"]}".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> webhook.commandFor(HttpRequest.post("/p", new Headers(), body)))
        .hasMessageContaining("name is not valid Unicode");
    assertThat(webhook.commandFor(request(new String(body, UTF_8))).body())
        .asString(UTF_8)
        .contains("M\uFFFDller");
  }

  @ParameterizedTest
  @CsvSource({"expectedVersion, \"\"", "effects.0.notAfter, null", "schedule.t.at, 20400101"})
  void aFillDropsNoGuardOfTheOutbox(String place, String value) throws IOException {
    WebhookSettings webhook =
        read(
            "scheme = 'stripe', secret = 's', app = 'outbox', key = 'k', "
                + "input = '{\"effects\": [{\"idempotencyKey\": null}]}', fill = { '"
                + place
                + "' = 'v' }");
    assertThatThrownBy(() -> webhook.commandFor(request("{\"id\":1,\"v\":" + value + "}")))
        .hasMessageContaining(place + " would be");
    assertThat(webhook.commandFor(request("{\"id\":1,\"v\":1800000000}"))).isNotNull();
  }

  @Test
  void anObjectIsNoneOfARoutesValues() throws IOException {
    WebhookSettings webhook =
        read(ROUTE + "scheme = 'stripe', secret = 's', field = 'type', is = 'paid'");
    assertThat(webhook.commandFor(request("{\"id\":1,\"type\":{}}"))).isNull();
  }

  private static String adyensEvent(String words) {
    return """
        {"live": "false", "notificationItems": [{"NotificationRequestItem": {"eventCode": "%s",
          "success": "%s", "eventDate": "%s", "pspReference": "LARK0001", "merchantReference": "81"}}]}"""
        .formatted((Object[]) words.split(" "));
  }

  private static MatchResult inManual(String page, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(Path.of("../docs", page)))
        .results()
        .findFirst()
        .orElseThrow();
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
