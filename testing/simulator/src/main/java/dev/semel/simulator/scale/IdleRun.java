package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import dev.semel.host.port.Network;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.Collections;
import java.util.List;

/** One seed's cluster with next to no clients. Its groups must sleep, and miss nothing by that. */
public final class IdleRun {
  // Each group has one job.
  private static final int QUIET = 0;
  private static final int ALARMED = 1;
  private static final int KEEPING = 2;
  private static final int EXPIRING = 3;

  /** Three entries for the clock, each with two rounds and a notice of sleep, to four backups. */
  private static final int MOST_MESSAGES_IN_TEN_SECONDS = 3 * 7 * 4;

  private final Prng prng;
  private final Fleet fleet;
  private int messages;

  public IdleRun(World world) {

    prng = world.prng();
    fleet = new Fleet(world, Collections.nCopies(5, ""), 5, List.of());
  }

  public void play() {
    fleet.start();
    fleet.run(4 * SECOND);
    // The map's group is read every second.
    int ofMap = MapAuthority.groupIn(requireNonNull(fleet.cluster.machine(1).data().map()));
    List<Integer> groups = fleet.groups.stream().filter(group -> group != ofMap).toList();
    int quiet = groups.get(QUIET);
    fleet.history.add(
        event ->
            messages += event instanceof Event.MessageSent sent && sent.group() == quiet ? 1 : 0);

    int seconds = prng.between(15, 29);
    long views = fleet.viewsStarted();
    fleet.command(groups.get(ALARMED), "set-alarm", prng.between(1_000, 1_000 * seconds));
    fleet.command(groups.get(KEEPING), "note", seconds);
    fleet.command(groups.get(EXPIRING), "note", seconds);
    fleet.run(seconds * SECOND - 100 * MILLI);
    expectNote(groups.get(KEEPING), true, "nothing expires early");
    messages = 0;
    fleet.run(10 * SECOND);
    Fleet.require(
        messages <= MOST_MESSAGES_IN_TEN_SECONDS, "an idle group sleeps", messages + " messages");
    fleet.run(5 * SECOND);
    expectNote(groups.get(EXPIRING), false, "a sleeping group's records expire");
    long lateMillis = Long.parseLong(fleet.command(groups.get(ALARMED), "late-millis", 0));
    Fleet.require(
        lateMillis >= 0 && lateMillis < 250,
        "a sleeping group's timers are punctual",
        lateMillis + " ms");
    Fleet.require(fleet.viewsStarted() == views, "sleep changes no view", "one has");
    failInSleep(quiet);
    fleet.groups.forEach(fleet::count);
  }

  private void expectNote(int group, boolean kept, String rule) {
    Fleet.require(
        Boolean.parseBoolean(fleet.command(group, "has-note", 0)) == kept, rule, "group " + group);
  }

  /** No request helps the backups to notice. */
  private void failInSleep(int group) {
    Machine victim = fleet.primary(group).orElseThrow();
    int fault = prng.nextInt(5);
    switch (fault) {
      case 0 -> victim.kill();
      case 1 -> victim.cutPower();
      case 2 -> requireNonNull(victim.process()).pause(3 * SECOND);
      case 3 -> requireNonNull(victim.process()).stallLoops(8 * SECOND);
      default ->
          fleet
              .cluster
              .network()
              .add(
                  Hazard.cut(
                      (from, _, channel) ->
                          from == victim.node() && channel != Network.HEARTBEAT_CHANNEL));
    }
    fleet.await(
        "a sleeping primary that fails is replaced",
        fault < 3 ? SECOND : 5 * SECOND,
        () -> fleet.primary(group).filter(it -> !it.equals(victim)).isPresent());
  }
}
