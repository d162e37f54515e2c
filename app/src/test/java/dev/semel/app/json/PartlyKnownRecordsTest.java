package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which object an unknown field goes to. In this test's JSON, ' stands for a quotation mark. */
class PartlyKnownRecordsTest {
  record Line(String item, int count) {
    Line with(int newCount) {
      return new Line(item, newCount);
    }
  }

  record Cart(List<Line> lines) {}

  record Shelf(Line line) {}

  private static final String TEA = "{'item':'tea','count':1,'x':1}";
  private static final String JAM = "{'item':'jam','count':1,'x':2}";
  private static final String CART = "{'lines':[" + TEA + "," + JAM + "]}";
  private static final String SHELF = "{'line':" + TEA + "}";

  private final PartlyKnownRecords records = new PartlyKnownRecords();

  @Test
  void elementsThatAreEditedAndSortedKeepTheirOwnFields() {
    assertThat(
            rewrite(
                CART,
                Cart.class,
                old -> new Cart(List.of(old.lines.get(1).with(5), old.lines.get(0).with(6)))))
        .isEqualTo("{'lines':[{'item':'jam','count':5,'x':2},{'item':'tea','count':6,'x':1}]}");
  }

  @Test
  void aListMayLoseItsOldestElementAndGainANewOne() {
    assertThat(
            rewrite(
                CART, Cart.class, old -> new Cart(List.of(old.lines.get(1), new Line("oat", 1)))))
        .isEqualTo("{'lines':[" + JAM + ",{'item':'oat','count':1}]}");
  }

  @Test
  void ofTwoEqualElementsTheOneThatStaysKeepsItsOwnFields() {
    String twins = "{'lines':[" + TEA + "," + TEA.replace("'x':1", "'x':2") + "]}";
    assertThat(rewrite(twins, Cart.class, old -> new Cart(old.lines.subList(1, 2))))
        .contains("'x':2")
        .doesNotContain("'x':1");
    assertInDoubt(twins, Cart.class, _ -> new Cart(List.of(new Line("tea", 1))));
  }

  @Test
  void aWriteFailsIfTheSignsOfAnEditAreTooWeak() {
    assertInDoubt(SHELF, Shelf.class, _ -> new Shelf(new Line("oat", 1)));
    assertInDoubt(CART, Cart.class, old -> new Cart(List.of(old.lines.get(1), new Line("tea", 2))));

    record Parcel(String carrier, long parcelId) {}
    record Van(Parcel next) {}
    assertInDoubt(
        "{'next':{'carrier':'a','parcelId':1,'x':1}}",
        Van.class,
        old -> new Van(new Parcel(old.next.carrier, 2)));

    record Score(int points, int player) {}
    assertInDoubt(
        "[{'points':1,'player':1,'x':1},{'points':2,'player':2}]",
        Score[].class,
        old -> new Score[] {old[1], new Score(3, 1)});
  }

  @Test
  @ExpectedToFail("Known issue: removed-field-freezes-a-list")
  void anObjectWhoseClassHasLostAFieldCanBeReplacedByANewOne() {
    rewrite(SHELF, Shelf.class, _ -> new Shelf(new Line("oat", 1)));
  }

  @Test
  @ExpectedToFail("Known issue: swapped-object-takes-anothers-fields")
  void anObjectThatReplacesOneWithTheSameLabelsTakesNoneOfItsFields() {
    record Payment(String currency, long cents) {}
    record Account(Payment last) {}
    String stored = "{'last':{'currency':'EUR','cents':1,'refunded':true}}";
    assertThat(rewrite(stored, Account.class, _ -> new Account(new Payment("EUR", 2))))
        .doesNotContain("refunded");
  }

  @Test
  void anObjectOfAmountsIsKnownByItsName() {
    record Total(long cents) {}
    record Totals(Map<String, Total> byDay, Total all) {}
    assertThat(
            rewrite(
                "{'byDay':{'a':{'cents':1,'x':1}},'all':{'cents':2,'x':2}}",
                Totals.class,
                _ -> new Totals(Map.of("a", new Total(2)), new Total(3))))
        .isEqualTo("{'byDay':{'a':{'cents':2,'x':1}},'all':{'cents':3,'x':2}}");
    assertThat(
            rewrite(
                "{'byDay':{'a':{'cents':1,'x':1}}}",
                Totals.class,
                _ -> new Totals(Map.of("b", new Total(2)), null)))
        .isEqualTo("{'byDay':{'b':{'cents':2}},'all':null}");

    record Shop(String name, Total total) {}
    record Mall(Shop shop) {}
    assertInDoubt(
        "{'shop':{'name':'a','total':{'cents':1,'x':1}}}",
        Mall.class,
        _ -> new Mall(new Shop("b", new Total(2))));
  }

