package dev.semel.simulator.purge;

import dev.semel.app.json.ValueJson;
import dev.semel.base.KeyGroups;
import dev.semel.engine.Engine;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.History;
import dev.semel.simulator.purge.EpochApp.KeyState;
import dev.semel.simulator.restore.Standby;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Runs an {@link EpochApp} through power cuts, and checks the answers that repeats get. */
public final class PurgeRun {
  private static final List<String> KEYS = List.of("a", "ab", "b", "c");
  private static final int POLLS_TO_SETTLE = 1200;

  private final World world;
  private final Prng prng;
  private final History history;
  private final Cluster cluster;
  private final List<GroupRequest.Command> sent = new ArrayList<>();
  private final Map<String, KeyState> answers = new HashMap<>();

  /** By key, the latest that an answer has shown. */
  private final Map<String, Integer> epochs = new HashMap<>();

  /** By key, an epoch that it must have reached, since a repeat was told of a purge. */
  private final Map<String, Integer> claimedEpochs = new HashMap<>();

  public PurgeRun(World world) {
    this.world = world;
    world.startErasing();
    prng = world.prng();
    history = new History(world);
    ClusterShape shape = ClusterShape.draw(prng);
    Catalogues catalogues = new Catalogues();
    FakeServices services = new FakeServices(world, history, catalogues);
    EpochApp app = new EpochApp(prng, history, catalogues.intents());
    cluster =
        new Cluster(
            world,
            history,
            shape,
            () ->
                new Engine(
                    List.of(app, new MapAuthority()),
                    Map.of(),
                    services.configure(shape.destinations()),
                    shape.limits().withIdempotencyRetention(Duration.ofHours(1))),
            services);
  }

  /** Gives the cluster an archive, which a standby follows. */
  public PurgeRun withStandby() {
    FakeArchive archive = new FakeArchive(world, true, Duration.ofSeconds(prng.oneOf(4, 3600)));
    var _ = cluster.archiveTo(archive);
    history.add(new Standby(world, archive, cluster, () -> Cluster.FIRST_HISTORY));
    return this;
  }

  public void play() {
    cluster.machines().forEach(Machine::start);
    for (int poll = 0; poll < 150; poll++) {
      for (String key : KEYS) {
        sent.add(
            new GroupRequest.Command(
                EpochApp.NAME, key, EpochApp.STEP, "c" + sent.size(), new byte[0], 0));
        send(sent.getLast());
      }
      send(prng.pick(sent));
      read(prng.pick(KEYS), _ -> {});
      if (prng.chance(0.05)) {
        Machine machine = prng.pick(cluster.machines());
        machine.cutPower();
        world.after(prng.millis(100, 3_000), machine::start);
      }
      poll();
    }
    Set<String> unsettled = new TreeSet<>(KEYS);
    for (int poll = 0; !unsettled.isEmpty(); poll++) {
      if (poll == POLLS_TO_SETTLE) {
        cluster.machines().forEach(it -> world.trace(() -> it + " " + Cluster.statusOf(it)));
        throw new Violation("a purge takes no later timer, outcome or answer", "keys " + unsettled);
      }
      for (String key : List.copyOf(unsettled)) {
        read(
            key,
            state -> {
              if (state.owed() == 0 && state.epoch() >= claimedEpochs.getOrDefault(key, 0)) {
                unsettled.remove(key);
              }
            });
      }
      poll();
    }
  }

  private void send(GroupRequest.Command command) {
    int known = epochs.getOrDefault(command.key(), 0);
    ask(
        command.key(),
        command,
        reply -> {
          KeyState first = answers.get(command.idempotencyKey());
          if (reply instanceof GroupReply.Done done) {
            KeyState state = ValueJson.read(done.body(), KeyState.class);
            if (state.epoch() < known || (first != null && !first.equals(state))) {
              history.fail(
                  new Violation(
                      "a repeat neither runs nor gets a purged answer",
                      state + " after " + first + " and epoch " + known));
            }
            answers.put(command.idempotencyKey(), state);
            epochs.merge(command.key(), state.epoch(), Math::max);
          } else if (first != null
              && reply instanceof GroupReply.Failure failure
              && failure.problem() == GroupReply.Problem.PURGED) {
            claimedEpochs.merge(command.key(), first.epoch() + 1, Math::max);
          }
        });
  }

  private void read(String key, Consumer<KeyState> then) {
    ask(
        key,
        new GroupRequest.Query(EpochApp.NAME, key, EpochApp.STATE, Map.of()),
        reply -> {
          if (reply instanceof GroupReply.Done done) {
            KeyState state = ValueJson.read(done.body(), KeyState.class);
            world.trace(() -> key + " has " + state);
            then.accept(state);
          }
        });
  }

  private void ask(String key, GroupRequest request, Consumer<GroupReply> then) {
    cluster.askPrimaries(KeyGroups.groupOf(key, cluster.shape().groups()), request, then);
  }

  private void poll() {
    history.runFor(100 * World.MILLI);
  }
}
