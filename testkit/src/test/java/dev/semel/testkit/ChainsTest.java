package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Long chains meet the same limits in a sandbox as on a node. */
class ChainsTest {
  private static final class Relay implements Application {
    @Override
    public String name() {
      return "relay";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "pass",
          Integer.class,
          Set.of(),
          (tx, count) -> {
            tx.put("number", count);
            if (count < 100) {
              tx.emit(Effect.send("relay", tx.key(), "pass", count + 1).then("heard", ""));
            }
            return count;
          });
      registry.outcome("heard", (tx, outcome) -> tx.put("status", outcome.status()));
      registry.command(
          "hold",
          Integer.class,
          Set.of("bank"),
          (tx, nameLength) -> {
            tx.put("number", 7, Duration.ofMinutes(1));
            tx.keep("x".repeat(nameLength));
            tx.emit(Effect.call("bank", "/holds", 1).then("held", ""));
            return 0;
          });
      registry.command(
          "send",
          Integer.class,
          Set.of(),
          (tx, length) -> {
            tx.emit(Effect.send("relay", "b", "x".repeat(length), 1));
            return 0;
          });
      registry.outcome("held", (tx, _) -> tx.schedule("later", Duration.ofDays(1), "pass", 100));
      registry.command(
          "store",
          Integer.class,
          (tx, reminders) -> {
            tx.put("number", 7, Duration.ofMinutes(1));
            tx.schedule("next", Duration.ofHours(1), "remind", reminders);
            return 0;
          });
      registry.internal(
          "remind",
          Integer.class,
          (tx, left) -> {
            tx.schedule("next", Duration.ofHours(1), left > 1 ? "remind" : "copy", left - 1);
            return 0;
          });
      registry.internal(
          "copy",
          Integer.class,
          (tx, _) -> {
            tx.put("copy", tx.get("number", Integer.class).orElse(0));
            return 0;
          });
      registry.query(
          "get",
          (records, query) -> records.get(query.getOrDefault("name", ""), Integer.class).orElse(0));
    }
  }

  private final Sandbox semel = new Sandbox(new Relay(), "bank");

  @Test
  void theThirtyThirdMessageOfALineIsRefused() {
    semel.command("a", "pass", 0);
    semel.deliverMessages();
    assertThat(read("a", "number")).isEqualTo(32);
    assertThat(read("a", "status")).isEqualTo(508);
  }

  @Test
  void aTimerKeepsNoEarlierRecordOfAChainWithTooManyNames() {
    semel.command("few", "hold", 10);
    semel.command("many", "hold", 1024);
    semel.advance(Duration.ofHours(1));
    assertThat(read("many", "number")).isEqualTo(7);
    semel.settle(Call::succeed);
    assertThat(read("few", "number")).isEqualTo(7);
    assertThat(read("many", "number")).isZero();
  }

  @Test
  void aTimerHandsItsRecordsOnUnlessItRepeatsItself() {
    semel.command("once", "store", 1);
    semel.command("often", "store", 3);
    semel.advance(Duration.ofDays(1));
    assertThat(read("once", "copy")).isEqualTo(7);
    assertThat(read("often", "copy")).isZero();
  }

  @Test
  void aMessageWithAHugeNameIsRefused() {
    semel.command("a", "send", 1024);
    assertThatThrownBy(() -> semel.command("a", "send", 1025)).hasMessageContaining("at most 1024");
  }

  private int read(String key, String name) {
    return semel.query(key, "get", Map.of("name", name)).as(Integer.class);
  }
}
