package dev.semel.simulator.workload;

import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The operator who watches every primary's status. It tells the checkers what shows there, pauses
 * and resumes destinations, clears their alarms and releases their holds.
 */
public final class StatusWatcher {
  private static final int TRIES = 4;

  /** At about 40 looks a second, a pause or an alarm lasts for half a second. */
  private static final double ACTION_CHANCE = 0.05;

  private final World world;
  private final Prng prng;
  private final History history;
  private final FakeClient client;
  private final Supplier<List<PrimaryReport>> status;
  private final Set<Event> told = new HashSet<>();
  private double pauseChance;

  public StatusWatcher(
      World world, History history, FakeClient client, Supplier<List<PrimaryReport>> status) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.client = client;
    this.status = status;
  }

  public void start() {
    pauseChance = prng.oneOf(0.0, 0.0, 0.01);
    look();
  }

  /** From now on it pauses nothing. */
  public void stopInterfering() {
    pauseChance = 0;
  }

  private void look() {
    for (PrimaryReport primary : status.get()) {
      if (primary.opened()) {
        tell(new Event.Shown(primary.group(), primary.view()));
        primary.destinations().forEach(destination -> handle(primary.group(), destination));
      }
    }
    world.after(prng.millis(10, 50), this::look);
  }

  private void handle(int group, DestinationReport destination) {
    String name = destination.name();
    String alarm = destination.alarm();
    if (alarm != null) {
      tell(new Event.Alarmed(Provider.named(name), group, alarm));
      if (prng.chance(ACTION_CHANCE)) {
        send(group, new GroupRequest.ClearAlarm(name, alarm), Rare.ALARM_CLEARED);
      }
    }
    if (prng.chance(destination.paused() ? ACTION_CHANCE : pauseChance)) {
      send(group, new GroupRequest.SetPaused(name, !destination.paused()), Rare.PAUSED_OR_RESUMED);
    }
    if (destination.hold() != null && prng.chance(ACTION_CHANCE)) {
      send(group, new GroupRequest.Release(prng.nextBoolean() ? name : null), Rare.HOLD_RELEASED);
    }
    if (destination.breaker() != null) {
      world.reached(Rare.BREAKER_SEEN_OPEN);
    }
    if (destination.undeclared()) {
      world.reached(Rare.DESTINATION_SEEN_UNDECLARED);
    }
  }

  private void tell(Event event) {
    if (told.add(event)) {
      history.record(event);
    }
  }

  private void send(int group, GroupRequest request, Rare branch) {
    client.send(
        group,
        request,
        null,
        TRIES,
        reply -> {
          if (reply instanceof GroupReply.Effects) {
            world.reached(branch);
          }
        });
  }
}
