package dev.semel.lab.services;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.LentRequest;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A service that is built on the receiver library. */
final class FencedProvider implements Provider {
  private final FencedHttp http;
  private final Ledger ledger;
  private final Receiver receiver;
  private final TakeOvers takeOvers;

  FencedProvider(@Nullable String token, Journal journal, Ledger ledger) {
    this.http = token == null ? FencedHttp.withoutAuthentication() : FencedHttp.withTokens(token);
    this.ledger = ledger;
    this.receiver = Receiver.open(journal);
    this.takeOvers = new TakeOvers(receiver, ledger);
  }

  @Override
  public String storeIdentity() {
    return receiver.identity();
  }

  @Override
  public RunningService.Doubt doubt() {
    synchronized (ledger) {
      return takeOvers.doubt();
    }
  }

  @Override
  public @Nullable EffectRequest read(LentRequest request, Conditions now, Responder responder) {
    Fields headers = new Fields(request.headers());
    CharSequence id = headers.find(FencedHttp.EFFECT);
    if (id != null) {
      try {
        return new FencedRequest(
            http.readEffect(headers, request.bytes(), request.offset(), request.length()), id);
      } catch (BadRequest e) {
        responder.respond(Responses.of(e.reply()));
      }
    } else if (now.outage() == Outage.UNAVAILABLE) {
      responder.respond(Responses.UNAVAILABLE);
    } else {
      RequestedAction none = RequestedAction.NONE;
      http.serve(
          request.path(),
          headers,
          request.keep().body(),
          (call, reply) ->
              record(call, none, 0, () -> receiver.transact(call, () -> none.outcome(now), reply)),
          reply -> responder.respond(Responses.of(reply)));
    }
    return null;
  }

  private record Fields(Headers all) implements FencedHttp.Headers {
    @Override
    public @Nullable String get(String name) {
      return all.get(name);
    }

    @Override
    public @Nullable CharSequence find(String name) {
      return all.find(name);
    }
  }

  private final class FencedRequest implements EffectRequest {
    private final Call.Effect call;
    private final CharSequence id;

    FencedRequest(Call.Effect call, CharSequence id) {
      this.call = call;
      this.id = id;
    }

    @Override
    public int group() {
      return call.source().group();
    }

    @Override
    public long view() {
      return call.view();
    }

    @Override
    public long number() {
      return call.id().sequence();
    }

    @Override
    public Decision decide(RequestedAction requested, Conditions now, int delayMillis) {
      Supplier<Answer> decision = () -> receiver.transact(call, () -> requested.outcome(now));
      Answer answer = record(call, requested, delayMillis, decision);
      if (answer instanceof Answer.Accepted accepted) {
        return new Decision(Responses.accepted(accepted.outcome()), id, true, true);
      }
      HttpResponse response = Responses.of(FencedHttp.reply(call, answer));
      return new Decision(response, false, answer != Refusal.UNAVAILABLE);
    }
  }

  /** Has the receiver decide a call, and writes the decision into the ledger. */
  private Answer record(
      Call call, RequestedAction requested, int delayMillis, Supplier<Answer> decision) {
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
        ledger.add(requested.line(micros, delayMillis, watch.group, call.view(), kind));
      }
      return answer;
    }
  }

  private static LedgerRecord.Answer inLedgerTerms(Answer answer) {
    if (answer instanceof Answer.Accepted accepted) {
      return accepted.outcome().status() < 300
          ? LedgerRecord.Answer.DONE
          : LedgerRecord.Answer.DECLINED;
    }
    return switch (answer) {
      case Answer.StaleView _ -> LedgerRecord.Answer.STALE_VIEW;
      case Refusal.LEASE_EXPIRED -> LedgerRecord.Answer.LEASE_EXPIRED;
      case Refusal.WRONG_STORE, Refusal.RESTORED, Refusal.UNAVAILABLE ->
          LedgerRecord.Answer.UNAVAILABLE;
      default -> LedgerRecord.Answer.REPEAT;
    };
  }
}
