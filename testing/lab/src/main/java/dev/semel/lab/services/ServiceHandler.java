package dev.semel.lab.services;

import dev.semel.base.TokenBucket;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.PacedLoop;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.services.Conditions.Outage;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Answer.Refusal;
import dev.semel.receiver.Call;
import dev.semel.receiver.Journal;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.http.BadRequest;
import dev.semel.receiver.http.FencedHttp;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a service's requests: applies its faults, asks the receiver, and writes the ledger. */
final class ServiceHandler implements HttpHandler {
  private static final HttpResponse UNAVAILABLE = HttpResponse.text(503, "try again\n");
  private static final HttpResponse THROTTLED =
      new HttpResponse(429, Headers.of("retry-after", "1"), new byte[0]);

  /** What belongs to one event loop. */
  private record LoopState(SplittableRandom random, Turns turns, DelayedReplies replies) {}

  /** A call as it arrived, with the delay that was drawn for its reply. */
  private record Arrival(Call call, RequestedAction requested, int delayMillis) {
    LedgerRecord line(long micros, LedgerRecord.Answer answer) {
      return new LedgerRecord(
          micros,
          delayMillis,
          call.source().group(),
          call.view(),
          answer,
          requested.action(),
          requested.order(),
          requested.customer(),
          requested.amount());
    }
  }

  private final Service service;
  private final FencedHttp protocol;
  private final Journal journal;
  private final Ledger ledger;
  private final Receiver receiver;
  private final TakeOvers takeOvers;
  private final SplittableRandom seeds;
  private final Map<EventLoop, LoopState> loopStates = new ConcurrentHashMap<>();
  private final TokenBucket allowance = new TokenBucket(0, 0, System.nanoTime());
  private volatile Conditions conditions;

  ServiceHandler(ServiceSettings settings, Journal journal, Ledger ledger) {
    this.service = settings.service();
    this.protocol = settings.protocol();
    this.conditions = settings.conditions();
    this.seeds = new SplittableRandom(settings.seed());
    this.journal = journal;
    this.ledger = ledger;
    this.receiver = Receiver.open(journal);
    this.takeOvers = new TakeOvers(receiver, ledger);
    // The store's identity names the ledger, so it must be durable before anybody sees that name.
    CompletableFuture<Void> synced = new CompletableFuture<>();
    journal.whenDurable(() -> synced.complete(null));
    synced.orTimeout(1, TimeUnit.MINUTES).join();
  }

  synchronized Conditions changeConditions(String json) {
    Conditions changed = conditions.with(json);
    conditions = changed;
    return changed;
  }

  String storeIdentity() {
    return receiver.identity();
  }

  RunningService.Doubt doubt() {
    synchronized (ledger) {
      return takeOvers.doubt();
    }
  }

  int heldReplies() {
    return loopStates.values().stream()
        .mapToInt(loopState -> loopState.replies().heldCount())
        .sum();
  }

  @Override
  public void handle(HttpRequest request, Responder responder) {
    Conditions now = conditions;
    if (now.outage() == Outage.SILENT) {
      return;
    }
    Call call;
    try {
      call = protocol.read(request.path(), name -> header(request, name), request.body());
    } catch (BadRequest e) {
      responder.respond(Responses.of(e.reply()));
      return;
    }
    if (call instanceof Call.Effect effect) {
      onEffect(effect, request, now, responder);
    } else if (now.outage() == Outage.UNAVAILABLE) {
      responder.respond(UNAVAILABLE);
    } else {
      Consumer<Answer> reply =
          answer -> responder.respond(Responses.of(FencedHttp.reply(call, answer)));
      decide(
          new Arrival(call, RequestedAction.NONE, 0),
          () -> receiver.transact(call, () -> RequestedAction.NONE.outcome(now), reply));
    }
  }

