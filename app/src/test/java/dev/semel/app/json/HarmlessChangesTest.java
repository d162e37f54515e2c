package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.time.LocalTime;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is stored although its copy has other fields, if no reader of it could tell. */
class HarmlessChangesTest {
  record Member(List<String> coupons, int limit) {
    @Override
    public List<String> coupons() {
      return coupons == null ? List.of() : coupons;
    }

    @Override
    public int limit() {
      return limit == 0 ? 10 : limit;
    }
  }

  static class Profile {
    private String card;

    public String getCard() {
      return card == null ? "none" : card.replaceAll("[0-9]", "*");
    }
  }

  @Test
  void aGetterMayGiveADefaultForAFieldThatIsUnset() {
    assertThat(write(new Member(null, 0))).isEqualTo("{\"coupons\":[],\"limit\":10}");
    assertThat(write(new Profile())).isEqualTo("{\"card\":\"none\"}");
  }

  @Test
  void butItMayNotHideAValue() {
    Profile profile = new Profile();
    profile.card = "4242";
    assertThatThrownBy(() -> write(profile)).hasMessageContaining("would read back as another");
  }

  @Test
  void anObjectFieldMayHoldALargeWholeDecimal() {
    record Free(Object value) {}
    assertThat(write(new Free(new BigDecimal("100000000000000000000"))))
        .isEqualTo("{\"value\":100000000000000000000}");
  }

  @Test
  void aListMayHoldAMapsEntries() {
    assertThat(write(List.of(new AbstractMap.SimpleEntry<>("a", 1)))).isEqualTo("[{\"a\":1}]");
  }

  /** It has no {@code equals}, and its getter is called whenever it is written or compared. */
  static class Line {
    static int reads;

    private String note;
    public int count;

    public String getNote() {
      reads++;
      return note == null ? "none" : note;
    }

    static Line of(int count) {
      Line line = new Line();
      line.count = count;
      return line;
    }
  }

  @Test
  void aCopyInAnotherOrderIsComparedInLinearTime() {
    record Shelf(HashMap<String, Line> byName, HashSet<Line> all) {}
    int lines = 2_000;
    Shelf shelf = new Shelf(new HashMap<>(1 << 16), new HashSet<>());
    for (int i = 0; i < lines; i++) {
      shelf.byName.put(UUID.nameUUIDFromBytes(("" + i).getBytes(UTF_8)).toString(), Line.of(i));
      shelf.all.add(Line.of(i));
    }
    Line.reads = 0;
    write(shelf);
    assertThat(Line.reads).isLessThan(20 * lines);
  }

  @Test
  void aBareMapsKeysMayComeBackAsTextButNoTwoAsTheSame() {
    assertThat(write(Map.of(42L, 1))).isEqualTo("{\"42\":1}");
    for (Object value : List.of(Map.of(42L, 1, "42", 2), List.of(Map.of(1, 1, 1L, 2)))) {
      assertThatThrownBy(() -> write(value)).hasMessageContaining("same name");
    }
  }

  static class Team {
    @JsonIgnoreProperties("team")
    public List<Player> players = new ArrayList<>();
  }

  static class Player {
    public String name = "Ada";
    public Team team;
  }

  @Test
  void aFieldMayLeaveOutSomeFieldsOfWhatItHolds() {
    Team team = new Team();
    Player player = new Player();
    player.team = team;
    team.players.add(player);
    assertThat(write(team)).isEqualTo("{\"players\":[{\"name\":\"Ada\"}]}");

    record Login(@JsonProperty("user") String name, @JsonProperty("pin") String secret) {}
    record Visit(@JsonIgnoreProperties("pin") Login a, @JsonIncludeProperties("user") Login b) {}
    assertThat(write(new Visit(new Login("a", "1"), new Login("b", "2"))))
        .isEqualTo("{\"a\":{\"user\":\"a\"},\"b\":{\"user\":\"b\"}}");
  }

  @Test
  void butTheOthersMustReadBack() {
    record Wallet(
        @JsonIgnoreProperties("pin") Profile a, @JsonIncludeProperties("card") Profile b) {}
    Profile profile = new Profile();
    profile.card = "4242";
    for (Wallet wallet : List.of(new Wallet(profile, null), new Wallet(null, profile))) {
      assertThatThrownBy(() -> write(wallet)).hasMessageContaining("would read back as another");
    }
  }

  @Test
  void aFieldMayBeLeftOutByItsTypeOrItsJsonName() {
    @JsonIgnoreType
    record Cache(int hits) {}
    @JsonIgnoreProperties("pin")
    record Login(String name, Cache cache, @JsonProperty("pin") String secret) {}
    assertThat(write(new Login("a", new Cache(1), "1"))).isEqualTo("{\"name\":\"a\"}");
  }

  @SuppressWarnings("unused") // Jackson calls these.
  static class Shift {
    private final LocalTime from;
    private LocalTime pause = LocalTime.of(12, 0, 30);
    private LocalTime until = LocalTime.of(17, 0, 30);

