package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Each order makes its calls one after another, and waits on a timer before a third of them. They
 * are fixed beforehand, so that an action is the same one in every history. Its record has a letter
 * for each outcome: Y for a success, or N.
 *
 * @param zeros how many come before the number in the path of a call
 */
record OrderApp(
    Catalogues catalogues,
    List<Order> orders,
    ObjIntConsumer<Order> onEmitted,
    IntConsumer onFailureHeard,
    History history,
    int zeros)
    implements Application {
  static final String NAME = "orders";
  static final String PLACE = "place";
  static final String OUTCOMES = "outcomes";
  static final String CANCEL = "cancel";
  private static final String CALL = "call";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(PLACE, Integer.class, registry.destinations(), (tx, _) -> goOn(tx, ""));
    registry.command(CALL, Integer.class, registry.destinations(), this::call);
    registry.command(
        CANCEL,
        Integer.class,
        Set.of(),
        (tx, _) -> {
          tx.put(CANCEL, true);
          tx.cancel(CALL);
          return 0;
        });
    registry.outcome(
        OUTCOMES,
        (tx, outcome) -> {
          String earlier = tx.get(OUTCOMES, String.class).orElseThrow();
          int intent = orders.get(Integer.parseInt(tx.key())).calls.get(earlier.length()).number();
          if (!outcome.succeeded()) {
            onFailureHeard.accept(intent);
          }
          if (outcome.withdrawn()
              && !hasDeadline(intent)
              && tx.get(CANCEL, Boolean.class).isEmpty()) {
            history.fail(
                new Violation("only a kept decision withdraws a call", "intent " + intent));
          }
          goOn(tx, earlier + (outcome.succeeded() ? "Y" : "N"));
        });
    registry.query(
        OUTCOMES,
        (records, _) ->
            records.get(OUTCOMES, String.class).orElseThrow(() -> Refusal.notFound("none")));
  }

  private String goOn(Transaction transaction, String outcomes) {
    transaction.put(OUTCOMES, outcomes);
    List<EmittedEffect> calls = orders.get(Integer.parseInt(transaction.key())).calls;
    int step = outcomes.length();
    if (step < calls.size() && waitsForTimer(calls.get(step).number())) {
      transaction.schedule(
          CALL, Duration.ofMillis(calls.get(step).number() % 7 * 400L), CALL, step);
    } else if (step < calls.size()) {
      call(transaction, step);
    }
    return outcomes;
  }

  private int call(Transaction transaction, int step) {
    Order order = orders.get(Integer.parseInt(transaction.key()));
    EmittedEffect call = order.calls.get(step);
    Effect effect = effectOf(call, catalogues, zeros);
    if (hasDeadline(call.number())) {
      effect = effect.notAfter(transaction.now().plusMillis(call.number() % 4 * 300L));
    }
    transaction.emit((order.isNamed ? effect.named(CALL) : effect).then(OUTCOMES, ""));
    onEmitted.accept(order, call.number());
    return step;
  }

  static boolean isEmittedByCommand(Order order, int intent) {
    return order.calls.getFirst().number() == intent && !waitsForTimer(intent);
  }

  private static boolean waitsForTimer(int intent) {
    return intent % 3 == 0;
  }

  private static boolean hasDeadline(int intent) {
    return intent % 5 == 1;
  }

  static Effect effectOf(EmittedEffect call, Catalogues catalogues, int zeros) {
    byte[] body = ('"' + catalogues.intents().tag(call.number()) + '"').getBytes(UTF_8);
    return call.call(call.provider().destination(), body, zeros);
  }
}
