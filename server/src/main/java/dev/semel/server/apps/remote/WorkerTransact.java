package dev.semel.server.apps.remote;

import static dev.semel.server.apps.outbox.Transact.orNone;
import static dev.semel.server.apps.outbox.Transact.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.semel.api.Effect;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.app.json.Verbatim;
import dev.semel.server.apps.outbox.ChainedCall;
import dev.semel.server.apps.outbox.Scheduled;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a worker's run has decided. It is the outbox's {@code transact}, with its calls and its due
 * times, but handlers take the place of what that nests.
 */
record WorkerTransact(
    @Nullable Boolean purge,
    @Nullable Map<String, Verbatim> put,
    @Nullable Map<String, String> lifetimes,
    @Nullable List<String> delete,
    @Nullable List<Emitted> effects,
    @Nullable List<Emitted> check,
    @Nullable Map<String, Timer> schedule,
    @Nullable List<String> unschedule,
    @Nullable List<String> cancel) {

  record Timer(
      @Nullable String after,
      @Nullable OffsetDateTime at,
      String command,
      @Nullable Verbatim input) {}

  record Message(String app, String key, String command, @Nullable Verbatim input) {}

  record Emitted(
      @Nullable ChainedCall call,
      @Nullable Message send,
      @Nullable String handler,
      @Nullable String context,
      @Nullable String origin,
      @Nullable Integer joins,
      @Nullable Boolean waitsForAll,
      @Nullable Integer turn) {
    Emitted {
      require((call == null) != (send == null), "an effect has either a call or a send");
      require(context == null || handler != null, "an effect with a context needs a handler");
      if (call != null) {
        require(
            Stream.of(call.key(), call.fill(), call.then(), call.otherwise())
                .allMatch(Objects::isNull),
            "a call has no key, fill, then or otherwise; name a handler instead");
        call.checkText();
        require(call.idempotencyKey() == null, ChainedCall.NO_CHOSEN_KEY);
      }
    }

    Effect effect() {
      Effect effect =
          send == null
              ? requireNonNull(call).effect()
              : Effect.send(send.app, send.key, send.command, bytesOf(send.input));
      return handler == null ? effect : effect.then(handler, requireNonNullElse(context, ""));
    }
  }

  WorkerTransact {
    require(
        Collections.disjoint(orEmpty(put).keySet(), orNone(delete))
            && Collections.disjoint(orEmpty(schedule).keySet(), orNone(unschedule)),
        "a name is both put and deleted, or both scheduled and unscheduled");
    require(
        orEmpty(put).keySet().containsAll(orEmpty(lifetimes).keySet()),
        "only a record that is put can have a lifetime");
  }

  void addDestinationsTo(List<String> names) {
    for (Emitted emitted : orNone(effects)) {
      if (emitted.call != null) {
        names.add(requireNonNull(emitted.call.destination()));
      }
    }
  }

  /** Why its worker may not emit these effects, or null if it may. */
  @Nullable String trespass(RemoteSettings.Reach reach) {
    for (Emitted it : Stream.concat(orNone(effects).stream(), orNone(check).stream()).toList()) {
      if (it.call != null && !reach.destinations().contains(it.call.destination())) {
        return "it calls %s, which is not among its destinations in the cluster file"
            .formatted(it.call.destination());
      } else if (it.send != null && !reach.applications().contains(it.send.app)) {
        return "it sends to %s, which is not in its sends-to in the cluster file"
            .formatted(it.send.app);
      }
    }
    return null;
  }

  /** It cancels before it emits, so that a run can replace a call by another of the same name. */
  void applyTo(Transaction tx) {
    if (Boolean.TRUE.equals(purge)) {
      tx.purge();
    }
    orEmpty(put).forEach((name, value) -> write(tx, name, value.shortestBytes()));
    orNone(delete).forEach(tx::delete);
    orNone(unschedule).forEach(tx::unschedule);
    orEmpty(schedule)
        .forEach(
            (name, timer) ->
                tx.schedule(
                    name,
                    new Scheduled(timer.after, timer.at, Verbatim.NULL).due(tx),
                    timer.command,
                    bytesOf(timer.input)));
    orNone(check).forEach(emitted -> tx.check(emitted.effect()));
    orNone(cancel).forEach(tx::cancel);
    emitTo(tx, orNone(effects));
  }

  private static byte[] bytesOf(@Nullable Verbatim input) {
    return requireNonNullElse(input, Verbatim.NULL).bytesWithin(HandlerLimits.BODY_BYTES);
  }

  private static void emitTo(Transaction tx, List<Emitted> all) {
    for (int next = 0; next < all.size(); ) {
      Emitted first = all.get(next);
      if (first.joins == null) {
        if (first.origin != null) {
          tx.actFor(first.origin);
        }
        tx.emit(first.effect());
        next++;
      } else {
        require(
            first.joins > 0 && first.joins <= all.size() - next,
            "joins counts its own effect and those that follow it");
        if (first.turn != null) {
          tx.turnTo(first.turn);
        }
        tx.emitJoined(
            all.subList(next, next + first.joins).stream().map(Emitted::effect).toList(),
            Boolean.TRUE.equals(first.waitsForAll));
        next += first.joins;
      }
    }
  }

  private void write(Transaction tx, String name, byte[] value) {
    String lifetime = orEmpty(lifetimes).get(name);
    if (lifetime == null) {
      tx.put(name, value);
    } else {
      tx.put(name, value, Settings.parseDuration("the lifetime of " + name, lifetime));
    }
  }

  private static <T> Map<String, T> orEmpty(@Nullable Map<String, T> map) {
    return map == null ? Map.of() : map;
  }
}
