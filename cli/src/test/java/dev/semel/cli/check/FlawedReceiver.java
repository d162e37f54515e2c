package dev.semel.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Call;
import dev.semel.receiver.ClockTime;
import dev.semel.receiver.EffectId;
import dev.semel.receiver.Journal;
import dev.semel.receiver.LeaseClock;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Ranges;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.Reservation;
import dev.semel.receiver.Source;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.receiver.http.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The real library behind a layer that makes one of the mistakes that an implementer might. */
final class FlawedReceiver implements HttpHandler, Journal {
  static final String TOKEN = "secret";

  enum Flaw {
    NONE,
    /** No mistake: the protocol allows it. */
    RELEASES_EACH_FIRST_TRY,
    ACTS_ON_EVERY_CALL,
    LOSES_OUTCOMES,
    DOES_NOT_ECHO,
    ACTS_AGAIN_WHILE_IN_PROGRESS,
    IGNORES_THE_BODY,
    DEDUPLICATES_BY_HIGHEST_SEQUENCE,
    IGNORES_THE_DESTINATION,
    KEEPS_VIEWS_AS_DOUBLES,
    ONLY_FENCES_RAISE_THE_FENCE,
    FENCES_EACH_DESTINATION_ALONE,
    IGNORES_THE_STORE,
    CALLS_A_FULL_PAGE_COMPLETE,
    DOES_NOT_LIST_EFFECTS_IN_PROGRESS,
    CLOSES_THE_GAPS_TOO,
    ACTS_ON_CLOSED_EFFECTS,
    ADMITS_ANYBODY,
    ADMITS_ANY_BATCH,
    DROPS_LEASES_IN_BATCHES,
    KEEPS_NOTHING,
    FOLLOWS_THE_FIRST_RELEASE,
    SHOWS_NO_CLOCK_ON_CLOSED,
    COUNTS_SECONDS,
    COUNTS_MICROSECONDS,
    RESTARTS_ITS_CLOCK_UNDER_ONE_IDENTITY,
    IGNORES_LEASES,
    IGNORES_THE_LEASES_CLOCK,
    JUDGES_LEASES_BY_ITS_LAST_REPLY,
    REQUIRES_A_LEASE,
    FORGETS_RENEWALS,
    RENEWS_ACROSS_CLOCKS,
    KEEPS_ONE_LEASE_FOR_ALL,
    IGNORES_ACKNOWLEDGED,
    EXPECTS_MORE_THAN_ACKNOWLEDGED,
    ACTS_BEFORE_IT_IS_COUNTED,
    NEVER_SEES_THE_COUNT_RISE,
    IGNORES_ACCEPTED_ABOVE,
    EXPECTS_EVERY_CLOSED_EFFECT
  }

  private final Flaw flaw;
  private final List<ByteBuffer> records = new ArrayList<>();
  private final Map<Source, Long> highest = new HashMap<>();
  private final Set<EffectId> tried = new HashSet<>();
  private Receiver receiver;
  private int charges;
  private int clocks;
  private long clockStartNanos;
  private long lastShownMillis;
  private long latestLeaseMillis;

  /** Actions that have begun. They end when {@link #finishActions} is called. */
  private final List<Runnable> acting = new ArrayList<>();

  FlawedReceiver(Flaw flaw) {
    this.flaw = flaw;
    restart();
  }

  synchronized void restart() {
    if (flaw == Flaw.KEEPS_NOTHING) {
      records.clear();
    }
    clocks += flaw == Flaw.RESTARTS_ITS_CLOCK_UNDER_ONE_IDENTITY ? 0 : 1;
    clockStartNanos = System.nanoTime();
    receiver = Receiver.open(this, "store", new LeaseClock("clock" + clocks, this::readClock));
  }

  private long readClock() {
    long nanos = System.nanoTime() - clockStartNanos;
    return switch (flaw) {
      case COUNTS_SECONDS -> nanos / 1_000_000_000;
      case COUNTS_MICROSECONDS -> nanos / 1000;
      default -> nanos / 1_000_000;
    };
  }

