package dev.semel.larkfield;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Refusal;
import dev.semel.app.json.ValueJson;
import dev.semel.testkit.Call;
import dev.semel.testkit.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LarkfieldTest {
  private static final String ORDER =
      """
      {"id": "o1", "card": "visa", "address": "1 Rue Zoë",
       "items": [{"sku": "tea", "quantity": 2, "cents": 350}], "channels": ["sms"]}""";

  private static final Map<String, String> UNDOES =
      Map.of("/refund", "/charge", "/release", "/reserve", "/cancel", "/book", "/void", "/ticket");

  private record View(String status, long version) {}

  private record Common(String order, String customer, long cents, String address) {}

  private record Basket(List<Order.Item> items) {}

  private Sandbox semel = sandbox();

  @Test
  void courierAndStoreWaitForBothApprovals() {
    semel.command("ada", "place", ORDER);
    assertThat(semel.call("payment", "/charge").text())
        .isEqualTo(
            """
            {"order":"o1","customer":"ada","cents":700,"address":"1 Rue Zoë","card":"visa"}""");

    semel.call("payment", "/charge").succeed();
    assertThat(semel.calls()).hasToString("[stock /reserve]");
    semel.call("stock", "/reserve").succeed();
    assertThat(status()).isEqualTo("confirmed");

    assertThat(semel.settle(Call::succeed))
        .hasToString(
            "[courier /book, store /ticket, notification /confirmation, notification /sms]");
    assertThat(semel.query("ada", "order", Map.of("id", "o1")).json())
        .isEqualTo("{\"status\":\"settled\",\"version\":1,\"order\":" + ORDER + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Zoë 😀", "Zo\\u00eb", "\\\"a\\\" \\\\ \\n \\/", "visa"})
  void everyCallCarriesAwkwardTextIntact(String text) {
    String order = ORDER.replace("1 Rue Zoë", text).replace("tea", text).replace("o1", text);
    String meant = ValueJson.read(('"' + text + '"').getBytes(UTF_8), String.class);

    semel.command(meant, "place", order);

    assertThat(semel.call("stock", "/reserve").body(Basket.class).items())
        .containsExactly(new Order.Item(meant, 2, 350));
    assertThat(semel.settle(Call::succeed))
        .extracting(call -> call.body(Common.class))
        .hasSize(6)
        .containsOnly(new Common(meant, meant, 700, meant));
    assertThat(semel.query(meant, "order", Map.of("id", meant)).json()).endsWith(order + "}");
  }

  @Test
  void halfASurrogatePairIsCarriedIntactInAnAddressOrAnItem() {
    String order = ORDER.replace("1 Rue Zoë", "\\ud800").replace("tea", "\\ud800");

    semel.command("ada", "place", order);

    assertThat(semel.call("stock", "/reserve").body(Basket.class).items())
        .containsExactly(new Order.Item("\ud800", 2, 350));
    assertThat(semel.settle(Call::succeed))
        .extracting(call -> call.body(Common.class))
        .hasSize(6)
        .containsOnly(new Common("o1", "ada", 700, "\ud800"));
    assertThat(semel.query("ada", "order", Map.of("id", "o1")).json()).endsWith(order + "}");
  }

  @Test
  void halfASurrogatePairIsRefusedInACustomerOrAnOrderId() {
    assertThatThrownBy(() -> semel.command("\ud800", "place", ORDER))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> semel.command("ada", "place", ORDER.replace("o1", "\\ud800")))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("surrogate");
    assertThat(semel.calls()).isEmpty();
  }

  @Test
  void theLongestAddressSurvivesBeingEscaped() {
    semel.command("ada", "place", ORDER.replace("1 Rue Zoë", "\\n".repeat(10_000)));

    assertThat(semel.settle(Call::succeed).getLast().body(Common.class).address())
        .isEqualTo("\n".repeat(10_000));
    assertThat(status()).isEqualTo("settled");
  }

  @ParameterizedTest
  @CsvSource({"/charge, declined", "/reserve, sold-out", "/book, undeliverable"})
  void aRefusalSaysWhyTheOrderEnded(String refused, String status) {
    semel.command("ada", "place", ORDER);
    semel.settle(
        call -> {
          if (call.path().equals(refused)) {
            call.refuse(409);
          } else {
            call.succeed();
          }
        });
    assertThat(status()).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedRefundShowsInTheOrder(boolean cancelledWhileCharging) {
    semel.command("ada", "place", ORDER);
    if (!cancelledWhileCharging) {
      semel.settle(Call::succeed);
    }
    semel.command("ada", "cancel", new Orders.Cancellation("o1"));
    if (cancelledWhileCharging) {
      semel.call("payment", "/charge").succeed();
    }

    semel.call("payment", "/refund").refuse(402);
    semel.settle(Call::succeed);

    assertThat(status()).isEqualTo("refund-refused");
  }

  @Test
  void whateverRacesAnOrderEndsUpHoldingAllOrNothing() {
    Set<String> endings = new TreeSet<>();
    for (int seed = 0; seed < 2000; seed++) {
      semel = sandbox();
      List<String> done = race(new Random(seed));

      Set<String> held = new TreeSet<>(UNDOES.values());
      held.retainAll(done);
      for (String undo : done.stream().filter(UNDOES::containsKey).toList()) {
        assertThat(done.indexOf(UNDOES.get(undo))).isBetween(0, done.indexOf(undo));
        held.remove(UNDOES.get(undo));
      }
      boolean settled = status().equals("settled");
      assertThat(done).as("seed %d", seed).doesNotHaveDuplicates();
      assertThat(held).as("seed %d", seed).hasSize(settled ? 4 : 0);
      assertThat(done.contains("/cancellation")).as("seed %d", seed).isNotEqualTo(settled);
      endings.add(status());
    }
    assertThat(endings)
        .containsExactly("cancelled", "declined", "settled", "sold-out", "undeliverable");
  }

  @Test
  void everySuccessfulCommandAndNothingElseRaisesTheVersion() {
    semel.command("ada", "register", "{}");
    semel.command("ada", "place", ORDER);
    assertThatThrownBy(() -> semel.command("ada", "place", ORDER)).hasMessageContaining("already");
    assertThatThrownBy(() -> semel.command("ada", "cancel", "{\"id\":\"o2\"}"))
        .hasMessageContaining("no order o2");
    semel.settle(Call::succeed);

    assertThat(semel.command("ada", "cancel", "{\"id\":\"o1\"}").json())
        .isEqualTo("{\"version\":3}");
    assertThat(semel.query("ada", "customer").as(Customer.class)).isEqualTo(new Customer(3, 1));
  }

  @Test
  void anOrderOutlivesItsRetentionOnlyWhileItIsOpen() {
    semel.command("ada", "place", ORDER);
    semel.advance(Duration.ofHours(1));
    assertThat(semel.settle(Call::succeed)).hasSize(6);

    assertThatThrownBy(this::status).hasMessageContaining("no order o1");
    assertThatThrownBy(() -> semel.command("ada", "place", ORDER))
        .as("its progress, written later, is still there")
        .hasMessageContaining("already");
  }

  @ParameterizedTest
  @CsvSource({"'2,', '0,', quantity", "350, -1, cents", "visa, '', card", "sms, fax, channels"})
  void aSenselessOrderIsRefused(String good, String bad, String field) {
    assertThatThrownBy(() -> semel.command("ada", "place", ORDER.replace(good, bad)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(field);
    assertThat(semel.calls()).isEmpty();
  }

  /** Answers calls in any order, with refusals and cancels among them. Returns what succeeded. */
  private List<String> race(Random random) {
    List<String> done = new ArrayList<>();
    semel.command("ada", "place", ORDER);
    while (true) {
      if (random.nextInt(10) == 0) {
        semel.command("ada", "cancel", new Orders.Cancellation("o1"));
      }
      if (semel.calls().isEmpty()) {
        return done;
      }
      Call call = semel.calls().get(random.nextInt(semel.calls().size()));
      if (UNDOES.containsValue(call.path()) && random.nextInt(8) == 0) {
        call.refuse(409);
      } else {
        call.succeed();
        done.add(call.path());
      }
    }
  }

  private String status() {
    return semel.query("ada", "order", Map.of("id", "o1")).as(View.class).status();
  }

  private static Sandbox sandbox() {
    String[] services = {"payment", "stock", "courier", "store", "notification"};
    return new Sandbox(new Larkfield(), Map.of("retention", "60s"), services);
  }
}
