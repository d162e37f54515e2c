package com.example.larkfield;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.semel.api.Outcome;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An order's life, in two records: the {@link Order} and its {@link Progress}. */
final class Orders {
  /** The input of {@code cancel}. */
  record Cancellation(String id) {
    Cancellation {
      Order.checkId(id);
    }
  }

  /** The reply of the query {@code order}. */
  record View(Status status, long version, Order order) {}

  /**
   * An order as it is stored.
   *
   * @param withProgress false if an earlier release placed it, which wrote no progress until the
   *     first outcome
   */
  record Placed(
      @JsonUnwrapped Order order, @JsonProperty(defaultValue = "false") boolean withProgress) {}

  private final Calls calls;
  private final Duration retention;

  Orders(Calls calls, Duration retention) {
    this.calls = calls;
    this.retention = retention;
  }

  Customer.Receipt place(Transaction tx, Order order) {
    // Either record may outlive the other. Reading one can prolong it, so both are always read.
    boolean hasProgress = tx.get("progress/" + order.id(), Progress.class).isPresent();
    if (tx.get("order/" + order.id(), Placed.class).isPresent() || hasProgress) {
      throw Refusal.conflict("this customer already has an order " + order.id());
    }
    tx.put("order/" + order.id(), new Placed(order, true), retention);
    tx.put("progress/" + order.id(), Progress.START, retention);
    calls.askForApproval(tx, order);
    return Customer.countCommand(tx, 1);
  }

  Customer.Receipt cancel(Transaction tx, Cancellation cancellation) {
    Progress progress =
        progress(tx, cancellation.id()).orElseThrow(() -> noProgress(cancellation.id()));
    if (!progress.status().abandoned()) {
      abandon(tx, order(tx, cancellation.id()), progress, Status.CANCELLED);
    }
    return Customer.countCommand(tx, 0);
  }

  void answered(Transaction tx, Step step, Outcome outcome) {
    String id = outcome.context();
    Progress before = tx.get("progress/" + id, Progress.class).orElse(Progress.START);
    if (before.status().abandoned()) {
      // The order ended while this call was in flight.
      if (outcome.succeeded()) {
        calls.undo(tx, order(tx, id), step);
      }
    } else if (outcome.succeeded()) {
      Progress after = before.with(step);
      tx.put("progress/" + id, after, retention);
      if (before.status() == Status.PLACED && after.status() == Status.CONFIRMED) {
        calls.fulfil(tx, order(tx, id));
      }
    } else {
      abandon(tx, order(tx, id), before, step.refused);
    }
  }

  View read(Records records, Map<String, String> parameters) {
    String id = parameters.get("id");
    if (id == null) {
      throw Refusal.invalid("the parameter id is required");
    }
    return new View(
        progress(records, id).map(Progress::status).orElse(Status.UNKNOWN),
        Customer.of(records).version(),
        order(records, id));
  }

  private void abandon(Transaction tx, Order order, Progress progress, Status reason) {
    for (Step step : Step.values()) {
      if (progress.held().contains(step)) {
        calls.undo(tx, order, step);
      }
    }
    calls.apologise(tx, order);
    tx.put("progress/" + order.id(), new Progress(reason, Set.of()), retention);
  }

  private static Order order(Records records, String id) {
    return placed(records, id).order();
  }

  private static Placed placed(Records records, String id) {
    return records.get("order/" + id, Placed.class).orElseThrow(() -> noOrder(id));
  }

  /**
   * An order whose progress has expired is gone, since nothing says what a cancel must undo. An
   * earlier release's order may instead be waiting for its first outcome, so its progress is empty.
   */
  private static Optional<Progress> progress(Records records, String id) {
    Optional<Progress> progress = records.get("progress/" + id, Progress.class);
    if (progress.isEmpty() && placed(records, id).withProgress()) {
      throw noOrder(id);
    }
    return progress;
  }

  /** This is no refusal, which would be remembered: an order in flight soon has progress. */
  private static IllegalStateException noProgress(String id) {
    return new IllegalStateException(
        "nothing says yet how far the order " + id + " has come; try again");
  }

  private static Refusal noOrder(String id) {
    return Refusal.notFound("this customer has no order " + id);
  }
}
