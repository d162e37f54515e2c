package dev.semel.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Provider;
import java.util.Set;

/** One command makes a single call to a provider, and another tells the time. */
record Dialler(Catalogues catalogues) implements Application {
  /** A {@code patienceMillis} of 0 sets no deadline. */
  public record Call(Provider provider, long patienceMillis) {}

  @Override
  public String name() {
    return "dialler";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command("call", Call.class, registry.destinations(), this::onCall);
    registry.command("now", Integer.class, Set.of(), (tx, _) -> tx.now().toEpochMilli());
    registry.outcome("ended", (_, _) -> {});
  }

  private Object onCall(Transaction tx, Call call) {
    EmittedEffect intent =
        catalogues.intents().add(number -> new EmittedEffect(number, 0, call.provider, true));
    byte[] body = ('"' + catalogues.intents().tag(intent.number()) + '"').getBytes(UTF_8);
    Effect effect = intent.call(call.provider.destination(), body).then("ended", "");
    tx.emit(
        call.patienceMillis == 0
            ? effect
            : effect.notAfter(tx.now().plusMillis(call.patienceMillis)));
    return true;
  }
}
