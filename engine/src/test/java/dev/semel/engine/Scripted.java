package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** An application whose handlers a test writes in place. It takes the shop's name and key. */
final class Scripted implements Application {
  static final String OUTCOME = "outcome";

  OutcomeHandler onOutcome = (_, _) -> {};
  Set<String> destinations = Set.of("pay");

  private final TestGroup group;
  private final List<Function<Transaction, Object>> commands = new ArrayList<>();
  private final List<QueryHandler> queries = new ArrayList<>();

  Scripted(TestGroup group) {
    this.group = group;
    group.applications = List.of(this);
  }

  /** A request that runs this handler. Its body is a number. */
  GroupRequest.Command command(Function<Transaction, Object> handler) {
    return command("ann", handler);
  }

  GroupRequest.Command command(String key, Function<Transaction, Object> handler) {
    commands.add(handler);
    String index = Integer.toString(commands.size() - 1);
    return new GroupRequest.Command("shop", key, "run", "key-" + index, index.getBytes(UTF_8), 0);
  }

  GroupRequest.Query query(QueryHandler handler) {
    return query("ann", handler);
  }

  GroupRequest.Query query(String key, QueryHandler handler) {
    queries.add(handler);
    return new GroupRequest.Query(
        "shop", key, "run", Map.of("index", Integer.toString(queries.size() - 1)));
  }

  /** Runs a command that replies with nothing of interest. */
  GroupReply run(Consumer<Transaction> handler) {
    return group.ask(
        command(
            tx -> {
              handler.accept(tx);
              return 0;
            }));
  }

  /** A record's JSON. */
  String read(String name) {
    return TestGroup.body(group.ask(query((it, _) -> it.get(name, byte[].class).orElseThrow())));
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "run", Integer.class, destinations, (tx, index) -> commands.get(index).apply(tx));
    // Taking the parameter out fails a second run, unless each run has its own map.
    registry.query(
        "run",
        (records, parameters) ->
            queries.get(Integer.parseInt(parameters.remove("index"))).handle(records, parameters));
    registry.outcome(OUTCOME, (tx, outcome) -> onOutcome.handle(tx, outcome));
  }
}
