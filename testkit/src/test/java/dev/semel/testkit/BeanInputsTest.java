package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.testkit.Courier.Way;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which fields and elements may be missing or null in an input that is no record. */
class BeanInputsTest {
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
    for (Object own : List.of(new Transfer(), new Prefixed(null), new CarriedValuesTest.Bean())) {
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

  static final class Strict {
    final List<String> lines;

    @JsonCreator
    Strict(
        @JsonProperty("items") @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
            List<String> items) {
      lines = items;
    }
  }

  @Test
  void jacksonsAnnotationClosesTheGapsOfACreator() {
    for (String json : List.of("{}", "{\"items\":null}", "{\"items\":[null]}")) {
      assertThatThrownBy(() -> ValueJson.readInput(json.getBytes(UTF_8), Strict.class), "%s", json)
          .hasMessageEndingWith("must not be null");
    }
    assertThat(ValueJson.readInput("{\"items\":[]}".getBytes(UTF_8), Strict.class).lines).isEmpty();
  }

  @SuppressWarnings("NullAway.Init")
  static final class SetOnly {
    private String id;

    public void setId(String id) {
      this.id = id;
    }

    String id() {
      return id;
    }
  }

  @Test
  @ExpectedToFail("Known issue: getter-only-bean-runs-with-null")
  void aBeanNeedsAFieldThatHasOnlyASetter() {
    assertRefused("{}", SetOnly.class);
  }

  @Test
  void aBeanMayLackWhatIsNullable() {
    assertThat(ValueJson.readInput("{\"payment_id\":\"a\"}".getBytes(UTF_8), Made.class).paymentId)
        .isEqualTo("a");
    byte[] whole = "{\"id\":\"a\",\"items\":[],\"cents\":{\"b\":null}}".getBytes(UTF_8);
    assertThat(ValueJson.readInput(whole, Got.class).cents).containsKey("b");
  }
}
