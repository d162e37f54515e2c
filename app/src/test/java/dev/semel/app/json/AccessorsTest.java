package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.sql.Time;
import java.time.Instant;
import java.time.LocalTime;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which methods' annotations speak for a field, when a record is read back. */
@SuppressWarnings("unused") // Jackson calls the methods.
class AccessorsTest {
  static class Invoice {
    public int id;
    public Instant paid;
    public long cents;
    public String status;
    private long balance;
    private Boolean sent;
    private Long tip;

    @JsonIgnore
    public List<String> getStatus() {
      return List.of(status);
    }

    public Boolean getSent() {
      return sent;
    }

    @JsonIgnore
    public boolean isSent() {
      return Boolean.TRUE.equals(sent);
    }

    public Long getTip() {
      return tip;
    }

    public void setTip(Long tip) {
      this.tip = tip;
    }

    @JsonIgnore
    public void setTip(Number any) {
      tip = any.longValue();
    }

    @JsonIgnore
    public boolean isPaid() {
      return paid != null;
    }

    @JsonIgnore
    public void setCents(String text) {
      cents = Long.parseLong(text);
    }

    @JsonIgnore
    public long balance(String currency) {
      return balance;
    }
  }

  @Test
  void anIgnoredHelperHidesNoLossOfTheFieldThatItIsNamedAfter() {
    List<Consumer<Invoice>> changes =
        List.of(
            it -> it.paid = Instant.EPOCH,
            it -> it.cents = 1,
            it -> it.balance = 1,
            it -> it.status = "a",
            it -> it.sent = true,
            it -> it.tip = 1L);
    for (Consumer<Invoice> change : changes) {
      Invoice invoice = new Invoice();
      change.accept(invoice);
      assertThatThrownBy(() -> ValueJson.writeRecord(invoice)).hasMessageContaining("as another");
    }
  }

  interface HasPin {
    String getPin();
  }

  static class Card implements HasPin {
    public int id;
    private String pin;

    @Override
    @JsonIgnore
    public String getPin() {
      return pin;
    }

    public String pin() {
      return pin;
    }

    public void setPin(String pin) {
      this.pin = pin;
    }
  }

  @Test
  void butAFieldsOnlyGetterLeavesItOut() {
    Card card = new Card();
    card.pin = "1";
    assertThat(ValueJson.writeRecord(card)).asString(UTF_8).isEqualTo("{\"id\":0}");
  }

  static class Defaults {
    public Integer quantity;
    private String active;

    public int getQuantity() {
      return quantity == null ? 0 : quantity;
    }

    public boolean isActive() {
      return "Y".equals(active);
    }

    public void setActive(boolean on) {
      active = on ? "Y" : "N";
    }
  }

