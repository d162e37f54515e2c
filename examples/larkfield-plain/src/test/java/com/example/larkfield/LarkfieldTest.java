package com.example.larkfield;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.testkit.Call;
import dev.semel.testkit.Reply;
import dev.semel.testkit.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LarkfieldTest {
  private static final String ORDER =
      """
      {"id":"o1","card":"tok_1","address":"1 Rue Zoë",\
      "items":[{"sku":"tea","quantity":2,"cents":350}],"channels":["push","sms"]}""";

  @Test
  void makesTheSameCallsAndRepliesAsTheTunedLarkfieldWhateverRaces() {
    StringBuilder everything = new StringBuilder();
    for (int seed = 0; seed < 500; seed++) {
      List<String> plain = race(new Larkfield(), new Random(seed));
      assertThat(plain)
          .as("seed %d", seed)
          .isEqualTo(race(new dev.semel.larkfield.Larkfield(), new Random(seed)));
      everything.append(plain);
    }
    assertThat(everything)
        .contains("\"cancelled", "declined", "settled", "sold-out", "undeliverable", "/void");
  }

  @ParameterizedTest
  @CsvSource({"'2,', '0,', quantity", "350, -1, cents", "tok_1, a b, card", "sms, fax, channels"})
  void aSenselessOrderIsRefused(String good, String bad, String field) {
    Sandbox semel = sandbox(new Larkfield());
    assertThatThrownBy(() -> semel.command("ada", "place", ORDER.replace(good, bad)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(field);
  }

  /** A cluster may expire records out of order, and the sandbox does not, so a command does it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderWhoseProgressExpiresFirstIsNotCancelledWithoutARefund(boolean tuned) {
    Application larkfield = tuned ? new dev.semel.larkfield.Larkfield() : new Larkfield();
    Sandbox semel =
        sandboxWith(larkfield, "expire", tx -> tx.delete(tuned ? "po1" : "progress/o1"));
    semel.command("ada", "place", ORDER);
    semel.settle(Call::succeed);
    semel.command("ada", "expire", "0");

    assertThatThrownBy(() -> semel.command("ada", "cancel", "{\"id\":\"o1\"}"))
        .hasMessageContaining("no order o1");
    assertThatThrownBy(() -> semel.query("ada", "order", Map.of("id", "o1")))
        .hasMessageContaining("no order o1");
  }

  @Test
  void anEarlierReleasesOrderInFlightCanBeCancelledFromItsFirstOutcome() {
    Sandbox semel = sandboxThatAgesOrders();
    semel.command("ada", "place", ORDER);
    semel.command("ada", "age", "0");
    assertUnknownAndNotCancelled(semel);

    semel.call("payment", "/charge").succeed();
    semel.command("ada", "cancel", "{\"id\":\"o1\"}");
    assertThat(semel.settle(Call::succeed)).asString().contains("payment /refund");
  }

  @Test
  void anEarlierReleasesOrderWhoseProgressHasExpiredDoesNotReadAsPlaced() {
    Sandbox semel = sandboxThatAgesOrders();
    semel.command("ada", "place", ORDER);
    semel.settle(Call::succeed);
    semel.command("ada", "age", "0");

    assertUnknownAndNotCancelled(semel);
  }

  private static void assertUnknownAndNotCancelled(Sandbox semel) {
    assertThat(semel.query("ada", "order", Map.of("id", "o1")).as(Orders.View.class).status())
        .isEqualTo(Status.UNKNOWN);
    assertThatThrownBy(() -> semel.command("ada", "cancel", "{\"id\":\"o1\"}"))
        .isInstanceOf(IllegalStateException.class);
  }

  /** Its command {@code age} leaves the order as an earlier release stored it, with no progress. */
  private static Sandbox sandboxThatAgesOrders() {
    return sandboxWith(
        new Larkfield(),
        "age",
        tx -> {
          tx.put("order/o1", ORDER.getBytes(UTF_8));
          tx.delete("progress/o1");
        });
  }

  /** Adds a command to the application. */
  private static Sandbox sandboxWith(
      Application larkfield, String command, Consumer<Transaction> handler) {
    return sandbox(
        new Application() {
          @Override
          public String name() {
            return larkfield.name();
          }

          @Override
          public void register(Registry registry, Settings settings) {
            larkfield.register(registry, settings);
            registry.command(
                command,
                Integer.class,
                Set.of(),
                (tx, input) -> {
                  handler.accept(tx);
                  return 0;
                });
          }
        });
  }

  /** Answers calls in any order, with refusals and cancels among them. Returns all that it saw. */
  private static List<String> race(Application application, Random random) {
    Sandbox semel = sandbox(application);
    List<String> seen = new ArrayList<>();
    seen.add(reply(() -> semel.command("ada", "register", "{}")));
    seen.add(reply(() -> semel.command("ada", "cancel", "{\"id\":\"o1\"}")));
    seen.add(reply(() -> semel.command("ada", "place", ORDER)));
    seen.add(reply(() -> semel.command("ada", "place", ORDER)));
    while (true) {
      if (random.nextInt(10) == 0) {
        seen.add(reply(() -> semel.command("ada", "cancel", "{\"id\":\"o1\"}")));
      }
      seen.add(reply(() -> semel.query("ada", "order", Map.of("id", "o1"))));
      seen.add(reply(() -> semel.query("ada", "customer")));
      if (semel.calls().isEmpty()) {
        return seen;
      }
      Call call = semel.calls().get(random.nextInt(semel.calls().size()));
      seen.add(call + " " + call.text());
      if (call.path().matches("/(charge|reserve|book|ticket)") && random.nextInt(8) == 0) {
        call.refuse(409);
      } else {
        call.succeed();
      }
    }
  }

  private static String reply(Supplier<Reply> request) {
    try {
      return request.get().json();
    } catch (Refusal refusal) {
      return refusal.toString();
    }
  }

  private static Sandbox sandbox(Application application) {
    return new Sandbox(application, "payment", "stock", "courier", "store", "notification");
  }
}
