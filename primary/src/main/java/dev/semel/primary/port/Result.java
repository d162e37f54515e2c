package dev.semel.primary.port;

import dev.semel.format.effect.ServiceAnswer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How one attempt by the {@link Sender} ended. No text in a result may hold a secret. */
public sealed interface Result {
  /** The end of {@link Sender#send}. */
  sealed interface OfSend extends Result {}

  /** The end of {@link Sender#fence} or {@link Sender#closed}. */
  sealed interface OfFence extends Result {}

  /** The end of {@link Sender#taken}. */
  sealed interface OfTaken extends Result {}

  /** The ways in which any call can end without what it asked for. */
  sealed interface Failure extends OfSend, OfFence, OfTaken {}

  /** A reply whose body may be large. */
  sealed interface WithBody extends OfSend {
    byte[] body();

    WithBody withBody(byte[] other);
  }

  /** A fenced receiver's final answer, in a reply that echoed the effect's ID. */
  record Accepted(ServiceAnswer answer, boolean duplicate) implements WithBody {
    @Override
    public byte[] body() {
      return answer.body();
    }

    @Override
    public Accepted withBody(byte[] other) {
      return new Accepted(
          new ServiceAnswer(answer.succeeded(), answer.status(), other, answer.truncated()),
          duplicate);
    }
  }

  /**
   * The call was not made, for a reason that says nothing of the service.
   *
   * @param forGood whether trying again would not help
   */
  record Unsent(String why, boolean forGood) implements OfSend {}

  /** The service has taken the effect and has no answer yet. */
  record InProgress() implements OfSend {}

  /** A fenced receiver has reserved the ID, and acts once a call shows this count as committed. */
  record Reserved(long reservations) implements OfSend {}

  /** A fenced receiver was told earlier that this effect is closed. */
  record Closed() implements OfSend {}

  /** A fenced receiver took nothing, because this view's lease has run out. */
  record LeaseExpired() implements OfSend {}

  /**
   * What came back from a third party's address, which need not be that party's own word.
   *
   * @param headers gives all values of a header by its lower-case name, joined by commas, or null
   * @param body with any content encoding undone
   * @param truncated whether the body is incomplete, or could not be decoded
   * @param retryAfterMillis what the reply asks for, or 0
   */
  record Response(
      int status,
      Function<String, @Nullable String> headers,
      byte[] body,
      boolean truncated,
      long retryAfterMillis)
      implements WithBody {
    @Override
    public Response withBody(byte[] other) {
      return new Response(status, headers, other, truncated, retryAfterMillis);
    }

    @Override
    public String toString() {
      return "HTTP " + status; // Services echo credentials in their errors.
    }
  }

  /**
   * The receiver holds this view.
   *
   * @param highestSequence the highest that it has taken, or 0
   * @param reservations how many it has ever made; 0 if it makes none, or does not count them
   * @param time its clock's reading; null if it knows neither leases nor the checks for a restore
   */
  record Fenced(String store, long highestSequence, long reservations, @Nullable ReceiverTime time)
      implements OfFence {}

  /**
   * One page of taken effects, in rising order.
   *
   * @param more whether others may follow the last of these, up to the sequence asked for
   */
  record Page(List<Taken> effects, boolean more) implements OfTaken {}

  /** An effect that a receiver took. Its answer is null while it is in progress. */
  record Taken(long sequence, @Nullable ServiceAnswer answer) {}

  /**
   * No outcome; the call may be tried again as far as its destination's kind allows.
   *
   * @param maybeTaken false only if this attempt certainly did nothing, as when it was never sent
   * @param retryAfterMillis what the service asked for, or 0
   * @param status the reply's HTTP status, or 0 if none came
   */
  record Failed(String why, boolean maybeTaken, long retryAfterMillis, int status)
      implements Failure {
    public Failed(String why, boolean maybeTaken, long retryAfterMillis) {
      this(why, maybeTaken, retryAfterMillis, 0);
    }

    /** A reply that decides nothing. */
    public static Failed ofStatus(int status, long retryAfterMillis) {
      return new Failed("HTTP " + status, true, retryAfterMillis, status);
    }
  }

  /** The receiver knows a later view of this group. */
  record StaleView(long knownView) implements Failure {}

  /**
   * The receiver's store does not belong with this log: it is another, or one of the two has gone
   * back.
   *
   * @param provesRollback whether it is the log that has
   */
  record Alarm(String why, boolean provesRollback) implements Failure {
    public Alarm(String why) {
      this(why, false);
    }

    /** A fence or a call may be the first to find this, and an operator clears alarms by text. */
    public static final Alarm OTHER_STORE =
        new Alarm("the receiver's store is not the one that this group first met");

    public static final Alarm RESTORED =
        new Alarm(
            "the receiver has lost effects that it accepted, as if it was restored from a backup");
  }
}