  private void onEffect(
      Call.Effect call, HttpRequest request, Conditions now, Responder responder) {
    RequestedAction requested = CallBody.read(service.actionAt(request.path()), request.body());
    LoopState loopState = loopState(responder.loop());
    HttpResponse fault = fault(call, now, loopState.random());
    if (fault != null) {
      synchronized (ledger) {
        ledger.add(
            new Arrival(call, requested, 0)
                .line(WallClock.micros(), LedgerRecord.Answer.UNAVAILABLE));
        journal.whenDurable(() -> responder.respond(fault));
      }
      return;
    }
    Arrival arrival = new Arrival(call, requested, now.drawDelayMillis(loopState.random()));
    Answer answer = decide(arrival, () -> receiver.transact(call, () -> requested.outcome(now)));
    long turn = loopState.turns().current();
    HttpResponse response;
    if (!(answer instanceof Answer.Accepted accepted)) {
      response = Responses.of(FencedHttp.reply(call, answer));
    } else if (loopState.random().nextDouble() < now.lostRate()) {
      return;
    } else {
      String id = Objects.requireNonNull(header(request, FencedHttp.EFFECT));
      response = Responses.accepted(id, accepted.outcome());
    }
    // A call that was turned away for a stalled disk must not wait for that disk.
    loopState
        .replies()
        .add(
            new PendingReply(responder, response, answer == Refusal.UNAVAILABLE ? 0 : turn),
            arrival.delayMillis());
  }

  /**
   * {@link Headers#get} would compare a character at a time. HTTP/2 gives the same name object for
   * every request, and that keeps its string.
   */
  private static @Nullable String header(HttpRequest request, String name) {
    Headers headers = request.headers();
    for (int i = 0; i < headers.size(); i++) {
      if (name.equals(headers.name(i).toString())) {
        return headers.value(i).toString();
      }
    }
    return null;
  }

  /** The response with which the conditions turn this call away, if they do. */
  private @Nullable HttpResponse fault(Call.Effect call, Conditions now, SplittableRandom random) {
    if (now.outage() == Outage.THROTTLED || isOverLimit(now.callsPerSecond())) {
      return THROTTLED;
    }
    boolean fails =
        now.outage() == Outage.UNAVAILABLE
            || random.nextDouble() < now.errorRate()
            || now.isStuck(call.source().group(), call.id().sequence());
    return fails ? UNAVAILABLE : null;
  }

  /** The limit allows a burst of a tenth of a second's calls. */
  private boolean isOverLimit(int callsPerSecond) {
    if (callsPerSecond == 0) {
      return false;
    }
    synchronized (allowance) {
      allowance.setRate(callsPerSecond, 1 + callsPerSecond / 10.0);
      allowance.refill(System.nanoTime());
      return !allowance.tryTake();
    }
  }

  private Answer decide(Arrival arrival, Supplier<Answer> decision) {
    Call call = arrival.call();
    synchronized (ledger) {
      TakeOvers.Watch watch = takeOvers.of(call.source());
      long[] inDoubt = watch.inDoubtAt(call);
      // The audit dates an acceptance by this time, so no wait for the lock may follow it.
      long micros = WallClock.micros();
      Answer answer = decision.get();
      LedgerRecord.Answer kind = inLedgerTerms(answer);
      if (kind != LedgerRecord.Answer.STALE_VIEW && kind != LedgerRecord.Answer.UNAVAILABLE) {
        watch.onAdmitted(call, inDoubt, micros);
      }
      if (call instanceof Call.Effect || kind == LedgerRecord.Answer.STALE_VIEW) {
        ledger.add(arrival.line(micros, kind));
      }
      return answer;
    }
  }

  private static LedgerRecord.Answer inLedgerTerms(Answer answer) {
    return switch (answer) {
      case Answer.Accepted accepted ->
          accepted.outcome().status() < 300
              ? LedgerRecord.Answer.DONE
              : LedgerRecord.Answer.DECLINED;
      case Answer.StaleView _ -> LedgerRecord.Answer.STALE_VIEW;
      case Refusal.LEASE_EXPIRED -> LedgerRecord.Answer.LEASE_EXPIRED;
      case Refusal.WRONG_STORE, Refusal.RESTORED, Refusal.UNAVAILABLE ->
          LedgerRecord.Answer.UNAVAILABLE;
      default -> LedgerRecord.Answer.REPEAT;
    };
  }

  private LoopState loopState(EventLoop loop) {
    LoopState loopState = loopStates.get(loop);
    return loopState != null ? loopState : loopStates.computeIfAbsent(loop, this::newLoopState);
  }

  private synchronized LoopState newLoopState(EventLoop loop) {
    Turns turns = new Turns((PacedLoop) loop, journal);
    return new LoopState(
        seeds.split(), turns, new DelayedReplies(loop, turns, () -> conditions.holdReplies()));
  }
}
