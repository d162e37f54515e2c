package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Reading;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each preset against the operations and replies that its provider's specification lists. */
class PresetOperationsTest {
  /** A provider's own header, and a success and an error that no specification has yet. */
  private record Provider(String header, String newSuccess, int errorStatus, String newError) {}

  private static final Map<String, Provider> PROVIDERS =
      Map.of(
          "stripe",
          new Provider(
              "stripe-version: 1",
              "{'id':'1','object':'new'}",
              400,
              "{'error':{'type':'invalid_request_error','code':'new'}}"),
          "adyen",
          new Provider("pspreference: 1", "{}", 403, "{'errorCode':'1','errorType':'new'}"),
          "paypal",
          new Provider(
              "paypal-debug-id: 1",
              "{'id':'1','status':'CREATED_ANEW'}",
              422,
              "{'name':'UNPROCESSABLE_ENTITY','debug_id':'1','details':[{'issue':'NEW'}]}"));

  private static final Map<String, ReplyRules> PRESETS = new HashMap<>();

  enum Kind {
    READ,
    /** Makes something that nobody can use without the reply. */
    OFFER,
    /** Changes something, and moves no money. */
    CHANGE,
    /** Its errors are final, and its successes are judged by their status. */
    JUDGED,
    MONEY,
    UNLISTED
  }

  record Row(
      String provider,
      Meaning meaning,
      String operation,
      int status,
      String reply,
      String request,
      String header) {
    Reading readBy(ReplyRules rules) {
      String[] call = operation.split(" ", -1);
      return rules.read(call[1], new Shape(call[0], Map.of()), bytes(request), response());
    }

    Result.Response response() {
      String line = header.isEmpty() ? PROVIDERS.get(provider).header() : header;
      return new Result.Response(status, Headers.of(line.split(": "))::get, bytes(reply), false, 0);
    }
  }

  @BeforeAll
  static void readPresets(@TempDir Path folder) throws IOException {
    for (String name : PROVIDERS.keySet()) {
      String settings = "provider='" + name + "'\nurl='http://127.0.0.1/v2'";
      PRESETS.put(name, Rig.settings(folder, settings).getFirst().destination.replies());
    }
  }

  static Stream<Row> rows() throws IOException {
    try (InputStream table = PresetOperationsTest.class.getResourceAsStream("preset-replies.txt")) {
      return new String(table.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> Arrays.stream((line + "|||").split("\\|", -1)).map(String::strip).toList())
          .map(
              it ->
                  new Row(
                      it.get(0),
                      Meaning.valueOf(it.get(1)),
                      it.get(2),
                      Integer.parseInt(it.get(3)),
                      it.get(4),
                      it.get(5),
                      it.get(6)));
    }
  }

  @ParameterizedTest
  @MethodSource("rows")
  void aReplyHasItsVerdictWhereverTheUrlEnds(Row row) {
    ReplyRules preset = PRESETS.get(row.provider());
    String[] call = row.operation().split("[ ?]", -1);
    String query = call.length > 2 ? "?" + call[2] : "";
    ReplyRules single = preset.at(call[0], "/v2" + call[1]);

    assertThat(row.readBy(preset).meaning()).isEqualTo(row.meaning());
    if (row.status() != 403 && row.status() != 404) { // Those would be an account's refusals.
      assertThat(row.readBy(behindAProxy(preset)).meaning()).isEqualTo(row.meaning());
    }
    assertThat(single.read(query, null, bytes(row.request()), row.response()).meaning())
        .isEqualTo(row.meaning());
  }

  @ParameterizedTest
  @CsvFileSource(resources = "preset-operations.txt", delimiter = '|')
  void aReplyThatIsNotListedIsFinalOnlyIfTheCallMovesNoMoney(
      String name, Kind kind, String sends, String listed) throws IOException {
    Provider provider = PROVIDERS.get(name);
    ReplyRules preset = PRESETS.get(name);
    String operation = listed.replace("*", "1");
    Reading success =
        new Row(name, Meaning.DONE, operation, 200, provider.newSuccess(), "", "").readBy(preset);
    Reading error =
        new Row(name, Meaning.DONE, operation, provider.errorStatus(), provider.newError(), "", "")
            .readBy(preset);
    boolean isHarmless = kind == Kind.READ || kind == Kind.OFFER;

    if (kind == Kind.MONEY || kind == Kind.UNLISTED || kind == Kind.JUDGED) {
      assertThat(success.meaning()).isEqualTo(Meaning.UNKNOWN);
    } else if (!operation.equals("POST /checkout/orders") && !operation.endsWith("-methods")) {
      // PayPal's offers have statuses or fields of their own, which the other table holds.
      assertThat(success.meaning()).isEqualTo(Meaning.DONE);
    }
    assertThat(error.meaning() == Meaning.REFUSED)
        .isEqualTo(kind != Kind.MONEY && kind != Kind.UNLISTED);
    assertThat(error.replay()).as("final even after a lost answer").isEqualTo(isHarmless);
    String[] call = operation.split(" ", -1);
    assertThat(preset.allowsRepeat(call[1], new Shape(call[0], Map.of())))
        .isEqualTo(sends.equals("again"));
  }

