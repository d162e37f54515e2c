package dev.semel.simulator.service;

import dev.semel.engine.port.Channel;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.Result;
import dev.semel.simulator.history.EffectCall;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A service that knows no views. It remembers an ID for its key lifetime, which may be zero. */
final class ThirdParty implements Service {
  private record Memory(long untilNanos, Result.OfSend repeat) {}

  private final World world;
  private final History history;
  private final Map<EffectId, Memory> memories = new HashMap<>();

  ThirdParty(World world, History history) {
    this.world = world;
    this.history = history;
  }

  void onEffect(Channel channel, EffectCall call, byte[] body, Consumer<Result.OfSend> reply) {
    Memory memory = memories.get(call.id());
    if (world.dice().chance(0.03)) {
      reply.accept(TRY_AGAIN);
    } else if (memory != null && world.now() < memory.untilNanos()) {
      world.reached(Rare.DUPLICATE_CALL);
      reply.accept(memory.repeat());
    } else {
      int status = Service.decide(world.dice());
      history.record(new Event.Acted(call, status));
      Result.OfSend result =
          world.dice().chance(0.02)
              ? new Result.Response(500, _ -> null, new byte[0], false, 0)
              : new Result.Response(status, _ -> null, new byte[0], false, 0);
      long untilNanos = world.now() + channel.destination().keyLifetime().toNanos();
      memories.put(call.id(), new Memory(untilNanos, result));
      reply.accept(result);
    }
  }
}
