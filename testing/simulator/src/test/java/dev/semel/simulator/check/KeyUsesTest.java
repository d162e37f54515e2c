package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;

import dev.semel.format.effect.EffectId;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyUsesTest {
  private static final String RULE = "one action";

  @Test
  void aDrawnKeyMayNotServeASecondAction() {
    rejects(newChecker(), RULE, written(1), written(1), written(2));
    rejects(newChecker(), RULE, written(1), heard(1, 0), written(2));
  }

  private static Checker newChecker() {
    return new KeyUses();
  }

  private static ObservedCall call(int intent) {
    return new ObservedCall(intent, Provider.CARDS, new EffectId(1, 0, 1, intent), 5, intent);
  }

  private static Event written(int intent) {
    return new Event.Written(call(intent), "cards-0 action-0");
  }

  private static Event heard(int intent, int status) {
    var effect = new EmittedEffect(intent, 1, Provider.CARDS, true);
    return EffectCheckersTest.committed(
        new Decision.Outcome(effect, status, false, true), List.of());
  }
}