  @Test
  void aGetterOfAnotherTypeMayGiveADefault() {
    assertThat(ValueJson.writeRecord(new Defaults())).asString(UTF_8).contains("\"quantity\":0");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static class Account {
    @JsonSetter(contentNulls = Nulls.SKIP)
    public List<String> roles = List.of("member");

    @JsonFormat(shape = JsonFormat.Shape.STRING)
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public LocalTime opens = LocalTime.NOON;
  }

  @Test
  void anAnnotationExcusesNoChangeThatItDoesNotAskFor() {
    List<Consumer<Account>> changes =
        List.of(it -> it.roles = null, it -> it.opens = LocalTime.MIN);
    for (Consumer<Account> change : changes) {
      Account account = new Account();
      change.accept(account);
      assertThatThrownBy(() -> ValueJson.writeRecord(account)).hasMessageContaining("as another");
    }
  }

  static class Exam {
    private LocalTime from;
    private LocalTime ends_at = LocalTime.of(10, 0, 30);

    @JsonCreator
    static Exam of(@JsonProperty("from") @JsonFormat(pattern = "HH:mm") LocalTime from) {
      Exam exam = new Exam();
      exam.from = from;
      return exam;
    }

    public LocalTime getFrom() {
      return from;
    }

    @JsonFormat(pattern = "HH:mm")
    public LocalTime getEndsAt() {
      return ends_at;
    }

    public void setEndsAt(LocalTime time) {
      ends_at = time;
    }
  }

  @Test
  void aPatternMayStandOnAFactoryOrOnTheGetterOfAFieldWithUnderscores() {
    assertThat(ValueJson.writeRecord(Exam.of(LocalTime.of(9, 0, 30))))
        .asString(UTF_8)
        .isEqualTo("{\"from\":\"09:00\",\"endsAt\":\"10:00\"}");
  }

  static class Visit {
    @JsonFormat(pattern = "HH:mm")
    private LocalTime from = LocalTime.of(9, 0, 30);

    public LocalTime getFrom() {
      return from;
    }

    @JsonFormat(pattern = "HH:mm[:ss]")
    public void setFrom(LocalTime from) {
      this.from = from;
    }
  }

  @Test
  void aFieldsPatternComesBeforeItsSetters() {
    assertThat(ValueJson.writeRecord(new Visit())).asString(UTF_8).contains("\"09:00\"");
  }

  record Opening(@JsonFormat(shape = JsonFormat.Shape.STRING) Time at) {}

  @Test
  void aFormatWithNoPatternLetsATimeOfDayLoseItsDate() {
    Time at = new Time(1_800_000_000_000L);
    assertThat(ValueJson.writeRecord(new Opening(at))).asString(UTF_8).contains(at.toString());
  }

  static class Lazy {
    public int id;
    private final AtomicReference<Object> large = new AtomicReference<>(true);

    @JsonIgnore
    public boolean isLarge() {
      return (Boolean) large.get();
    }
  }

  static class TwoIds {
    private int id;
    private int _id = 1;

    public int getId() {
      return id;
    }

    @JsonIgnore
    public int get_id() {
      return _id;
    }
  }

  interface Child<P> {
    @JsonIgnore
    void setParent(P parent);
  }

  static class Line implements Child<String> {
    public int id;
    private String parent = "order";

    public String getParent() {
      return parent;
    }

    @Override
    public void setParent(String parent) {
      this.parent = parent;
    }
  }

  static List<Object> withIgnoredAccessors() {
    Lazy lazy = new Lazy();
    lazy.large.set(false);
    TwoIds ids = new TwoIds();
    ids._id = 2;
    return List.of(lazy, ids);
  }

  @ParameterizedTest
  @MethodSource("withIgnoredAccessors")
  void aFieldsOwnAccessorIsNotTakenForAHelper(Object value) {
    assertThat(ValueJson.writeRecord(value)).asString(UTF_8).isEqualTo("{\"id\":0}");
  }

  @Test
  @ExpectedToFail("Known issue: ignored-own-getter-fails-the-put")
  void norIsTheOverrideOfAGenericSetter() {
    Line line = new Line();
    line.setParent("another");
    assertThat(ValueJson.writeRecord(line)).asString(UTF_8).isEqualTo("{\"id\":0}");
  }

  static class Converting implements Child<Long> {
    public int id;
    private String parent;

    public String getParent() {
      return parent;
    }

    public void setParent(String parent) {
      this.parent = parent;
    }

    @Override
    public void setParent(Long number) {
      parent = number.toString();
    }
  }

  static class Receipt {
    public int id;
    private final AtomicReference<String> paid = new AtomicReference<>();

    @JsonIgnore
    public boolean isPaid() {
      return paid.get() != null;
    }
  }

  @Test
  void butHelpersThatResembleThoseStillHideNoLoss() {
    Converting line = new Converting();
    line.setParent("order");
    Receipt receipt = new Receipt();
    receipt.paid.set("today");
    for (Object value : List.of(line, receipt)) {
      assertThatThrownBy(() -> ValueJson.writeRecord(value)).hasMessageContaining("as another");
    }
  }

  static class Memo {
    @JsonSetter("note")
    private String note;

    public String getNote() {
      return note;
    }

    @JsonSetter(nulls = Nulls.AS_EMPTY)
    public void setNote(String note) {
      this.note = note;
    }
  }

  @Test
  void aSettersAnnotationCountsBesideTheFields() {
    assertThat(ValueJson.writeRecord(new Memo())).asString(UTF_8).contains("null");
  }

  static class Birthday {
    @JsonFormat(timezone = "UTC")
    private Date on = Date.from(Instant.parse("2027-03-01T10:00:00Z"));

    public Date getOn() {
      return on;
    }

    @JsonFormat(pattern = "yyyy-MM-dd")
    public void setOn(Date on) {
      this.on = on;
    }
  }

  @Test
  @ExpectedToFail("Known issue: fields-annotation-hides-the-setters")
  void soDoesItsPattern() {
    assertThat(ValueJson.writeRecord(new Birthday())).asString(UTF_8).contains("2027-03-01");
  }
}
