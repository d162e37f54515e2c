package dev.semel.peers.app;

import dev.semel.api.CommandHandler;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.json.ValueJson;
import dev.semel.larkfield.Larkfield;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The very handlers that run on Semel, by name. */
final class PeerHandlers implements Registry {
  final Map<String, CommandHandler<byte[]>> commands = new HashMap<>();
  final Map<String, QueryHandler> queries = new HashMap<>();
  final Map<String, OutcomeHandler> outcomes = new HashMap<>();
  private final List<String> destinations;

  PeerHandlers(List<String> destinations) {
    this.destinations = destinations;
    new Larkfield().register(this, Settings.NONE);
  }

  @Override
  public <I> void command(
      String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
    commands.put(name, (tx, body) -> handler.handle(tx, ValueJson.readInput(body, input)));
  }

  @Override
  public void query(String name, QueryHandler handler) {
    queries.put(name, handler);
  }

  @Override
  public void outcome(String name, OutcomeHandler handler) {
    outcomes.put(name, handler);
  }

  @Override
  public Set<String> destinations() {
    return Set.copyOf(destinations);
  }
}
