package dev.semel.lab.services;

import dev.semel.base.TokenBucket;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.PacedLoop;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.LentRequest;
import dev.semel.http.server.Responder;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.services.Conditions.Outage;
import dev.semel.lab.services.Provider.Decision;
import dev.semel.lab.services.Provider.EffectRequest;
import dev.semel.receiver.Journal;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a service's requests: applies its faults, has its provider decide, and delays the reply.
 */
final class ServiceHandler implements HttpHandler {
  private static final HttpResponse THROTTLED =
      new HttpResponse(429, Headers.of("retry-after", "1"), new byte[0]);

  /** What belongs to one event loop. */
  private record LoopState(SplittableRandom random, Turns turns, DelayedReplies replies) {}

  private final Service service;
  private final Provider provider;
  private final Journal journal;
  private final Ledger ledger;
  private final SplittableRandom seeds;
  private final Map<EventLoop, LoopState> loopStates = new ConcurrentHashMap<>();
  private final TokenBucket allowance = new TokenBucket(0, 0, System.nanoTime());
  private volatile Conditions conditions;

  ServiceHandler(ServiceSettings settings, Provider provider, Journal journal, Ledger ledger) {
    this.service = settings.service();
    this.provider = provider;
    this.conditions = settings.conditions();
    this.seeds = new SplittableRandom(settings.seed());
    this.journal = journal;
    this.ledger = ledger;
  }

  synchronized Conditions changeConditions(String json) {
    Conditions changed = conditions.with(json);
    conditions = changed;
    return changed;
  }

  int heldReplies() {
    return loopStates.values().stream()
        .mapToInt(loopState -> loopState.replies().heldCount())
        .sum();
  }

  @Override
  public void handle(HttpRequest request, Responder responder) {
    handleLent(LentRequest.of(request), responder);
  }

  @Override
  public void handleLent(LentRequest request, Responder responder) {
    Conditions now = conditions;
    if (now.outage() == Outage.SILENT) {
      return;
    }
    EffectRequest effect = provider.read(request, now, responder);
    if (effect == null) {
      return;
    }
    RequestedAction requested =
        CallBody.read(
            service.actionAt(request.path()), request.bytes(), request.offset(), request.length());
    LoopState loopState = loopState(responder.loop());
    HttpResponse fault = fault(effect, now, loopState.random());
    if (fault != null) {
      synchronized (ledger) {
        ledger.add(
            requested.line(
                WallClock.micros(), 0, effect.group(), effect.view(), Answer.UNAVAILABLE));
        int millis = fault.status() == THROTTLED.status() ? now.throttleMillis() : 0;
        journal.whenDurable(
            () ->
                responder
                    .loop()
                    .schedule(() -> responder.respond(fault), millis, TimeUnit.MILLISECONDS));
      }
      return;
    }
    long nowMillis = loopState.turns().millis();
    int delayMillis = loopState.replies().round(nowMillis, now.drawDelayMillis(loopState.random()));
    Decision decision = effect.decide(requested, now, delayMillis);
    long turn = loopState.turns().current();
    if (decision.acted() && loopState.random().nextDouble() < now.lostRate()) {
      return;
    }
    loopState.replies().add(responder, decision, turn, nowMillis + delayMillis);
  }

  /** The response with which the conditions turn this call away, if they do. */
  private @Nullable HttpResponse fault(
      EffectRequest effect, Conditions now, SplittableRandom random) {
    if (now.outage() == Outage.THROTTLED || isOverLimit(now.callsPerSecond())) {
      return THROTTLED;
    }
    boolean fails =
        now.outage() == Outage.UNAVAILABLE
            || random.nextDouble() < now.errorRate()
            || (now.stuckRate() > 0 && now.isStuck(effect.group(), effect.number()));
    return fails ? Responses.UNAVAILABLE : null;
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

  private LoopState loopState(EventLoop loop) {
    LoopState loopState = loopStates.get(loop);
    return loopState != null ? loopState : loopStates.computeIfAbsent(loop, this::newLoopState);
  }

  private synchronized LoopState newLoopState(EventLoop loop) {
    Turns turns = new Turns((PacedLoop) loop, journal);
    return new LoopState(seeds.split(), turns, new DelayedReplies(loop, turns, () -> conditions));
  }
}
