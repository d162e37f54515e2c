package dev.semel.app.json;

import static dev.semel.app.json.PartlyKnownRecordsTest.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
      Point place,
      Set<Line> lines) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(String item, Line gift) {}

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
        "{'place':[1,2,3]}",
        "{'lines':[{'item':'tea','size':1},{'item':'tea','size':2}]}",
        "{'lines':[{'item':'tea','size':1},{'item':'tea','size':null}]}",
        "{'lines':[{'item':'tea','gift':{'size':1}},{'item':'tea','gift':{}}]}"
      })
  void aRecordThatWasReadWithAFallbackIsNotRewritten(String stored) {
    Order order = records.read("it", json(stored), Order.class);
    assertThatThrownBy(() -> records.write("it", order)).hasMessageContaining(WHY);
  }

  @Test
  void aSetIsRewrittenUnlessANewerFieldMayTellItsElementsApart() {
    byte[] distinct = json("{'lines':[{'item':'tea','size':1},{'item':'jam','size':1}]}");
    assertThat(records.write("a", records.read("a", distinct, Order.class))).isEqualTo(distinct);
    byte[] repeated = json("{'note':1,'lines':[{'item':'tea'},{'item':'tea'}]}");
    assertThat(records.write("b", records.read("b", repeated, Order.class)))
        .isEqualTo(json("{'lines':[{'item':'tea'}],'note':1}"));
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

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Cash.class)
  interface Tender {}

  @JsonTypeName("cash")
  record Cash() implements Tender {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true,
      defaultImpl = Note.class)
  static class Note {
    @JsonAnySetter @JsonAnyGetter Map<String, Object> all = new LinkedHashMap<>();
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true,
      defaultImpl = Fixed.class)
  record Fixed() {
    public String getType() {
      return "fixed";
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Spot(int x) {
    public boolean isOrigin() {
      return x == 0;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Renamed(
      @JsonAlias("tel") String phone,
      Tender tender,
      Event event,
      Note note,
      Fixed fixed,
      Spot spot) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'tender':{'type':'cash'}",
        "'event':{'type':'sent','to':'Ada'}",
        "'note':{'type':'memo','to':'Ada'}",
        "'spot':[1,false]"
      })
  void whatItsClassWritesAgainLetsTheRestOfARecordChange(String part) {
    Renamed read = records.read("it", json("{'tel':'1'," + part + "}"), Renamed.class);
    assertThat(records.write("it", read)).isEqualTo(json("{'phone':'1'," + part + "}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'tender':{'type':'gold'}}", "{'fixed':{'type':'new'}}", "{'spot':[1,2,false]}"})
  void butThoseClassesOverwriteNothingElse(String stored) {
    Renamed read = records.read("it", json(stored), Renamed.class);
    assertThatThrownBy(() -> records.write("it", read)).hasMessageContaining(WHY);
  }

  @Test
  void anObjectThatWasStoredWithNoTypeIdTakesTheDefaultClass() {
    Order order = records.read("it", json("{'methods':[{'gone':1}]}"), Order.class);
    assertThat(records.read("it", records.write("it", order), Order.class).methods())
        .containsExactly(new Other());
  }
}
