package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply.Problem;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command reads ten records of 200 KB, on a node that has room for the objects of three. */
class HeldReadsTest {
  record Day(int cents, String notes) {}

  record Amount(int cents) {}

  record Total(int cents) {}

  private static final int DAYS = 10;
  private static final String NOTES = "n".repeat(200_000);

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  HeldReadsTest() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 16 << 20, 5 << 20);
    group.newView();
    IntStream.range(0, DAYS).forEach(day -> app.run(tx -> tx.put("day" + day, new Day(1, NOTES))));
  }

  @Test
  void theRunLetsGoOfTheLaterObjects() {
    var countHeld =
        app.command(
            tx -> {
              var days = readAll(tx, Day.class).stream().map(WeakReference::new).toList();
              System.gc();
              return days.stream().filter(day -> !day.refersTo(null)).count();
            });
    assertThat(body(group.ask(countHeld))).isEqualTo("3");
  }

  @Test
  void aLaterRecordIsWrittenBackIfNoFieldIsUnknown() {
    app.run(tx -> tx.put("day9", new Day(2, readAll(tx, Day.class).getLast().notes())));
    assertThat(app.read("day9")).contains("\"cents\":2", NOTES);
  }

  @Test
  void aSumOfNarrowReadsIsWritten() {
    app.run(tx -> tx.put("total", new Total(readAll(tx, Amount.class).size())));
    assertThat(app.read("total")).isEqualTo("{\"cents\":10}");
  }

  @Test
  void aWriteThatWouldDropALaterRecordsUnknownFieldsIsRefused() {
    var writeBack = app.run(tx -> tx.put("day9", readAll(tx, Amount.class).getLast()));
    assertThat(problem(writeBack)).isEqualTo(Problem.TOO_LARGE);
    assertThat(app.read("day9")).contains(NOTES);
  }

  @Test
  void soIsOneThatWouldGiveALaterObjectTheFieldsOfAnother() {
    var replace = app.run(tx -> tx.put("day0", readAll(tx, Amount.class).getLast()));
    assertThat(problem(replace)).isEqualTo(Problem.TOO_LARGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"day0", "day9"})
  void aRecordThatIsDeletedFirstIsReplacedWhole(String name) {
    app.run(
        tx -> {
          Amount last = readAll(tx, Amount.class).getLast();
          tx.delete(name);
          tx.put(name, last);
        });
    assertThat(app.read(name)).isEqualTo("{\"cents\":1}");
  }

  @Test
  void aRecordThatAScanChoseIsWrittenThroughItsFullClass() {
    app.run(
        tx -> {
          readAll(tx, Amount.class);
          tx.put("day9", new Day(2, tx.get("day9", Day.class).orElseThrow().notes()));
          tx.put("day8", new Day(3, ""));
        });
    assertThat(app.read("day9")).contains("\"cents\":2", NOTES);
    assertThat(app.read("day8")).isEqualTo("{\"cents\":3,\"notes\":\"\"}");
  }

  @Test
  void butNotWithAPartThatLacksAFieldWhateverElseItIsReadAs() {
    record First(Amount first) {}
    @JsonIgnoreProperties("first")
    record Other(Amount other) {}
    record Next(Amount first) {}
    app.run(tx -> tx.put("it", Map.of("first", new Day(1, "a"), "other", new Amount(2))));
    var writeBack =
        app.run(
            tx -> {
              readAll(tx, Day.class);
              Amount first = tx.get("it", First.class).orElseThrow().first;
              tx.get("it", Other.class);
              tx.put("it", new Next(first));
            });
    assertThat(problem(writeBack)).isEqualTo(Problem.TOO_LARGE);
  }

  @Test
  void norAsAListOfTheSmallerClassOrInsideAnother() {
    record Wrapper(Amount amount) {}
    app.run(tx -> tx.put("list", List.of(new Day(1, "a"))));
    for (Function<Amount[], Object> next :
        List.<Function<Amount[], Object>>of(List::of, all -> new Wrapper(all[0]))) {
      var writeBack =
          app.run(
              tx -> {
                readAll(tx, Day.class);
                tx.put("list", next.apply(tx.get("list", Amount[].class).orElseThrow()));
              });
      assertThat(problem(writeBack)).isEqualTo(Problem.TOO_LARGE);
    }
  }

  @Test
  void aLaterObjectIsPutInAnotherRecord() {
    app.run(tx -> tx.put("last", readAll(tx, Amount.class).getLast()));
    assertThat(app.read("last")).isEqualTo("{\"cents\":1}");
  }

  private static <T> List<T> readAll(Transaction tx, Class<T> type) {
    return IntStream.range(0, DAYS).mapToObj(day -> tx.get("day" + day, type).get()).toList();
  }
}
