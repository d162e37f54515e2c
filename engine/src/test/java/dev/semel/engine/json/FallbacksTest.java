package dev.semel.engine.json;

import static dev.semel.engine.json.PartlyKnownRecordsTest.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A class may read a newer jar's value as a fallback, and may not store that in its place. In this
 * test's JSON, ' stands for a quotation mark.
 */
class FallbacksTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Other.class)
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Method {}

  record Card() implements Method {}

  @JsonIgnoreProperties("gone")
  record Other() implements Method {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true,
      defaultImpl = AnyEvent.class)
  interface Event {}

  record AnyEvent(String type) implements Event {}

  enum State {
    OPEN,
    @JsonEnumDefaultValue
    UNKNOWN
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Point(int x, int y) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Order(
      Event event,
      List<Method> methods,
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Void.class) Method spare,
      @JsonFormat(with = Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE) State state,
      @JsonFormat(with = Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL) State last,
      @JsonFormat(with = Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL) EnumSet<State> past,
      Point place) {}

  private static final String WHY = "has a value that its classes would overwrite";

  private final PartlyKnownRecords records = new PartlyKnownRecords();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'methods':[{'type':'bank'}]}",
        "{'event':{'type':'sent'},'methods':[{'type':'card'},{'type':'bank','iban':'x'}]}",
        "{'spare':{'@type':'bank'}}",
        "{'state':'LOST'}",
        "{'last':'LOST'}",
        "{'past':['OPEN','LOST']}",
        "{'place':[1,2,3]}"
      })
  void aRecordThatWasReadWithAFallbackIsNeitherRewrittenNorMoved(String stored) {
    Order order = records.read("it", json(stored), Order.class);
    assertThatThrownBy(() -> records.write("it", order)).hasMessageContaining(WHY);

    records.write("copy", order);
    records.finish((_, _) -> {});
    records.onDeleted("it");
    assertThatThrownBy(() -> records.finish((_, _) -> {})).hasMessageContaining(WHY);
  }

  @Test
  void aHandlerThatDeletesItFirstMayStoreTheFallback() {
    Order order = records.read("it", json("{'state':'LOST'}"), Order.class);
    records.onDeleted("it");
    assertThat(records.write("it", order)).isEqualTo(json("{'state':'UNKNOWN'}"));
  }

  @Test
  void aDefaultClassThatWritesTheTypeIdBackLosesNothing() {
    byte[] stored = json("{'event':{'type':'sent','to':'Ada'},'place':[1,2]}");
    assertThat(records.write("it", records.read("it", stored, Order.class))).isEqualTo(stored);
  }

  @Test
  void anObjectThatWasStoredWithNoTypeIdTakesTheDefaultClass() {
    Order order = records.read("it", json("{'methods':[{'gone':1}]}"), Order.class);
    assertThat(records.read("it", records.write("it", order), Order.class).methods())
        .containsExactly(new Other());
  }
}
