package dev.semel.app.json;

import static dev.semel.app.json.PartlyKnownRecordsTest.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a run holds on to of the records that it has read through a smaller class. */
class ReadMemoryTest {
  record Amount(int cents) {}

  private static final int RECORDS = 10;
  private static final int SALES = 100;
  private static final byte[] DAY =
      json(Collections.nCopies(SALES, "{'cents':1,'till':2}").toString());

  private final PartlyKnownRecords records = new PartlyKnownRecords();

  @Test
  void itHoldsNoUnknownFieldOfTheRecordsThatItOnlyCopiesFrom() {
    records.write("firsts", readAll());
    assertThat(held()).noneMatch(TokenBuffer.class::isInstance);
  }

  @Test
  void norOfThoseThatItMovesFrom() {
    byte[] large = json("{'cents':1,'note':'" + "x".repeat(900_000) + "'}");
    for (int day = 0; day < RECORDS; day++) {
      records.write("moved " + day, records.read("day " + day, large, Amount.class));
      records.onDeleted("day " + day);
    }
    assertThat(held()).noneMatch(TokenBuffer.class::isInstance);
  }

  @Test
  void butItHoldsThoseOfARecordThatItWritesBack() {
    records.write("day", records.read("day", DAY, Amount[].class));
    assertThat(held()).filteredOn(TokenBuffer.class::isInstance).hasSize(SALES);
    assertThat(held()).anyMatch(Amount.class::isInstance);
  }

  record Counted(int cents) {
    static final AtomicInteger BOUND = new AtomicInteger();

    Counted {
      BOUND.incrementAndGet();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putsThatDrawOnTwoRecordsDoNotEachBindThemAgain(boolean moves) {
    Counted.BOUND.set(0);
    Counted[] first = records.read("first", DAY, Counted[].class);
    Counted[] second = records.read("second", DAY, Counted[].class);
    if (moves) {
      records.onDeleted("first");
      records.onDeleted("second");
    }
    for (int i = 0; i < SALES; i++) {
      assertThat(records.write("pair " + i, List.of(first[i], second[i])))
          .isEqualTo(json("[{'cents':1},{'cents':1}]"));
    }
    assertThat(Counted.BOUND).hasValueLessThan(10 * SALES);
  }

  @Test
  @ExpectedToFail("Known issue: removed-field-slows-a-large-put")
  void aRemovedFieldMakesAPutBindNoMoreObjects() {
    byte[] without = json(Collections.nCopies(SALES, "{'cents':1}").toString());
    assertThat(boundToWriteBack(DAY)).isEqualTo(boundToWriteBack(without));
  }

  private static int boundToWriteBack(byte[] stored) {
    PartlyKnownRecords run = new PartlyKnownRecords();
    Counted.BOUND.set(0);
    run.write("day", run.read("day", stored, Counted[].class));
    return Counted.BOUND.get();
  }

  @Test
  void aQueryHoldsNothing() {
    records.onReadOnly();
    readAll();
    assertThat(held()).noneMatch(Amount.class::isInstance);
  }

  private List<Amount> readAll() {
    List<Amount> firsts = new ArrayList<>();
    for (int day = 0; day < RECORDS; day++) {
      firsts.add(records.read("day " + day, DAY, Amount[].class)[0]);
    }
    return firsts;
  }

  private List<Object> held() {
    Set<Object> reached = Collections.newSetFromMap(new IdentityHashMap<>());
    reach(records, reached);
    return new ArrayList<>(reached);
  }

  private static void reach(@Nullable Object value, Set<Object> reached) {
    if (value == null || !reached.add(value) || value instanceof TokenBuffer) {
      return;
    }
    if (value instanceof Map<?, ?> map) {
      map.keySet().forEach(key -> reach(key, reached));
    }
    Collection<?> elements = RoundTrip.elementsOf(value);
    if (elements != null) {
      elements.forEach(each -> reach(each, reached));
    }
    for (Field field : HiddenFields.ownState(value.getClass())) {
      reach(HiddenFields.valueOf(field, value), reached);
    }
  }
}
