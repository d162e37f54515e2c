package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.app.Handlers;
import dev.semel.format.AppKey;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a handler or a client gives is what is stored, sent and compared. */
class ValuesTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private int runs;

  ValuesTest() {
    group.newView();
  }

  @Test
  void anArrayMayBeReusedOnceItHasBeenWrittenEmittedOrReturned() {
    byte[] buffer = {'1'};
    var reply =
        group.submit(
            app.command(
                tx -> {
                  tx.put("a", buffer);
                  buffer[0] = '2';
                  tx.emit(Effect.call("pay", "", buffer));
                  buffer[0] = '3';
                  tx.emit(Effect.call("pay", "", buffer));
                  buffer[0] = '4';
                  return buffer;
                }));
    group.primary.flush();
    buffer[0] = '5';
    group.drain();

    assertThat(body(reply.join())).isEqualTo("4");
    assertThat(group.services.get("pay").actions).containsExactly("2", "3");
    assertThat(app.read("a")).isEqualTo("1");
  }

  @Test
  void aKeysLengthIsCountedInCodePoints() {
    assertThat(Handlers.check("😀".repeat(1024), 0)).isNull();
    assertThat(Handlers.check("😀".repeat(1025), 0)).isNotNull();
  }

  @Test
  void changingAnArrayThatWasReadChangesNoRecord() {
    app.run(tx -> tx.put("a", 1));
    app.run(
        tx -> {
          tx.get("a", byte[].class).orElseThrow()[0] = '2';
          tx.put("b", tx.get("a", byte[].class).orElseThrow());
          tx.get("b", byte[].class).orElseThrow()[0] = '3';
        });
    assertThat(List.of(app.read("a"), app.read("b"))).containsOnly("1");
  }

  @Test
  void aHandlerMayMaskItsInputAndARepeatIsStillKnown() {
    GroupRequest.Command command =
        app.command(
            tx -> {
              Arrays.fill(tx.rawInput(), (byte) '9');
              tx.put("masked", tx.rawInput());
              return 0;
            });
    byte[] sent = command.body().clone();
    group.rows.cold = () -> true;
    group.ask(command);

    GroupReply again =
        group.ask(
            new GroupRequest.Command("shop", "ann", "run", command.idempotencyKey(), sent, 0));
    assertThat(((GroupReply.Done) again).repeated()).isTrue();
    assertThat(app.read("masked")).isEqualTo("9");
  }

  @Test
  void eachRunOfAnOutcomeHandlerGetsTheBodyAsItCame() {
    List<String> seen = new ArrayList<>();
    app.onOutcome =
        (tx, outcome) -> {
          byte[] body = outcome.body(byte[].class);
          seen.add(new String(body, UTF_8));
          body[0] = 'x';
          tx.put("cold", 0);
        };
    group.rows.cold = () -> true;
    app.run(tx -> tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, "")));
    assertThat(seen).containsExactly("{}", "{}");
  }

  @Test
  void halfASurrogatePairIsNeverStoredAsOtherText() {
    app.run(tx -> tx.put("paid?", 1));
    String cut = "paid\ud83d";
    assertThat(
            List.<Consumer<Transaction>>of(
                tx -> tx.put(cut, 2),
                tx -> tx.delete(cut),
                tx -> tx.put("copy", tx.get(cut, Integer.class).orElse(0)),
                tx -> tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, cut))))
        .map(handler -> problem(app.run(handler)))
        .containsOnly(Problem.MALFORMED);
    assertThat(app.read("paid?")).isEqualTo("1");

    app.run(tx -> tx.put("paid😀", cut));
    assertThat(
            body(
                group.ask(
                    app.query(
                        (it, _) -> it.get("paid😀", String.class).orElseThrow().equals(cut)))))
        .as("a value keeps its half pair, as an escape")
        .isEqualTo("true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k         | "k"         | 1
          "k"       | k           | 1
          a"b\\c    | "a\\"b\\\\c" | 1
          "k        | k           | 2
          "a\\b"    | ab          | 2
          "k"       | "\\"k\\""   | 2
          "\\"k\\"" | k           | 2
          """)
  void anIdempotencyKeyIsTheSameBareOrQuoted(String first, String second, int expectedRuns) {
    GroupRequest.Command command = app.command(_ -> ++runs);
    group.ask(withKey(command, first));
    assertThat(body(group.ask(withKey(command, second)))).isEqualTo("" + expectedRuns);
    assertThat(runs).isEqualTo(expectedRuns);
  }

  @Test
  void anIdempotencyRecordThatTheFirstReleaseStoredInQuotesIsFoundInEitherSpelling() {
    GroupRequest.Command command = app.command(_ -> ++runs);
    group.ask(withKey(command, "k"));
    group.checkpoint();
    AppKey ann = AppKey.of("shop", "ann");
    Row bare = group.rows.rows.remove(ann.idempotencyRecord("k"));
    byte[] quoted = ann.idempotencyRecord("\"k\"");
    group.rows.rows.put(quoted, new Row(quoted, bare.value(), bare.bucket()));
    group.rows.hasVersion1Rows = true;
    group.rows.cold = () -> true;
    group.newView();
    letInheritedRowsGo();

    assertThat(body(group.ask(withKey(command, "k")))).isEqualTo("1");
    assertThat(body(group.ask(withKey(command, "\"k\"")))).isEqualTo("1");
  }

  @Test
  void withNoRowOfTheFirstReleaseLeftOnlyOneSpellingIsLookedFor() {
    GroupRequest.Command command = app.command(_ -> ++runs);
    letInheritedRowsGo();
    group.rows.cold = () -> true;
    long fetched = group.engine.counters().get(Event.ROW_FETCHED);

    group.ask(withKey(command, "\"k\""));

    assertThat(body(group.ask(withKey(command, "k")))).isEqualTo("1");
    assertThat(group.engine.counters().get(Event.ROW_FETCHED)).isEqualTo(fetched + 1);
  }

  private void letInheritedRowsGo() {
    group.ask(app.query((_, _) -> 0));
    group.checkpoint();
    for (int tick = 0; tick < 400; tick++) {
      group.tick();
    }
  }

  private static GroupRequest.Command withKey(GroupRequest.Command command, String idempotencyKey) {
    return new GroupRequest.Command("shop", "ann", "run", idempotencyKey, command.body(), 0);
  }
}
