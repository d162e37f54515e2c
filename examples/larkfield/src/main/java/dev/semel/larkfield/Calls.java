package dev.semel.larkfield;

import static dev.semel.larkfield.JsonText.quoted;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import java.nio.ByteBuffer;

/**
 * Emits one order's outside calls. Every body starts with the same fields (order, customer, cents
 * and address), which are written once and which the log compresses well.
 */
final class Calls {
  private static final Order.Channel[] CHANNELS = Order.Channel.values();

  private final Transaction tx;
  private final OrderSummary order;

  /** The body of the calls that have no further fields. */
  private final byte[] common;

  Calls(Transaction tx, OrderSummary order) {
    this.tx = tx;
    this.order = order;
    String start = "{\"order\":" + quoted(order.id()) + ",\"customer\":" + quoted(tx.key());
    byte[] head = (start + ",\"cents\":" + order.cents() + ",\"address\":").getBytes(UTF_8);
    common =
        ByteBuffer.allocate(head.length + order.address().length + 1)
            .put(head)
            .put(order.address())
            .put((byte) '}')
            .array();
  }

  void askForApproval(Order submitted) {
    take(Step.PAYMENT, bodyEndingIn(",\"card\":" + quoted(submitted.card()) + "}"));
    StringBuilder items = new StringBuilder(64 * submitted.items().size()).append(",\"items\":[");
    for (Order.Item item : submitted.items()) {
      items.append("{\"sku\":").append(quoted(item.sku()));
      items.append(",\"quantity\":").append(item.quantity());
      items.append(",\"cents\":").append(item.cents()).append("},");
    }
    items.setLength(items.length() - 1);
    take(Step.STOCK, bodyEndingIn(items.append("]}").toString()));
  }

  void fulfil() {
    take(Step.COURIER, common);
    take(Step.TICKET, common);
    tell("/confirmation");
    for (Order.Channel channel : CHANNELS) {
      if ((order.channels() & channel.bit) != 0) {
        tell(channel.path);
      }
    }
  }

  void undo(Step step) {
    Effect call = Effect.call(step.destination, step.undoPath, common);
    tx.emit(step == Step.PAYMENT ? call.then("refund", order.id()) : call);
  }

  void apologise() {
    tell("/cancellation");
  }

  private void take(Step step, byte[] body) {
    tx.emit(new Effect(step.destination, step.path, body, step.destination, order.id()));
  }

  private void tell(String path) {
    tx.emit(Effect.call("notification", path, common));
  }

  /** {@code rest} takes the place of the common body's closing brace. */
  private byte[] bodyEndingIn(String rest) {
    byte[] end = rest.getBytes(UTF_8);
    int kept = common.length - 1;
    return ByteBuffer.allocate(kept + end.length).put(common, 0, kept).put(end).array();
  }
}
