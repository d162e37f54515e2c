package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Refusal;
import dev.semel.testkit.Call;
import dev.semel.testkit.Sandbox;
import dev.semel.testkit.Timer;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written here with single quotes. */
class OutboxApplicationTest {
  private static final String CHAIN =
      """
      {'effects': [{'name': 'charge', 'destination': 'bank', 'path': '/charges', 'text': 'a=1&b=2',
        'then': [{'destination': 'mail', 'path': '/thanks', 'body': {'total': 0.10},
                  'then': [{'name': 'log', 'destination': 'mail', 'path': '/log'}]}],
        'otherwise': [{'name': 'sorry', 'destination': 'mail', 'path': '/sorry'}]}]}""";

  private Sandbox semel =
      new Sandbox(new OutboxApplication(), Map.of("destinations", "bank, mail"), "bank", "mail");

  @Test
  void recordsKeepTheirNumbersAsWritten() {
    transact("{'put': {'a': {'n': [0.10, 1e400, 12345678901234567890123, null]}, 'b': 'é'}}");
    transact("{'expectedVersion': 1, 'delete': ['b']}");

    assertThat(read("record", "a"))
        .isEqualTo("{'version':2,'value':{'n':[0.10,1e400,12345678901234567890123,null]}}");
    assertThatThrownBy(() -> read("record", "b")).hasMessageContaining("no record b");
  }

  @Test
  void aScheduledTransactRunsAtItsTimeUnlessItIsUnscheduledOrItsVersionHasPassed() {
    transact(
        """
        {'schedule': {
          'remind': {'after': '10m', 'transact': {
            'effects': [{'destination': 'mail', 'path': '/remind', 'body': {'owed': 0.10}}],
            'schedule': {'remind': {'after': 'PT1H', 'transact': {'put': {'state': 'gone'}}}}}},
          'unpaid': {'after': '15m', 'transact': {'put': {'state': 'unpaid'}}},
          'stale': {'at': '%s', 'transact': {'expectedVersion': 1, 'put': {'state': 'stale'}}}}}"""
            .formatted(semel.now().plusSeconds(60).atOffset(ZoneOffset.ofHours(-5))));
    transact("{'unschedule': ['unpaid'], 'put': {'state': 'paid'}}");
    assertThat(semel.timers()).extracting(Timer::name).containsExactly("stale", "remind");

    semel.advance(Duration.ofMinutes(10).minusMillis(1));
    assertThat(semel.calls()).isEmpty();
    semel.advance(Duration.ofHours(1));
    assertThat(semel.call("mail", "/remind").text()).contains("0.10");
    assertThat(read("record", "state")).isEqualTo("{'version':3,'value':'paid'}");
    semel.advance(Duration.ofMillis(1));
    assertThat(read("record", "state")).contains("gone");
    assertThat(semel.timers()).isEmpty();
  }

  @Test
  void aCancelledEffectIsWithdrawnOrElseAnswered() {
    transact(CHAIN);
    assertThatThrownBy(() -> semel.call("bank", "/charges").withdraw())
        .hasMessageContaining("cannot be withdrawn");
    transact("{'cancel': ['charge', 'never named']}");
    semel.call("bank", "/charges").withdraw();
    assertThat(read("outcome", "charge")).isEqualTo("{'state':'withdrawn'}");
    assertThat(read("outcome", "log")).isEqualTo("{'state':'skipped'}");

    transact("{'cancel': ['charge', 'sorry']}");
    assertThat(semel.call("mail", "/sorry").isCancelled()).isTrue();
    semel.call("mail", "/sorry").succeed();
    assertThat(read("outcome", "sorry")).contains("succeeded");
  }

  @Test
  void aFollowerCanBeCancelledBeforeItIsEmitted() {
    transact(CHAIN);
    transact("{'cancel': ['log']}");
    semel.call("bank", "/charges").succeed();
    assertThat(semel.call("mail", "/thanks").isCancelled()).isFalse();
    semel.call("mail", "/thanks").succeed();

    assertThat(semel.call("mail", "/log").isCancelled()).isTrue();
  }

  private static final String FILLED =
      """
      {'effects': [{'destination': 'bank', 'then': [
        {'name': 'take', 'destination': 'bank', 'method': 'put', 'path': '/charges/{id}/take',
         'headers': {'X-Shop': '{id}'}, 'body': {'note': '{id}', 'tip': 0.10},
         'fill': {'path.id': 'id', 'headers.if-match': 'tags.0', 'body.sum.net': 'sum'},
         'then': [{'name': 'thanks', 'destination': 'mail', 'text': 'a=1', 'fill': {'form.to': 'to'}}],
         'otherwise': [{'destination': 'mail', 'path': '/sorry'}]}]}]}""";