  synchronized void finishActions() {
    acting.forEach(Runnable::run);
    acting.clear();
  }

  @Override
  public synchronized void handle(HttpRequest request, Responder responder) {
    FencedHttp protocol =
        flaw == Flaw.ADMITS_ANYBODY
                || (flaw == Flaw.ADMITS_ANY_BATCH && request.path().endsWith(FencedHttp.BATCH_PATH))
            ? FencedHttp.withoutAuthentication()
            : FencedHttp.withTokens(TOKEN);
    byte[] body = request.body();
    if (flaw == Flaw.DROPS_LEASES_IN_BATCHES) {
      body = new String(body, UTF_8).replace(FencedHttp.LEASE, "dropped").getBytes(UTF_8);
    }
    protocol.serve(
        request.path(),
        request.headers()::get,
        body,
        (call, reply) ->
            receiver.reserve(
                misread(call),
                reservation -> acting.add(() -> finish(reservation)),
                answer -> reply.accept(misstate(call, answer))),
        reply -> responder.respond(response(reply)));
  }

  private void finish(Reservation reservation) {
    if (flaw == Flaw.RELEASES_EACH_FIRST_TRY && tried.add(reservation.id())) {
      reservation.release();
    } else {
      reservation.resolve(charge());
    }
  }

  private Call misread(Call call) {
    Source given = call.source();
    Source source =
        switch (flaw) {
          case IGNORES_THE_DESTINATION -> new Source(given.cluster(), given.group(), 0);
          case FENCES_EACH_DESTINATION_ALONE ->
              new Source(given.cluster(), 100 * given.group() + given.destination(), 0);
          default -> given;
        };
    long view = flaw == Flaw.KEEPS_VIEWS_AS_DOUBLES ? (long) (double) call.view() : call.view();
    if (flaw == Flaw.ONLY_FENCES_RAISE_THE_FENCE && !(call instanceof Call.Fence)) {
      view = Math.min(view, receiver.fence(source));
    }
    String store = flaw == Flaw.IGNORES_THE_STORE || call.isFor("store") ? "store" : "other";
    return switch (call) {
      case Call.Fence _ -> new Call.Fence(source, view, misreadLease(call));
      case Call.Taken taken ->
          new Call.Taken(source, view, store, taken.after(), taken.through(), taken.limit());
      case Call.Closed closed ->
          new Call.Closed(
              source,
              view,
              store,
              misread(closed.ranges()),
              misreadLease(call),
              misreadAcceptedAbove(closed));
      case Call.Effect effect ->
          new Call.Effect(
              new EffectId(source, effect.id().sequence()),
              view,
              store,
              flaw == Flaw.IGNORES_THE_BODY ? 0 : effect.fingerprint(),
              misreadLease(call),
              misreadAcknowledged(effect),
              switch (flaw) {
                case ACTS_BEFORE_IT_IS_COUNTED -> Call.Effect.UNCOUNTED;
                case NEVER_SEES_THE_COUNT_RISE -> Math.min(0, effect.reservations());
                default -> effect.reservations();
              });
    };
  }

  private @Nullable ClockTime misreadLease(Call call) {
    ClockTime lease = call.lease();
    if (lease == null) {
      return flaw == Flaw.REQUIRES_A_LEASE ? new ClockTime("none", 0) : null;
    }
    latestLeaseMillis = Math.max(latestLeaseMillis, lease.millis());
    return switch (flaw) {
      case IGNORES_LEASES, FOLLOWS_THE_FIRST_RELEASE -> null;
      case IGNORES_THE_LEASES_CLOCK -> new ClockTime("clock" + clocks, lease.millis());
      case JUDGES_LEASES_BY_ITS_LAST_REPLY ->
          new ClockTime(lease.clock(), lease.millis() + readClock() - lastShownMillis);
      case FORGETS_RENEWALS -> call instanceof Call.Effect ? lease : null;
      case RENEWS_ACROSS_CLOCKS ->
          lease.clock().equals("clock" + clocks) ? lease : new ClockTime("clock" + clocks, 0);
      case KEEPS_ONE_LEASE_FOR_ALL -> new ClockTime(lease.clock(), latestLeaseMillis);
      default -> lease;
    };
  }

