package dev.semel.simulator.service;

import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.Result.Response;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A service that knows no views, and the gateway in front of it. Each of its addresses remembers an
 * idempotency key for just the key lifetime, which may be zero.
 */
final class ThirdParty {
  private record Key(String address, String text) {}

  /** {@code repeat} is null while the first call runs. */
  private record Memory(long untilNanos, @Nullable Response repeat) {}

  private final World world;
  private final Prng prng;
  private final History history;
  private final ProviderLedger ledger;
  private final Dialect dialect;
  private final Map<Key, Memory> memories = new HashMap<>();

  ThirdParty(World world, History history, ProviderLedger ledger) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.ledger = ledger;
    this.dialect = Dialect.draw(prng);
  }

  Dialect dialect() {
    return dialect;
  }

  /** Replies exactly once, when it has done all that it will do for this call. */
  void onEffect(
      DestinationChannel channel,
      ObservedCall call,
      String key,
      Predicate<CallFault> suffers,
      Consumer<Response> reply) {
    if (suffers.test(CallFault.GATEWAY_ANSWERS)) {
      world.reached(Rare.GATEWAY_ANSWERED);
      reply.accept(orImitation(Responses.fromGateway(prng)));
    } else if (suffers.test(CallFault.SAME_REJECTION)) {
      reply.accept(reject(call, Responses.json(422, "unknown account", 0)));
    } else {
      long lifetimeNanos = channel.destination().keyLifetime().toNanos();
      serve(
          call,
          new Key(channel.address(), key),
          lifetimeNanos,
          response -> reply.accept(onTheWayBack(response, suffers)));
    }
  }

  private void serve(ObservedCall call, Key key, long lifetimeNanos, Consumer<Response> reply) {
    Memory memory = memories.get(key);
    if (prng.chance(0.03)) {
      reply.accept(Responses.json(429, "slow down", call.number()));
    } else if (prng.chance(dialect.rejectChance())) {
      reply.accept(reject(call, Responses.json(prng.oneOf(400, 422), "invalid", call.number())));
    } else if (memory == null || world.now() >= memory.untilNanos()) {
      long untilNanos = world.now() + lifetimeNanos;
      memories.put(key, new Memory(untilNanos, null));
      world.after(
          prng.millis(0.1, dialect.slowestMillis()),
          () -> reply.accept(act(call, key, untilNanos)));
    } else if (memory.repeat() == null) {
      world.reached(Rare.KEY_FOUND_IN_USE);
      reply.accept(Responses.json(dialect.busyStatus(), "in progress", call.number()));
    } else {
      world.reached(Rare.VERDICT_REPLAYED);
      reply.accept(memory.repeat());
    }
  }

  private Response act(ObservedCall call, Key key, long untilNanos) {
    boolean succeeded = !prng.chance(0.15);
    int status = !succeeded || dialect.declineStatus() == 200 ? dialect.declineStatus() : 201;
    ledger.record(call, status, succeeded);
    Response response =
        prng.chance(0.02)
            ? Responses.json(500, "internal error", call.number())
            : Responses.json(status, succeeded ? "done" : "declined", call.number());
    Response repeat =
        succeeded && dialect.conflictsOnDuplicate()
            ? Responses.json(409, "duplicate", call.number())
            : dialect.marksReplays() ? Responses.markedAsReplay(response) : response;
    memories.put(key, new Memory(untilNanos, repeat));
    return response;
  }

  private Response reject(ObservedCall call, Response response) {
    if (ledger.lookUp(call.intent()) == ProviderLedger.Finding.DONE) {
      world.reached(Rare.REPEAT_REJECTED_AFTER_SUCCESS);
    }
    history.record(new Event.Rejected(call, response.status()));
    return response;
  }

  /** A gateway may answer with a status that would pass for a verdict, or for a call not taken. */
  private Response orImitation(Response ofGateway) {
    return dialect.isJudgedByStatus() || prng.nextBoolean()
        ? ofGateway
        : Responses.json(prng.oneOf(200, 202, 400, 401, 402, 422, 425, 429), "gateway", 0);
  }

  private Response onTheWayBack(Response response, Predicate<CallFault> suffers) {
    Response spoilt;
    if (suffers.test(CallFault.GATEWAY_FAILS_LATE)) {
      spoilt = orImitation(Responses.page(prng.oneOf(500, 502, 503, 504)));
    } else if (suffers.test(CallFault.FIREWALL_REWRITES)) {
      int status = dialect.isJudgedByStatus() ? 403 : 429;
      spoilt = prng.nextBoolean() ? Responses.page(status) : Responses.json(status, "blocked", 0);
    } else if (suffers.test(CallFault.CUT_BODY)) {
      spoilt = Responses.cut(response);
    } else {
      return response;
    }
    world.reached(Rare.REPLY_SPOILT);
    return spoilt;
  }
}
