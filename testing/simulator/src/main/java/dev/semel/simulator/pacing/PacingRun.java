package dev.semel.simulator.pacing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.check.CallRate;
import dev.semel.simulator.check.FairTurns;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.blocks.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One seed's cluster of sound nodes, in which some groups' busy keys want more calls than they get:
 * first for a declared rate, and then for an outage.
 */
public final class PacingRun implements Application {
  private static final int GROUPS = 6;
  private static final int LIMITED_SECONDS = 4;
  private static final int CALLS_A_SECOND_IN_AN_OUTAGE = 2;
  private static final long HAND_OVER_NANOS = 5 * World.MILLI;

  /** A command that emits many effects. */
  public record Burst(Provider provider, int effects) {}

  private final World world;
  private final Prng prng;
  private final History history;
  private final Catalogues catalogues = new Catalogues();
  private final FakeServices services;
  private final Cluster cluster;
  private final int limit;
  private final FairTurns turns;
  private final List<Integer> busyGroups;
  private int commands;
  private int calls;

  public PacingRun(World world) {
    this.world = world;
    prng = world.prng();
    history = new History(world);
    services = new FakeServices(world, history, catalogues);
    limit = prng.between(30, 120);
    Destination limited = FakeServices.declare(Provider.CARDS).withCallsPerSecond(limit);
    ClusterShape shape =
        new ClusterShape(
            prng.oneOf(1, 3, 10), // Ten nodes form two cells, which exchange no heartbeats.
            GROUPS,
            2,
            0,
            World.MILLI,
            World.MILLI,
            0,
            HostSettings.DEFAULTS,
            BlockStore.Settings.DEFAULT,
            Limits.DEFAULT,
            List.of(limited, FakeServices.declare(Provider.SMS)));
    cluster =
        new Cluster(
            world,
            history,
            shape,
            () ->
                new Engine(
                    List.of(this, new MapAuthority()),
                    Map.of(),
                    services.configure(shape.destinations()),
                    shape.limits()),
            services);
    turns = new FairTurns(limit * 3 / 2);
    history.add(turns);
    history.add(event -> calls += event instanceof Event.Sent ? 1 : 0);
    history.add(CallRate.declared(world, shape, limited.withConcurrency(1)));
    busyGroups =
        prng.shuffled(IntStream.range(0, GROUPS).boxed().toList())
            .subList(0, prng.between(1, GROUPS));
  }

  public void play() {
    cluster.machines().forEach(Machine::start);
    run(3);
    shareTheLimit();
    waitOutAnOutage();
  }

  private void shareTheLimit() {
    int each = (LIMITED_SECONDS + 2) * limit / busyGroups.size();
    busyGroups.forEach(group -> emit(group, "busy " + group, Provider.CARDS, each));
    run(1);
    int before = calls;
    for (int second = 0; second < LIMITED_SECONDS; second++) {
      emit(prng.nextInt(GROUPS), "quiet " + second, Provider.CARDS, 1);
      run(1);
    }
    int made = calls - before;
    if (made < 0.8 * LIMITED_SECONDS * limit) {
      throw new Violation(
          "busy keys can use all of calls-per-second", made / LIMITED_SECONDS + " of " + limit);
    }
  }

  private void waitOutAnOutage() {
    services.begin(
        new ServiceTrouble(Provider.SMS, ServiceTrouble.ANY_NODE, CallFault.REFUSED_CONNECTION, 1));
    busyGroups.forEach(group -> emit(group, "busy " + group, Provider.SMS, 100));
    run(5);
    int callers = Math.min(busyGroups.size(), cluster.machines().size());
    Checker rate =
        new CallRate(
            world,
            "a service that is down gets few calls",
            Provider.SMS,
            CALLS_A_SECOND_IN_AN_OUTAGE * callers,
            callers + 1);
    history.add(rate);
    run(3);
    if (!turns.allAreSent()) {
      throw new Violation("an outage holds up no other destination", "some effects had no call");
    }
  }

  /** A status lags, so just after a hand-over none names the primary. Every node is then asked. */
  private void emit(int group, String key, Provider provider, int effects) {
    List<Machine> asked =
        cluster.machines().stream()
            .filter(
                machine ->
                    Cluster.statusOf(machine).stream()
                        .anyMatch(it -> it.group() == group && it.report() != null))
            .findAny()
            .map(List::of)
            .orElseGet(() -> List.copyOf(cluster.machines()));
    for (int left = effects; left > 0; left -= 20) {
      byte[] body =
          "{\"provider\":\"%s\",\"effects\":%d}"
              .formatted(provider, Math.min(left, 20))
              .getBytes(UTF_8);
      GroupRequest command =
          new GroupRequest.Command(name(), key, "burst", "" + commands++, body, 0);
      submit(asked, group, command, /* isLastTry= */ false);
    }
  }

  /** While a hand-over is on its way to the successor, every node turns a command away. */
  private void submit(List<Machine> asked, int group, GroupRequest command, boolean isLastTry) {
    List<Machine> mayLead = new ArrayList<>(asked);
    for (Machine machine : asked) {
      machine.withHandler(
          host ->
              host.submit(
                  group,
                  command,
                  reply -> {
                    if (asked.size() > 1
                        && !(reply instanceof GroupReply.Done)
                        && mayLead.remove(machine)
                        && mayLead.isEmpty()) {
                      if (isLastTry) {
                        throw new Violation(
                            "a group of sound nodes has a primary", "group " + group);
                      }
                      world.after(HAND_OVER_NANOS, () -> submit(asked, group, command, true));
                    }
                  }));
    }
  }

  private void run(int seconds) {
    history.runFor(seconds * World.SECOND);
  }

  @Override
  public String name() {
    return "bursts";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command("burst", Burst.class, registry.destinations(), this::onBurst);
  }

  private Object onBurst(Transaction transaction, Burst burst) {
    for (int i = 0; i < burst.effects(); i++) {
      EmittedEffect effect =
          catalogues.intents().add(number -> new EmittedEffect(number, 0, burst.provider(), false));
      byte[] body = ('"' + catalogues.intents().tag(effect.number()) + '"').getBytes(UTF_8);
      transaction.emit(Effect.call(burst.provider().destination(), effect.path(), body));
      if (burst.provider() == Provider.CARDS) {
        turns.onEmitted(effect.number(), transaction.key());
      }
    }
    return true;
  }
}
