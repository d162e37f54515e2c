package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.Headers;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Reading;
import dev.semel.primary.port.Result;
import dev.semel.server.fixtures.Manual;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From a destination's settings to what a reply means. Nothing here makes a connection. */
class ReplyRulesTest {
  private static final String BARE = "kind = 'at-most-once'\nurl = 'http://127.0.0.1'\n";
  private static final String ONCE = BARE + "provider = 'http-status'\n";

  @TempDir Path folder;
  private String path = "";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DONE    | 201 |                         |
          DONE    | 200 | content-type: text/html | ok
          DOUBT   | 200 | content-type: text/html | <html>Please log in
          DOUBT   | 200 |                         | <!DOCTYPE html><title>Back soon</title>
          DOUBT   | 200 | content-type: text/plain | <HTML lang=en>Back soon
          DOUBT   | 200 | content-type: text/html | Warning: no database <html>Back soon
          DONE    | 200 | content-type: text/html | {'sent':'<html>Dear Ada'}
          DOUBT   | 200 |                         | <!-- v2 --> <!DOCTYPE html>Back soon
          DOUBT   | 200 |                         | <?xml version='1.0'?><html>Back soon
          DONE    | 200 | content-type: text/xml  | <Body><id>7</id></Body>
          DONE    | 200 | content-type: text/html | Принято<br>7
          DONE    | 200 | content-type: text/xml  | <header><id>7</id></header>
          REFUSED | 402 |                         |
          DOUBT   | 402 |                         | Payment required: deployment disabled
          DOUBT   | 402 | content-type: text/html | <html>This site is suspended
          REFUSED | 422 |                         | {'error':'bad amount'}
          DOUBT   | 400 |                         | {'message':'Invalid request body'}
          DOUBT   | 400 |                         | {'message':'Bad request','request_id':'4d98'}
          DOUBT   | 400 |                         | {}
          REFUSED | 400 |                         | {'code':21211,'message':'not a phone number'}
          DOUBT   | 410 |                         | {'message':'This API is retired'}
          DOUBT   | 400 |                         | No required SSL certificate was sent
          DOUBT   | 422 |                         |
          RETRY   | 401 |                         |
          RETRY   | 429 |                         |
          DOUBT   | 302 |                         |
          DOUBT   | 403 |                         | {'message':'Forbidden'}
          DOUBT   | 404 |                         | {'message':'no route'}
          DOUBT   | 409 |                         | {}
          DOUBT   | 413 |                         |
          DOUBT   | 500 |                         | {}
          """)
  void byStatus(Meaning meaning, int status, String header, String body) throws IOException {
    assertThat(read(ONCE, status, header, body).meaning()).isEqualTo(meaning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DUPLICATE | 409 |         |                     | duplicate=[409]
          DONE      | 200 |         | {'error':''}        | done=[{status=200, field='error', is=''}]
          DOUBT     | 200 |         | {'error':{'a':1}}   | done=[{status=200, field='error', is=''}]
          DOUBT     | 200 |         | {'error':['a']}     | done=[{status=200, field='error', is=''}]
          REFUSED   | 200 |         | {'code':4.10}       | refused=[{status=200, field='code', is='4.10'}]
          REFUSED   | 200 |         | {'code':1e3}        | refused=[{status=200, field='code', is='1e3'}]
          DONE      | 200 |         | {'code':4.11}       | refused=[{status=200, field='code', is='4.10'}]
          DUPLICATE | 409 |         |                     | done=[409]
          DUPLICATE | 409 |         |                     | done=[{status=[200, 409]}]
          DONE      | 200 |         |                     | done=[{status=[200, 409]}]
          REFUSED   | 400 |         | {'error':{'code':'amount_too_small'}} | unknown=[500]
          RETRY     | 503 |         |                     | retry=[502, {status=[503, 504]}]
          UNKNOWN   | 500 |         |                     | unknown=[500]
          DOUBT     | 500 | a: TRUE |                     | unknown=[500]; doubt=[{header='A', is=true}]
          UNKNOWN   | 500 | a: no   |                     | unknown=[500]; doubt=[{header='A', is=true}]
          REFUSED   | 200 |         | {'a':{'b':7}}       | refused=[{status=200, field='a.b', is=7}]
          REFUSED   | 200 |         | {'a':[{'b/':false}]} | refused=[{status=200, field='a.0.b/', is=false}]
          REFUSED   | 200 |         | {'a.b':'x'}         | refused=[{status=200, field='/a.b'}]
          DONE      | 200 |         | {'a':null}          | refused=[{status=200, field='a'}]
          DOUBT     | 200 |         | {'a':'cut sh        | refused=[{status=200, field='a'}]
          DOUBT     | 200 |         | {'a':'new'}         | done=[{status=200, field='a', is='ok'}]
          DONE      | 201 |         | {'a':'new'}         | done=[{status=200, field='a', is='ok'}]
          DOUBT     | 400 |         | {'message':'proxy'} | refused=[{status=400, field='a'}]
          DOUBT     | 400 | b: 1    | {'a':1}             | refused=[{status=400, field='a'}]; retry=[{header='b'}]
          DONE      | 200 | content-type: text/html | <p>Thanks | done=[{status=200, header='content-type'}]
          """)
  void withRules(Meaning meaning, int status, String header, String body, String rules)
      throws IOException {
    assertThat(read(replies(rules), status, header, body).meaning()).isEqualTo(meaning);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 202, 204, 400, 401, 402, 422, 425, 429})
  void withNoProviderAReplyThatMatchesNoRuleIsInDoubt(int status) throws IOException {
    String own = BARE + "replies.done=[201]";

    assertThat(read(own, status, null, "{'code':7}").meaning()).isEqualTo(Meaning.DOUBT);
  }

  @Test
  void anOwnRuleOverridesAPresetOnlyIfItTestsMoreThanTheStatus() throws IOException {
    String own =
        BARE
            + "provider='adyen'\nreplies.done=[200, {status=200, field='resultCode', is='Pending'}]";

    path = "/payments";
    assertThat(read(own, 200, null, "{'resultCode':'Pending'}").meaning()).isEqualTo(Meaning.DONE);
    assertThat(read(own, 200, null, "{'resultCode':'Refused'}").meaning())
        .isEqualTo(Meaning.REFUSED);
  }

  @Test
  void aBareStatusDecidesOnlyWhatAPresetDoesNotRecognise() throws IOException {
    String own = BARE + "provider='stripe'\nreplies.done=[200]\nreplies.retry=[403]";

    path = "/something_new";
    assertThat(read(own, 200, null, "{'object':'a','status':'pending'}").meaning())
        .isEqualTo(Meaning.UNKNOWN);
    assertThat(read(own, 200, "stripe-version: 1", "{}").meaning()).isEqualTo(Meaning.DONE);
    path = "/customers";
    assertThat(read(own, 403, null, "{'error':{'type':'a'}}").meaning()).isEqualTo(Meaning.RETRY);
    assertThat(read(own, 200, "stripe-version: 1", "%PDF").meaning()).isEqualTo(Meaning.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "provider='http-status'\n"})
  void aSuccessThatIsTooLongForAnOwnRuleIsNotAskedForAgain(String provider) throws IOException {
    String own = BARE + provider + "replies.done=[{status=200, field='id'}]";
    ReplyRules rules = Rig.settings(folder, own).getFirst().destination.replies();
    byte[] start = ("{\"a\":\"" + "x".repeat(1 << 20)).getBytes(UTF_8);
    Result.Response cut = new Result.Response(200, _ -> null, start, true, 0);

    assertThat(rules.read("", null, new byte[0], cut).meaning()).isEqualTo(Meaning.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DONE    | /a/1     | {'id':1}             | done=[{status=200, field='id', to='POST /a/*'}]
          DOUBT   | /a/1     | {}                   | done=[{status=200, field='id', to='POST /a/*'}]
          DONE    | /b       | not JSON             | done=[{status=200, field='id', to='POST /a/*'}]
          DONE    | /a/1/b   | {}                   | refused=[{status=200, to='POST /a/*'}]
          DONE    | /aa      | {}                   | refused=[{status=200, to='POST /a'}]
          DONE    | /a       | {}                   | refused=[{status=200, to='GET'}]
          REFUSED | /a/?b=/c | {}                   | refused=[{status=200, to='POST /a'}]; done=[{status=200, to='POST /c'}]
          REFUSED | /a?b=1   | {}                   | refused=[{status=200, to='POST /a b=1 !c'}]
          DONE    | /a?b=2   | {}                   | refused=[{status=200, to='POST /a b=1 !c'}]
          REFUSED | /a       | {'id':1,'b':{'c':2}} | refused=[{status=200, field='id', with=['b.c=2', '!d']}]
          DONE    | /a       | {'id':1,'d':0}       | refused=[{status=200, field='id', with='!d'}]
          DOUBT   | /a       | {'d                  | done=[{header='h', with='!d'}]
          """)
  void anOwnRuleMayNameOperationsAndTestMoreFields(
      Meaning meaning, String target, String body, String rules) throws IOException {
    path = target;
    assertThat(read(replies(rules), 200, "h: 1", body).meaning()).isEqualTo(meaning);
  }

  @Test
  void theAdviceForAnUpgradeKeepsAdyensRefundsUnknown() throws IOException {
    String adyen = BARE + "provider='Adyen'\n";
    String finding = DestinationFindings.of(Rig.settings(folder, adyen)).getFirst();
    String rule = finding.substring(finding.indexOf("replies.unknown"), finding.indexOf("}].") + 2);
    String reply = "{'status':'received','pspReference':'1'}";

    path = "/payments/1/refunds";
    assertThat(finding).startsWith("destinations.service: ");
    assertThat(read(adyen, 201, null, reply).meaning()).isEqualTo(Meaning.DONE);
    assertThat(read(adyen + rule, 201, null, reply).meaning()).isEqualTo(Meaning.UNKNOWN);
    assertThat(DestinationFindings.of(Rig.settings(folder, ONCE))).isEmpty();
  }

  @Test
  void aReplayIsKnownByTheUsualHeaderUnlessTheSettingsNameAnother() throws IOException {
    String own = replies("replayed=[{header='x-cached'}]");

    assertThat(read(ONCE, 402, "idempotent-replayed: true", "").replay()).isTrue();
    assertThat(read(ONCE, 402, "x-cached: 1", "").replay()).isFalse();
    assertThat(read(own, 402, "idempotent-replayed: true", "").replay()).isFalse();
    assertThat(read(own, 402, "x-cached: 1", "").replay()).isTrue();
  }

  @Test
  void aReplayMayBeKnownByAFieldOfASuccessThatNoOtherRuleReads() throws IOException {
    String own = replies("replayed=[{status=200, field='cached'}]");

    assertThat(read(own, 200, null, "{'cached':true}").replay()).isTrue();
    assertThat(read(own, 200, null, "{}").replay()).isFalse();
  }

  @Test
  void aPaymentRequiredWithNoBodyIsLeftToTheBreaker() throws IOException {
    assertThat(read(ONCE, 402, null, "").fromService()).isFalse();
    assertThat(read(ONCE, 402, null, "{'error':'declined'}").fromService()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          book-courier | DONE      | 200 |                           | {'delivery_status':'created'}
          book-courier | REFUSED   | 400 |                           | {'code':'validation_error'}
          book-courier | DUPLICATE | 409 |                           | {'code':'duplicate_delivery_id'}
          book-courier | DOUBT     | 409 |                           | {'code':'something_else'}
          sms          | DONE      | 201 |                           | {'sid':'SM1','status':'queued'}
          sms          | REFUSED   | 400 |                           | {'code':21211,'more_info':'...'}
          sms          | RETRY     | 429 |                           | {'code':20429,'more_info':'...'}
          sms          | DOUBT     | 500 |                           | {'code':20500,'more_info':'...'}
          """)
  void inTheManual(String example, Meaning meaning, int status, String header, String body)
      throws IOException {
    Files.writeString(folder.resolve("secret"), "secret");
    String settings = Manual.settings(example, "http://127.0.0.1", "secret");

    assertThat(read(settings, status, header, body).meaning()).isEqualTo(meaning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          refused=[404]; retry=[404]                  | retry lists a reply  | replies.refused lists too: 404
          done=[{header='a'}]; doubt=[{header='A'}]   | doubt lists a reply  | header a
          done=200                                    | done must be a list  | inline tables
          done=['200']                                | done must be a list  | whole numbers
          done=[{status=600}]                         | done[1].status       | from 200 to 599
          done=[200, {field='a'}]                     | done[2].status       | is missing
          done=[{status=200, feild='a', is='b'}]      | done[1].feild        | is not a setting
          done=[{status=200, is='b'}]                 | done[1].is           | needs a header or a field
          done=[{status=200, field='a', is=[]}]       | done[1].is           | at least one
          done=[{status=200, field='a', header='b'}]  | done[1].field        | tests one of them
          done=[{status=200, field='errors[0].code'}] | done[1].field        | errors.0.code
          done=[{status=200, to='/orders'}]           | done[1].to           | POST /orders/*/capture
          done=[{status=200, to='POST /a/{id}'}]      | done[1].to           | POST /orders/*/capture
          done=[{status=200, with='a'}]               | done[1].with         | the rule has none
          done=[{header='a', with='b != c'}]          | done[1].with         | no spaces
          replayed=[{header='a: b'}]                  | replayed[1].header   | no header can have that name
          """)
  void aMistakeNamesItsCause(String rules, String start, String cause) {
    assertThatThrownBy(() -> Rig.configure(folder, replies(rules)))
        .isInstanceOf(BadSetting.class)
        .hasMessageStartingWith("destinations.service.replies." + start)
        .hasMessageContaining(cause);
  }

  private static String replies(String rules) {
    return ONCE + "replies." + rules.replace("; ", "\nreplies.");
  }

  private Reading read(String settings, int status, String header, String body) throws IOException {
    Headers headers = header == null ? new Headers() : Headers.of(header.split(": "));
    byte[] bytes = body == null ? new byte[0] : body.replace('\'', '"').getBytes(UTF_8);
    Result.Response response = new Result.Response(status, headers::get, bytes, false, 0);
    return Rig.configure(folder, settings)
        .declared()
        .getFirst()
        .replies()
        .read(path, null, new byte[0], response);
  }
}
