package dev.semel.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Outcome;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Provider;
import java.util.Random;

/**
 * Each order stores a brief record and a charge. The charge's outcome needs that record, and stores
 * a receipt of the size that the order names. Nothing compresses.
 */
final class Shop implements Application {
  private static final int ORDER_BYTES = 200;

  private final Random random = new Random(1);
  private final Catalogues catalogues;

  /** A receipt that is not {@code kept} is as brief as its order. */
  public record Order(int receiptBytes, boolean kept) {}

  Shop(Catalogues catalogues) {
    this.catalogues = catalogues;
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command("order", Order.class, registry.destinations(), this::onOrder);
    registry.outcome("charged", this::onCharged);
    registry.query("paid", (records, _) -> records.get("receipt", byte[].class).isPresent());
  }

  private Object onOrder(Transaction transaction, Order order) {
    transaction.put("order", order, ScriptedCluster.BRIEF_LIFETIME);
    transaction.put("items", noise(ORDER_BYTES), ScriptedCluster.BRIEF_LIFETIME);
    EmittedEffect charge =
        catalogues.intents().add(number -> new EmittedEffect(number, 0, Provider.PAYMENT, true));
    byte[] body = ('"' + catalogues.intents().tag(charge.number()) + '"').getBytes(UTF_8);
    transaction.emit(charge.call(Provider.PAYMENT.destination(), body).then("charged", ""));
    return true;
  }

  private void onCharged(Transaction transaction, Outcome outcome) {
    Order order = transaction.get("order", Order.class).orElseThrow();
    if (order.kept()) {
      transaction.put("receipt", noise(order.receiptBytes()));
    } else {
      transaction.put("receipt", noise(order.receiptBytes()), ScriptedCluster.BRIEF_LIFETIME);
    }
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
