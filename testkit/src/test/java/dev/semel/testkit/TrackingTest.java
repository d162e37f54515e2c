package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.ReservedNames;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.State;
import dev.semel.api.Tracking;
import dev.semel.api.Transaction;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrackingTest implements Application {
  private static final State ORDER = new State("order", "new");
  private static final State PARCEL = new State("parcel", "none");

  private final List<String> heard = new ArrayList<>();
  private final List<Class<?>> wrappers = new ArrayList<>();
  private final Sandbox shop = new Sandbox(this, "bus");

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Registry registry =
        new Tracking()
            .history(Duration.ofDays(9), TrackingTest::hasHistory)
            .list(ORDER, "held", "paid")
            .list(PARCEL, "sent")
            .on(plain);
    wrappers.add(registry.getClass());
    Sequence events =
        Sequence.declare(registry, "events", (_, it) -> heard.add(it.context() + it.status()));
    plain.command("untracked", String.class, ORDER::enter);
    plain.command("untracked-for-a-day", String.class, TrackingTest::enterForADay);
    registry.command("for-a-day", String.class, TrackingTest::enterForADay);
    registry.command("enter", String.class, ORDER::enter);
    registry.command("parcel", String.class, PARCEL::enter);
    registry.command("peek", byte[].class, (tx, _) -> wrappers.add(tx.getClass()));
    registry.command(
        "forget",
        String.class,
        (tx, next) -> {
          tx.purge();
          return next.isEmpty() ? next : ORDER.enter(tx, next);
        });
    registry.command(
        "publish",
        String.class,
        Set.of("bus"),
        (tx, name) -> {
          events.emit(
              tx,
              Effect.call(name.equals("lost") ? "buss" : "bus", "/" + name, List.of(name))
                  .once(name),
              name);
          return name;
        });
    registry.query("note", (key, _) -> key.get(ReservedNames.LISTS, String.class).orElse(""));
    registry.query("names", (key, given) -> key.names(given.get("prefix"), null, 1000));
  }

  private static String enterForADay(Transaction tx, String state) {
    tx.put(ORDER.name(), state, Duration.ofDays(1));
    return state;
  }

  @Test
  void aKeyKeepsItsAgeOnlyWhileItStaysInAListedState() {
    List<String> notes = new ArrayList<>();
    for (String state : List.of("held", "held", "paid", "done", "held")) {
      shop.command("k", "enter", '"' + state + '"');
      notes.add(noteOf("k"));
      shop.advance(Duration.ofSeconds(1));
    }

    assertThat(notes)
        .map(it -> it.replaceFirst("/\\w+/", ""))
        .containsExactly("held", "held", "paid", "", "held");
    assertThat(notes.get(0)).isEqualTo(notes.get(1)).isLessThan(notes.get(4));
  }

  @Test
  void aPurgeLeavesNoLineAndNoNote() {
    shop.command("k", "enter", "\"held\"");
    assertThat(names("k", ReservedNames.HISTORY)).hasSize(1);

    shop.command("k", "forget", "\"\"");
    assertThat(names("k", "")).isEmpty();

    shop.command("k", "forget", "\"paid\"");
    assertThat(noteOf("k")).startsWith("paid/");
  }

  @Test
  void aListingDoesNotAskWhetherItsMadeUpKeyHasAHistory() {
    assertThat(shop.query("~", ReservedNames.TRACKING).as(Map.class).get("lists"))
        .isEqualTo(List.of("held", "paid", "sent"));
  }

  @Test
  void relistingAddsAKeyFromBeforeItsListOnce() {
    shop.command("old", "untracked", "\"paid\"");
    shop.command("old", "~relist", "{}");
    String first = noteOf("old");
    shop.advance(Duration.ofSeconds(1));
    shop.command("old", "~relist", "{}");

    assertThat(noteOf("old")).startsWith("paid/").isEqualTo(first);
  }

  @Test
  void aListedStateOutlivesALifetimeThatUntrackedCodeGaveIt() {
    shop.command("listed-before", "enter", "\"paid\"");
    List<String> keys = List.of("relisted", "listed-before", "listed-by-its-parcel");
    keys.forEach(key -> shop.command(key, "untracked-for-a-day", "\"paid\""));
    shop.command("relisted", "~relist", "{}");
    shop.command("listed-before", "~relist", "{}");
    shop.command("listed-by-its-parcel", "parcel", "\"sent\"");

    shop.advance(Duration.ofDays(2));

    assertThat(keys).allMatch(key -> noteOf(key).startsWith("paid/"));
    assertThat(keys).allMatch(key -> names(key, "order").contains("order"));
  }

  @Test
  void onlyAStateThatIsNotListedKeepsALifetime() {
    assertThatThrownBy(() -> shop.command("k", "for-a-day", "\"paid\""))
        .hasMessageContaining("can have no lifetime");
    shop.command("k", "untracked-for-a-day", "\"done\"");
    shop.command("k", "~relist", "{}");

    shop.advance(Duration.ofDays(2));

    assertThat(names("k", "order")).isEmpty();
  }

  @Test
  void runsInOneMillisecondEachHaveALineUntilItsLifetimeEnds() {
    for (String key : List.of("k", "k", "k", "busy")) {
      shop.command(key, "enter", "\"done\"");
    }
    assertThat(names("k", ReservedNames.HISTORY)).hasSize(3);
    assertThat(names("busy", "")).containsExactly("order");

    shop.advance(Duration.ofDays(10));

    assertThat(names("k", "")).containsExactly("order");
  }

  @Test
  void aSequenceHasOneOpenEffectAndLeavesNothing() {
    for (String name : List.of("a", "b", "c")) {
      shop.command("busy", "publish", '"' + name + '"');
    }
    assertThatThrownBy(() -> shop.command("busy", "publish", "\"lost\""))
        .hasMessageContaining("no destination named buss");

    assertThatThrownBy(() -> shop.command("busy", "publish", "\"a\"")).isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> shop.command("busy", "publish", "\"b\"")).isInstanceOf(Refusal.class);
    assertThat(shop.calls()).hasSize(1);
    shop.call("bus", "/a").succeed();
    assertThat(shop.call("bus", "/b").body(String[].class)).containsExactly("b");
    assertThat(shop.call("bus", "/b").onceName()).hasValue("b");
    shop.call("bus", "/b").refuse(402, "{}");
    assertThat(shop.calls()).hasSize(1);
    shop.call("bus", "/c").succeed();

    assertThat(heard).containsExactly("a200", "b402", "c200");
    assertThat(names("busy", "")).isEmpty();
  }

  /** A method that was left to its default would throw, or would escape the tracking. */
  @Test
  void theWrappersPassEveryMethodOn() {
    shop.command("k", "peek", "{}");
    Set<String> derived = Set.of("command3", "internal3", "internal4", "schedule4");

    for (Class<?> api : List.of(Registry.class, Transaction.class)) {
      Class<?> wrapper = wrappers.stream().filter(api::isAssignableFrom).findAny().orElseThrow();
      assertThat(Stream.of(wrapper.getMethods()))
          .filteredOn(Method::isDefault)
          .extracting(it -> it.getName() + it.getParameterCount())
          .isSubsetOf(derived);
    }
  }

  private List<String> names(String key, String prefix) {
    return List.of(shop.query(key, "names", Map.of("prefix", prefix)).as(String[].class));
  }

  private String noteOf(String key) {
    return shop.query(key, "note", Map.of()).as(String.class);
  }

  private static boolean hasHistory(String key) {
    assertThat(key).as("one of this application's keys").isNotEqualTo("~");
    return !key.equals("busy");
  }
}
