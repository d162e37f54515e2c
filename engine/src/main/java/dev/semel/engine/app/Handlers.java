package dev.semel.engine.app;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.engine.log.Subject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One application's handlers, by name. It does not change once it has been made. */
public final class Handlers {
  /** A command's declaration. Its destinations are sorted. */
  record Command<I>(Class<I> input, List<String> destinations, CommandHandler<I> handler) {
    Object run(Transaction transaction) {
      return handler.handle(transaction, Json.readInput(transaction.rawInput(), input));
    }
  }

  private final String app;
  private final Map<String, Command<?>> commands = new HashMap<>();
  private final Map<String, QueryHandler> queries = new HashMap<>();
  private final Map<String, OutcomeHandler> outcomes = new HashMap<>();

  public Handlers(Application application, Settings settings, Set<String> allDestinations) {
    app = application.name();
    application.register(
        new Registry() {
          @Override
          public <I> void command(
              String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
            add(
                commands,
                "command",
                name,
                new Command<>(input, destinations.stream().sorted().toList(), handler));
          }

          @Override
          public void query(String name, QueryHandler handler) {
            add(queries, "query", name, handler);
          }

          @Override
          public void outcome(String name, OutcomeHandler handler) {
            add(outcomes, "outcome handler", name, handler);
          }

          @Override
          public Set<String> destinations() {
            return allDestinations;
          }
        },
        settings);
  }

  /** Its name here is this very string, which is quicker to look up than a request's copy. */
  Subject subject(String key) {
    return Subject.of(app, key);
  }

  @Nullable Command<?> command(String name) {
    return commands.get(name);
  }

  @Nullable QueryHandler query(String name) {
    return queries.get(name);
  }

  @Nullable OutcomeHandler outcome(String name) {
    return outcomes.get(name);
  }

  private <H> void add(Map<String, H> handlers, String kind, String name, H handler) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("application " + app + " has a " + kind + " with no name");
    }
    if (handlers.putIfAbsent(name, handler) != null) {
      throw new IllegalArgumentException(
          "application " + app + " declares the " + kind + " " + name + " twice");
    }
  }
}
