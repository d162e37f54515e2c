package dev.semel.simulator.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.effect.EffectId;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** View 5 emits a call whose deadline is a second after the world began. */
class StartsInTimeTest {
  private long nanos;
  private final Checker checker = new StartsInTime(5, () -> nanos);

  @BeforeEach
  void emit() {
    EmittedEffect intent = new EmittedEffect(1, 1, Provider.CARDS, true);
    Entry start = new Entry(1, 5, 0, Entry.Kind.VIEW_START, new byte[0]).chainedTo(0);
    checker.observe(new Event.Learnt(1, 0, start));
    checker.observe(new Event.DeadlineSet(1, Machine.WALL_ORIGIN_MILLIS + 1_000));
    checker.observe(
        new Event.Committed(
            new Decision(1, "jar", "key", 1, null, null, 0, 0, null, List.of(intent), null)));
  }

  @Test
  void twoWrongClocksExcuseNoLateStart() {
    checker.observe(new Event.ClockJumped(1, -2_000));
    checker.observe(new Event.ClockJumped(2, -2_000));
    assertThatThrownBy(() -> begin(2, 5)).hasMessageContaining("after its deadline");
  }

  @Test
  void aCallThatStartedInTimeMayBeTriedAgainLater() {
    begin(1, 5);
    assertThatCode(() -> begin(2, 5)).doesNotThrowAnyException();
  }

  @Test
  void aLaterViewMayTryOneThatItsPredecessorMayHaveMade() {
    assertThatCode(() -> begin(2, 6)).doesNotThrowAnyException();
  }

  private void begin(long seconds, long view) {
    nanos = seconds * World.SECOND;
    checker.observe(
        new Event.Begun(new ObservedCall(1, Provider.CARDS, new EffectId(1, 0, 1, 1), view, 1)));
  }
}
