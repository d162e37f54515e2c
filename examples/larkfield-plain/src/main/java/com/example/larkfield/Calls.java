package com.example.larkfield;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;

/** Emits an order's outside calls. */
final class Calls {
  /** What every call says about an order. */
  record Summary(String order, String customer, long cents, String address) {
    static Summary of(Transaction tx, Order order) {
      return new Summary(order.id(), tx.key(), order.totalCents(), order.address());
    }
  }

  record Charge(@JsonUnwrapped Summary summary, String card) {}

  record Reservation(@JsonUnwrapped Summary summary, List<Order.Item> items) {}

  /** The jar's own Jackson, which writes a body once for the several calls that share it. */
  private final ObjectWriter summaries = new ObjectMapper().writerFor(Summary.class);

  void askForApproval(Transaction tx, Order order) {
    Summary summary = Summary.of(tx, order);
    take(tx, order, Step.PAYMENT, new Charge(summary, order.card()));
    take(tx, order, Step.STOCK, new Reservation(summary, order.items()));
  }

  void fulfil(Transaction tx, Order order) {
    byte[] body = summary(tx, order);
    take(tx, order, Step.COURIER, body);
    take(tx, order, Step.TICKET, body);
    tx.emit(Effect.call("notification", "/confirmation", body));
    for (Order.Channel channel : Order.Channel.values()) {
      if (order.wants(channel)) {
        tx.emit(Effect.call("notification", "/" + channel.name().toLowerCase(Locale.ROOT), body));
      }
    }
  }

  void undo(Transaction tx, Order order, Step step) {
    tx.emit(Effect.call(step.destination, step.undoPath, Summary.of(tx, order)));
  }

  void apologise(Transaction tx, Order order) {
    tx.emit(Effect.call("notification", "/cancellation", Summary.of(tx, order)));
  }

  private static void take(Transaction tx, Order order, Step step, Object body) {
    tx.emit(Effect.call(step.destination, step.path, body).then(step.destination, order.id()));
  }

  private byte[] summary(Transaction tx, Order order) {
    try {
      return summaries.writeValueAsBytes(Summary.of(tx, order));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
