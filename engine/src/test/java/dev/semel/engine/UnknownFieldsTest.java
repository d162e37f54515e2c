package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A jar that writes a record back keeps the fields that it does not know. */
class UnknownFieldsTest {
  record Line(String item, int count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Account(long cents, Map<String, Line> byName, List<Line> lines) {}

  private static final String LINES =
      """
      [{"item":"tea","count":1,"gift":true},{"item":"jam","count":2,"gift":null}]""";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  UnknownFieldsTest() {
    group.newView();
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

    assertThat(app.read("it"))
        .isEqualTo(
            """
            {"cents":2,"byName":{"a":{"item":"a","count":5,"gift":true}},\
            "lines":[{"item":"oat","count":1},{"item":"jam","count":3,"gift":null},\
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
      assertThat(app.read("it")).isEqualTo("{\"lines\":[{\"item\":\"b\",\"count\":1,\"id\":2}]}");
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
    assertThat(app.read("it")).contains("\"cents\":50", "\"parts\":[50]", "\"tax\":10");
  }

  @Test
  void aWriteFailsIfAnElementMayHaveBeenEditedOrReplaced() {
    store(LINES);
    GroupReply changed =
        app.run(
            tx -> {
              Line[] old = tx.get("it", Line[].class).orElseThrow();
              tx.put("it", List.of(new Line("green tea", 1), old[1]));
            });
    assertThat(problem(changed)).isEqualTo(Problem.HANDLER_FAILED);
    assertThat(app.read("it")).isEqualTo(LINES);

    rewrite(Line[].class, old -> new Line[] {old[1]});
    assertThat(app.read("it")).isEqualTo("[{\"item\":\"jam\",\"count\":2,\"gift\":null}]");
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
      app.run(way);
      assertThat(app.read("it")).isEqualTo("{\"item\":\"tea\",\"count\":1}");
    }
  }

  @Test
  void aFieldThatTheRunReadsAsAnotherTypeIsMigratedAndNotKept() {
    record Old(long points) {}
    record New(long credit) {}
    store("{\"points\":500,\"tier\":1}");
    app.run(
        tx -> {
          long credit = tx.get("it", New.class).orElseThrow().credit();
          tx.put("it", new New(credit + tx.get("it", Old.class).orElseThrow().points()));
        });
    assertThat(app.read("it")).isEqualTo("{\"credit\":500,\"tier\":1}");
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
    assertThat(app.read("it"))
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
            assertThat(app.read("it")).as(from).isEqualTo(to.replace("%s", whole));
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
    assertThat(app.read("it"))
        .isEqualTo(
            """
            {"byState":{"done":[{"item":"b","count":1,"id":2}]},\
            "current":{"item":"a","count":1,"id":1}}""");
  }

  @Test
  void anElementThatChangesOnItsWayToAFieldKeepsItsFields() {
    store("{\"open\":" + LINES + "}");
    rewrite(
        Depot.class, old -> new Depot(null, null, null, new Line(old.open().getFirst().item(), 9)));
    assertThat(app.read("it"))
        .isEqualTo("{\"current\":{\"item\":\"tea\",\"count\":9,\"gift\":true}}");
  }

  @Test
  void anElementWhoseClassHasLostAFieldCanBeChanged() {
    store(LINES);
    rewrite(Line[].class, old -> new Line[] {new Line("tea", 9), old[1]});
    assertThat(app.read("it")).startsWith("[{\"item\":\"tea\",\"count\":9,\"gift\":true},");
  }

  @Test
  void aClassWithAnUnwrappedPartKeepsUnknownFields() {
    record Flat(long cents, @JsonUnwrapped Line line) {}
    store("{\"cents\":1,\"item\":\"tea\",\"count\":1,\"gift\":true}");
    rewrite(Flat.class, old -> old);
    assertThat(app.read("it")).contains("gift");
  }

  @Test
  void anObjectThatReplacesAnotherInAFieldTakesNoneOfItsFields() {
    record Recent(Line previous, Line current) {}
    store(
        """
        {"previous":{"item":"jam","count":1},"current":{"item":"tea","count":1,"gift":true}}""");
    rewrite(Recent.class, old -> new Recent(old.current(), new Line("oat", 1)));
    assertThat(app.read("it"))
        .isEqualTo(
            """
            {"previous":{"item":"tea","count":1,"gift":true},"current":{"item":"oat","count":1}}""");
  }

  private void store(String json) {
    app.run(tx -> tx.put("it", json.getBytes(UTF_8)));
  }

  private <T> void rewrite(Class<T> type, UnaryOperator<T> change) {
    assertThat(app.run(tx -> tx.put("it", change.apply(tx.get("it", type).orElseThrow()))))
        .isInstanceOf(GroupReply.Done.class);
  }
}
