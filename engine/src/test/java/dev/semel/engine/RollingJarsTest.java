package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.semel.api.Application;
import dev.semel.api.Transaction;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupReply.Problem;
import dev.semel.engine.request.GroupRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While a jar rolls out, either version may lead a group. */
class RollingJarsTest {
  record Line(String item, int count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Account(long cents, Map<String, Line> byName, List<Line> lines) {}

  private static final String LINES =
      """
      [{"item":"tea","count":1,"gift":true},{"item":"jam","count":2,"gift":null}]""";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  RollingJarsTest() {
    group.newView();
  }

  @Test
  void aRepeatGetsTheFirstAnswerFromAPrimaryThatLacksItsCommandOrApplication() {
    GroupRequest.Command payout = app.command(_ -> "paid");
    GroupRequest.Command unsent = app.command(_ -> "paid");
    group.ask(payout);

    for (List<Application> older :
        List.of(List.<Application>of(group.shop), List.<Application>of())) {
      group.applications = older;
      group.newView();
      assertThat(body(group.ask(payout))).isEqualTo("\"paid\"");
      assertThat(problem(group.ask(unsent))).isEqualTo(Problem.NOT_FOUND);
    }
  }

  @Test
  void aPrimaryThatMayBeDeposedDoesNotSayThatACommandIsUnknownOrMalformed() {
    group.backupsAnswer = false;
    List<CompletableFuture<GroupReply>> replies =
        List.of(
            group.submit(group.command("payout", "1")), group.submit(group.command("run", "{}")));
    group.drain();
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    group.backupsAnswer = true;
    group.drain();
    assertThat(replies)
        .map(reply -> problem(reply.getNow(null)))
        .containsExactly(Problem.NOT_FOUND, Problem.MALFORMED);
  }

  @Test
  void aRewrittenRecordKeepsTheFieldsThatItsTypeLacks() {
    store(
        """
        {"points":1.50,"cents":1,"byName":{"a":{"item":"a","count":1,"gift":true},\
        "b":{"item":"b","count":1,"gift":true}},"lines":%s,"tier":{"name":"gold"}}"""
            .formatted(LINES));
    rewrite(
        Account.class,
        old ->
            new Account(
                2,
                Map.of("a", new Line("a", 5)),
                List.of(new Line("oat", 1), new Line("jam", 3), old.lines().getFirst())));

    assertThat(stored())
        .isEqualTo(
            """
            {"cents":2,"byName":{"a":{"item":"a","count":5,"gift":true}},\
            "lines":[{"item":"oat","count":1},{"item":"jam","count":3},\
            {"item":"tea","count":1,"gift":true}],"points":1.50,"tier":{"name":"gold"}}""");
  }

  @Test
  void anElementOfASetKeepsItsOwnFields() {
    record Basket(Set<Line> lines) {}
    for (String lines :
        List.of(
            "{\"item\":\"a\",\"count\":1,\"id\":1},{\"item\":\"b\",\"count\":1,\"id\":2}",
            "{\"item\":\"b\",\"count\":1,\"id\":2},{\"item\":\"a\",\"count\":1,\"id\":1}")) {
      store("{\"lines\":[" + lines + "]}");
      rewrite(Basket.class, _ -> new Basket(Set.of(new Line("b", 1))));
      assertThat(stored()).isEqualTo("{\"lines\":[{\"item\":\"b\",\"count\":1,\"id\":2}]}");
    }
  }

  record Priced(long cents) {
    public List<Long> getParts() {
      return List.of(cents);
    }

    public long getTax() {
      return cents / 5;
    }
  }

  @Test
  void aHelperMethodsFieldIsNoUnknownOneEvenIfItsFormulaHasChanged() {
    store("[{\"cents\":100,\"parts\":[1,99],\"tax\":7}]");
    rewrite(Priced[].class, _ -> new Priced[] {new Priced(50)});
    assertThat(stored()).contains("\"cents\":50", "\"parts\":[50]", "\"tax\":10");
  }

  @Test
  void aWriteFailsIfAChangedElementWouldLoseAField() {
    store(LINES);
    GroupReply changed =
        run(
            tx -> {
              Line[] old = tx.get("it", Line[].class).orElseThrow();
              tx.put("it", List.of(new Line("tea", 9), old[1]));
            });
    assertThat(problem(changed)).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(stored()).isEqualTo(LINES);

    rewrite(Line[].class, old -> new Line[] {old[1]});
    assertThat(stored()).isEqualTo("[{\"item\":\"jam\",\"count\":2}]");
  }

  @Test
  void aFieldIsDroppedIfItsTypeNamesItOrTheRecordIsReplaced() {
    @JsonIgnoreProperties("gift")
    record Later(String item, int count) {}
    List<Consumer<Transaction>> ways =
        List.of(
            tx -> tx.put("it", tx.get("it", Later.class).orElseThrow()),
            tx -> tx.put("it", new Later(tx.get("it", Line.class).orElseThrow().item(), 1)),
            tx -> tx.put("it", new Line("tea", 1)),
            tx -> {
              Line line = tx.get("it", Line.class).orElseThrow();
              tx.delete("it");
              tx.put("it", line);
            });
    for (Consumer<Transaction> way : ways) {
      store("{\"item\":\"tea\",\"count\":1,\"gift\":true}");
      run(way);
      assertThat(stored()).isEqualTo("{\"item\":\"tea\",\"count\":1}");
    }
  }

  @Test
  void aFieldThatTheRunReadsAsAnotherTypeIsMigratedAndNotKept() {
    record Old(long points) {}
    record New(long credit) {}
    store("{\"points\":500,\"tier\":1}");
    run(
        tx -> {
          long credit = tx.get("it", New.class).orElseThrow().credit();
          tx.put("it", new New(credit + tx.get("it", Old.class).orElseThrow().points()));
        });
    assertThat(stored()).isEqualTo("{\"credit\":500,\"tier\":1}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Card.class), @JsonSubTypes.Type(Voucher.class)})
  interface Method {}

  record Card() implements Method {}

  record Voucher() implements Method {}

  @Test
  void aFieldFollowsItsElementToAnotherListAndDoesNotPassToAnotherKind() {
    record Order(List<Line> open, List<Line> sent, Method method) {}
    store(
        """
        {"open":[{"item":"tea","count":1,"gift":true}],"method":{"@type":"Card","fee":1}}""");
    rewrite(Order.class, old -> new Order(List.of(), old.open(), new Voucher()));
    assertThat(stored())
        .isEqualTo(
            """
            {"open":[],"sent":[{"item":"tea","count":1,"gift":true}],"method":{"@type":"Voucher"}}""");
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Depot(List<Line> open, Map<String, List<Line>> byState, List<Van> vans, Line current) {}

  record Van(List<Line> load) {}

  @Test
  void aFieldFollowsItsObjectBetweenAnyTwoPlacesOfARecord() {
    Line tea = new Line("tea", 1);
    String whole = "{\"item\":\"tea\",\"count\":1,\"gift\":true}";
    Map<String, Depot> places =
        Map.of(
            "{\"open\":[%s]}", new Depot(List.of(tea), null, null, null),
            "{\"byState\":{\"a\":[%s]}}", new Depot(null, Map.of("a", List.of(tea)), null, null),
            "{\"byState\":{\"b\":[%s]}}", new Depot(null, Map.of("b", List.of(tea)), null, null),
            "{\"vans\":[{\"load\":[%s]}]}",
                new Depot(null, null, List.of(new Van(List.of(tea))), null),
            "{\"current\":%s}", new Depot(null, null, null, tea));
    for (String from : places.keySet()) {
      places.forEach(
          (to, moved) -> {
            store(from.replace("%s", whole));
            rewrite(Depot.class, _ -> moved);
            assertThat(stored()).as(from).isEqualTo(to.replace("%s", whole));
          });
    }
  }

  @Test
  void anElementThatTradesPlacesWithAFieldsObjectKeepsItsOwnFields() {
    store(
        """
        {"open":[{"item":"a","count":1,"id":1}],"current":{"item":"b","count":1,"id":2}}""");
    rewrite(
        Depot.class,
        old ->
            new Depot(null, Map.of("done", List.of(old.current())), null, old.open().getFirst()));
    assertThat(stored())
        .isEqualTo(
            """
            {"byState":{"done":[{"item":"b","count":1,"id":2}]},\
            "current":{"item":"a","count":1,"id":1}}""");
  }

  @Test
  void aWriteFailsIfAnElementChangesOnItsWayToAField() {
    store("{\"open\":" + LINES + "}");
    GroupReply changed =
        run(
            tx -> {
              Line tea = tx.get("it", Depot.class).orElseThrow().open().getFirst();
              tx.put("it", new Depot(null, null, null, new Line(tea.item(), 9)));
            });
    assertThat(problem(changed)).isEqualTo(Problem.HANDLER_FAILED);
  }

  @Test
  @ExpectedToFail("Known issue: removed-field-freezes-a-list")
  void anElementWhoseClassHasLostAFieldCanBeChanged() {
    store(LINES);
    rewrite(Line[].class, old -> new Line[] {new Line("tea", 9), old[1]});
  }

  @Test
  @ExpectedToFail("Known issue: unwrapped-class-drops-fields")
  void aClassWithAnUnwrappedPartKeepsUnknownFields() {
    record Flat(long cents, @JsonUnwrapped Line line) {}
    store("{\"cents\":1,\"item\":\"tea\",\"count\":1,\"gift\":true}");
    rewrite(Flat.class, old -> old);
    assertThat(stored()).contains("gift");
  }

  @Test
  @ExpectedToFail("Known issue: swapped-object-takes-anothers-fields")
  void anObjectThatReplacesAnotherInAFieldTakesNoneOfItsFields() {
    record Recent(Line previous, Line current) {}
    store(
        """
        {"previous":{"item":"jam","count":1},"current":{"item":"tea","count":1,"gift":true}}""");
    rewrite(Recent.class, old -> new Recent(old.current(), new Line("oat", 1)));
    assertThat(stored())
        .isEqualTo(
            """
            {"previous":{"item":"tea","count":1,"gift":true},"current":{"item":"oat","count":1}}""");
  }

  private void store(String json) {
    run(tx -> tx.put("it", json.getBytes(UTF_8)));
  }

  private <T> void rewrite(Class<T> type, UnaryOperator<T> change) {
    assertThat(run(tx -> tx.put("it", change.apply(tx.get("it", type).orElseThrow()))))
        .isInstanceOf(GroupReply.Done.class);
  }

  private String stored() {
    return body(
        group.ask(app.query((records, _) -> records.get("it", byte[].class).orElseThrow())));
  }

  private GroupReply run(Consumer<Transaction> handler) {
    return group.ask(
        app.command(
            tx -> {
              handler.accept(tx);
              return 0;
            }));
  }
}
