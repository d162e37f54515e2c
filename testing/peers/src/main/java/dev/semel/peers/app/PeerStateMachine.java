package dev.semel.peers.app;

import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Refusal;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One group's deterministic state machine: records, idempotency and open effects. */
public final class PeerStateMachine {
  /** A peer runs one cluster, under one leader. */
  static final long CLUSTER = 0xbe9c4be9c4L;

  static final long VIEW = 1;

  private static final byte[] NO_INPUT = {};

  private record Answered(boolean succeeded, int status, byte[] bytes, String context)
      implements Outcome {
    @Override
    public <T> T body(Class<T> type) {
      return ValueJson.read(bytes, type);
    }
  }

  private final int group;
  private final List<String> destinations;
  private final PeerHandlers handlers;
  private final RecordStore store;
  private final Long2ObjectOpenHashMap<PeerIntent> open = new Long2ObjectOpenHashMap<>();
  private final long[] lastSequences;
  private long op;

  public PeerStateMachine(int group, List<String> destinations, RecordStore store) {
    this.group = group;
    this.destinations = destinations;
    this.handlers = new PeerHandlers(destinations);
    this.store = store;
    this.lastSequences = new long[destinations.size()];
  }

  /** The effect with this ID, unless it is closed. */
  public @Nullable PeerIntent openEffect(long id) {
    return open.get(id);
  }

  public void apply(Work work, Results results) {
    switch (work) {
      case Work.Acknowledge(long effect, ServiceAnswer answer) ->
          acknowledge(effect, answer, results);
      case Work.Ask(GroupRequest request) -> results.replies().add(answer(request, results));
    }
  }

  private GroupReply answer(GroupRequest request, Results results) {
    try {
      return switch (request) {
        case GroupRequest.Command command when handlers.commands.containsKey(command.name()) ->
            command(command, results);
        case GroupRequest.Query query when handlers.queries.containsKey(query.name()) ->
            query(query);
        default -> new GroupReply.Failure(GroupReply.Problem.NOT_FOUND, "no such command or query");
      };
    } catch (MalformedInput e) {
      return new GroupReply.Failure(GroupReply.Problem.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  private GroupReply command(GroupRequest.Command command, Results results) {
    String idempotencyRow = RecordStore.idempotencyRow(command.key(), command.idempotencyKey());
    CRC32C checksum = new CRC32C();
    checksum.update(command.body());
    int fingerprint = (int) checksum.getValue() ^ command.name().hashCode();
    byte[] stored = store.get(idempotencyRow);
    if (stored != null) {
      return repeat(new ByteReader(stored), fingerprint);
    }
    PeerHandlerRun run = new PeerHandlerRun(store, command.key(), command.body());
    op++;
    GroupReply.Done reply;
    try {
      Object result =
          Objects.requireNonNull(handlers.commands.get(command.name())).handle(run, command.body());
      reply = done(200, result, emit(run, results));
    } catch (Refusal refusal) {
      reply = refused(refusal);
    }
    ByteWriter out = new ByteWriter(64).int32(fingerprint).varint(op).varint(reply.status());
    out.bytes(reply.body());
    out.list(reply.effects(), (id, to) -> to.varint(id.destination()).varint(id.sequence()));
    store.put(idempotencyRow, out.toArray());
    return reply;
  }

  private GroupReply repeat(ByteReader in, int fingerprint) {
    if (in.int32() != fingerprint) {
      return new GroupReply.Failure(
          GroupReply.Problem.KEY_REUSED, "the key was used with another body");
    }
    return new GroupReply.Done(
        group,
        VIEW,
        in.varint(),
        in.varint32(),
        in.bytes(),
        in.list(from -> new EffectId(CLUSTER, group, from.varint32(), from.varint())),
        true,
        false);
  }

  private GroupReply query(GroupRequest.Query query) {
    PeerHandlerRun run = new PeerHandlerRun(store, query.key(), NO_INPUT);
    try {
      var handler = Objects.requireNonNull(handlers.queries.get(query.name()));
      return done(200, handler.handle(run, query.parameters()), List.of());
    } catch (Refusal refusal) {
      return refused(refusal);
    }
  }

  private void acknowledge(long id, ServiceAnswer answer, Results results) {
    PeerIntent intent = open.remove(id);
    if (intent == null) {
      return;
    }
    results.closed().add(intent);
    Effect effect = intent.effect();
    if (effect.handler() != null) {
      PeerHandlerRun run = new PeerHandlerRun(store, intent.key(), NO_INPUT);
      Outcome outcome =
          new Answered(answer.succeeded(), answer.status(), answer.body(), effect.context());
      Objects.requireNonNull(handlers.outcomes.get(effect.handler())).handle(run, outcome);
      emit(run, results);
    }
  }

  private List<EffectId> emit(PeerHandlerRun run, Results results) {
    List<EffectId> ids = new ArrayList<>(run.effects.size());
    for (Effect effect : run.effects) {
      int destination = destinations.indexOf(effect.destination());
      PeerIntent intent =
          new PeerIntent(destination, ++lastSequences[destination], run.key(), effect);
      open.put(intent.id(), intent);
      results.opened().add(intent);
      ids.add(new EffectId(CLUSTER, group, destination, intent.sequence));
    }
    return ids;
  }

  private GroupReply.Done refused(Refusal refusal) {
    return done(refusal.status(), Map.of("detail", refusal.detail()), List.of());
  }

  private GroupReply.Done done(int status, Object result, List<EffectId> effects) {
    return new GroupReply.Done(
        group, VIEW, op, status, ValueJson.write(result), effects, false, false);
  }
}