  @Test
  void anObjectFromTheInputOrAnotherRecordTakesNoFieldsOfTheOneThatItReplaces() {
    Cart input = new Cart(List.of(new Line("tea", 2)));
    records.onGiven(input);
    assertThat(rewrite(SHELF, Shelf.class, _ -> new Shelf(input.lines.getFirst())))
        .isEqualTo("{'line':{'item':'tea','count':2}}");

    Line other = records.read("other", json("{'line':" + JAM + "}"), Shelf.class).line;
    records.onDeleted("other");
    assertThat(rewrite(SHELF, Shelf.class, _ -> new Shelf(other)))
        .isEqualTo("{'line':{'item':'jam','count':1}}");
  }

  static class Bean {
    public String name;
    public List<Bean> parts = new ArrayList<>();
    public Inner inner;

    @SuppressWarnings("ClassCanBeStatic") // Jackson binds an inner class in its own way.
    public class Inner {
      public int count;
    }
  }

  @Test
  void anObjectThatIsChangedInPlaceKeepsItsFields() {
    String stored =
        "{'name':'a','parts':[{'name':'b','x':1},{'name':'c','x':2}],'inner':{'count':1,'x':3}}";
    Bean bean = records.read("it", json(stored), Bean.class);
    bean.parts.forEach(part -> part.name += "!");
    Collections.reverse(bean.parts);
    bean.inner.count++;
    assertThat(write(bean))
        .isEqualTo(
            "{'name':'a','parts':[{'name':'c!','parts':[],'inner':null,'x':2},"
                + "{'name':'b!','parts':[],'inner':null,'x':1}],'inner':{'count':2,'x':3}}");
  }

  @Test
  void aFieldBesideUnwrappedPartsIsUnknownOnlyIfAllOfThemLackIt() {
    @JsonIgnoreProperties("gone")
    record Money(@JsonAlias("pence") long cents) {}
    record Inner(@JsonUnwrapped Money money, Shelf shelf) {}
    record Flat(@JsonUnwrapped(prefix = "l_") Line line, @JsonUnwrapped Inner inner) {}
    String stored =
        "{'l_item':'a','l_count':1,'l_x':1.50,'pence':2,'gone':3,'shelf':" + SHELF + ",'y':[4]}";
    assertThat(
            rewrite(
                stored,
                Flat.class,
                old -> new Flat(old.line.with(2), new Inner(new Money(7), old.inner.shelf))))
        .isEqualTo("{'l_item':'a','l_count':2,'cents':7,'shelf':" + SHELF + ",'l_x':1.50,'y':[4]}");
  }

  @Test
  void aFieldThatAClassWritesAndDoesNotReadIsNotKept() {
    record Tagged(String tag) {
      @JsonAnyGetter
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Map<String, Boolean> flags() {
        return Map.of(tag, true);
      }
    }
    assertThat(rewrite("{'tag':'a','a':true}", Tagged.class, _ -> new Tagged("b")))
        .isEqualTo("{'tag':'b','b':true}");
  }

  record Wrapped(String item) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Wrapped of(Line line) {
      return new Wrapped(line.item);
    }

