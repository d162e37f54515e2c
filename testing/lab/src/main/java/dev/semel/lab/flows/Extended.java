package dev.semel.lab.flows;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.QueryHandler;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.util.Set;
import java.util.function.Consumer;

/** Registers the plain Larkfield with one more step after an order, and one after its payment. */
record Extended(Registry registry, Consumer<Transaction> afterPlace, OutcomeHandler afterPayment)
    implements Registry {
  void registerLarkfield(Settings settings) {
    try {
      Class.forName("com.example.larkfield.Larkfield")
          .asSubclass(Application.class)
          .getConstructor()
          .newInstance()
          .register(this, settings);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("the jar must hold the plain Larkfield", e);
    }
  }

  @Override
  public <I> void command(
      String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
    CommandHandler<I> extended =
        (tx, order) -> {
          Object reply = handler.handle(tx, order);
          afterPlace.accept(tx);
          return reply;
        };
    registry.command(name, input, destinations, name.equals("place") ? extended : handler);
  }

  @Override
  public void outcome(String name, OutcomeHandler handler) {
    OutcomeHandler extended =
        (tx, outcome) -> {
          handler.handle(tx, outcome);
          afterPayment.handle(tx, outcome);
        };
    registry.outcome(name, name.equals("payment") ? extended : handler);
  }

  @Override
  public void query(String name, QueryHandler handler) {
    registry.query(name, handler);
  }

  @Override
  public Set<String> destinations() {
    return registry.destinations();
  }
}
