package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.Callback;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import org.jspecify.annotations.Nullable;

/** Registers a shopper's customers, as fast as the cluster takes them. */
final class Preload implements Shopper.Job, Callback {
  private static final int WINDOW = 2048;
  private static final byte[] EMPTY = "{}".getBytes(US_ASCII);

  private final SemelClient client;
  private final Customers customers;
  private int next;
  private int inFlight;
  private @Nullable String failure;

  Preload(SemelClient client, Customers customers) {
    this.client = client;
    this.customers = customers;
  }

  @Override
  public boolean step() {
    if (failure != null) {
      throw new IllegalStateException("cannot register a customer: " + failure);
    }
    for (; next < customers.count() && inFlight < WINDOW; next++) {
      inFlight++;
      client.send(
          Call.command(RequestSender.APP, customers.key(next), "register", "preload", EMPTY), this);
    }
    return next == customers.count() && inFlight == 0;
  }

  @Override
  public void onAnswer(Answer answer) {
    inFlight--;
    if (answer.status() != 200) {
      failure = "status " + answer.status();
    }
  }

  @Override
  public void onFailure(SemelException cause) {
    failure = cause.toString();
  }
}
