package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.semel.app.codec.Codecs;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a class cannot hold fails the read, or bars the write. ' stands for a quotation mark. */
class NothingIsDroppedTest {
  public record Cents(@JsonValue long value) {
    public Cents(int euros) {
      this(euros * 100L);
    }
  }

  public record Code(@JsonValue String text) {
    public static Code valueOf(String typed) {
      return new Code("#" + typed);
    }
  }

  @Test
  void aWrapperIsReadThroughItsCanonicalConstructor() {
    record Wallet(Cents balance, Code code, YearMonth expires) {}
    Wallet wallet = new Wallet(new Cents(500L), new Code("a"), YearMonth.of(2029, 4));
    byte[] json = Codecs.write(wallet);
    assertThat(
            List.of(
                Codecs.read(json, Wallet.class).value(),
                Codecs.readInput(json, Wallet.class),
                ValueJson.readAnswer(json, Wallet.class)))
        .containsOnly(wallet);
  }

  public record Price(@JsonValue long cents) {
    public Price(String euros) {
      this(new BigDecimal(euros).movePointRight(2).longValueExact());
    }
  }

  public record Id(@JsonValue UUID id) {
    public Id(String text) {
      this(UUID.fromString(text));
    }
  }

  @Test
  void itsOtherConstructorsReadOtherTokensAndKeys() {
    record Debts(Map<Id, Price> of) {}
    Id id = new Id(new UUID(1, 2));
    assertThat(ValueJson.readAnswer(json("{'of':{'" + id.id + "':'25'}}"), Debts.class).of)
        .isEqualTo(Map.of(id, new Price(2500)));
  }

  enum Status {
    @JsonAlias("settled")
    PAID,
    UNKNOWN;

    @JsonCreator
    static Status of(String text) {
      return text.matches("(?i)paid|settled") ? PAID : UNKNOWN;
    }
  }

  @Test
  void aCreatorsFallbackHoldsOnlyAPartOfAConstant() {
    record Payment(Status status, Map<Status, Long> totals) {}
    assertThat(lacks("{'status':'DISPUTED'}", Payment.class)).contains("/status");
    assertThat(lacks("{'totals':{'DISPUTED':1}}", Payment.class)).contains("/totals");
    assertThat(lacks("{'status':'settled','totals':{'paid':1,'UNKNOWN':2}}", Payment.class))
        .isNull();
  }

  @Test
  void keysAndPrimitiveArraysAreNarrowedAsOtherValuesAre() {
    record Shelf(Map<Integer, Long> stock) {}
    assertThat(lacks("{'stock':{'007':5}}", Shelf.class)).contains("/stock");
    assertThat(lacks("['007']", long[].class)).isNotNull();
    assertThat(lacks("[2]", boolean[].class)).isNotNull();
    assertThat(lacks("{'stock':{'7':5,'0':1}}", Shelf.class)).isNull();
    assertThat(lacks("[0,7,'8']", long[].class)).isNull();
  }

  @Test
  void anIgnoredComponentDoesNotDeclareItsName() {
    record Cached(long cents, @JsonIgnore String note) {}
    @JsonIgnoreProperties("note")
    record Dropping(long cents, @JsonIgnore String note) {}
    assertThat(lacks("{'cents':1,'note':'rang'}", Cached.class)).contains("note");
    assertThat(lacks("{'cents':1,'note':null}", Cached.class)).isNull();
    assertThat(lacks("{'cents':1,'note':'rang'}", Dropping.class)).isNull();
    assertThat(Codecs.write(new Dropping(1, "rang"))).isEqualTo(json("{'cents':1} "));
  }

  @Test
  void aNullThatWouldBeReadAsZeroIsRefused() {
    record Owed(@JsonSetter(nulls = Nulls.AS_EMPTY) BigDecimal amount) {}
    assertThatThrownBy(() -> Codecs.write(new Owed(null))).hasMessageContaining("is null");
  }

  record First(String owner, @JsonAnySetter Map<String, Object> others) {}

  record Older(BigDecimal limit, @JsonAnySetter Map<String, Object> others) {}

  record Newer(
      @JsonAlias("limit") BigDecimal creditLimit, @JsonAnySetter Map<String, Object> others) {}

