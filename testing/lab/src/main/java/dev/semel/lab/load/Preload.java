package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.Callback;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.lab.record.WallClock;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Registers a shopper's customers, as fast as the cluster takes them. That is an overload, so a
 * request that ends without an answer is sent again, for as long as others are being answered.
 */
final class Preload implements Shopper.Job {
  private static final int WINDOW = 2048;
  private static final byte[] EMPTY = "{}".getBytes(US_ASCII);

  private final SemelClient client;
  private final Customers customers;
  private final long patienceMicros;

  /** After this, a repeat might outlive the idempotency key of an attempt that was applied. */
  private final long repeatWithinMicros;

  private final Queue<Registration> toRepeat = new ArrayDeque<>();
  private int next;
  private int inFlight;
  private long answeredMicros = WallClock.micros();
  private @Nullable String failure;

  Preload(SemelClient client, Customers customers, Workload workload) {
    this.client = client;
    this.customers = customers;
    next = customers.firstFrom(0);
    this.patienceMicros = MICROSECONDS.convert(workload.patience);
    this.repeatWithinMicros = MICROSECONDS.convert(workload.retention.minus(workload.deadline));
  }

  @Override
  public boolean step() {
    if (failure != null) {
      throw new IllegalStateException("cannot register a customer: " + failure);
    }
    while (!toRepeat.isEmpty()) {
      toRepeat.remove().send();
    }
    while (next != Customers.SOMEONE_ELSES && inFlight < WINDOW) {
      new Registration(customers.key(next)).send();
      next = customers.firstFrom(next + 1);
    }
    return next == Customers.SOMEONE_ELSES && inFlight == 0;
  }

  private final class Registration implements Callback {
    private final String key;
    private boolean maybeApplied;

    /** When the first attempt that may have been applied left, or else the latest. */
    private long sentMicros;

    Registration(String key) {
      this.key = key;
    }

    void send() {
      inFlight++;
      sentMicros = maybeApplied ? sentMicros : WallClock.micros();
      client.send(Call.command(RequestSender.APP, key, "register", "preload", EMPTY), this);
    }

    @Override
    public void onAnswer(Answer answer) {
      inFlight--;
      answeredMicros = WallClock.micros();
      if (answer.status() != 200) {
        failure = "status " + answer.status();
      }
    }

    @Override
    public void onFailure(SemelException cause) {
      inFlight--;
      maybeApplied |= cause.maybeApplied();
      long now = WallClock.micros();
      boolean transientFailure = cause.status() == 0 || cause.status() >= 429;
      boolean safe = !maybeApplied || now - sentMicros < repeatWithinMicros;
      if (transientFailure && safe && now - answeredMicros < patienceMicros) {
        toRepeat.add(this);
      } else {
        failure = cause.toString();
      }
    }
  }
}
