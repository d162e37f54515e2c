package dev.semel.server.apps.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.OverLimit;
import dev.semel.testkit.Call;
import dev.semel.testkit.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The outbox finishes what it has accepted, and refuses at once what it could not finish. */
class AcceptedWorkTest {
  private static final String WIDE = Character.toString(0x20000);
  private static final String KEY = WIDE.repeat(1024);

  private final Sandbox semel =
      new Sandbox(new OutboxApplication(), Map.of("destinations", "shop"), "shop");

  @Test
  void theLargestChainOnTheLongestKeyIsFollowed() {
    List<String> names = IntStream.range(0, 63).mapToObj(i -> "letter-" + i).toList();
    var letters =
        names.stream()
            .map(
                name ->
                    Map.of(
                        "name",
                        name,
                        "destination",
                        "shop",
                        "text",
                        "y".repeat(3900),
                        "fill",
                        Map.of("form.receipt", "receipt")))
            .toList();
    transact(
        Map.of(
            "effects", List.of(Map.of("name", "charge", "destination", "shop", "then", letters))));
    transact(Map.of("cancel", names));
    semel
        .call("shop", "")
        .succeed(200, Map.of("receipt", "/".repeat(4000), "more", "r".repeat(60_000)));
    assertThat(semel.settle(Call::succeed)).hasSize(63);
  }

  @Test
  void aLaterTransactIsRefusedOrElseRuns() {
    assertThatThrownBy(() -> scheduleWrites(300)).isInstanceOf(OverLimit.class);
    scheduleWrites(256);
    semel.advance(Duration.ofSeconds(2));
    assertThat(semel.query(KEY, "version").json()).isEqualTo("{\"version\":2}");
  }

  @Test
  void aMessageThatEscapesWouldMakeTooLargeIsSent() {
    String message =
        "{\"key\":\"b\",\"transact\":{\"put\":{\"a\":\"" + WIDE.repeat(30_000) + "\"}}}";
    transact("{\"effects\":[{\"destination\":\"shop\",\"then\":[" + message + "]}]}");
    semel.settle(Call::succeed);
    assertThat(semel.query("b", "record", Map.of("name", "a")).as(Map.class).get("value"))
        .isEqualTo(WIDE.repeat(30_000));
  }

  @Test
  void anEventsTransactHasNoUnknownField() {
    assertThatThrownBy(
            () -> semel.event("a", "transact", "1", Map.of("unshedule", List.of("late"))))
        .hasMessageContaining("unshedule is no field");
  }

  @Test
  void theLeastDelayIsRefusedAsAnyThatIsTooLong() {
    var timer = Map.of("after", "PT-9223372036854775808S", "transact", Map.of());
    assertThatThrownBy(() -> transact(Map.of("schedule", Map.of("a", timer))))
        .isInstanceOf(Refusal.class);
  }

  /** The node that takes the chain allows every path, and the one that follows it only one. */
  @Test
  void aFilledCallWaitsForANodeWhoseFileAllowsIt() {
    Sandbox mixed =
        new Sandbox(
            new Application() {
              @Override
              public String name() {
                return OutboxApplication.NAME;
              }

              @Override
              public void register(Registry registry, Settings settings) {
                Chains chains =
                    new Chains(
                        Duration.ofDays(1),
                        new AllowedCalls("shop/charges", registry.destinations()));
                registry.command(
                    "start",
                    Transact.class,
                    Set.of("shop"),
                    (tx, input) -> {
                      chains.start(tx, "1", input.calls());
                      return 0;
                    });
                registry.outcome(Chains.HANDLER, chains::answered);
              }
            },
            "shop");
    var capture =
        Map.of(
            "name",
            "capture",
            "destination",
            "shop",
            "path",
            "/captures/{c}",
            "fill",
            Map.of("path.c", "id"));
    mixed.command(
        "a",
        "start",
        Map.of(
            "effects",
            List.of(Map.of("destination", "shop", "path", "/charges", "then", List.of(capture)))));
    assertThatThrownBy(() -> mixed.call("shop", "/charges").succeed(200, Map.of("id", "c1")))
        .hasMessageContaining("/captures");
    assertThat(mixed.calls()).map(Call::path).containsExactly("/charges");
  }

  @Test
  void aFillTakesTheFieldsThatAreWholeInAnAnswerThatWasCut() {
    var captures =
        Stream.of("charge.id", "charge", "charge.cents")
            .map(
                field ->
                    Map.of("name", field, "destination", "shop", "fill", Map.of("body.of", field)))
            .toList();
    transact(Map.of("effects", List.of(Map.of("destination", "shop", "then", captures))));
    semel.call("shop", "").succeedTruncated(200, "{\"charge\":{\"id\":\"c1\",\"cents\":45");
    assertThat(semel.calls()).map(Call::text).containsExactly("{\"of\":\"c1\"}");
    assertThat(semel.query(KEY, "outcome", Map.of("name", "charge.cents")).json())
        .contains("was cut");
  }

  private void scheduleWrites(int count) {
    var puts = IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> "r" + i, i -> i));
    transact(
        Map.of(
            "schedule", Map.of("later", Map.of("after", "1s", "transact", Map.of("put", puts)))));
  }

  private void transact(Object input) {
    semel.command(KEY, "transact", input);
  }
}
