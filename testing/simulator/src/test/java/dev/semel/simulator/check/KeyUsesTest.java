package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.effect.EffectId;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The intents 3 and 7 choose the same key, and the others choose none. */
class KeyUsesTest {
  private static final String RULE = "one action";
  private static final Event FIRST = written(3);
  private static final Event SECOND = written(7);
  private static final Event FIRST_WITHDRAWN = heard(3, 0);

  @Test
  void aDrawnKeyMayNotServeASecondAction() {
    rejects(newChecker(), RULE, written(1), written(1), written(2));
    rejects(newChecker(), RULE, written(1), heard(1, 0), written(2));
  }

  @Test
  void aWithdrawnCallsKeyMayServeAnother() {
    assertThat(after(FIRST, FIRST_WITHDRAWN, SECOND, acted(7)).unfinished()).isNull();
    assertThat(after(FIRST, SECOND, acted(7), FIRST_WITHDRAWN).unfinished()).isNull();
  }

  @Test
  void theKeyOfACallThatIsNeverWithdrawnMayNot() {
    assertThat(after(FIRST, SECOND).unfinished()).contains(RULE);
    rejects(newChecker(), RULE, FIRST, heard(3, 400), SECOND);
    rejects(newChecker(), RULE, FIRST, SECOND, heard(3, 400));
  }

  @Test
  void aWithdrawalDoesNotExcuseWhatTheProviderDid() {
    rejects(newChecker(), RULE, FIRST, acted(3), FIRST_WITHDRAWN, SECOND);
    rejects(newChecker(), RULE, FIRST, FIRST_WITHDRAWN, SECOND, acted(3));
  }

  @Test
  void aCallMayNotTakeItsKeyBack() {
    rejects(newChecker(), RULE, FIRST, FIRST_WITHDRAWN, SECOND, FIRST);
  }

  private static Checker newChecker() {
    return new KeyUses(new World(1, null));
  }

  private static Checker after(Event... events) {
    Checker checker = newChecker();
    List.of(events).forEach(checker::observe);
    return checker;
  }

  private static ObservedCall call(int intent) {
    return new ObservedCall(intent, Provider.CARDS, new EffectId(1, 0, 1, intent), 5, intent);
  }

  private static Event written(int intent) {
    return new Event.Written(call(intent), "cards-0 action-0");
  }

  private static Event acted(int intent) {
    return new Event.Acted(call(intent), 402, false);
  }

  private static Event heard(int intent, int status) {
    var effect = new EmittedEffect(intent, 1, Provider.CARDS, true);
    return EffectCheckersTest.committed(
        new Decision.Outcome(effect, status, false, true), List.of());
  }
}
