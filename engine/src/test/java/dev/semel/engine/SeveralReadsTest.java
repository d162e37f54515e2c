package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.semel.api.Transaction;
import dev.semel.app.WriteSet;
import dev.semel.primary.request.GroupReply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Unknown fields in a run that reads a record twice, or puts its objects in another. In this test's
 * JSON, ' stands for a quotation mark.
 */
class SeveralReadsTest {
  record Line(String item, int count) {}

  record Order(String status, List<Line> lines) {}

  record Head(String status) {}

  private static final String TEA = "{'item':'tea','count':1,'status':'sent'}";
  private static final String JAM = "{'item':'jam','count':1,'status':'lost'}";
  private static final String LINES = "[" + TEA + "," + JAM + "]";
  private static final String ORDER = "{'status':'open','lines':" + LINES + ",'points':5}";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  SeveralReadsTest() {
    group.newView();
    run(tx -> tx.put("order", ORDER.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  @ExpectedToFail("Known issue: moves-drop-newer-fields")
  void aRecordThatIsReadTwiceAndMovedKeepsItsFields() {
    run(
        tx -> {
          Order first = order(tx);
          Order second = order(tx);
          order(tx);
          tx.put("first", first);
          tx.delete("order");
          tx.put("second", second);
        });
    assertThat(List.of(stored("first"), stored("second"))).containsOnly(ORDER);
  }

  @Test
  void objectsThatAreBuiltFromSeveralReadsKeepTheirFields() {
    run(
        tx -> {
          Line tea = order(tx).lines.get(0);
          Line jam = order(tx).lines.get(1);
          String status = order(tx).status;
          tx.put("order", new Order(status, List.of(new Line(jam.item, 2), new Line(tea.item, 2))));
        });
    assertThat(stored("order"))
        .isEqualTo(ORDER.replace(LINES, "[" + JAM + "," + TEA + "]").replace(":1", ":2"));
  }

  @Test
  void anObjectKeepsItsFieldsWhenItsRecordsNextVersionIsRead() {
    run(
        tx -> {
          List<Line> lines = order(tx).lines;
          tx.put("order", new Order("empty", List.of()));
          order(tx);
          tx.put("order", new Order("open", lines));
        });
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  @Test
  void readingAFieldDropsNoNamesakeAtAnotherDepth() {
    run(
        tx -> {
          tx.get("order", Head.class);
          tx.put("order", order(tx));
        });
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  @Test
  void anElementsFieldIsMigratedEvenIfItsListIsRenamed() {
    record Old(List<Head> lines) {}
    record Renamed(@JsonAlias("lines") List<Line> items) {}
    for (Class<?> type : List.of(Order.class, Renamed.class)) {
      run(tx -> tx.put("it", ORDER.replace('\'', '"').getBytes(UTF_8)));
      run(
          tx -> {
            tx.get("it", Old.class);
            tx.put("it", tx.get("it", type).orElseThrow());
          });
      assertThat(stored("it")).contains("'status':'open'", "points").doesNotContain("sent", "lost");
    }
  }

  @SuppressWarnings("unused") // Jackson calls it.
  static class WithSetter {
    public String status;

    public void setPoints(long points) {}
  }

  static class WithCreator {
    final long left;

    @JsonCreator
    WithCreator(@JsonProperty("points") long left) {
      this.left = left;
    }
  }

  @Test
  void aFieldIsMigratedHoweverAnotherClassTakesIt() {
    record WithAlias(@JsonAlias("points") long score) {}
    for (Class<?> old : List.of(WithAlias.class, WithSetter.class, WithCreator.class)) {
      run(tx -> tx.put("order", ORDER.replace('\'', '"').getBytes(UTF_8)));
      run(
          tx -> {
            tx.get("order", old);
            tx.put("order", order(tx));
          });
      assertThat(stored("order")).isEqualTo(ORDER.replace(",'points':5", ""));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Placed.class)
  interface Stage {}

  record Placed(String status) implements Stage {}

  @Test
  void aRecordThatIsReadAsAClassAndItsSupertypeKeepsItsFields() {
    run(
        tx -> {
          Stage stage = tx.get("order", Stage.class).orElseThrow();
          tx.get("order", Placed.class);
          tx.put("order", stage);
        });
    assertThat(stored("order")).contains(LINES, "'points':5");
  }

  @Test
  void aRecordThatWasAlsoReadAsAMapIsNotRewrittenWithoutItsFields() {
    record Loose(Object lines) {}
    for (Class<?> type : List.of(Map.class, Object.class, Loose.class, byte[].class)) {
      assertFails(
          tx -> {
            tx.get("order", type);
            tx.put("order", order(tx));
          });
    }
  }

  @Test
  void butItCanBeCopiedOrRewrittenByAClassThatNamesThem() {
    @JsonIgnoreProperties({"lines", "points"})
    record Trimmed(String status) {}
    run(
        tx -> {
          tx.get("order", Map.class);
          tx.put("head", tx.get("order", Head.class).orElseThrow());
        });
    run(
        tx -> {
          tx.get("order", Map.class);
          tx.put("order", tx.get("order", Trimmed.class).orElseThrow());
        });
    assertThat(List.of(stored("head"), stored("order"))).containsOnly("{'status':'open'}");
  }

  @Test
  void theFieldsOfADeletedRecordStayGoneWhenItsNameIsUsedAgain() {
    run(
        tx -> {
          order(tx);
          tx.delete("order");
          tx.put("order", new Head("new"));
          tx.get("order", Head.class);
          tx.put("order", new Order("new", List.of()));
        });
    assertThat(stored("order")).isEqualTo("{'status':'new','lines':[]}");
  }

  record Receipt(String status, long points) {}

  @Test
  void aCopyThatIsReadBackShowsNoFieldThatWasLeftOutOfIt() {
    for (Class<?> type : List.of(Head.class, Receipt.class, Map.class, byte[].class)) {
      run(
          tx -> {
            tx.put("copy", tx.get("order", Head.class).orElseThrow());
            tx.put("copy", tx.get("copy", type).orElseThrow());
            tx.put("order", order(tx));
          });
      assertThat(stored("copy")).doesNotContain("lines", "5");
      assertThat(stored("order")).isEqualTo(ORDER);
    }
  }

  @Test
  void aFieldThatIsRemovedFromARecordDoesNotMoveToItsSummary() {
    @JsonIgnoreProperties("points")
    record Trimmed(String status, List<Line> lines) {}
    run(
        tx -> {
          tx.put("head", tx.get("order", Head.class).orElseThrow());
          tx.put("order", tx.get("order", Trimmed.class).orElseThrow());
        });
    assertThat(stored("head")).isEqualTo("{'status':'open'}");
  }

  @Test
  void aViewsObjectIsCopiedThoughItsRecordIsRewrittenAsMaps() {
    record Loose(String status, List<Map<String, Object>> lines) {}
    run(
        tx -> {
          Loose loose = tx.get("order", Loose.class).orElseThrow();
          tx.put("label", order(tx).lines.getFirst());
          tx.put("order", loose);
        });
    assertThat(stored("label")).isEqualTo("{'item':'tea','count':1}");
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  @Test
  void anObjectMovesOutOfAViewThatCannotBeWritten() {
    record View(List<Line> lines) {
      @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"}) // Jackson calls it.
      public Optional<Line> getFirst() {
        return lines.stream().findFirst();
      }
    }
    record Points(long points) {}
    run(
        tx -> {
          tx.get("order", Points.class);
          Line tea = tx.get("order", View.class).orElseThrow().lines.getFirst();
          tx.put("line", tea);
          tx.put("order", tea);
        });
    assertThat(stored("order")).isEqualTo(TEA);
    assertThat(stored("line")).isEqualTo("{'item':'tea','count':1}");
  }

  @Test
  void unknownFieldsOfACopyDoNotCountTowardsTheLimit() {
    String large = "{\"status\":\"open\",\"scan\":\"%s\"}".formatted("x".repeat(250_000));
    run(tx -> tx.put("order", large.getBytes(UTF_8)));
    run(
        tx -> {
          Head head = tx.get("order", Head.class).orElseThrow();
          List.of("a", "b", "c", "d", "e").forEach(name -> tx.put(name, head));
        });
    assertThat(stored("e")).isEqualTo("{'status':'open'}");
  }

  @Test
  void aCopyTakesNoFieldThatTheRunGoesOnToReadThroughAnotherClass() {
    run(
        tx -> {
          tx.put("head", tx.get("order", Head.class).orElseThrow());
          tx.put("order", order(tx));
        });
    assertThat(stored("head")).doesNotContain("lines");
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  @Test
  void aRecordThatIsOnlyReadGivesNoUnknownFieldToAnother() {
    run(
        tx -> {
          tx.put("head", tx.get("order", Head.class).orElseThrow());
          tx.put("lines", order(tx).lines);
        });
    assertThat(stored("head")).isEqualTo("{'status':'open'}");
    assertThat(stored("lines")).isEqualTo("[{'item':'tea','count':1},{'item':'jam','count':1}]");
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  @Test
  void norDoesOneThatWasPutBeforeItWasRead() {
    run(
        tx -> {
          tx.put("new", new Order("new", List.of()));
          tx.put("head", tx.get("new", Head.class).orElseThrow());
        });
    assertThat(stored("head")).isEqualTo("{'status':'new'}");
  }

  @Test
  void aRecordThatIsPutInsideAnotherHasOnlyTheFieldsOfItsClass() {
    archiveAs(Head.class);
    assertThat(stored("history")).isEqualTo("[{'status':'open'}]");
  }

  @Test
  @ExpectedToFail("Known issue: moves-drop-newer-fields")
  void aRecordThatAnOlderJarMovesIntoAnotherKeepsItsFields() {
    archiveAs(Order.class);
    assertThat(stored("history")).contains("points");
  }

  @Test
  void aSmallerClassThatIsMovedToAnotherNameHasOnlyItsOwnFields() {
    run(
        tx -> {
          tx.put("head", tx.get("order", Head.class).orElseThrow());
          tx.delete("order");
        });
    assertThat(stored("head")).isEqualTo("{'status':'open'}");
  }

  private void archiveAs(Class<?> type) {
    run(
        tx -> {
          tx.put("history", List.of(tx.get("order", type).orElseThrow()));
          tx.delete("order");
        });
  }

  private static Order order(Transaction tx) {
    return tx.get("order", Order.class).orElseThrow();
  }

  private void run(Consumer<Transaction> handler) {
    // A node ends a run on another thread than the handler's.
    Consumer<Transaction> leave = tx -> ((WriteSet<?>) tx).confine(() -> false);
    assertThat(app.run(handler.andThen(leave))).isInstanceOf(GroupReply.Done.class);
  }

  private void assertFails(Consumer<Transaction> handler) {
    assertThat(CommandsTest.problem(app.run(handler))).isEqualTo(GroupReply.Problem.HANDLER_FAILED);
    assertThat(stored("order")).isEqualTo(ORDER);
  }

  private String stored(String name) {
    return app.read(name).replace('"', '\'');
  }
}
