package dev.semel.simulator.workload;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeArchive.Trouble;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.function.BooleanSupplier;

/** Troubles the archive beside all other faults. Sometimes an operator detaches it meanwhile. */
public record ArchiveFaults(
    World world, FakeArchive archive, FakeClient client, BooleanSupplier isOver) {
  private static final int TRIES = 4;

  public void start() {
    world.after(world.prng().millis(20, 6_000), this::strike);
  }

  private void strike() {
    if (isOver.getAsBoolean()) {
      return;
    }
    Prng prng = world.prng();
    Trouble trouble = prng.oneOf(Trouble.values());
    int nodes = prng.nextBoolean() ? -1 : prng.nextInt();
    long nanos = prng.millis(100, 5_000);
    world.trace(
        () ->
            "FAULT the archive is " + trouble + " for the nodes " + Integer.toBinaryString(nodes));
    world.after(nanos, archive.suffer(trouble, node -> (nodes >> node & 1) == 1));
    world.after(nanos, this::start);
    if (prng.chance(0.15)) {
      int group = prng.nextInt(client.groups());
      world.after(prng.nextLong(nanos), () -> setDetached(group, true));
      world.after(nanos + prng.millis(1, 2_000), () -> setDetached(group, false));
    }
  }

  private void setDetached(int group, boolean detached) {
    client.send(
        group,
        new GroupRequest.SetDetached(detached, detached && world.now() % 2 == 0, ""),
        null,
        TRIES,
        _ -> {});
  }
}
