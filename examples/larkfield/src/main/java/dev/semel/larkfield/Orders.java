package dev.semel.larkfield;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** An order's life, in two records: the {@link StoredOrder} and its {@link Progress}. */
final class Orders {
  /** The input of {@code cancel}. */
  public record Cancellation(String id) {
    public Cancellation {
      Order.checkId(id);
    }
  }

  private final Duration retention;

  Orders(Duration retention) {
    this.retention = retention;
  }

  byte[] place(Transaction tx, Order order) {
    // Either record may outlive the other. Reading one can prolong it, so both are always read.
    boolean hasProgress = tx.get(progressRecord(order.id()), byte[].class).isPresent();
    if (tx.get(orderRecord(order.id()), byte[].class).isPresent() || hasProgress) {
      throw Refusal.conflict("this customer already has an order " + order.id());
    }
    OrderSummary summary = OrderSummary.of(order);
    tx.put(orderRecord(order.id()), StoredOrder.of(summary, tx.rawInput()).bytes(), retention);
    tx.put(progressRecord(order.id()), Progress.START.encode(), retention);
    new Calls(tx, summary).askForApproval(order);
    return Customer.advance(tx, 1);
  }

  byte[] cancel(Transaction tx, Cancellation cancellation) {
    String id = cancellation.id();
    Progress progress = progress(tx, id).orElseThrow(() -> noProgress(id));
    if (!progress.status().abandoned()) {
      abandon(tx, id, progress, Status.CANCELLED);
    }
    return Customer.advance(tx, 0);
  }

  void answered(Transaction tx, Step step, Outcome outcome) {
    String id = outcome.context();
    Progress before = progress(tx, id).orElse(Progress.START);
    if (before.status().abandoned()) {
      // The order ended while this call was in flight.
      if (outcome.succeeded()) {
        calls(tx, id).undo(step);
      }
    } else if (outcome.succeeded()) {
      Progress after = before.with(step);
      tx.put(progressRecord(id), after.encode(), retention);
      if (before.status() == Status.PLACED && after.status() == Status.CONFIRMED) {
        calls(tx, id).fulfil();
      }
    } else {
      abandon(tx, id, before, step.refused);
    }
  }

  void refunded(Transaction tx, Outcome outcome) {
    if (!outcome.succeeded()) {
      Progress owing = new Progress(Status.REFUND_REFUSED, Step.PAYMENT.bit);
      tx.put(progressRecord(outcome.context()), owing.encode(), retention);
    }
  }

  /** Splices the submitted bytes into the reply, so that they come back exactly as they were. */
  byte[] read(Records records, Map<String, String> parameters) {
    String id = parameters.get("id");
    if (id == null) {
      throw Refusal.invalid("the parameter id is required");
    }
    ByteBuffer order = order(records, id).submitted();
    String status = progress(records, id).map(it -> it.status().text).orElse("unknown");
    long version = Customer.of(records).version();
    byte[] head =
        ("{\"status\":\"" + status + "\",\"version\":" + version + ",\"order\":").getBytes(UTF_8);
    return ByteBuffer.allocate(head.length + order.remaining() + 1)
        .put(head)
        .put(order)
        .put((byte) '}')
        .array();
  }

  private void abandon(Transaction tx, String id, Progress progress, Status reason) {
    Calls calls = calls(tx, id);
    for (Step step : Step.values()) {
      if (progress.holds(step)) {
        calls.undo(step);
      }
    }
    calls.apologise();
    tx.put(progressRecord(id), new Progress(reason, 0).encode(), retention);
  }

  private static Calls calls(Transaction tx, String id) {
    return new Calls(tx, order(tx, id).summary(id));
  }

  private static StoredOrder order(Records records, String id) {
    return records
        .get(orderRecord(id), byte[].class)
        .map(StoredOrder::new)
        .orElseThrow(() -> noOrder(id));
  }

  /**
   * An order whose progress has expired is gone, since nothing says what a cancel must undo. An
   * earlier release's order may instead be waiting for its first outcome, so its progress is empty.
   */
  private static Optional<Progress> progress(Records records, String id) {
    Optional<byte[]> stored = records.get(progressRecord(id), byte[].class);
    if (stored.isEmpty() && order(records, id).wasPlacedWithProgress()) {
      throw noOrder(id);
    }
    return stored.map(Progress::decode);
  }

  /** This is no refusal, which would be remembered: an order in flight soon has progress. */
  private static IllegalStateException noProgress(String id) {
    return new IllegalStateException(
        "nothing says yet how far the order " + id + " has come; try again");
  }

  private static Refusal noOrder(String id) {
    return Refusal.notFound("this customer has no order " + id);
  }

  private static String orderRecord(String id) {
    return "o" + id;
  }

  private static String progressRecord(String id) {
    return "p" + id;
  }
}
