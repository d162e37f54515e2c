package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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

    assertThat(read(ValueJson.writeRecord(entries), Entry[].class))
        .containsExactlyElementsOf(entries);
    assertThat(read(ValueJson.writeRecord(new Page<>(entries, new Debit(1))), Declared.class))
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
  void aListOfSealedValuesThatWriteNoTypesMayHoldOnlyOneKind() {
    assertThat(read(ValueJson.writeRecord(List.of(new In(1), new In(2))), In[].class)).hasSize(2);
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
      assertNotWritten(value, "could not be read back");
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

    assertNotWritten(new Drawing(new Square(1)), "abstract types");
    assertNotWritten(List.of(Map.of("a", new Drawing(new Square(1)))), "abstract types");
    assertNotWritten(new ByShape(Map.of(new Square(1), "one")), "Key deserializer");
    assertNotWritten(new Cents(1), "would read back as another");
    assertNotWritten(new Wait(Duration.ofSeconds(1)), "would read back as another");
    assertNotWritten(new Hold(Instant.parse("1971-01-01T00:00:00Z")), "read back as another");
  }

  @Test
  void aValueThatIsOnlyUnequalToItsCopyIsWritten() {
    record Loose(Object any, byte[] bytes, Set<String> names, @JsonIgnore String note) {}
    Set<String> names = new LinkedHashSet<>(List.of("c", "a", "b"));
    Loose loose = new Loose(List.of(1L, 1e10, new Credit(1)), new byte[] {1}, names, "note");
    assertThat(read(ValueJson.writeRecord(loose), Loose.class).names())
        .containsExactlyElementsOf(names);
  }

  @Test
  void anInstantThatIsWrittenAsMillisecondsReadsBack() {
    Hold hold = new Hold(Instant.parse("2027-01-06T08:41:46.104Z"));
    assertThat(ValueJson.writeRecord(hold)).asString(UTF_8).isEqualTo("{\"until\":1799224906104}");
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

  static class Basket {
    private final List<String> lines = new ArrayList<>();
    private transient int cachedCount;
    private String secret = "";

    public List<String> getItems() {
      return lines;
    }

    @JsonIgnore
    public String getSecret() {
      return secret;
    }
  }

  @Test
  void anObjectWhoseFieldsAreHiddenIsNotWritten() {
    for (Object value : List.of(new Money(), new Refund())) {
      assertNotWritten(value, "would lose all its fields");
      assertThatThrownBy(() -> ValueJson.write(value)).hasMessageContaining("lose all its fields");
    }
    Payment price = new Price();
    price.cents = 5;
    assertNotWritten(price, "would read back as another");
    assertThat(ValueJson.write(new Price())).asString(UTF_8).isEqualTo("{\"currency\":\"EUR\"}");

    Basket basket = new Basket();
    basket.getItems().add("tea");
    assertThat(read(ValueJson.writeRecord(basket), Basket.class).getItems()).containsExactly("tea");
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
    record Holder(Sale sale, Cart cart, TreeSet<Long> bids) {}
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
      assertNotWritten(value, "could not be read back");
    }
  }

  @Test
  void anArraysElementsAreWrittenAsTheirOwnClasses() {
    assertThat(ValueJson.write(new Move[] {new In(1), new Out(2)}))
        .asString(UTF_8)
        .isEqualTo("[{\"cents\":1},{\"cents\":2}]");
    assertThat(read(ValueJson.writeRecord(new Move[] {new In(1)}), In[].class))
        .containsExactly(new In(1));
    assertThat(read(ValueJson.writeRecord(new Entry[] {new Debit(1)}), Entry[].class))
        .containsExactly(new Debit(1));
  }

  static class Entity {
    public int id;
    private long cents;

    @Override
    public boolean equals(Object other) {
      return other instanceof Entity entity && entity.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  static class Named extends Entity {
    public String name = "Ada";
  }

  @Test
  void anEqualsMethodDoesNotHideALostField() {
    record Holder(Map<String, Entity> byName, HashSet<Entity> all, Entity one) {}
    Entity rich = new Entity();
    rich.cents = 1999;
    assertNotWritten(new Holder(Map.of("a", rich), null, null), "as another");
    assertNotWritten(new Holder(null, new HashSet<>(Set.of(rich)), null), "as another");
    assertNotWritten(new Holder(null, null, new Named()), "as another");

    // The copy has a smaller table, and so another order.
    HashSet<Entity> sparse = new HashSet<>(1024);
    for (int id : List.of(2, 17)) {
      Entity entity = new Entity();
      entity.id = id;
      sparse.add(entity);
    }
    assertReadsBack(new Holder(Map.of("a", new Entity()), sparse, new Entity() {}));
  }

  @Test
  void aPlainFieldDoesNotHideALostOrdering() {
    record Holder(Queue<Long> jobs, Map<String, Long> codes) {}
    assertNotWritten(new Holder(new PriorityQueue<>(List.of(3L, 2L, 1L)), null), "as another");
    assertNotWritten(new Holder(null, new TreeMap<>(String.CASE_INSENSITIVE_ORDER)), "as another");

    TreeMap<String, Long> sorted = new TreeMap<>(Map.of("a", 1L, "b", 2L));
    assertReadsBack(new Holder(null, sorted));
    assertReadsBack(new Holder(null, sorted.descendingMap()));
  }

  @Test
  void aPatternMayRoundATimeButNotMoveIt() {
    record Born(@JsonFormat(pattern = "dd/MM/yy") LocalDate day) {}
    record Slot(@JsonFormat(pattern = "yyyy-MM-dd hh:mm") Date at) {}
    record Day(@JsonFormat(pattern = "'same' yyyy-MM-dd", timezone = "Europe/Berlin") Date at) {}
    assertNotWritten(new Born(LocalDate.of(1985, 3, 4)), "as another");
    assertNotWritten(new Slot(date("2027-01-08T15:00:00Z")), "as another");
    assertNotWritten(new Slot(date("2027-01-08T12:00:00Z")), "as another");

    assertThat(read(ValueJson.writeRecord(new Slot(date("2027-01-08T03:00:59Z"))), Slot.class))
        .isEqualTo(new Slot(date("2027-01-08T03:00:00Z")));
    // This day has 25 hours.
    assertThat(read(ValueJson.writeRecord(new Day(date("2027-10-31T22:30:00Z"))), Day.class))
        .isEqualTo(new Day(date("2027-10-30T22:00:00Z")));
  }

  private static Date date(String instant) {
    return Date.from(Instant.parse(instant));
  }

  @Test
  void aHelperMethodsFieldIsNotAnUnknownOne() {
    byte[] json = ValueJson.writeRecord(new Ledger(List.of(1L)));
    assertThat(new StoredRecord<>(json, Ledger.class).isPartlyKnown()).isFalse();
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

  @Test
  void aHelperMethodMayGiveAnotherValueEachTime() {
    assertThat(read(ValueJson.writeRecord(new Sale()), Sale.class).cents).isEqualTo(1);
  }

  private static void assertReadsBack(Object value) {
    assertThat(read(ValueJson.writeRecord(value), value.getClass())).isEqualTo(value);
  }

  private static void assertNotWritten(Object value, String why) {
    assertThatThrownBy(() -> ValueJson.writeRecord(value)).hasMessageContaining(why);
  }

  private static <T> T read(String json, Class<T> type) {
    return read(json.getBytes(UTF_8), type);
  }

  private static <T> T read(byte[] json, Class<T> type) {
    return new StoredRecord<>(json, type).value();
  }
}