    @JsonCreator
    Shift(@JsonProperty("from") @JsonFormat(pattern = "HH:mm") LocalTime start) {
      from = start;
    }

    public LocalTime getFrom() {
      return from;
    }

    @JsonFormat(pattern = "HH:mm")
    public LocalTime getPause() {
      return pause;
    }

    public LocalTime getUntil() {
      return until;
    }

    @JsonFormat(pattern = "HH:mm")
    public void setUntil(LocalTime until) {
      this.until = until;
    }
  }

  @Test
  void aPatternMayRoundATimeWhereverItStands() {
    assertThat(write(new Shift(LocalTime.of(9, 0, 30))))
        .isEqualTo("{\"from\":\"09:00\",\"pause\":\"12:00\",\"until\":\"17:00\"}");
  }

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonFormat(pattern = "HH:mm")
  @interface Minutes {}

  @Test
  void alsoInABundle() {
    record Alarm(@Minutes LocalTime at) {}
    assertThat(write(new Alarm(LocalTime.of(9, 0, 30)))).isEqualTo("{\"at\":\"09:00\"}");
  }

  @SuppressWarnings("unused") // Jackson looks at these.
  static class Draft {
    public int id;
    private boolean isDirty;
    private long settled;
    private Team team;

    @JsonIgnore
    public boolean isDirty() {
      return isDirty;
    }

    @JsonIgnore
    public long settled() {
      return settled;
    }

    @JsonBackReference
    public Team getTeam() {
      return team;
    }
  }

  @Test
  void aGetterOfAnyStyleMayLeaveItsFieldOut() {
    Draft draft = new Draft();
    draft.isDirty = true;
    draft.settled = 1;
    draft.team = new Team();
    assertThat(write(draft)).isEqualTo("{\"id\":0}");
  }

  @Test
  void aFieldMaySortItsMapOrReplaceANull() {
    record Basket(
        @JsonPropertyOrder(alphabetic = true) Map<String, Long> a,
        @JsonFormat(with = JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES) Map<String, Long> b,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> tags) {}
    Map<String, Long> items = new LinkedHashMap<>();
    items.put("tea", 1L);
    items.put("jam", 2L);
    assertThat(write(new Basket(items, items, null)))
        .isEqualTo("{\"a\":{\"jam\":2,\"tea\":1},\"b\":{\"jam\":2,\"tea\":1},\"tags\":null}");
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static class Friend {
    public List<Friend> inOrder = new ArrayList<>();
    public HashSet<Friend> inAnyOrder = new HashSet<>();
    public Name name;
    public Line line;
  }

  record Name(String text) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anObjectThatOthersShareIsComparedOnce(boolean inSets) {
    List<Friend> all = Stream.generate(Friend::new).limit(8).toList();
    for (Friend friend : all) {
      (inSets ? friend.inAnyOrder : friend.inOrder).addAll(all);
      friend.line = new Line();
      friend.name = new Name("friend " + all.indexOf(friend));
    }
    Line.reads = 0;
    write(all.getFirst());
    assertThat(Line.reads).as("once to write, and once to compare").isEqualTo(2 * all.size());
  }

  @Test
  void anObjectThatOneFieldCutsDownMustStillBeWholeInAnother() {
    record Pair(@JsonIgnoreProperties("name") Friend cut, Friend whole) {}
    Friend friend = new Friend();
    friend.inOrder.add(friend);
    write(new Pair(friend, friend));
    friend.name = new Name("Ada");
    assertThatThrownBy(() -> write(new Pair(friend, friend))).hasMessageContaining("as another");
  }

  @Test
  void butAFormatExcusesNoChangeOfAnotherValue() {
    record Cents(@JsonFormat(shape = JsonFormat.Shape.STRING) long amount) {
      Cents {
        amount *= 100;
      }
    }
    assertThatThrownBy(() -> write(new Cents(1))).hasMessageContaining("as another");
  }

  @Test
  void aCalendarMayBeInUtcUnderAnyOfItsNames() {
    record Due(Calendar at) {}
    Calendar at = Calendar.getInstance(TimeZone.getTimeZone("Etc/UTC"));
    at.setTimeInMillis(0);
    assertThat(write(new Due(at))).isEqualTo("{\"at\":\"1970-01-01T00:00:00.000+00:00\"}");
    at.setTimeZone(TimeZone.getTimeZone("Europe/Berlin"));
    assertThatThrownBy(() -> write(new Due(at))).hasMessageContaining("as another");
  }

  @Test
  void aUrlIsComparedWithoutLookingUpItsHost() throws MalformedURLException {
    record Hook(URL url) {}
    var offline =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            throw new AssertionError("it was opened");
          }

          @Override
          protected InetAddress getHostAddress(URL url) {
            throw new AssertionError("its host was looked up");
          }
        };
    assertThat(write(new Hook(URL.of(URI.create("http://127.0.0.1:80/paid"), offline))))
        .isEqualTo("{\"url\":\"http://127.0.0.1:80/paid\"}");
  }

  private static String write(Object value) {
    return new String(ValueJson.writeRecord(value), UTF_8);
  }
}
