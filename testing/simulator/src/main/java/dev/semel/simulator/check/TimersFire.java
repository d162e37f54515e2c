package dev.semel.simulator.check;

import static java.util.Objects.requireNonNull;

import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A timer fires exactly once, unless a decision before that replaces or unschedules it. While fewer
 * than half of a group's clocks have ever been wrong, it is also never early, fires in the end, and
 * overtakes no earlier timer of its key whose command has not failed.
 */
public final class TimersFire implements Checker {
  /** A primary whose own clock is wrong counts a delay from heartbeats, which may be this old. */
  private static final long HEARTBEAT_AGE_NANOS = 5 * World.SECOND;

  private static final Comparator<Decision.TimerStep> ORDER =
      Comparator.comparingLong(Decision.TimerStep::wallMillis)
          .thenComparing(Decision.TimerStep::name);

  private record Name(String key, String timer) {}

  private final World world;
  private final int members;
  private final Map<Name, Decision> pending = new LinkedHashMap<>();
  private final Set<Decision> threw = new HashSet<>();
  private final Set<String> barredKeys = new HashSet<>();
  private final Set<Integer> wrongClocks = new HashSet<>();

  /** A worker's run is applied some time after it was made, and no later than these wall times. */
  private final Map<Decision, Long> appliedByMillis = new HashMap<>();

  private final boolean hasWorker;

  public TimersFire(World world, int members) {
    this(world, members, false);
  }

  public TimersFire(World world, int members, boolean hasWorker) {
    this.hasWorker = hasWorker;
    this.world = world;
    this.members = members;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.ClockJumped(int node, long _)) {
      wrongClocks.add(node);
    } else if (event instanceof Event.TimerThrew(Decision scheduledBy)) {
      threw.add(scheduledBy);
    } else if (event instanceof Event.LeftBehind(String handler, String key)
        && handler.startsWith("command timed ")) {
      barredKeys.add(key);
    } else if (event instanceof Event.Committed(Decision decision)) {
      if (decision.cause() instanceof Decision.Fired(Decision scheduledBy, boolean found)) {
        if (!found) {
          throw new Violation("nothing expires that a timer needs", decision.toString());
        }
        onFired(decision, scheduledBy);
      }
      Decision.TimerStep step = decision.timer();
      if (step != null) {
        if (hasWorker) {
          appliedByMillis.put(decision, Machine.WALL_ORIGIN_MILLIS + world.now() / World.MILLI);
        }
        Name name = new Name(decision.key(), step.name());
        if ((step.schedules() ? pending.put(name, decision) : pending.remove(name)) != null) {
          world.reached(Rare.TIMER_REPLACED_OR_UNSCHEDULED);
        }
      }
    }
  }

  @Override
  public @Nullable String unfinished() {
    return pending.isEmpty() || !mostClocksAreRight() ? null : "timers have not fired: " + pending;
  }

  private void onFired(Decision decision, Decision scheduledBy) {
    Decision.TimerStep step = requireNonNull(scheduledBy.timer());
    if (!pending.remove(new Name(decision.key(), step.name()), scheduledBy)) {
      throw new Violation(
          "a timer fires once, and never after it is unscheduled", decision.toString());
    }
    world.reached(Rare.TIMER_FIRED);
    if (mostClocksAreRight()) {
      checkOrder(decision, step);
      long earlyNanos = step.dueNanos() - decision.nanos();
      if (earlyNanos > (step.isRelative() && !wrongClocks.isEmpty() ? HEARTBEAT_AGE_NANOS : 0)) {
        throw new Violation("a timer is never early", decision + " was, by " + earlyNanos + " ns");
      } else if (!wrongClocks.isEmpty()) {
        world.reached(Rare.TIMER_FIRED_BESIDE_A_WRONG_CLOCK);
      }
    }
  }

  private void checkOrder(Decision decision, Decision.TimerStep fired) {
    for (Decision other : pending.values()) {
      Decision.TimerStep step = requireNonNull(other.timer());
      // Beside a wrong clock, a short delay may end in the past, which counts as now.
      boolean keptItsTime =
          !step.isRelative()
              || wrongClocks.isEmpty()
              || step.wallMillis() > Machine.WALL_ORIGIN_MILLIS + other.nanos() / World.MILLI;
      if (other.key().equals(decision.key())
          && ORDER.compare(step, fired) < 0
          && keptItsTime
          && appliedByMillis.getOrDefault(other, Long.MIN_VALUE) + 1 < fired.wallMillis()
          && !threw.contains(other)
          && !barredKeys.contains(other.key())) {
        throw new Violation(
            "a key's timers fire in order",
            "%s of %s overtook %s, set at %d ns by %s"
                .formatted(fired, decision, step, other.nanos(), other));
      }
    }
  }

  private boolean mostClocksAreRight() {
    return 2 * wrongClocks.size() < members;
  }
}
