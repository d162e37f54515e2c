package com.example.larkfield;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.Outcome;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Transaction;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.NullMarked;

/**
 * An order's way while its steps succeed. {@link Orders} takes each outcome of one that has ended.
 */
@NullMarked
final class JoinedOrders {
  private static final List<Step> APPROVAL = List.of(Step.PAYMENT, Step.STOCK);
  private static final List<Step> FULFILMENT = List.of(Step.COURIER, Step.TICKET);

  /** The jar's own Jackson, as in {@link Calls}. */
  private final ObjectWriter summaries = new ObjectMapper().writerFor(Calls.Summary.class);

  private final Orders orders;
  private final Duration retention;
  private final Join approval;
  private final Join fulfilment;

  JoinedOrders(Registry registry, Orders orders, Duration retention) {
    this.orders = orders;
    this.retention = retention;
    approval = declare(registry, "approval", APPROVAL);
    fulfilment = declare(registry, "fulfilment", FULFILMENT);
  }

  private Join declare(Registry registry, String name, List<Step> steps) {
    return Join.declare(
        registry,
        name,
        (tx, outcomes) -> succeeded(tx, steps, outcomes),
        (tx, outcome) -> orders.answered(tx, steps.get(outcome.index()), outcome));
  }

  Customer.Receipt place(Transaction tx, Order order) {
    // Either record may outlive the other. Reading one can prolong it, so both are always read.
    boolean hasProgress = tx.get("progress/" + order.id(), Progress.class).isPresent();
    if (tx.get("order/" + order.id(), Orders.Placed.class).isPresent() || hasProgress) {
      throw Refusal.conflict("this customer already has an order " + order.id());
    }
    tx.put("order/" + order.id(), new Orders.Placed(order, true), retention);
    tx.put("progress/" + order.id(), Progress.START, retention);
    Calls.Summary summary = Calls.Summary.of(tx, order);
    approval.emit(
        tx,
        List.of(
            call(Step.PAYMENT, new Calls.Charge(summary, order.card())),
            call(Step.STOCK, new Calls.Reservation(summary, order.items()))),
        order.id());
    return Customer.countCommand(tx, 1);
  }

  private void succeeded(Transaction tx, List<Step> steps, List<Outcome> outcomes) {
    String id = outcomes.get(0).context();
    Progress before = tx.get("progress/" + id, Progress.class).orElseThrow();
    if (before.status().abandoned()) {
      outcomes.forEach(outcome -> orders.answered(tx, steps.get(outcome.index()), outcome));
      return;
    }
    Progress after = before.with(steps.get(0)).with(steps.get(1));
    tx.put("progress/" + id, after, retention);
    if (after.status() == Status.CONFIRMED) {
      fulfil(tx, tx.get("order/" + id, Orders.Placed.class).orElseThrow().order());
    }
  }

  private void fulfil(Transaction tx, Order order) {
    byte[] body;
    try {
      body = summaries.writeValueAsBytes(Calls.Summary.of(tx, order));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    fulfilment.emit(tx, List.of(call(Step.COURIER, body), call(Step.TICKET, body)), order.id());
    tx.emit(Effect.call("notification", "/confirmation", body));
    for (Order.Channel channel : Order.Channel.values()) {
      if (order.wants(channel)) {
        tx.emit(Effect.call("notification", "/" + channel.name().toLowerCase(Locale.ROOT), body));
      }
    }
  }

  private static Effect call(Step step, Object body) {
    return Effect.call(step.destination, step.path, body);
  }
}
