package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.semel.app.codec.Codecs;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A read says whether its value lacks any part of the stored record. In this test's JSON, ' stands
 * for a quotation mark.
 */
class StoredJsonTest {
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
  void aFallbackOrAMergedElementLacksWhatWasStored(String stored) {
    assertThat(read(stored, Order.class).lacks()).isNotNull();
  }

  @Test
  void anObjectThatWasStoredWithNoTypeIdTakesTheDefaultClass() {
    var order = read("{'methods':[{'gone':1}],'place':[1,2],'new':null}", Order.class);
    assertThat(order.value().methods()).containsExactly(new Other());
    assertThat(order.lacks()).isNull();
  }

  @JsonIgnoreProperties("gone")
  record Money(@JsonAlias("pence") Long cents) {}

  record Inner(@JsonUnwrapped Money money, Line line) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  static class Bean {
    public Part part;
    public Map<String, Line[]> byName;

    @JsonIgnoreProperties(ignoreUnknown = true)
    public Line loose;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
    public Method wrapped;

    @SuppressWarnings("ClassCanBeStatic") // Jackson binds an inner class in its own way.
    public class Part {
      public String note;
    }
  }

  record Flat(
      @JsonUnwrapped(prefix = "e_") AnyName name,
      @JsonUnwrapped Inner inner,
      Bean bean,
      Method method) {}

  record AnyName(String text) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{%s'e_text':'a','pence':2,'gone':3}",
        "{'line':{%s'item':'a'},'e_text':'a'}",
        "{'line':{'gift':{%s'item':'a'}}}",
        "{'method':{%s'type':'card'}}",
        "{'bean':{%s'part':null}}",
        "{'bean':{'part':{%s'note':'a'}}}",
        "{'bean':{'loose':{%s'item':'a'}}}",
        "{'bean':{'wrapped':['card',{%s'y':null}]}}",
        "{'bean':{'byName':{'a':[{},{%s'item':'a'}]}}}"
      })
  void anUndeclaredFieldIsNoticedWhereverItStands(String stored) {
    assertThat(read(stored.formatted(""), Flat.class).lacks()).isNull();
    assertThat(read(stored.formatted("'x':[1e-99999999],"), Flat.class).lacks())
        .contains("does not declare its field x");
  }

  @Test
  void aRecordThatTwoJarsWroteUnderTwoNamesHasTheValueThatWasSet() {
    assertThat(read("{'pence':null,'cents':5}", Money.class).value().cents()).isEqualTo(5);
    assertThat(read("{'pence':7,'cents':null}", Money.class).value().cents()).isEqualTo(7);
  }

  record Narrow(
      LocalDate day,
      LocalTime time,
      LocalDateTime local,
      Instant at,
      Double rate,
      Long code,
      Boolean flag,
      Set<Integer> rooms,
      List<Narrow> more) {}

  record Rare(Float weight, Map<Integer, String> byNumber, EnumSet<State> states) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          day      | '2027-01-08'           | '2027-01-08T10:30:00'
          time     | '10:30'                | '2027-01-08T10:30:00'
          local    | '2027-01-08T10:30:00'  | '2027-01-08T10:30:00Z'
          at       | '2027-01-08T10:30:00Z' | '2027-01-08T10:30:00+05:30'
          rate     | 4.50                   | 9007199254740993
          code     | '7'                    | '007'
          flag     | 1                      | 5
          rooms    | [4,5]                  | [4,4]
          more     | [{'rooms':[]}]         | [{'rooms':[1,1]}]
          weight   | 0.1                    | 0.123456789012
          byNumber | {'1':'a','2':'b'}      | {'1':'a','01':'b'}
          states   | ['OPEN']               | ['OPEN','OPEN']
          """)
  void aTypeThatHoldsAPartOfAValueLacksTheRest(String field, String whole, String wider) {
    Class<?> type =
        Set.of("weight", "byNumber", "states").contains(field) ? Rare.class : Narrow.class;
    Function<String, StoredJson.Bound<?>> read =
        value ->
            Codecs.read(
                "{'%s':%s}".formatted(field, value).replace('\'', '"').getBytes(UTF_8), type);

    assertThat(read.apply(whole).lacks()).isNull();
    assertThat(read.apply(wider).lacks()).contains("only a part of what is stored at /" + field);
    assertThat(read.apply(wider).narrow()).contains(type);
  }

  private static <T> StoredJson.Bound<T> read(String json, Class<T> type) {
    return StoredJson.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
