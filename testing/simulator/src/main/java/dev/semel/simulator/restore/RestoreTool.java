package dev.semel.simulator.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.BadArchive;
import dev.semel.engine.restore.Finding;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.server.restore.StoreBuilder;
import dev.semel.server.restore.TakeOverTrial;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.Drive;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.FakeStore;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Does what {@code semel restore} does on each machine, with the shipped planner and trial. */
record RestoreTool(World world, FakeArchive storage, ClusterShape shape)
    implements TakeOverTrial.EmptyStores {
  /** A restore's end. */
  sealed interface Result {}

  /** The cluster has yet to be started. */
  record Restored(Cluster cluster, RestorePlan plan, List<Finding> findings) implements Result {}

  /** The old cluster is unharmed. */
  record Refused(String why) implements Result {}

  Result run(
      RestoreRequest request, Planner.Survivors survivors, Function<ClusterMap, Cluster> machines) {
    Archive archive = new Archive(storage.forCommands(), request.trust() == Trust.INCOMPLETE);
    Planner planner = new Planner(archive, FakeArchive.URL, archive.vault(), request, survivors);
    long seals = seals();
    List<Finding> findings = new ArrayList<>();
    try {
      Planner.Trial trial = new TakeOverTrial(archive, null, 1, this, Runnable::run, Runnable::run);
      RestorePlan first = planner.planFor(1, true, this::nowMillis, world.prng(), trial);
      Cluster next = machines.apply(first.map());
      for (int node = 1; node <= shape.nodes(); node++) {
        int id = node;
        RestorePlan plan = planner.planFor(node, false, nowMillis(), world.prng());
        var _ =
            in(
                next.machine(node).data().store(),
                store ->
                    new StoreBuilder(
                            archive, plan, id, store, Runnable::run, Runnable::run, findings::add)
                        .build());
        planner.claim(plan, node, new byte[0]);
      }
      world.trace(
          () ->
              "RESTORE as "
                  + first.map().cluster()
                  + " with "
                  + RestoreOptions.of(request)
                  + ": "
                  + first.groups());
      for (Finding it : findings) {
        world.trace(
            () ->
                "listed: %s %s %s %s"
                    .formatted(it.kind(), it.id(), it.row().intent().path(), it.fate()));
      }
      return new Restored(next, first, findings);
    } catch (BadArchive | IllegalArgumentException refusal) {
      world.trace(() -> "OPERATOR is refused a restore: " + refusal);
      if (seals() > seals) {
        throw new Violation(
            "a take-over that has sealed a history is not refused", refusal.toString());
      }
      return new Refused(String.valueOf(refusal.getMessage()));
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  @Override
  public <T> T lend(RestorePlan plan, TakeOverTrial.StoreWork<T> work) throws IOException {
    return in(new FakeStore(world, new Drive(world, shape.syncNanos()), shape.missChance()), work);
  }

  long nowMillis() {
    return Machine.WALL_ORIGIN_MILLIS + world.now() / World.MILLI;
  }

  private long seals() {
    return storage.names().stream().filter(it -> it.endsWith("/sealed")).count();
  }

  private <T> T in(FakeStore files, TakeOverTrial.StoreWork<T> work) throws IOException {
    FakeProcess process =
        new FakeProcess(
            world,
            cause -> {
              throw Violation.of(cause);
            });
    try (StateStore store = files.open(process, shape.store(), (_, _, _, _) -> {})) {
      return work.on(store);
    } catch (DamagedDisk failure) {
      throw Violation.of(failure);
    } finally {
      process.end();
    }
  }
}