    @JsonValue
    Line line() {
      return new Line(item, 1);
    }
  }

  @Test
  void aFieldOutlastsTheCopiesThatAClassMakes() {
    record Copying(List<Line> lines) {
      Copying {
        lines = lines.stream().map(line -> line.with(line.count)).toList();
      }
    }
    assertThat(rewrite(CART, Copying.class, old -> new Copying(old.lines.reversed())))
        .isEqualTo("{'lines':[" + JAM + "," + TEA + "]}");
    assertThat(new PartlyKnownRecordsTest().rewrite(TEA, Wrapped.class, old -> old)).isEqualTo(TEA);
  }

  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Method {}

  record Card(String number) implements Method {}

  @Test
  void soItDoesEachWayOfWritingATypeId() {
    record Paid(
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
            Method a,
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY) Method b,
        @JsonTypeInfo(
                use = JsonTypeInfo.Id.NAME,
                include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
                property = "kind")
            Method c) {}
    String stored =
        "{'a':{'card':{'number':'1','x':1}},'b':['card',{'number':'2','x':2}],"
            + "'c':{'number':'3','x':3},'kind':'card','x':1e-99999999}";
    assertThat(rewrite(stored, Paid.class, old -> new Paid(old.a, old.b, old.c))).isEqualTo(stored);
  }

  @Test
  void keepingAFieldChangesNothingThatTheClassesWrite() {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonTypeName("Voucher")
    record Voucher(String type, double rate, Object free) {}
    String stored = "{'type':'Voucher','type':'gift','rate':-0.0,'free':null,'x':-0.0}";
    assertThat(rewrite(stored, Voucher.class, old -> new Voucher(old.type, old.rate, 1.2345678e7)))
        .isEqualTo(stored.replace("null", "1.2345678E7"));

    record Empty() {}
    String bare = "[{'x':1,'y':{}},{},{'x':2}]";
    assertThat(rewrite(bare, Empty[].class, old -> old)).isEqualTo(bare);
  }

  @Test
  void aRenamedFieldHasWhatAnOlderJarLastSetUnderItsAlias() {
    record Older(String tel, long cents, List<Line> lines) {}
    record Newer(
        @JsonAlias("tel") String phone,
        @JsonAlias("cents") long pence,
        @JsonAlias("lines") List<Line> items,
        double rate) {}
    String stored = "{'phone':'1','pence':5,'items':[" + TEA + "],'rate':-0.0}";
    String untouched = rewrite(stored, Older.class, _ -> new Older(null, 0, List.of()));
    String changed = rewrite(untouched, Older.class, old -> new Older("2", old.cents, old.lines));
    assertThat(new PartlyKnownRecordsTest().rewrite(untouched, Newer.class, old -> old))
        .isEqualTo(stored);
    assertThat(new PartlyKnownRecordsTest().rewrite(changed, Newer.class, old -> old))
        .isEqualTo(stored.replace("'1'", "'2'"));
  }

  @Test
  void aNullIsKeptButFailsNoWrite() {
    String stored = SHELF.replace("'x':1", "'x':null");
    assertThat(rewrite(stored, Shelf.class, old -> old)).isEqualTo(stored);
    assertThat(rewrite(stored, Shelf.class, _ -> new Shelf(new Line("oat", 1))))
        .isEqualTo("{'line':{'item':'oat','count':1}}");
  }

  @Test
  void everyElementOfALongListCanBeEdited() {
    String stored =
        IntStream.range(0, 20_000)
            .mapToObj(i -> "{'item':'%d','count':1,'x':%d}".formatted(i, i))
            .collect(Collectors.joining(",", "{'lines':[", "]}"));
    assertThat(
            rewrite(
                stored,
                Cart.class,
                old -> new Cart(old.lines.stream().map(it -> it.with(2)).toList())))
        .isEqualTo(stored.replace("'count':1", "'count':2"));
  }

  @Test
  void objectsOfSmallNumbersHaveDifferentHashes() throws IOException {
    Set<Integer> hashes = new HashSet<>();
    for (int i = 0; i < 10_000; i++) {
      JsonNode point = Trees.parse(json("{'x':%d,'y':%d}".formatted(i % 100, i / 100)));
      hashes.add(new Predecessors.Form(Object.class, point).hashCode());
    }
    assertThat(hashes.size()).isGreaterThan(9_900);
  }

  private <T> void assertInDoubt(String stored, Class<T> type, UnaryOperator<T> change) {
    assertThatThrownBy(() -> new PartlyKnownRecordsTest().rewrite(stored, type, change))
        .hasMessageContaining("the unknown fields [x]");
  }

  private <T> String rewrite(String stored, Class<T> type, UnaryOperator<T> change) {
    return write(change.apply(records.read("it", json(stored), type)));
  }

  private String write(Object value) {
    return new String(records.write("it", value), UTF_8).replace('"', '\'');
  }

  static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