  @Test
  void aZeroThatIsWrittenAfterARollbackHolds() {
    Newer newer = new Newer(BigDecimal.TEN, null);
    assertThat(reread(newer, Object.class)).isEqualTo(Map.of("creditLimit", 10));
    Older rolledBack = reread(newer, Older.class);
    assertThat(rolledBack.limit).isEqualTo("10");
    Newer again = reread(new Older(BigDecimal.ZERO, rolledBack.others), Newer.class);
    assertThat(again.creditLimit).isZero();
    assertThat(reread(again, Newer.class)).isEqualTo(again);
  }

  @Test
  void aClassThatCarriesNothingNotesItsRenamesToo() {
    record Bare(@JsonAlias("limit") @Nullable BigDecimal creditLimit) {}
    record BareOlder(@Nullable BigDecimal limit) {}
    record Late(@JsonAnySetter Map<String, Object> others, @Nullable BigDecimal limit) {}
    assertThat(reread(new Bare(BigDecimal.TEN), BareOlder.class).limit).isEqualTo("10");
    Late rolledBack = reread(new Bare(BigDecimal.TEN), Late.class);
    for (BigDecimal set : Arrays.asList(BigDecimal.TEN, BigDecimal.ONE, BigDecimal.ZERO, null)) {
      assertThat(reread(new Late(rolledBack.others, set), Bare.class).creditLimit).isEqualTo(set);
    }
  }

  @Test
  void aConstructorsDefaultUndoesNoRenamedField() {
    record Bare(@JsonAlias("currency") String code) {}
    record Defaulting(@Nullable String currency, @JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Defaulting {
        currency = currency == null ? "USD" : currency;
      }
    }
    assertThat(reread(reread(new Bare("EUR"), Defaulting.class), Bare.class).code).isEqualTo("EUR");
    Defaulting ofUnnoted = Codecs.read(json("{'code':'EUR'}"), Defaulting.class).value();
    assertThatThrownBy(() -> reread(ofUnnoted, Bare.class))
        .hasMessageContaining("currency and code name one field and differ");
  }

  @Test
  void twoNamesFailTheReadUnlessTheyAgreeOrOneIsNull() {
    record Bare(@JsonAlias("fee") Object cents) {}
    for (String pair : List.of("30|5", "0|5", "'5'|5", "[1,2]|[1,3]", "{'a':[1]}|{'b':[1]}")) {
      for (String names : List.of("{'fee':%s,'cents':%s}", "{'cents':%s,'fee':%s}")) {
        String stored = names.formatted((Object[]) pair.split("[|]"));
        assertThatThrownBy(() -> lacks(stored, Bare.class), "%s", stored)
            .hasMessageContaining("name one field and differ");
        assertThat(Codecs.read(json(stored), Map.class).value()).hasSize(2);
      }
    }
    assertThat(lacks("{'fee':[3,{'a':0}],'cents':[3,{'a':0}]}", Bare.class)).isNull();
    assertThat(lacks("{'fee':0,'cents':null}", Bare.class)).isNull();
  }

  public record Totalled(long net) {
    public long getTotal() {
      return net;
    }
  }

  public record Helped(long net) {
    @JsonIgnore
    public long getTotal() {
      return net;
    }
  }

  public static class TotalledBean {
    public long net;

    public long getTotal() {
      return net;
    }
  }

  @Test
  void aGetterIsNotStoredAndDeclaresNoField() {
    record Taxed(long net, long total) {}
    assertThat(Codecs.write(new Totalled(100))).isEqualTo(json("{'net':100} "));
    assertThat(Codecs.writeMessage(new Totalled(100))).isEqualTo(json("{'net':100,'total':100}"));
    for (Class<?> older : List.of(Totalled.class, Helped.class, TotalledBean.class)) {
      assertThat(Codecs.read(Codecs.write(new Taxed(100, 119)), older).lacks())
          .contains("does not declare its field total");
      assertThat(lacks("{'net':100,'total':100}", older)).as("of an earlier release").isNull();
    }
  }

