package dev.semel.simulator.check;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Decision.TimerStep;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TimersFireTest {
  private final TimersFire checker = new TimersFire(new World(1, null), 3);
  private final Decision first = commit(1, new Decision.Read(), new TimerStep("a", 1, 1, false));
  private final Decision second = commit(2, new Decision.Read(), new TimerStep("b", 1, 1, false));

  @Test
  void aTimerMayOvertakeOnlyOneWhoseCommandHasThrown() {
    assertThatThrownBy(() -> commit(3, new Decision.Fired(second, true), null))
        .hasMessageContaining("fire in order");
    checker.observe(new Event.Committed(second));
    checker.observe(new Event.TimerThrew(first));
    assertThatNoException().isThrownBy(() -> commit(4, new Decision.Fired(second, true), null));
  }

  private Decision commit(int number, Decision.Cause cause, @Nullable TimerStep step) {
    Decision decision =
        new Decision(
            number, "", "key", 9, cause, null, 0, 0, Decision.Note.ABSENT, List.of(), step);
    checker.observe(new Event.Committed(decision));
    return decision;
  }
}
