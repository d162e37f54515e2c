package dev.semel.server.apps;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.Handlers;
import dev.semel.app.WriteSet;
import dev.semel.app.codec.Codecs;
import dev.semel.app.json.ValueJson;
import dev.semel.server.settings.BadSetting;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a {@link Guard} around each handler of an application. The engine gets only bytes from it:
 * binding runs the application's constructors and accessors, so it happens inside the guard too.
 */
final class GuardedApplication implements Application {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedApplication.class);

  private final Application application;
  private final ClassLoader loader;
  private final String name;
  private final Function<String, Guard> guards;

  GuardedApplication(Application application, ClassLoader loader, Function<String, Guard> guards) {
    this.application = application;
    this.name = application.name();
    this.loader = loader;
    this.guards = guards;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    try {
      ContextLoader.with(
          loader,
          () -> {
            application.register(new GuardingRegistry(registry), settings);
            return registry;
          });
    } catch (IllegalArgumentException e) {
      throw new BadSetting("the application " + name + " cannot start: " + e.getMessage());
    }
  }

  Class<?> type() {
    return application.getClass();
  }

  private static byte[] replyOf(Transaction tx, Object value) {
    return tx instanceof WriteSet<?> run ? run.toReply(value) : Codecs.writeMessage(value);
  }

  private Guard guard(String kind, String handler) {
    return guards.apply(kind + " " + handler + " of " + name);
  }

  private final class GuardingRegistry implements Registry {
    private final Registry registry;

    GuardingRegistry(Registry registry) {
      this.registry = registry;
    }

    @Override
    public <I> void command(
        String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
      Guard guard = guard("command", name);
      ValueJson.expectInput(input);
      for (String destination : destinations) {
        if (!destinations().contains(destination)) {
          LOG.warn(
              "The command {} of {} will fail where it calls {}: the cluster file has no such destination",
              name,
              name(),
              destination);
        }
      }
      registry.command(
          name,
          byte[].class,
          destinations,
          new Handlers.Binding(
              input, tx -> guard.run(tx, () -> replyOf(tx, Handlers.run(handler, input, tx)))));
    }

    @Override
    public void query(String name, QueryHandler handler) {
      Guard guard = guard("query", name);
      registry.query(
          name,
          (records, parameters) ->
              guard.run(records, () -> Codecs.writeMessage(handler.handle(records, parameters))));
    }

    @Override
    public void outcome(String name, OutcomeHandler handler) {
      Guard guard = guard("outcome handler", name);
      registry.outcome(
          name,
          (tx, outcome) ->
              guard.run(
                  tx,
                  () -> {
                    handler.handle(tx, outcome);
                    return outcome;
                  }));
    }

    @Override
    public Set<String> destinations() {
      return registry.destinations();
    }
  }
}
