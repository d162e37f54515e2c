package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.effect.EffectId;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In each test the last history says "refused" of a call that has succeeded in history 2. */
class AcrossHistoriesTest {
  private static final int INTENT = 15;
  private static final EffectId FIRST = new EffectId(1, 0, 3, 6);
  private static final EffectId SECOND = new EffectId(2, 0, 6, 2);
  private static final Event SUCCESS =
      new Event.Acted(new ObservedCall(1, Provider.SMS, SECOND, 5, INTENT), 201, true);

  private final AcrossHistories checker = new AcrossHistories();

  @Test
  void aTrueRefusalStandsIfTheRestoreListsTheLaterAction() {
    checker.onFailureHeard(INTENT);
    checker.observe(SUCCESS);
    checker.onDropped(SECOND);
    assertThatCode(this::compareWithRefusal).doesNotThrowAnyException();
  }

  @Test
  void theListMustNameTheVeryEffectThatActed() {
    checker.onFailureHeard(INTENT);
    checker.observe(SUCCESS);
    checker.onDropped(FIRST);
    assertThatThrownBy(this::compareWithRefusal).isInstanceOf(Violation.class);
  }

  @Test
  void aRefusalThatIsFirstHeardAfterTheActionIsFalse() {
    checker.observe(SUCCESS);
    checker.onFailureHeard(INTENT);
    checker.onDropped(SECOND);
    assertThatThrownBy(this::compareWithRefusal).isInstanceOf(Violation.class);
  }

  private void compareWithRefusal() {
    Order order = new Order(0, List.of(new EmittedEffect(INTENT, 0, Provider.SMS, true)));
    order.state = Order.State.SETTLED;
    order.outcomes = "N";
    checker.compare(List.of(order));
  }
}
