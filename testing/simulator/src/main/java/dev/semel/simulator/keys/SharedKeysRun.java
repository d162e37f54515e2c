package dev.semel.simulator.keys;

import dev.semel.base.KeyGroups;
import dev.semel.engine.Engine;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.Configuration;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a {@link SharingApp} through power cuts, outages, long pauses and changes of settings. */
public final class SharedKeysRun {
  private static final List<String> OWNERS = List.of("a", "b", "c", "d", "e", "f");
  private static final List<CallFault> FAULTS =
      Stream.concat(CallFault.OF_NETWORK.stream(), CallFault.OF_GATEWAY.stream()).toList();
  private static final int POLLS_TO_SETTLE = 1200;

  private final World world;
  private final Prng prng;
  private final History history;
  private final FakeServices services;
  private final Cluster cluster;

  public SharedKeysRun(World world) {
    this.world = world;
    prng = world.prng();
    history = new History(world);
    ClusterShape shape = ClusterShape.draw(prng);
    Catalogues catalogues = new Catalogues();
    services = new FakeServices(world, history, catalogues);
    SharingApp app = new SharingApp(world, history, catalogues.intents());
    history.add(app);
    cluster =
        new Cluster(
            world,
            history,
            shape,
            () ->
                new Engine(
                    List.of(app, new MapAuthority()),
                    Map.of(),
                    services.configure(List.of(FakeServices.declare(Provider.CARDS))),
                    shape.limits()),
            services);
  }

  public void play() {
    cluster.machines().forEach(Machine::start);
    for (int poll = 0; poll < 200; poll++) {
      for (int i = 0; i < 2; i++) {
        String owner = prng.pick(OWNERS);
        cluster.askPrimaries(
            KeyGroups.groupOf(owner, cluster.shape().groups()),
            new GroupRequest.Command(
                SharingApp.NAME, owner, SharingApp.STEP, poll + "-" + i, new byte[0], 0),
            _ -> {});
      }
      if (prng.chance(0.06)) {
        makeTrouble();
      }
      poll();
    }
    for (int poll = 0; !isSettled(); poll++) {
      if (poll == POLLS_TO_SETTLE) {
        cluster.machines().forEach(it -> world.trace(() -> it + " " + Cluster.statusOf(it)));
        throw new Violation("an effect with a shared key closes or becomes unknown", "one waits");
      }
      for (int group = 0; poll % 100 == 0 && group < cluster.shape().groups(); group++) {
        setPaused(group, false);
        cluster.askPrimaries(group, new GroupRequest.Release(null), _ -> {});
      }
      poll();
    }
  }

  private void makeTrouble() {
    switch (prng.nextInt(12)) {
      case 0, 1, 2, 3 -> restart(prng.pick(cluster.machines()));
      case 4, 5 -> {
        int group = prng.nextInt(cluster.shape().groups());
        setPaused(group, true);
        world.after(prng.oneOf(1, 14) * World.SECOND, () -> setPaused(group, false));
      }
      case 6 -> changeSettings();
      default -> {
        CallFault fault = prng.chance(0.3) ? CallFault.REFUSED_CONNECTION : prng.pick(FAULTS);
        var trouble =
            new ServiceTrouble(
                Provider.CARDS, ServiceTrouble.ANY_NODE, fault, prng.oneOf(0.3, 1.0));
        services.begin(trouble);
        world.after(prng.millis(300, 6_000), () -> services.end(trouble));
      }
    }
  }

  private void changeSettings() {
    Configuration settings = services.configuration();
    if (prng.nextBoolean()) {
      settings.changeAccount();
      return;
    }
    settings.make(Provider.CARDS, Configuration.NameError.RENAMED);
    cluster.machines().forEach(this::restart);
    world.after(
        prng.millis(4_000, 8_000),
        () -> {
          settings.mend(Provider.CARDS);
          cluster.machines().forEach(this::restart);
        });
  }

  private void restart(Machine machine) {
    machine.cutPower();
    world.after(prng.millis(100, 3_000), machine::start);
  }

  private void setPaused(int group, boolean paused) {
    cluster.askPrimaries(
        group, new GroupRequest.SetPaused(Provider.CARDS.destination(), paused), _ -> {});
  }

  private void poll() {
    history.runFor(100 * World.MILLI);
  }

  private boolean isSettled() {
    var reports =
        cluster.machines().stream()
            .flatMap(machine -> Cluster.statusOf(machine).stream())
            .flatMap(group -> Stream.ofNullable(group.report()))
            .toList();
    return reports.size() == cluster.shape().groups()
        && reports.stream()
            .flatMap(report -> report.destinations().stream())
            // An effect whose destination has lost its name needs an operator.
            .filter(it -> it.name().equals(Provider.CARDS.destination()))
            .allMatch(it -> it.open() == it.unknown());
  }
}
