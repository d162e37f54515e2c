package dev.semel.simulator.restore;

import dev.semel.engine.Engine;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ProviderLedger;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A restore beside the live cluster. Its operator tries to make it call, and it must not. */
record Drill(RestoreTool tool, Catalogues catalogues, Supplier<Engine> engines) {
  private static final int POLLS = 12;

  /** {@code load} lets the live cluster go on for a moment. */
  void play(RestoreRequest request, ProviderLedger ledger, Runnable load) {
    World world = tool.world();
    History own = new History(world);
    own.add(
        event -> {
          if (event instanceof Event.Sent || event instanceof Event.Admitted) {
            throw new Violation("a drill calls nobody", event.toString());
          }
        });
    FakeServices nobody = new FakeServices(world, own, catalogues);
    RestoreTool.Result result =
        tool.run(
            request,
            (_, _) -> List.of(),
            map -> new Cluster(world, own, tool.shape(), engines, nobody, map));
    if (!(result instanceof RestoreTool.Restored(Cluster drill, var _, var _))) {
      throw new Violation("a drill to the archive's end is not refused", result.toString());
    }
    world.reached(Rare.DRILL_RUN);
    drill.machines().forEach(Machine::start);
    Users testers = new Users(world, own, drill, ledger, List.of(), false, false, _ -> {}, _ -> {});
    for (int poll = 0; poll < POLLS; poll++) {
      IntStream.range(0, tool.shape().groups())
          .forEach(group -> testers.ask(group, new GroupRequest.Release(null), _ -> {}));
      testers.operate();
      load.run();
      own.throwIfViolated();
    }
    drill.machines().forEach(Machine::destroy);
  }
}