  private long misreadAcknowledged(Call.Effect call) {
    return switch (flaw) {
      case IGNORES_ACKNOWLEDGED, FOLLOWS_THE_FIRST_RELEASE -> 0;
      case EXPECTS_MORE_THAN_ACKNOWLEDGED -> call.acknowledged() + Long.signum(call.acknowledged());
      default -> call.acknowledged();
    };
  }

  private long misreadAcceptedAbove(Call.Closed call) {
    return switch (flaw) {
      case IGNORES_ACCEPTED_ABOVE, FOLLOWS_THE_FIRST_RELEASE -> Long.MAX_VALUE;
      case EXPECTS_EVERY_CLOSED_EFFECT -> 0;
      default -> call.acceptedAbove();
    };
  }

  private Ranges misread(Ranges ranges) {
    return flaw == Flaw.CLOSES_THE_GAPS_TOO && ranges.count() > 0
        ? Ranges.of(1, ranges.last(ranges.count() - 1))
        : ranges;
  }

  private Answer misstate(Call call, Answer answer) {
    return switch (answer) {
      case Answer.Duplicate _ when flaw == Flaw.ACTS_ON_EVERY_CALL -> new Answer.Accepted(charge());
      case Answer.Duplicate _ when flaw == Flaw.LOSES_OUTCOMES ->
          new Answer.Duplicate(Outcome.of(201, ""));
      case Answer.Refusal refusal when actsDespite(refusal) -> new Answer.Accepted(charge());
      case Answer.Accepted accepted when flaw == Flaw.DEDUPLICATES_BY_HIGHEST_SEQUENCE -> {
        long sequence = ((Call.Effect) call).id().sequence();
        boolean isHighest = highest.merge(call.source(), sequence, Math::max) == sequence;
        yield isHighest ? answer : new Answer.Duplicate(accepted.outcome());
      }
      case Answer.Page page when flaw == Flaw.CALLS_A_FULL_PAGE_COMPLETE ->
          new Answer.Page(page.items(), ((Call.Taken) call).through());
      case Answer.Page page when flaw == Flaw.DOES_NOT_LIST_EFFECTS_IN_PROGRESS ->
          new Answer.Page(
              page.items().stream().filter(item -> item.outcome() != null).toList(),
              page.through());
      case Answer.Position position -> {
        lastShownMillis = readClock();
        boolean hidesClock =
            flaw == Flaw.FOLLOWS_THE_FIRST_RELEASE
                || (flaw == Flaw.SHOWS_NO_CLOCK_ON_CLOSED && call instanceof Call.Closed);
        yield hidesClock ? new Answer.Position(position.store(), position.highest()) : position;
      }
      default -> answer;
    };
  }

  private boolean actsDespite(Answer.Refusal refusal) {
    return (refusal == Answer.Refusal.IN_PROGRESS && flaw == Flaw.ACTS_AGAIN_WHILE_IN_PROGRESS)
        || (refusal == Answer.Refusal.CLOSED && flaw == Flaw.ACTS_ON_CLOSED_EFFECTS);
  }

  private Outcome charge() {
    return Outcome.of(201, "charge " + ++charges);
  }

  private HttpResponse response(Reply reply) {
    Map<String, String> fields = new HashMap<>(reply.headers());
    if (flaw == Flaw.DOES_NOT_ECHO) {
      fields.remove(FencedHttp.EFFECT);
    }
    Headers headers = new Headers();
    fields.forEach(headers::add);
    return new HttpResponse(reply.status(), headers, reply.body());
  }

  @Override
  public void replay(Consumer<ByteBuffer> consumer) {
    records.forEach(record -> consumer.accept(record.duplicate()));
  }

  @Override
  public void append(ByteBuffer record) {
    records.add(ByteBuffer.allocate(record.remaining()).put(record).flip());
  }

  @Override
  public void whenDurable(Runnable task) {
    task.run();
  }
}
