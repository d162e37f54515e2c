package dev.semel.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ClientsTest {
  /** With this seed no request goes through the Java client, so the test needs none. */
  private final World world = new World(5, null);

  private final Catalogues catalogues = new Catalogues();
  private final Map<String, Set<ClientCommand>> byIdempotencyKey = new HashMap<>();

  /** Notes the commands that it gets, and answers nothing. */
  private final class SilentNode implements FakeClient.NodeEndpoint {
    @Override
    public int node() {
      return 1;
    }

    @Override
    public boolean withHandler(Consumer<FakeClient.Handler> submit) {
      submit.accept(
          (_, request, _) -> {
            if (request instanceof GroupRequest.Command command) {
              byIdempotencyKey
                  .computeIfAbsent(command.idempotencyKey(), _ -> new HashSet<>())
                  .add(catalogues.clientCommands().named(command.body()));
            }
          });
      return true;
    }
  }

  @Test
  @SuppressWarnings("NullAway")
  void aLateBurstMisusesKeysButNotThatOfAFinalCommandWhichHasYetToSucceed() {
    var client =
        new FakeClient(world, new History(world), catalogues, List.of(new SilentNode()), 32);
    Clients clients = new Clients(world, catalogues, client, null);
    clients.finish();
    Set<String> finalKeys = Set.copyOf(byIdempotencyKey.keySet());

    clients.burst(2_000);
    while (world.now() < 20 * World.MILLI) {
      world.step();
    }

    assertThat(byIdempotencyKey.values()).anyMatch(commands -> commands.size() > 1);
    assertThat(finalKeys).isNotEmpty().allMatch(key -> byIdempotencyKey.get(key).size() == 1);
  }
}