  @Test
  void aRenameTouchesNoObjectOfAnotherClass() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Part(
        @Nullable Long limit, @Nullable Newer inner, @JsonAnySetter Map<String, Object> others) {}
    record Whole(
        @JsonAlias("limit") long creditLimit,
        Part part,
        List<Part> more,
        @JsonAnySetter Map<String, Object> others) {}
    Part part = new Part(null, new Newer(BigDecimal.TEN, Map.of()), Map.of("creditLimit", 900));
    Whole whole = new Whole(5, part, List.of(part), Map.of());
    assertThat(reread(whole, Whole.class)).isEqualTo(whole);
    assertThat(reread(part, Part.class)).isEqualTo(part);
  }

  @Test
  void aNestedObjectsRenameIsNotedForItsClass() {
    byte[] list = json("[{'creditLimit':10}] ");
    int ofNewer = WriterNotes.rename(Newer.class, "limit", "creditLimit");
    assertThat(Codecs.write(List.of(new Newer(BigDecimal.TEN, Map.of()))))
        .isEqualTo(WriterNotes.appendRenames(list, Set.of(ofNewer)));
    int ofOlder = WriterNotes.rename(Older.class, "limit", "creditLimit");
    byte[] ofNextJar = WriterNotes.appendRenames(list, Set.of(ofOlder));
    assertThat(Codecs.read(ofNextJar, Older[].class).value())
        .containsExactly(new Older(BigDecimal.TEN, Map.of()));
  }

  @Test
  void anEntryOfTheMapOfOtherFieldsSetsNoDeclaredField() {
    assertRefused("{'others':{'owner':'eve'}}", First.class, "");
    assertRefused("{'others':{'limit':5}}", Newer.class, "");
  }

  @Test
  void aMessagesNumberOrTextIsNoBoolean() {
    record Capture(boolean now) {}
    for (String input : List.of("{'now':1}", "{'now':'true'}")) {
      assertThatThrownBy(() -> Codecs.readCarried(json(input), Capture.class), "%s", input)
          .isInstanceOf(MalformedInput.class);
    }
  }

  public record Fee(@JsonValue long cents) {
    public Fee(BigDecimal euros) {
      this(euros.movePointRight(2).longValueExact());
    }
  }

  public record Tip(@JsonValue long cents) {
    public Tip(double euros) {
      this(Math.round(euros * 100));
    }
  }

  @Test
  void aConstructorForFractionsReadsOnlyFractions() {
    record Bill(Fee fee, Tip tip) {}
    Bill bill = new Bill(new Fee(2550), new Tip(150));
    assertThat(Codecs.readInput(json("{'fee':25.50,'tip':1.5}"), Bill.class)).isEqualTo(bill);
    assertThat(reread(bill, Bill.class)).isEqualTo(bill);
  }

  @Test
  void leavingOutZerosGivesNoDefault() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Wallet(long balance) {}
    for (String answer : List.of("{}", "{'balance':null}")) {
      assertThatThrownBy(() -> ValueJson.readAnswer(json(answer), Wallet.class))
          .hasMessageContaining("balance is missing");
    }
    assertThatThrownBy(() -> lacks("{'cents':2500}", Wallet.class))
        .hasMessageContaining("cents is not declared");

    assertThat(ValueJson.readReply(json("{}"), Wallet.class).balance).isZero();
  }

  record Money(BigDecimal amount) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Movement {}

  record Payout(@JsonUnwrapped Money money, String iban) implements Movement {}

  record Charge(BigDecimal amount, String card) implements Movement {}

  sealed interface Step {}

  record Captured(long cents) implements Step {}

  record Authorised(long cents) implements Step {}

  record Failed(int code) implements Step {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  sealed interface NeverRead {}

  record Noted(long cents) implements NeverRead {}

  record Filed(long cents) implements NeverRead {}

  @Test
  void aRecordThatItsInterfaceCouldNotTellApartIsRefused() {
    assertThatThrownBy(() -> Codecs.write(new Payout(new Money(BigDecimal.TEN), "DE89")))
        .hasMessageContaining("deduce");
    assertThatThrownBy(() -> Codecs.write(new Captured(500))).hasMessageContaining("stored alike");
    assertThat(reread(new Noted(5), Noted.class)).isEqualTo(new Noted(5));
    assertThat(reread(new Failed(5), Failed.class)).isEqualTo(new Failed(5));
  }

  @Test
  void anInputIsReadWholeOrRefused() {
    record Flat(@JsonUnwrapped Money money, @JsonProperty(defaultValue = "true") boolean capture) {}
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Open(@JsonUnwrapped Money money) {}
    record Basket(Set<Money> lines) {}
    record Split(Map<Long, Long> cents) {}
    assertRefused("{'amount':1,'captur':false}", Flat.class, "captur is not a known field");
    assertRefused("{'lines':[{'amount':1},{'amount':1}]}", Basket.class, "lines has two entries");
    assertRefused("{'cents':{'7':9,'007':1}}", Split.class, "cents has two entries");
    assertThat(ValueJson.readInput(json("{'amount':1}"), Flat.class).capture).isTrue();
    assertThat(ValueJson.readInput(json("{'amount':1,'x':2}"), Open.class).money.amount).isOne();
  }

  @Test
  void theMapOfOtherFieldsIsNoFieldOfAnInput() {
    assertThat(Codecs.readInput(json("{'owner':'ada'}"), First.class))
        .isEqualTo(new First("ada", Map.of()));
    assertThat(Codecs.readInput(json("{'owner':'ada','x':1}"), First.class).others)
        .containsOnlyKeys("x");
    First first = new First("ada", Map.of("x", 1));
    byte[] reply = Codecs.writeMessage(first);
    assertThat(reply).isEqualTo(json("{'owner':'ada','others':{'x':1}}"));
    assertThat(
            List.of(Codecs.readInput(reply, First.class), Codecs.readCarried(reply, First.class)))
        .containsOnly(first);
    assertThat(ValueJson.readEvent(reply, First.class).others).containsOnlyKeys("others");
  }

  @Test
  void aTimeIsNotCutToFit() {
    String time = "'2027-01-01T23:15:30'";
    for (Class<?> type : List.of(LocalTime.class, LocalDate.class)) {
      assertRefused(time, type, "must be");
      assertThatThrownBy(() -> ValueJson.readEvent(json(time), type))
          .isInstanceOf(MalformedInput.class);
      assertThatThrownBy(() -> ValueJson.readAnswer(json(time), type))
          .hasMessageContaining("dropped");
    }
    assertThat(ValueJson.readEvent(json("'2027-01-01T00:00:00Z'"), LocalDate.class))
        .isEqualTo("2027-01-01");
  }

  @Test
  void anEventNeedsItsFieldsAndMayHaveOthers() {
    for (String event :
        List.of("{'refunded':25}", "{'amount':null}", "{'amount':''}", "null", "{'amount':1} {}")) {
      assertThatThrownBy(() -> ValueJson.readEvent(json(event), Money.class), "%s", event)
          .isInstanceOf(MalformedInput.class);
    }
    record Paid(Instant created, long cents) {}
    String deep = "[".repeat(99) + "]".repeat(99);
    assertThat(ValueJson.readEvent(json("{'created':60,'cents':'5','x':" + deep + "}"), Paid.class))
        .isEqualTo(new Paid(Instant.ofEpochSecond(60), 5));
  }

  @Test
  void noOutsiderGivesANumberThatIsNotFinite() {
    record Rated(@Nullable Double rate, float @Nullable [] parts, @Nullable Map<Double, Long> by) {}
    for (String text : List.of("NaN", "Infinity", "-Infinity", "INF")) {
      for (String form : List.of("{'rate':'%s'}", "{'parts':['%s']}", "{'by':{'%s':1}}")) {
        byte[] json = json(form.formatted(text));
        assertThatThrownBy(() -> ValueJson.readEvent(json, Rated.class), "%s %s", form, text)
            .isInstanceOf(MalformedInput.class);
        assertThatThrownBy(() -> Codecs.readInput(json, Rated.class), "%s %s", form, text)
            .isInstanceOf(MalformedInput.class);
      }
    }
    assertThat(ValueJson.readEvent(json("{'rate':'0.5'}"), Rated.class).rate).isEqualTo(0.5);
  }

  @Test
  void aMessageIsNotChangedToFit() {
    Map.of("'01067'", Integer.class, "['7']", long[].class, "3", Instant.class, "4", String.class)
        .forEach(
            (input, type) ->
                assertThatThrownBy(() -> Codecs.readCarried(json(input), type), "%s", input)
                    .isInstanceOf(MalformedInput.class));
  }

  @Test
  void anOutcomeMayBeReadAsASetOrAsATimeInUtc() {
    record Paid(Set<String> tags, LocalDateTime at) {}
    assertThat(
            ValueJson.readAnswer(
                json("{'tags':['a','a'],'at':'2027-01-01T10:00:00Z'}"), Paid.class))
        .isEqualTo(new Paid(Set.of("a"), LocalDateTime.of(2027, 1, 1, 10, 0)));
  }

  private static void assertRefused(String input, Class<?> type, String why) {
    assertThatThrownBy(() -> Codecs.readInput(json(input), type))
        .isInstanceOf(MalformedInput.class)
        .hasMessageContaining(why);
  }

  private static <T> T reread(Object value, Class<T> type) {
    return Codecs.read(Codecs.write(value), type).value();
  }

  private static @Nullable String lacks(String stored, Class<?> type) {
    return Codecs.read(json(stored), type).lacks();
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
