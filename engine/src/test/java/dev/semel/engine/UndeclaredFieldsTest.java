package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A run that has met a field which its class does not declare cannot make its record lose it. */
class UndeclaredFieldsTest {
  record Line(String item, int count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Order(List<Line> lines) {}

  /** What put adds to the JSON of a Java record. */
  private static final String NOTE = " ";

  private static final String ORDER = "{\"lines\":[{\"item\":\"tea\",\"count\":1,\"gift\":true}]}";
  private static final String TRIMMED = ORDER.replace(",\"gift\":true", "");

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  UndeclaredFieldsTest() {
    group.newView();
    app.run(tx -> tx.put("order", ORDER.getBytes(UTF_8)));
  }

  @Test
  void itsRecordIsNeitherOverwrittenNorCopiedNorDeleted() {
    List<BiConsumer<Transaction, Order>> losses =
        List.of(
            (tx, order) -> tx.put("order", order),
            (tx, order) -> tx.put("order", order, Duration.ofDays(1)),
            (tx, order) -> tx.put("order", tx.toJson(order)),
            (tx, _) -> tx.put("order", new Order(List.of(new Line("tea", 2)))),
            (tx, order) -> {
              tx.get("order", Map.class);
              tx.put("order", order);
            },
            (tx, order) -> tx.put("copy", order),
            (tx, order) -> tx.put("copy", tx.toJson(order)),
            (tx, order) -> tx.put("lines", Map.of("old", order.lines())),
            (tx, _) -> tx.delete("order"),
            (tx, order) -> {
              tx.put("history", List.of(order));
              tx.delete("order");
            });
    for (BiConsumer<Transaction, Order> loss : losses) {
      GroupReply reply = app.run(tx -> loss.accept(tx, tx.get("order", Order.class).orElseThrow()));
      assertThat(CommandsTest.problem(reply)).isEqualTo(GroupReply.Problem.HANDLER_FAILED);
      assertThat(app.read("order")).isEqualTo(ORDER);
    }
  }

  @Test
  void theRunMayStoreOtherClassesInOtherRecords() {
    record Summary(int lines) {}
    app.run(
        tx ->
            tx.put(
                "summary", new Summary(tx.get("order", Order.class).orElseThrow().lines().size())));
    assertThat(app.read("summary")).isEqualTo("{\"lines\":1}" + NOTE);
    assertThat(app.read("order")).isEqualTo(ORDER);
  }

  @Test
  void aClassDropsTheFieldByNamingIt() {
    @JsonIgnoreProperties("gift")
    record Plain(String item, int count) {}
    record Later(List<Plain> lines) {}
    app.run(tx -> tx.put("order", tx.get("order", Later.class).orElseThrow()));
    assertThat(app.read("order")).isEqualTo(TRIMMED + NOTE);
  }

  @Test
  void aFieldOfANarrowerTypeCannotReplaceTheStoredOne() {
    record Visit(LocalDate at, Set<Integer> rooms) {}
    app.run(tx -> tx.put("visit", Map.of("at", "2027-01-08T10:30:00", "rooms", List.of(4, 4))));
    app.run(tx -> tx.put("visit", tx.get("visit", Visit.class).orElseThrow()));
    assertThat(app.read("visit")).contains("2027-01-08T10:30:00", "[4,4]");
  }

  @Test
  void aClassCarriesTheFieldInAMap() {
    record Open(String item, int count, @JsonAnySetter Map<String, Object> others) {}
    record Carried(List<Open> lines) {}
    app.run(
        tx -> {
          Open old = tx.get("order", Carried.class).orElseThrow().lines.getFirst();
          tx.put("order", new Carried(List.of(new Open(old.item, 2, old.others))));
        });
    assertThat(app.read("order")).isEqualTo(ORDER.replace("1", "2") + NOTE);
  }

  @Test
  void aRunThatHasNotReadTheRecordReplacesIt() {
    app.run(tx -> tx.put("order", new Order(List.of(new Line("tea", 1)))));
    assertThat(app.read("order")).isEqualTo(TRIMMED + NOTE);
  }
}
