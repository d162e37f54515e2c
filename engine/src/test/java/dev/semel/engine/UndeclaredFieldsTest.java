package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A run that has met a field which its class does not declare cannot make its record lose it. */
class UndeclaredFieldsTest {
  record Line(String item, int count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Order(List<Line> lines) {}

  private static final String ORDER = "{\"lines\":[{\"item\":\"tea\",\"count\":1,\"gift\":true}]}";
  private static final String TRIMMED = ORDER.replace(",\"gift\":true", "");

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  UndeclaredFieldsTest() {
    group.newView();
    app.run(tx -> tx.put("order", ORDER.getBytes(UTF_8)));
  }

  @Test
  void itsRecordIsNeitherOverwrittenNorMovedNorDeleted() {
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
  void theRunMayWriteOtherRecords() {
    app.run(tx -> tx.put("summary", tx.get("order", Order.class).orElseThrow()));
    assertThat(app.read("summary")).isEqualTo(TRIMMED);
    assertThat(app.read("order")).isEqualTo(ORDER);
  }

  @Test
  void aClassDropsTheFieldByNamingIt() {
    @JsonIgnoreProperties("gift")
    record Plain(String item, int count) {}
    record Later(List<Plain> lines) {}
    app.run(tx -> tx.put("order", tx.get("order", Later.class).orElseThrow()));
    assertThat(app.read("order")).isEqualTo(TRIMMED);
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
    assertThat(app.read("order")).isEqualTo(ORDER.replace("1", "2"));
  }

  @Test
  void aRunThatHasNotReadTheRecordReplacesIt() {
    app.run(tx -> tx.put("order", new Order(List.of(new Line("tea", 1)))));
    assertThat(app.read("order")).isEqualTo(TRIMMED);
  }
}