  @Test
  void aFollowerIsFilledFromTheAnswerBeforeIt() {
    transact(FILLED);
    semel
        .call("bank", "")
        .succeed(200, "{'id': 'a b/?$1', 'tags': [7], 'sum': 1e400}".replace('\'', '"'));
    var take = semel.call("bank", "/charges/a%20b%2F%3F%241/take");
    assertThat(take.method()).contains("PUT");
    assertThat(take.headers()).isEqualTo(Map.of("x-shop", "{id}", "if-match", "7"));
    assertThat(take.text().replace('"', '\''))
        .isEqualTo("{'note':'{id}','tip':0.10,'sum':{'net':1e400}}");

    take.succeed(200, Map.of("to", "é&a=2"));
    assertThat(semel.call("mail", "").text()).isEqualTo("a=1&to=%C3%A9%26a%3D2");
  }

  @Test
  void aFilledHeaderReplacesAWrittenOneInAnyCase() {
    transact(FILLED.replace("X-Shop", "Prefer").replace("if-match", "prefer"));
    semel.call("bank", "").succeed(200, Map.of("id", "a", "tags", new int[] {7}, "sum", 1));
    assertThat(semel.call("bank", "/charges/a/take").headers()).isEqualTo(Map.of("prefer", "7"));
  }

  @Test
  void halfACharacterIsCopiedAsItWasWritten() {
    transact(FILLED);
    semel
        .call("bank", "")
        .succeed(200, "{'id': 'a', 'tags': [7], 'sum': '😀\\ud83d'}".replace('\'', '"'));
    assertThat(semel.call("bank", "/charges/a/take").text()).contains("\"😀\\ud83d\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<html>",
        "{'id': '\\ud83d', 'tags': [1], 'sum': 1}",
        "{'id': 'a', 'tags': [",
        "{'id': null, 'tags': [1], 'sum': 1}",
        "{'id': '..', 'tags': [1], 'sum': 1}",
        "{'id': '.', 'tags': [1], 'sum': 1}",
        "{'id': 'a', 'tags': ['1\\r\\nx: y'], 'sum': 1}"
      })
  void aFollowerIsWithdrawnIfTheAnswerDoesNotFit(String answer) {
    transact(FILLED);
    semel.call("bank", "").succeed(200, answer.replace('\'', '"'));

    assertThat(semel.calls()).extracting(Object::toString).containsExactly("mail /sorry");
    assertThat(read("outcome", "take")).contains("withdrawn", "does not fit");
    assertThat(read("outcome", "thanks")).contains("skipped");
  }

