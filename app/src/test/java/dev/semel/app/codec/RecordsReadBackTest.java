package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.ValueJson;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A record reads back as it was written, or its write fails. */
@SuppressWarnings({"unused", "EffectivelyPrivate"}) // Jackson calls the getters.
class RecordsReadBackTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Credit.class, name = "credit"),
    @JsonSubTypes.Type(value = Debit.class, name = "debit")
  })
  sealed interface Entry {}

  record Credit(long cents) implements Entry {}

  record Debit(long cents) implements Entry {}

  record Account(BigDecimal balance, Map<String, Long> holds) {}

  record Ledger(List<Long> entries) {
    public List<Long> getHistory() {
      return entries;
    }
  }

  record Hold(@JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) Instant until) {}

  @Test
  void aHelperMethodDoesNotReplaceAComponent() {
    record Wallet(long balance, long held, boolean frozen) {
      public long getBalance() {
        return balance - held;
      }

      public boolean isFrozen() {
        return frozen || held > 0;
      }

      public long getFree() {
        return balance - held;
      }
    }
    Wallet wallet = new Wallet(1000, 300, false);
    assertReadsBack(wallet);
    assertThat(ValueJson.write(wallet))
        .asString(UTF_8)
        .isEqualTo("{\"balance\":1000,\"held\":300,\"frozen\":false,\"free\":700}");
  }

  @Test
  void aHelperMethodDoesNotAddToAList() {
    assertReadsBack(new Ledger(List.of(100L, 20L)));
    String both = "{\"entries\":[100],\"history\":[100]}";
    assertThat(read(both, Ledger.class).entries()).containsExactly(100L);
    assertThatThrownBy(() -> ValueJson.readInput(both.getBytes(UTF_8), Ledger.class))
        .hasMessage("history is not a known field");
  }

  @Test
  void sealedValuesKeepTheirTypesWhereErasureHidesThem() {
    record Page<T>(List<T> items, T last) {}
    record Declared(List<Entry> items, Entry last) {}
    record Bare(@JsonTypeInfo(use = JsonTypeInfo.Id.NONE) Credit credit) {}
    List<Entry> entries = List.of(new Credit(500), new Debit(500));

    assertThat(read(Codecs.write(entries), Entry[].class)).containsExactlyElementsOf(entries);
    assertThat(read(Codecs.write(new Page<>(entries, new Debit(1))), Declared.class))
        .isEqualTo(new Declared(entries, new Debit(1)));
    assertReadsBack(new Declared(entries, new Debit(1)));
    assertThat(ValueJson.write(Map.of("a", new Debit(1), "b", new Bare(new Credit(2)))))
        .asString(UTF_8)
        .contains("\"a\":{\"type\":\"debit\",\"cents\":1}", "\"b\":{\"credit\":{\"cents\":2}}");
  }

  sealed interface Move {}

  record In(long cents) implements Move {}

  record Out(long cents) implements Move {}

  @Test
  void aListOfSealedValuesThatWriteNoTypesIsNotWritten() {
    assertThat(read(Codecs.write(new In[] {new In(1), new In(2)}), In[].class)).hasSize(2);
    assertNotWritten(List.of(new In(1), new Out(2)), "would be stored alike");
  }

  @Test
  void aListThatAnEarlierReleaseStoredWithoutTypesOpensAsOneOfThem() {
    assertThat(read("[{\"cents\":5}]", Credit[].class)).containsExactly(new Credit(5));
  }

  @Test
  void whatTheReaderWouldRefuseIsNotWritten() {
    BigDecimal tooLong = new BigDecimal("100.00").add(new BigDecimal("1e-1000"));
    for (Object value :
        List.of(
            tooLong,
            new Account(tooLong, Map.of()),
            new Account(BigDecimal.ONE, Map.of("r".repeat(60_000), 1L)),
            new Account(BigDecimal.ONE, Map.of("Birthday \ud83c", 1L)),
            Map.of("Birthday \ud83c", 1L))) {
      assertNotWritten(value, "cannot be stored");
    }
  }

  @Test
  void suchRecordsOfEarlierReleasesOpen() {
    String digits = "100." + "0".repeat(999) + "1";
    String name = "r".repeat(60_000);
    String json =
        "{\"balance\":%s,\"holds\":{\"%s\":1,\"Birthday \\uD83C\":2}}".formatted(digits, name);
    assertThat(read(json, Account.class))
        .isEqualTo(new Account(new BigDecimal(digits), Map.of(name, 1L, "Birthday \ud83c", 2L)));
  }

  @Test
  void aValueThatWouldComeBackAsAnotherOrNotAtAllIsNotWritten() {
    interface Shape {}
    record Square(int side) implements Shape {}
    record Drawing(Shape shape) {}
    record Cents(long amount) {
      Cents {
        amount *= 100;
      }
    }
    record Wait(
        @JsonFormat(
                shape = JsonFormat.Shape.NUMBER,
                without = JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS)
            Duration length) {}
    record ByShape(Map<Square, String> names) {}

    assertNotWritten(new Drawing(new Square(1)), "Drawing.shape cannot be stored");
    assertNotWritten(
        List.of(Map.of("a", new Drawing(new Square(1)))), "Drawing.shape cannot be stored");
    assertNotWritten(new ByShape(Map.of(new Square(1), "one")), "has a map with keys of");
    assertNotWritten(new Cents(1), "is changed by its record's constructor");
    assertNotWritten(new Wait(Duration.ofSeconds(1)), "would read back as PT16M40S");
    assertNotWritten(new Hold(Instant.parse("1971-01-01T00:00:00Z")), "would read back as");
  }

  @Test
  void aValueThatIsOnlyUnequalToItsCopyIsWritten() {
    record Loose(Object any, byte[] bytes, Set<String> names, @JsonIgnore String note) {}
    Set<String> names = new LinkedHashSet<>(List.of("c", "a", "b"));
    Loose loose = new Loose(List.of(1L, 1e10, new Credit(1)), new byte[] {1}, names, "note");
    assertThat(read(Codecs.write(loose), Loose.class).names()).containsExactlyElementsOf(names);
  }

  @Test
  void anInstantThatIsWrittenAsMillisecondsReadsBack() {
    Hold hold = new Hold(Instant.parse("2027-01-06T08:41:46.104Z"));
    assertThat(Codecs.write(hold)).asString(UTF_8).isEqualTo("{\"until\":1799224906104} ");
    assertReadsBack(hold);
    assertThat(read("{\"until\":1799224906}", Hold.class).until())
        .isEqualTo("2027-01-06T08:41:46Z");
  }

  @Test
  void aDayThatAnEarlierReleaseTookReadsAsItDid() {
    record Due(@JsonFormat(pattern = "dd/MM/yyyy") LocalDate day) {}
    assertThat(read("{\"day\":\"31/02/2027\"}", Due.class).day()).isEqualTo("2027-02-28");
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  static class Money {
    private long cents = 1999;
  }

  static class Payment {
    private long cents = 1999;
  }

  static class Refund extends Payment {}

  static class Price extends Payment {
    public String currency = "EUR";
  }

  @Test
  void anObjectWhoseFieldsAreHiddenIsNotWritten() {
    for (Object value : List.of(new Money(), new Refund())) {
      assertNotWritten(value, "Use a Java record");
      assertThatThrownBy(() -> ValueJson.write(value)).hasMessageContaining("lose all its fields");
    }
    Payment price = new Price();
    price.cents = 5;
    assertNotWritten(price, "Use a Java record");
    assertThat(ValueJson.write(new Price())).asString(UTF_8).isEqualTo("{\"currency\":\"EUR\"}");
  }

  static class Purse {
    private long held;

    public boolean isEmpty() {
      return held == 0;
    }
  }

  static class Sale {
    public long cents = 1;

    public long getAge() {
      return System.nanoTime();
    }
  }

  static class Gift extends Sale {}

  static class Cart extends ArrayList<String> {
    private static final long serialVersionUID = 1;
    public String coupon = "TEN";
  }

  @Test
  void whatEqualJsonWouldHideIsNotWritten() {
    record Holder(Object sale, List<String> cart, TreeSet<Long> bids) {}
    record Reversed(List<Long> all) {
      Reversed {
        all = all.reversed();
      }
    }
    Purse wallet = new Purse();
    wallet.held = 300;
    for (Object value :
        List.of(
            wallet,
            new Holder(new Gift(), null, null),
            new Holder(null, new Cart(), null),
            new Holder(null, null, new TreeSet<>(Comparator.reverseOrder())),
            new Cart(),
            new Reversed(List.of(1L, 2L)),
            Map.of("mon", List.of(new In(1)), "tue", List.of(new Out(1))),
            BitSet.valueOf(new long[] {1}))) {
      assertNotWritten(value, "cannot be stored");
    }
  }

  @Test
  void anArraysElementsAreWrittenAsTheirOwnClasses() {
    assertThat(ValueJson.write(new Move[] {new In(1), new Out(2)}))
        .asString(UTF_8)
        .isEqualTo("[{\"cents\":1},{\"cents\":2}]");
    assertNotWritten(new Move[] {new In(1)}, "@JsonTypeInfo");
    assertThat(read(Codecs.write(new Entry[] {new Debit(1)}), Entry[].class))
        .containsExactly(new Debit(1));
  }

  @Test
  void aSortedCollectionMustDeclareWhatItSorts() {
    record Ranked<T>(TreeSet<T> all) {}
    record Tiers<K>(TreeMap<K, String> prices) {}
    assertNotWritten(new Ranked<>(new TreeSet<>(List.of(1L, 1L << 40))), "no declared class");
    assertNotWritten(new Tiers<>(new TreeMap<>(Map.of(9, "a", 10, "b"))), "no declared class");
  }

  @Test
  void aPlainFieldDoesNotHideALostOrdering() {
    record Holder(Queue<Long> jobs, Map<String, Long> codes) {}
    assertNotWritten(
        new Holder(new PriorityQueue<>(List.of(3L, 2L, 1L)), null), "more than its elements");
    assertNotWritten(
        new Holder(null, new TreeMap<>(String.CASE_INSENSITIVE_ORDER)), "a comparator");

    TreeMap<String, Long> sorted = new TreeMap<>(Map.of("a", 1L, "b", 2L));
    assertReadsBack(new Holder(null, sorted));
  }

  @Test
  void aPatternMayNeitherRoundATimeNorMoveIt() {
    record Born(@JsonFormat(pattern = "dd/MM/yy") List<LocalDate> days) {}
    record Slot(@JsonFormat(pattern = "hh:mm") LocalTime at) {}
    record Alarm(@JsonFormat(pattern = "HH:mm") LocalTime at) {}
    record Named(@JsonFormat(pattern = "yyyy-MM-dd HH:mm z", locale = "en") ZonedDateTime at) {}
    record Counted(@JsonFormat(shape = JsonFormat.Shape.NUMBER) ZonedDateTime at) {}
    ZonedDateTime phoenix = ZonedDateTime.parse("2027-01-08T10:00-07:00[America/Phoenix]");
    assertNotWritten(new Born(List.of(LocalDate.of(1985, 3, 4))), "as 2085-03-04");
    assertNotWritten(new Slot(LocalTime.of(15, 0)), "could not be read back");
    assertNotWritten(new Alarm(LocalTime.of(9, 0, 30)), "as 09:00");
    assertNotWritten(new Named(phoenix), "America/Denver");
    assertNotWritten(new Counted(phoenix), "as 2027-01-08T17:00Z");

    assertStoredAs(new Born(List.of(LocalDate.of(2027, 3, 4))), "{'days':['04/03/27']}");
    assertStoredAs(new Alarm(LocalTime.of(9, 0)), "{'at':'09:00'}");
  }

  @Test
  void anErrorNamesTheClassTheFieldAndTheCure() {
    record Visit(Calendar at) {}
    record Diary(List<Visit> visits) {}
    assertThatThrownBy(() -> Codecs.write(new Diary(List.of())))
        .hasMessage(
            Visit.class.getName()
                + ".at cannot be stored, because it has the type java.util.Calendar. Use a type of java.time, such as Instant, or put the byte[] that tx.toJson(value) gives");
  }

  @Test
  void anAccessorCannotHideAValue() {
    record Card(String number) {
      @Override
      public String number() {
        return "****";
      }
    }
    assertStoredAs(new Card("4242"), "{'number':'4242'}");
  }

  @Test
  void anAnnotationLeavesOutNothingButANull() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(
        Long tip,
        List<String> tags,
        String note,
        @JsonProperty(required = true) String due,
        @JsonInclude(content = JsonInclude.Include.NON_NULL) Map<String, Long> holds) {}
    assertStoredAs(
        new Sparse(0L, List.of(), null, null, Collections.singletonMap("a", null)),
        "{'tip':0,'tags':[],'due':null,'holds':{'a':null}}");
  }

  record Made(long cents) {
    @JsonCreator
    static Made of(@JsonProperty("cents") long euros) {
      return new Made(euros * 100);
    }
  }

  enum Alike {
    A,
    B;

    @JsonValue
    String text() {
      return "same";
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Deduced {
    record Few(long cents) implements Deduced {}

    record More(long cents, long tip) implements Deduced {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Listed.Known.class))
  interface Listed {
    record Known() implements Listed {}

    record Forgotten() implements Listed {}
  }

  @Test
  void aClassWhoseAnnotationsCouldLoseAValueIsNotWritten() {
    record Fee(@JsonProperty(access = JsonProperty.Access.READ_ONLY) long cents) {}
    record Pin(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin) {}
    record Roles(@JsonSetter(contentNulls = Nulls.SKIP) List<String> all) {}
    record Cut(@JsonIgnoreProperties("cents") In part) {}
    @JsonIgnoreProperties("cents")
    record Revived(long cents) {}
    record Clash(long cents, @JsonUnwrapped In part) {}
    record Aliased(long cents, @JsonAlias("cents") long tip) {}
    record Flat(@JsonUnwrapped In part) {}
    record Half(@JsonValue String item, long cents) {}
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    record Voucher(String type) {}
    for (Object value :
        List.of(
            new Fee(1),
            new Pin("1"),
            new Roles(List.of()),
            new Cut(new In(1)),
            new Revived(1),
            new Clash(1, new In(2)),
            new Aliased(1, 2),
            new Flat(null),
            new Half("tea", 1),
            new Voucher("gift"),
            new Made(1),
            Alike.A,
            new Deduced.Few(1),
            new Listed.Forgotten(),
            new Listed[] {new Listed.Forgotten()},
            Optional.of(1),
            Map.of(42L, 1, "42", 2),
            List.of(Map.of(1, 1, 1L, 2)))) {
      assertNotWritten(value, "cannot be stored");
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tree<T> {
    record Leaf<T>(T value) implements Tree<T> {}

    record Fork<T>(List<Tree<T>> parts) implements Tree<T> {}
  }

  @Test
  void wrappersTreesAndIgnoredHelpersReadBack() {
    record Sku(@JsonValue String text) {}
    record Shelf(Tree<Sku> all) {}
    record Invoice(Instant paid) {
      @JsonIgnore
      public boolean isPaid() {
        return paid != null;
      }
    }
    assertStoredAs(
        new Shelf(new Tree.Fork<>(List.of(new Tree.Leaf<>(new Sku("tea"))))),
        "{'all':{'@type':'Fork','parts':[{'@type':'Leaf','value':'tea'}]}}");
    assertStoredAs(new Invoice(Instant.EPOCH), "{'paid':'1970-01-01T00:00:00Z'}");
  }

  @Test
  void aRecordThatItsConstructorWouldRefuseByNowIsNotWritten() {
    record Basket(List<String> items) {
      Basket {
        Objects.checkIndex(0, items.size());
      }
    }
    Basket basket = new Basket(new ArrayList<>(List.of("tea")));
    assertReadsBack(basket);
    basket.items.clear();
    assertNotWritten(basket, "its constructor refuses");
  }

  @Test
  void aMapCarriesTheFieldsThatItsRecordDoesNotDeclare() {
    record Open(long cents, @JsonAnySetter @JsonAnyGetter Map<String, Object> others) {}
    Open open = read("{\"cents\":1,\"rate\":1.50,\"others\":{\"a\":2}}", Open.class);
    assertThat(open.others)
        .isEqualTo(Map.of("rate", new BigDecimal("1.50"), "others", Map.of("a", 2)));
    assertReadsBack(open);
    assertNotWritten(new Open(1, Map.of("cents", 2)), "two entries named cents");
  }

  /** In the JSON, ' stands for a quotation mark. */
  private static void assertStoredAs(Object value, String json) {
    assertThat(new String(Codecs.write(value), UTF_8).stripTrailing())
        .isEqualTo(json.replace('\'', '"'));
    assertReadsBack(value);
  }

  @Test
  void aSetWhoseElementsWouldReadBackAsOneIsNotWritten() {
    record Ids(Set<Object> all) {}
    record Line(int count, @JsonIgnore @Nullable String note) {}
    record Lines(Set<Line> all) {}
    assertNotWritten(new Ids(Set.of(1, 1L)), "would read back as one");
    assertNotWritten(
        new Lines(Set.of(new Line(1, "a"), new Line(1, "b"))), "would read back as one");
    assertReadsBack(new Ids(Set.of(1, "1", 11)));
    assertReadsBack(new Lines(Set.of(new Line(1, null), new Line(2, null))));
  }

  @Test
  void anUnwrappedPartMayHaveAFieldOfItsOwnName() {
    record Street(String street, Map<Integer, String> doors) {}
    record Address(@JsonUnwrapped Street street, @JsonUnwrapped In cents) {}
    assertReadsBack(new Address(new Street("Elm Road", Map.of(1, "red")), new In(5)));
  }

  @Test
  void aHelperMethodsFieldIsNotAnUnknownOne() {
    byte[] json = Codecs.write(new Ledger(List.of(1L)));
    assertThat(StoredJson.read(json, Ledger.class).lacks()).isNull();
  }

  private static final CompletableFuture<Void> INITIALISING = new CompletableFuture<>();
  private static final CompletableFuture<Void> MAY_GO_ON = new CompletableFuture<>();

  enum Slow {
    ONLY;

    static {
      INITIALISING.complete(null);
      MAY_GO_ON.join();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anInitialiserThatHangsHoldsUpNoOtherClass() {
    record Stuck(Slow slow) {}
    record Innocent(long cents) {}
    var stuck =
        CompletableFuture.runAsync(
            () -> read("{}", Stuck.class), Thread.ofPlatform().daemon()::start);
    try {
      INITIALISING.join();
      assertReadsBack(new Innocent(1));
    } finally {
      MAY_GO_ON.complete(null);
    }
    stuck.join();
  }

  private static void assertReadsBack(Object value) {
    assertThat(read(Codecs.write(value), value.getClass())).isEqualTo(value);
    assertThat(StoredJson.read(Codecs.write(value), value.getClass()).lacks()).isNull();
  }

  private static void assertNotWritten(Object value, String why) {
    assertThatThrownBy(() -> Codecs.write(value), "%s", value).hasMessageContaining(why);
  }

  private static <T> T read(String json, Class<T> type) {
    return read(json.getBytes(UTF_8), type);
  }

  private static <T> T read(byte[] json, Class<T> type) {
    return StoredJson.read(json, type).value();
  }
}