  @ParameterizedTest
  @CsvSource({"/accounts/v1, ''", "/v1/, ''", "/v3/accounts, /v1", "'', /accounts/v1", "'', ''"})
  void aProxysPrefixIsNoPartOfAnOperation(String inUrl, String inCall) {
    ReplyRules proxied = PRESETS.get("stripe").at("POST", inUrl);

    assertThat(Stream.of("succeeded", "pending", "failed"))
        .map(status -> "{'object':'charge','status':'" + status + "'}")
        .map(it -> new Row("stripe", Meaning.DONE, "POST " + inCall + "/charges", 200, it, "", ""))
        .map(row -> row.readBy(proxied).meaning())
        .containsExactly(Meaning.DONE, Meaning.UNKNOWN, Meaning.REFUSED);
  }

  @ParameterizedTest
  @CsvSource({
    "stripe, GET, /invoices, DONE",
    "stripe, POST, /charges, UNKNOWN",
    "adyen, GET, /storedPaymentMethods, DONE",
    "paypal, GET, /checkout/orders/1, DONE",
    "paypal, POST, /checkout/orders/1/capture, UNKNOWN"
  })
  void onlyAReplyThatARepeatMayMendIsInDoubt(
      String name, String method, String path, Meaning ofLongReply) {
    Headers own = Headers.of(PROVIDERS.get(name).header().split(": "));

    assertThat(Stream.of(1 << 20, 1000))
        .map(length -> bytes("{'data':'" + "x".repeat(length - 9)))
        .map(start -> new Result.Response(200, own::get, start, true, 0))
        .map(cut -> PRESETS.get(name).read(path, new Shape(method, Map.of()), new byte[0], cut))
        .map(Reading::meaning)
        .containsExactly(ofLongReply, Meaning.DOUBT);
  }

  /** So no rule is dead, and none lacks a row. */
  @ParameterizedTest
  @ValueSource(strings = {"stripe", "adyen", "paypal"})
  void withoutAnyOneRuleSomeReplyIsReadOtherwise(String name) throws IOException {
    ReplyRules all = PRESETS.get(name);
    List<Row> rows = rows().filter(row -> row.provider().equals(name)).toList();

    assertThat(Stream.concat(all.preset().stream(), all.fallbacks().stream()))
        .allMatch(
            rule -> {
              ReplyRules fewer = without(all, rule);
              return differ(rows, fewer, all)
                  || differ(rows, behindAProxy(fewer), behindAProxy(all));
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          /subscriptions          | 'latest_invoice':'in_1' | must have expand[]=latest_invoice
          /subscription_schedules | 'subscription':'sub_1'  | must have expand[]=subscription.latest_invoice
          /subscription_items     | 'subscription':'sub_1'  | POST /subscriptions/ID with expand[]=latest_invoice
          """)
  void aCallThatHidesItsInvoiceIsToldToExpandIt(String path, String field, String advice) {
    String reply = "{'object':'any','status':'active'," + field + "}";
    Row row = new Row("stripe", Meaning.UNKNOWN, "POST " + path, 200, reply, "", "");

    assertThat(row.readBy(PRESETS.get("stripe")).why()).contains(advice);
  }

  /** The URL has no version, and its prefix is one of Stripe's words. */
  private static ReplyRules behindAProxy(ReplyRules preset) {
    return preset.at("POST", "/accounts");
  }

  private static boolean differ(List<Row> rows, ReplyRules one, ReplyRules other) {
    return rows.stream().anyMatch(row -> !row.readBy(one).equals(row.readBy(other)));
  }

  private static ReplyRules without(ReplyRules all, Rule rule) {
    return new ReplyRules(
        all.rules(),
        all.replays(),
        all.preset().stream().filter(it -> !it.equals(rule)).toList(),
        all.fallbacks().stream().filter(it -> !it.equals(rule)).toList(),
        all.operations(),
        false);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
