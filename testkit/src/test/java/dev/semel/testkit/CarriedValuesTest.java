package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.testkit.Courier.Way;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one handler passes to another arrives equal, or fails the run that wrote it. */
class CarriedValuesTest {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Charge(
      @JsonProperty(defaultValue = "30") long fee,
      @JsonProperty(defaultValue = "true") boolean capture,
      List<String> countries,
      @Nullable String note) {}

  record Invoice(long cents, @JsonAnySetter Map<String, Object> others) {}

  record Renewal(ZonedDateTime due) {}

  record Refund(long cents, @Nullable String note, double rate) {
    public boolean isPartial() {
      return cents < 900;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Result {}

  record Debited(long cents) implements Result {}

  record Lacking(long cents) implements Result {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class Bean {
    public List<String> lines;
    public ZonedDateTime due;
    public Map<String, Object> more;
  }

  static class Secretive {
    public long cents;
    String card;
  }

  private static final ZonedDateTime IN_BERLIN =
      ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @EnumSource(Way.class)
  void zerosAndCarriedFieldsArrive(Way way) {
    assertArrives(way, new Charge(0, false, List.of(), null));
    assertArrives(way, new Invoice(1000, Map.of("taxCents", 190)));
    assertArrives(way, new Invoice(1000, Map.of("others", Map.of("taxCents", 190))));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aTimeKeepsItsZone(Way way) {
    assertArrives(way, new Renewal(IN_BERLIN));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aClassReadsWhatItIsWrittenAs(Way way) {
    assertArrives(way, new Refund(500, null, Double.NaN));
    assertThat(Courier.carry(way, new Lacking(5), Result.class)).contains(new Lacking(5));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aValueMayBeAsDeepAsAnEvent(Way way) {
    Object tree = 1;
    for (int i = 0; i < 100; i++) {
      tree = Map.of("child", tree);
    }
    assertThat(Courier.carry(way, tree, Object.class)).contains(tree);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aClassThatPutRefusesIsReadBack(Way way) {
    Bean bean = new Bean();
    bean.lines = List.of();
    bean.due = IN_BERLIN;
    bean.more = Map.of("rate", "0.5");
    assertThat(Courier.carry(way, bean, Bean.class).orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(bean);
  }

  @ParameterizedTest
  @EnumSource(names = {"MESSAGE", "REPLY"})
  void aReaderWithAnotherClassGetsWhatTheAccessorsGive(Way way) {
    record Masked(String card) {
      @Override
      public String card() {
        return "**" + card.substring(2);
      }
    }
    assertThat(Courier.carry(way, new Masked("4042"), Map.class))
        .contains(Map.of("card", new Masked("4042").card()));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatWouldLoseAFieldFailsTheSender(Way way) {
    Secretive secretive = new Secretive();
    secretive.card = "4242";
    assertThat(Courier.carry(way, secretive, Secretive.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void theReaderMayHaveAnotherClass(Way way) {
    record Moment(Instant due) {}
    record OnlyWritten(Means means) {}
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN), Moment.class))
        .contains(new Moment(IN_BERLIN.toInstant()));
    assertThat(Courier.carry(way, new OnlyWritten(new Card("tok")), Map.class))
        .contains(Map.of("means", Map.of("token", "tok")));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatIsForwardedToAnotherClassHoldsWhatItsAccessorsGive(Way way) {
    record Payment(String card) {
      @Override
      public String card() {
        return "**" + card.substring(2);
      }
    }
    record Receipt(String card) {}
    assertArrives(way, new Payment("4042"));
    assertThat(Courier.carry(way, new Payment("4042"), Receipt.class))
        .contains(new Receipt(new Payment("4042").card()));
  }

  @Test
  void anAccessorMayGiveWhatARequiredFieldLacks() {
    record Remind(List<String> tags) {
      @Override
      public List<String> tags() {
        return tags == null ? List.of() : tags;
      }
    }
    assertThat(Courier.carry(Way.TIMER, new Remind(null), Remind.class))
        .contains(new Remind(new Remind(null).tags()));
  }

  @Test
  void anEmptyFieldThatIsToBeLeftOutStrandsNoMessage() {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Paid(String order, List<String> coupons) {}
    record Ship(String order) {}
    assertThat(Courier.carry(Way.MESSAGE, new Paid("o", List.of()), Ship.class))
        .contains(new Ship("o"));
  }

  record Slot(String due) {}

  @Test
  void onlyACommandThatReadsATimeGetsItsZoneId() {
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", IN_BERLIN), Slot.class))
        .contains(new Slot("2027-01-01T00:00:00+01:00"));
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", IN_BERLIN), Renewal.class))
        .contains(new Renewal(IN_BERLIN));
    String text = "2027-01-01T00:00:00+01:00[Europe/Berlin]";
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", text), Slot.class))
        .contains(new Slot(text));
  }

  @Test
  void aReplysTimeThatIsReadAsTextHasNoZoneId() {
    assertThat(Courier.carry(Way.REPLY, new Renewal(IN_BERLIN), Slot.class))
        .contains(new Slot("2027-01-01T00:00:00+01:00"));
    assertThat((byte[]) Courier.carry(Way.REPLY, IN_BERLIN, byte[].class).orElseThrow())
        .asString()
        .isEqualTo("\"2027-01-01T00:00:00+01:00\"");
    String text = "2027-01-01T00:00:00+01:00[Europe/Berlin]";
    assertThat(Courier.carry(Way.REPLY, Map.of("due", text), Slot.class)).contains(new Slot(text));
  }

  public record Money(@JsonValue long cents) {
    public Money(String euros) {
      this(Long.parseLong(euros) * 100);
    }
  }

  record Vouchers(Map<Money, Integer> counts) {}

  @Test
  void anInputThatItsSpellingWouldChangeFailsTheSender() {
    record Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) Money amount) {}
    for (Object value :
        List.of(new Vouchers(Map.of(new Money(25), 1)), new Quoted(new Money(25)))) {
      assertThat(Courier.carry(Way.MESSAGE, value, value.getClass())).isEmpty();
    }
  }

  @Test
  void aBooleanThatIsWrittenAsANumberFailsTheSender() {
    record Flag(@JsonFormat(shape = JsonFormat.Shape.NUMBER) boolean on) {}
    assertThat(Courier.carry(Way.MESSAGE, new Flag(true), Flag.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void anAmountInTextWithTwoMeaningsFailsItsReader(Way way) {
    record Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) List<Money> amounts) {}
    record Unquoted(List<Money> amounts) {}
    assertThatThrownBy(
            () -> Courier.carry(way, Map.of("counts", Map.of(new Money(25), 1)), Vouchers.class))
        .hasMessageContaining("could mean 25 or 2500");
    Object texts = Map.of("amounts", List.of("25"));
    assertThatThrownBy(() -> Courier.carry(way, texts, Quoted.class))
        .hasMessageContaining("could mean 25 or 2500");
    assertThat(Courier.carry(way, texts, Unquoted.class))
        .contains(new Unquoted(List.of(new Money(2500))));
    assertThat(Courier.carry(way, new Vouchers(Map.of(new Money(25), 1)), Map.class))
        .contains(Map.of("counts", Map.of("25", 1)));
  }

  static class Transfer {
    public String iban;
    public String currency = "EUR";
    public @Nullable String note;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public String reference;
  }

  static class Prefixed {
    @JsonUnwrapped(prefix = "to_")
    public Transfer transfer = new Transfer();

    public final String payer;
    private String payee;

    Prefixed(@JsonProperty("payer") String payer) {
      this.payer = payer;
    }

    public String getPayee() {
      return payee;
    }

    public void setPayee(String payee) {
      this.payee = payee;
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void aBeanTakesItsOwnNullsAndNoMissingField(Way way) {
    for (Object own : List.of(new Transfer(), new Prefixed(null), new Bean())) {
      assertThat(Courier.carry(way, own, own.getClass()).orElseThrow())
          .usingRecursiveComparison()
          .isEqualTo(own);
    }
    assertThat(Courier.carry(way, Map.of("iban", "DE89", "reference", "a"), Transfer.class))
        .isPresent();
    assertThat(Courier.carry(way, Map.of("note", "rent"), Transfer.class)).isEmpty();
    assertThat(ValueJson.readCarried("{}".getBytes(UTF_8), Transfer.class).iban)
        .as("one that an earlier release took")
        .isNull();
  }

  public record Euros(@JsonValue long cents) {
    @JsonKey
    String euros() {
      return Long.toString(cents / 100);
    }

    @JsonCreator
    static Euros of(String euros) {
      return new Euros(Long.parseLong(euros) * 100);
    }
  }

  @Test
  void aKeyMayHaveASpellingOfItsOwn() {
    record Counts(Map<Euros, Integer> of) {}
    assertArrives(Way.TIMER, new Counts(Map.of(new Euros(2500), 1)));
  }

  @Test
  void aTimeKeepsItsZoneBesideItsOwnText() {
    record Booking(ZonedDateTime due, Map<String, Object> details) {}
    var got =
        Courier.carry(Way.REPLY, new Booking(IN_BERLIN, Map.of("first", IN_BERLIN)), Booking.class);
    assertThat(((Booking) got.orElseThrow()).due.getZone()).isEqualTo(IN_BERLIN.getZone());
  }

  @Test
  void anInputThatWouldLoseItsComparatorFailsTheSender() {
    record Bids(SortedSet<Integer> best) {}
    var bids = new TreeSet<>(List.of(1, 2));
    assertArrives(Way.MESSAGE, new Bids(bids));
    assertThat(Courier.carry(Way.MESSAGE, new Bids(bids.reversed()), Bids.class)).isEmpty();
  }

  @Test
  void theNaturalOrderIsNoComparatorToLose() {
    record Bids(SortedSet<Integer> best) {}
    var bids = new TreeSet<Integer>(Comparator.naturalOrder());
    Collections.addAll(bids, 2, 1);
    assertArrives(Way.TIMER, new Bids(bids));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void oneTimeMayBeReadAsATimeAndAsText(Way way) {
    record Two(ZonedDateTime due, ZonedDateTime start) {}
    record Mixed(String start, ZonedDateTime due) {}
    record TextRenamed(ZonedDateTime due, @JsonAlias("start") String from) {}
    record TimeRenamed(@JsonAlias("due") ZonedDateTime until, String start) {}
    String text = "2027-01-01T00:00:00+01:00";
    for (Object read :
        List.of(
            new Mixed(text, IN_BERLIN),
            new TextRenamed(IN_BERLIN, text),
            new TimeRenamed(IN_BERLIN, text))) {
      assertThat(Courier.carry(way, new Two(IN_BERLIN, IN_BERLIN), read.getClass())).contains(read);
    }
    assertArrives(way, new Mixed(text + "[Europe/Berlin]", IN_BERLIN));
  }

  @Test
  @ExpectedToFail("Known issue: zone-leaks-into-text-beside-its-time")
  void soItMayIfBothFieldsAreRenamed() {
    record Two(ZonedDateTime due, ZonedDateTime start) {}
    record BothRenamed(@JsonAlias("due") ZonedDateTime until, @JsonAlias("start") String from) {}
    for (Way way : List.of(Way.TIMER, Way.MESSAGE, Way.REPLY)) {
      assertThat(Courier.carry(way, new Two(IN_BERLIN, IN_BERLIN), BothRenamed.class))
          .contains(new BothRenamed(IN_BERLIN, "2027-01-01T00:00:00+01:00"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextKeepsItsZoneIdBesideAnEqualTime(Way way) {
    record Mixed(String start, ZonedDateTime due) {}
    String text = "2027-01-01T00:00:00+01:00";
    Mixed spelt = new Mixed(text + "[Europe/Berlin]", IN_BERLIN);
    record Texts(String start, String due) {}
    assertThat(Courier.carry(way, spelt, Texts.class)).contains(new Texts(spelt.start, text));
  }

  @Test
  @ExpectedToFail("Known issue: zone-leaks-into-text-beside-its-time")
  void soItMayAsAMapsKeyAndItsValue() {
    record Moves(Map<ZonedDateTime, ZonedDateTime> to) {}
    record ToText(Map<ZonedDateTime, String> to) {}
    record FromText(Map<String, ZonedDateTime> to) {}
    String text = "2027-01-01T00:00:00+01:00";
    Moves moves = new Moves(Map.of(IN_BERLIN, IN_BERLIN));
    for (Way way : List.of(Way.TIMER, Way.MESSAGE, Way.REPLY)) {
      for (Object read :
          List.of(new ToText(Map.of(IN_BERLIN, text)), new FromText(Map.of(text, IN_BERLIN)))) {
        assertThat(Courier.carry(way, moves, read.getClass())).contains(read);
      }
    }
  }

  public record Parsed(String due) {
    public ZonedDateTime getDueTime() {
      return ZonedDateTime.parse(due);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextHasNoZoneIdThoughAGetterParsesIt(Way way) {
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN), Parsed.class))
        .contains(new Parsed("2027-01-01T00:00:00+01:00"));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextHasNoZoneIdThoughAConstructorComparesEqualTimes(Way way) {
    record Three(ZonedDateTime start, ZonedDateTime end, ZonedDateTime due) {}
    record Booking(ZonedDateTime start, ZonedDateTime end, String due) {
      Booking {
        if (!start.getZone().equals(end.getZone())) {
          throw new IllegalArgumentException("two zones");
        }
      }
    }
    assertThat(Courier.carry(way, new Three(IN_BERLIN, IN_BERLIN, IN_BERLIN), Booking.class))
        .contains(new Booking(IN_BERLIN, IN_BERLIN, "2027-01-01T00:00:00+01:00"));
  }

  public record Shown(ZonedDateTime due) {
    public String getDueText() {
      return due.format(DateTimeFormatter.ISO_ZONED_DATE_TIME);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTimeKeepsItsZoneThoughAGetterShowsItAsText(Way way) {
    record Sent(ZonedDateTime due) {}
    assertThat(Courier.carry(way, new Sent(IN_BERLIN), Shown.class)).contains(new Shown(IN_BERLIN));
  }

  @JsonIncludeProperties("to")
  static class Picky {
    public String to;
    public String cache;
  }

  @JsonIgnoreType
  static class Scratch {}

  static class Holder {
    public Scratch scratch;

    @JsonIgnoreProperties("reference")
    public Transfer transfer;
  }

  @Test
  void aFieldThatJsonNeverFillsIsNotRequired() {
    assertThat(Courier.carry(Way.TIMER, Map.of("to", "a"), Picky.class)).isPresent();
    assertThat(Courier.carry(Way.TIMER, Map.of(), Picky.class)).isEmpty();
    assertThat(Courier.carry(Way.TIMER, Map.of("transfer", Map.of("iban", "DE89")), Holder.class))
        .isPresent();
    assertThat(Courier.carry(Way.TIMER, Map.of("transfer", Map.of()), Holder.class)).isEmpty();
  }

  /** A worker's message is sent as bytes. */
  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void bytesThatLackABeansFieldFailTheSender(Way way) {
    assertThat(Courier.carry(way, "{\"to\":\"a\"}".getBytes(UTF_8), Picky.class)).isPresent();
    assertThat(Courier.carry(way, "{}".getBytes(UTF_8), Picky.class)).isEmpty();
  }

  @Test
  void aRunPutsCarriedFieldsBackInTheirStoredOrder() {
    record Both(long limit, List<Integer> marks, @Nullable Both inner, long creditLimit) {}
    record Newer(
        @JsonAlias("limit") long creditLimit, List<Integer> marks, @Nullable Newer inner) {}
    record Sorting(@Nullable Sorting inner, @JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Sorting {
        others = new TreeMap<>(others);
      }
    }
    Both stored = new Both(1, List.of(7), new Both(3, List.of(), null, 4), 2);
    assertThat(Courier.rewrite(stored, Sorting.class, Newer.class))
        .isEqualTo(new Newer(1, List.of(7), new Newer(3, List.of(), null)));
  }

  @Test
  void aRenameOutlastsAClassThatKnowsNeitherNameAndSortsItsFields() {
    record Newer(@JsonAlias("limit") long creditLimit, @JsonAnySetter Map<String, Object> others) {}
    record Sorting(@JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Sorting {
        others = new TreeMap<>(others);
      }
    }
    record Older(@JsonAnySetter Map<String, Object> others, long limit) {}
    assertThat(
            Courier.rewrite(
                new Newer(5, Map.of("owner", "ada")), Sorting.class, TreeMap.class, Older.class))
        .isEqualTo(new Older(Map.of("owner", "ada"), 5));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  static final class Typed {
    final String paymentId;

    @JsonCreator
    Typed(@JsonProperty("payment_id") String paymentId) {
      this.paymentId = paymentId;
    }
  }

  static final class Made {
    private final @Nullable String note;
    private final String paymentId;

    @JsonCreator
    Made(
        @JsonProperty("payment_id") String paymentId,
        @JsonProperty("the_note") @Nullable String note) {
      this.paymentId = paymentId;
      this.note = note;
    }

    public String getPaymentId() {
      return paymentId;
    }

    public @Nullable String getNote() {
      return note;
    }
  }

  @SuppressWarnings("NullAway.Init")
  static final class Got {
    private String id;
    private List<String> items;
    private Map<String, @Nullable Long> cents;
    private String label;

    public String getId() {
      return id.strip();
    }

    public List<String> getItems() {
      return items;
    }

    public Map<String, @Nullable Long> getCents() {
      return cents;
    }

    public String getLabel() {
      return label == null ? "none" : label;
    }
  }

  @SuppressWarnings("NullAway.Init")
  static final class Address {
    private String postcode;
    @JsonIgnore Instant seenAt;
    public String[] lines = new String[3];

    public String getPostcode() {
      return postcode;
    }

    public void setZip(String zip) {
      postcode = zip;
    }
  }

  @SuppressWarnings("NullAway.Init")
  static final class Price {
    private final String currency;
    private final List<String> lineItems;
    final int units;
    String cachedLabel;

    @JsonCreator
    Price(
        @JsonProperty("code") String code,
        @JsonProperty(value = "per", defaultValue = "1") int per,
        @JsonProperty("line_items") List<String> lineItems) {
      this.currency = Objects.requireNonNullElse(code, "USD");
      this.lineItems = lineItems;
      this.units = per;
    }

    public String getCurrency() {
      return currency;
    }

    public List<String> getLineItems() {
      return lineItems;
    }
  }

  @Test
  void aFieldThatNoInputFillsMakesNoOtherRequired() {
    byte[] address = "{\"postcode\":\"N1\"}".getBytes(UTF_8);
    assertThat(ValueJson.readInput(address, Address.class).postcode).isEqualTo("N1");
    byte[] price = "{\"line_items\":[]}".getBytes(UTF_8);
    assertThat(ValueJson.readInput(price, Price.class).currency).isEqualTo("USD");
  }

  @Test
  @ExpectedToFail("Known issue: creators-missing-field-runs-as-null")
  void aBeanNeedsAFieldThatItsCreatorRenames() {
    assertRefused("{'the_note':'a'}", Made.class);
    assertRefused("{'payment_id':null}", Made.class);
    assertRefused("{'@type':'Typed'}", Typed.class);
  }

  @Test
  @ExpectedToFail("Known issue: getter-only-bean-runs-with-null")
  void aBeanNeedsAFieldThatHasOnlyAGetter() {
    assertRefused("{}", Address.class);
    assertRefused("{'items':[],'cents':{}}", Got.class);
  }

  @Test
  @ExpectedToFail("Known issue: beans-null-element-is-taken")
  void aBeanTakesNoNullElement() {
    assertRefused("{'zip':'N1','lines':[null]}", Address.class);
    assertRefused("{'line_items':[null]}", Price.class);
    assertRefused("{'id':'a','items':[null],'cents':{}}", Got.class);
  }

  private static void assertRefused(String text, Class<?> type) {
    byte[] json = text.replace('\'', '"').getBytes(UTF_8);
    assertThatThrownBy(() -> ValueJson.readInput(json, type), "%s", text)
        .hasMessageMatching(
            "(payment_id|id|items|postcode|lines|lineItems) (is required|must not .*)");
    assertThatThrownBy(() -> ValueJson.readEvent(json, type), "%s", text)
        .isInstanceOf(MalformedInput.class);
  }

  static final class Page<T extends @Nullable Object> {
    public List<T> items = List.of();
  }

  static final class Sparse {
    public Page<@Nullable String> page = new Page<>();
    public List<? extends @Nullable String> notes = List.of();
    public List<String> slots = new ArrayList<>(Collections.nCopies(3, null));
  }

  static final class Defaulted {
    private final String note;
    private final String currency;

    @JsonCreator
    @SuppressWarnings("NullAway") // The field lacks its parameter's annotation.
    Defaulted(@JsonProperty("text") @Nullable String text, @JsonProperty("code") String code) {
      this.note = text;
      this.currency = Objects.requireNonNullElse(code, "USD");
    }

    public @Nullable String getNote() {
      return note;
    }

    public String getCurrency() {
      return currency;
    }
  }

  @SuppressWarnings("NullAway.Init")
  static final class Numbered {
    private String number;

    public String getNumber() {
      return number;
    }

    public void assign(String number) {
      this.number = number;
    }
  }

  @Test
  void aBeanTakesTheNullElementsThatItsClassAllowsOrMakes() {
    byte[] json = "{\"page\":{\"items\":[null]},\"notes\":[null]}".getBytes(UTF_8);
    Sparse read = ValueJson.readInput(json, Sparse.class);
    assertThat(read.page.items).hasSize(1).containsOnlyNulls();
    assertThat(read.notes).hasSize(1).containsOnlyNulls();
    assertThat(read.slots).hasSize(3);
  }

  @Test
  void aCreatorsDefaultHoldsBesideAnAbsentNullableParameter() {
    assertThat(ValueJson.readInput("{}".getBytes(UTF_8), Defaulted.class).currency)
        .isEqualTo("USD");
  }

  @Test
  void aFieldThatOnlyTheHandlerFillsIsNotRequired() {
    assertThat(ValueJson.readInput("{}".getBytes(UTF_8), Numbered.class).number).isNull();
  }

  @Test
  void aBeanMayLackWhatIsNullable() {
    assertThat(ValueJson.readInput("{\"payment_id\":\"a\"}".getBytes(UTF_8), Made.class).paymentId)
        .isEqualTo("a");
    byte[] whole = "{\"id\":\"a\",\"items\":[],\"cents\":{\"b\":null}}".getBytes(UTF_8);
    assertThat(ValueJson.readInput(whole, Got.class).cents).containsKey("b");
  }

  @Test
  void aClientMayGiveNullForANullableArray() {
    record Files(Map<String, byte @Nullable []> files) {}
    assertThat(ValueJson.readInput("{\"files\":{\"a\":null}}".getBytes(UTF_8), Files.class).files)
        .containsKey("a");
  }

  static class Reversal extends Transfer {}

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatWouldLoseItsSubtypeFailsTheSender(Way way) {
    assertThat(Courier.carry(way, new Reversal(), Transfer.class)).isEmpty();
    assertThat(Courier.carry(way, new Card("tok"), Means.class)).isEmpty();
  }

  @Test
  void anEventOrAMessageMayHoldANullAtTheDepthThatAllowsIt() {
    record Lines(
        List<Map<String, Object>> free,
        Map<String, List<@Nullable String>> marked,
        @Nullable String[] array) {}
    byte[] json =
        "{\"free\":[{\"a\":null}],\"marked\":{\"a\":[null]},\"array\":[null]}".getBytes(UTF_8);
    Lines event = ValueJson.readEvent(json, Lines.class);
    assertThat(Courier.carry(Way.MESSAGE, event, Lines.class).orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(event);
  }

  sealed interface Means {}

  record Card(String token) implements Means {}

  record Payout(Means means) {}

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatItsOwnCommandCannotReadFailsTheSender(Way way) {
    assertThat(Courier.carry(way, new Payout(new Card("tok")), Payout.class)).isEmpty();
    assertThat(Courier.carry(way, new Renewal(null), Renewal.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anUnknownOrAMissingFieldWaitsForTheNextJar(Way way) {
    assertThatThrownBy(() -> Courier.carry(way, Map.of("due", IN_BERLIN, "tax", 1), Renewal.class))
        .hasMessage("tax is not a known field");
    assertThatThrownBy(() -> Courier.carry(way, Map.of(), Renewal.class))
        .hasMessage("due is required");
    assertThatThrownBy(
            () -> Courier.carry(way, Collections.singletonMap("due", null), Renewal.class))
        .hasMessage("due must not be null");
  }

  @Test
  void theKitReadsNoAmountThatNobodyWrote() {
    record Debt(long owedCents) {}
    assertThatThrownBy(() -> new Reply(Sandbox.toJson(Map.of("dueCents", 2500))).as(Debt.class))
        .hasMessageContaining("owedCents is missing");
  }

  private static void assertArrives(Way way, Object value) {
    assertThat(Courier.carry(way, value, value.getClass())).contains(value);
  }
}