  @ParameterizedTest
  @CsvSource({
    "path.id, path.ref, has no {ref}",
    "path.id, query.id, a place to fill",
    "body.sum, body.note, no place",
    "/take, /{more}, percent-encoded",
    "form.to, body.to, not both"
  })
  void aBadFillRefusesItsCommand(String right, String wrong, String words) {
    assertThatThrownBy(() -> transact(FILLED.replace(right, wrong)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(words);
  }

  @Test
  void aFollowerKeepsItsDeadline() {
    var deadline = semel.now().plusSeconds(60);
    transact(
        "{'effects': [{'destination': 'bank', 'then': [{'destination': 'mail', 'notAfter': '%s'}]}]}"
            .formatted(deadline.atOffset(ZoneOffset.ofHours(2))));
    semel.call("bank", "").succeed();
    semel.advance(Duration.ofSeconds(60));
    assertThat(semel.call("mail", "").notAfter()).contains(deadline);
    assertThat(semel.call("mail", "").isCancelled()).isFalse();
    semel.advance(Duration.ofMillis(1));

    assertThat(semel.call("mail", "").isCancelled()).isTrue();
    assertThatThrownBy(() -> transact("{'effects': [{'destination': 'bank', 'notAfter': 'noon'}]}"))
        .hasMessageContaining("notAfter");
  }

  @Test
  void aMistakeInATimerFailsTheCommandThatSchedulesIt() {
    Map.of(
            "'transact': {}",
            "either an after",
            "'after': 'soon', 'transact': {}",
            "such as 250ms",
            "'at': '2030-01-01T09:00:00', 'transact': {}",
            "schedule.t.at",
            "'after': 'P9999999999999D', 'transact': {}",
            "year 10000",
            "'after': '1s'",
            "schedule.t.transact is required",
            "'after': '1s', 'transact': {'schedule': {'u': {'at': '+10000-01-01T00:00Z', 'transact': {}}}}",
            "year 10000",
            "'after': '1s', 'transact': {'putt': {}}",
            "schedule.t.transact: putt is not a known",
            "'after': '1s', 'transact': {'effects': [{'destination': 'x'}]}",
            "may not call x")
        .forEach(
            (timer, words) ->
                assertThatThrownBy(() -> transact("{'schedule': {'t': {" + timer + "}}}"))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining(words));
    assertThat(semel.timers()).isEmpty();
  }

  @Test
  void aNamesLengthIsCountedInCodePoints() {
    String name = "😀".repeat(64);
    transact("{'put': {'" + name + "': 1}}");
    assertThat(read("record", name)).contains("'value':1");
    assertThatThrownBy(() -> transact("{'put': {'" + name + "a': 1}}"))
        .hasMessageContaining("1 to 64 characters");
  }

  @Test
  void aClientCannotMakeACallThatNoOperatorHasAllowed() {
    semel = new Sandbox(new OutboxApplication(), "bank");
    assertThatThrownBy(() -> transact("{'effects': [{'destination': 'bank', 'path': '/refunds'}]}"))
        .hasMessageContaining("bank/refunds; list it in settings.outbox.destinations");
  }

  @Test
  void aListedPathAllowsNoOtherEvenLaterInAChain() {
    semel =
        new Sandbox(
            new OutboxApplication(),
            Map.of("destinations", "mail/, bank/charges,\n bank/charges/*/capture"),
            "bank",
            "mail");
    String chain =
        "{'effects': [{'destination': 'mail', 'then': [{'destination': 'bank', 'path': 'PATH'}]}]}";

    for (String path : List.of("/charges", "/charges?expand=card", "/charges/ch_1/capture")) {
      transact(chain.replace("PATH", path));
    }
    for (String path :
        List.of(
            "",
            "/refunds",
            "/charges/ch_1/refunds",
            "/charges/./capture",
            "/charges/1%2Frefunds/capture",
            "/refunds?/charges")) {
      assertThatThrownBy(() -> transact(chain.replace("PATH", path)))
          .hasMessageContaining("may not call bank");
    }
  }

  @Test
  void aStaleVersionChangesNothing() {
    transact("{'expectedVersion': 0}");

    assertThatThrownBy(() -> transact("{'expectedVersion': 0, 'put': {'a': 1}}"))
        .hasMessage("the version is 1, not 0");
    assertThat(semel.query("key", "version").json()).isEqualTo("{\"version\":1}");
  }

  @Test
  void successFollowsThen() {
    transact(CHAIN);
    assertThat(semel.call("bank", "/charges").text()).isEqualTo("a=1&b=2");
    assertThat(read("outcome", "log")).isEqualTo("{'state':'pending'}");

    semel.call("bank", "/charges").succeed(201, "{\"id\": 1.50}");
    assertThat(semel.call("mail", "/thanks").text()).isEqualTo("{\"total\":0.10}");

    assertThat(semel.settle(call -> call.succeed())).hasToString("[mail /thanks, mail /log]");
    assertThat(read("outcome", "charge"))
        .isEqualTo("{'state':'succeeded','status':201,'body':{'id':1.50}}");
    assertThat(read("outcome", "sorry")).isEqualTo("{'state':'skipped'}");
  }

  @Test
  void anActionIsEmittedOnceUnlessItIsWithdrawn() {
    String refund =
        "{'effects': [{'name': '%s', 'destination': 'bank', 'path': '/refunds', 'once': 'refund 7'}]}";
    transact(refund.formatted("a"));
    assertThat(semel.call("bank", "/refunds").onceName()).hasValue("refund 7");
    assertThatThrownBy(() -> transact(refund.formatted("b")))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.status()).isEqualTo(409));

    transact("{'cancel': ['a']}");
    semel.call("bank", "/refunds").withdraw();
    transact(refund.formatted("b"));
    semel.call("bank", "/refunds").refuse(402);
    transact("{'purge': true}");
    assertThatThrownBy(() -> transact(refund.formatted("c")))
        .hasMessageContaining("already emitted the action refund 7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerWatchesItsNameUntilItsTurn(boolean succeeds) {
    transact(
        "{'effects': [{'destination': 'mail', 'path': '/ask', 'then': [{'destination': 'mail',"
            + " 'then': [{'name': 'a', 'destination': 'bank', 'once': 'refund'}]}]},"
            + " {'destination': 'bank', 'path': '/by-hand', 'name': 'b', 'once': 'other'}]}");
    semel.call("bank", "/by-hand").succeed();
    transact("{'effects': [{'destination': 'bank', 'path': '/by-hand', 'once': 'refund'}]}");
    semel.call("bank", "/by-hand").succeed();
    semel.advance(Duration.ofDays(30));

    List<Call> calls = semel.settle(it -> answer(it, succeeds));
    semel.advance(Duration.ofDays(30));

    assertThat(calls).noneMatch(it -> it.destination().equals("bank"));
    transact("{'effects': [{'destination': 'bank', 'once': 'other'}]}");
  }

  private static void answer(Call call, boolean succeeds) {
    if (succeeds) {
      call.succeed();
    } else {
      call.refuse(402, "{}");
    }
  }

  @Test
  void aFollowerWhoseActionWasTakenMeanwhileIsSkippedAndSaysSo() {
    String chain =
        "{'effects': [{'destination': 'mail', 'path': '/ask', 'then': [{'name': '%1$s', 'destination': 'bank', 'once': 'refund',"
            + " 'otherwise': [{'name': 'sorry %1$s', 'destination': 'mail'}]}]}]}";
    transact(chain.formatted("a"));
    transact(chain.formatted("b"));

    assertThat(semel.settle(Call::succeed))
        .filteredOn(it -> it.destination().equals("bank"))
        .hasSize(1);
    assertThat(read("outcome", "b"))
        .isEqualTo("{'state':'skipped','text':'another effect has taken its once name'}");
    assertThat(read("outcome", "sorry b")).isEqualTo("{'state':'skipped'}");
    assertThatThrownBy(() -> transact(chain.formatted("c")))
        .hasMessageContaining("already emitted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'destination': 'bank', 'once': ' '}                                       | not blank
      {'destination': 'bank', 'then': [{'name': 'a', 'destination': 'bank', 'once': ''}]} | not blank
      {'destination': 'bank', 'then': [{'destination': 'bank', 'once': 'a'}]}    | needs a name
      {'destination': 'bank', 'once': 'a'}, {'destination': 'mail', 'once': 'a'} | two effects have the once name a
      {'key': 'bob', 'transact': {}, 'once': 'a'}                                | a message has
      """)
  void aBadOnceIsRefusedAtOnce(String effects, String why) {
    assertThatThrownBy(() -> transact("{'effects': [" + effects + "]}"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(why);
  }

  @Test
  void aChosenKeyIsRefusedWithItsCureWhereverItIsNested() {
    String chosen = "{'effects': [{'destination': 'bank', 'idempotencyKey': 'order 7'}]}";
    for (String input :
        List.of(
            chosen,
            "{'effects': [{'destination': 'mail', 'then': [{'destination': 'bank', 'idempotencyKey': 'a'}]}]}",
            "{'effects': [{'key': 'other', 'transact': " + chosen + "}]}",
            "{'schedule': {'later': {'after': '1h', 'transact': " + chosen + "}}}")) {
      assertThatThrownBy(() -> transact(input)).hasMessageContaining("name its action with once");
    }
  }

  @Test
  void refusalFollowsOtherwise() {
    transact(CHAIN);

    semel.call("bank", "/charges").refuse(402, "<p>no</p>");

    assertThat(semel.calls()).hasToString("[mail /sorry]");
    assertThat(read("outcome", "charge"))
        .isEqualTo("{'state':'refused','status':402,'text':'<p>no</p>'}");
    assertThat(read("outcome", "log")).isEqualTo("{'state':'skipped'}");
    assertThatThrownBy(() -> transact(CHAIN)).hasMessageContaining("already has an effect named");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          may not call fax  | {'destination': 'fax'}
          two dots          | {'destination': 'bank', 'path': '/../x'}
          not both          | {'destination': 'bank', 'body': 1, 'text': ''}
          destination       | {'path': '/x'}
          two effects       | {'destination': 'bank', 'name': 'first'}
          """)
  void aBadEffectRefusesTheCommandHoweverLateItWouldRun(String why, String effect) {
    String command = "{'effects': [{'name': 'first', 'destination': 'bank', 'then': [%s]}]}";

    assertThatThrownBy(() -> transact(command.replace("%s", effect)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(why);
    assertThat(semel.calls()).isEmpty();
  }

  @Test
  void anAnswerThatIsNotUtf8IsKeptByteForByte() {
    transact(CHAIN);
    semel.call("bank", "/charges").refuse(402, "\"café\"".getBytes(ISO_8859_1));
    assertThat(read("outcome", "charge"))
        .isEqualTo("{'state':'refused','status':402,'text':'\\'caf\uFFFD\\'','base64':'ImNhZuki'}");
  }

  @Test
  void aTruncatedAnswerSaysSoAndIsNeverTakenForJson() {
    transact(CHAIN);
    semel.call("bank", "/charges").succeedTruncated(200, "12");
    assertThat(read("outcome", "charge"))
        .isEqualTo("{'state':'succeeded','status':200,'text':'12','truncated':true}");
  }

  @Test
  void theLargestFollowersGoAheadAfterTheWorstAnswer() {
    transact(
        "{'effects': [{'name': 'charge', 'destination': 'bank', 'then': [{'destination': 'mail', 'body': '%s'}]}]}"
            .formatted("😀".repeat(65_000)));
    semel.call("bank", "").succeed(200, new byte[1_500_000]);

    assertThat(semel.calls()).hasSize(1);
    OutcomeReport report =
        semel.query("key", "outcome", Map.of("name", "charge")).as(OutcomeReport.class);
    assertThat(report.text()).isEqualTo("\0".repeat(64 << 10));
    assertThat(report.truncated()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'delete': ['paid\\ud83d']}",
        "{'effects': [{'destination': 'bank', 'then': [{'destination': 'bank', 'name': '\\ud83d'}]}]}",
        "{'effects': [{'destination': 'bank', 'text': 'cut\\ud83d'}]}"
      })
  void halfASurrogatePairIsRefusedWhereItWouldChange(String command) {
    assertThatThrownBy(() -> transact(command))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("surrogate");
  }

  @Test
  void followersCountTowardTheLimit() {
    String many = "{'destination': 'bank'},".repeat(63) + "{'destination': 'bank'}";
    assertThatThrownBy(
            () -> transact("{'effects': [{'destination': 'bank', 'then': [" + many + "]}]}"))
        .hasMessageContaining("at most 64 effects");
  }

  @Test
  void anOperatorCanKeepDestinationsFromIt() {
    semel = new Sandbox(new OutboxApplication(), Map.of("destinations", "mail"), "bank", "mail");
    assertThatThrownBy(() -> transact(CHAIN)).hasMessageContaining("may not call bank");
    assertThatThrownBy(
            () -> new Sandbox(new OutboxApplication(), Map.of("destinations", "mial"), "mail"))
        .hasMessageStartingWith("settings.outbox.destinations");
  }

  @Test
  void aRetentionOfZeroStopsTheStart() {
    assertThatThrownBy(
            () -> new Sandbox(new OutboxApplication(), Map.of("outcome-retention", "0s")))
        .hasMessage("settings.outbox.outcome-retention must be above zero");
  }

  private void transact(String json) {
    semel.command("key", "transact", json.replace('\'', '"'));
  }

  private String read(String query, String name) {
    return semel.query("key", query, Map.of("name", name)).json().replace('"', '\'');
  }

  @Test
  void aMessageTransactsAtAnotherKeyAndItsRefusalFollowsOtherwise() {
    String take =
        "{'effects': [{'name': 'NAME', 'key': 'seat', 'transact': {'expectedVersion': 0, 'put': {'price': 0.10}},"
            + " 'otherwise': [{'key': 'waitlist', 'transact': {}}]}]}";
    transact(take.replace("NAME", "first"));
    transact(take.replace("NAME", "second"));
    semel.deliverMessages();

    assertThat(read("outcome", "first"))
        .isEqualTo("{'state':'succeeded','status':200,'body':{'version':1}}");
    assertThat(read("outcome", "second")).contains("'refused'", "409", "the version is 1, not 0");
    assertThat(semel.query("seat", "record", Map.of("name", "price")).json()).contains("0.10");
    assertThat(semel.query("waitlist", "version").json()).contains("1");
  }

  @Test
  void aMessageThatCouldNeverRunRefusesItsCommand() {
    Map.of(
            "{'key': 'a'}", "a message has a key and a transact",
            "{'key': 'a', 'transact': {}, 'path': '/x'}", "and no destination, path",
            "{'key': '', 'transact': {}}", "a key has 1 to 1024 characters",
            "{'key': 'a', 'transact': {'putt': {}}}", "putt is not a known field",
            "{'key': 'a', 'transact': {'effects': [{'destination': 'vault'}]}}",
                "may not call vault")
        .forEach(
            (message, why) ->
                assertThatThrownBy(
                        () ->
                            transact(
                                "{'effects': [{'destination': 'mail', 'then': ["
                                    + message
                                    + "]}]}"))
                    .hasMessageContaining(why));
    assertThat(semel.calls()).isEmpty();
  }
}
