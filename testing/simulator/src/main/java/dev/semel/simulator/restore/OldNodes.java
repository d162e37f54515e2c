package dev.semel.simulator.restore;

import dev.semel.backup.layout.Shortfall;
import dev.semel.host.Host;
import dev.semel.server.restore.Planner;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The nodes of the old cluster that a take-over reaches.
 *
 * @param pause lets some time pass
 * @param gaps looks whenever they have been asked, as they are before and after each trial
 */
record OldNodes(List<Machine> machines, int groups, Runnable pause, GapWatch gaps)
    implements Planner.Survivors {
  private static final int POLLS_OF_A_DRAIN = 12;

  @Override
  public List<Shortfall> ask(String history, Map<Integer, String> addresses) {
    Set<Integer> heard = new TreeSet<>();
    machines.stream().filter(it -> it.withHandler(_ -> {})).forEach(it -> heard.add(it.node()));
    List<Shortfall> evidence = new ArrayList<>();
    tell(
        (node, host) -> {
          var _ =
              host.archiveStatusBeside(heard)
                  .thenAccept(status -> status.evidence(node, groups).forEach(evidence::add));
        });
    if (!heard.isEmpty()) {
      gaps.look();
    }
    return List.copyOf(evidence);
  }

  @Override
  public Planner.Draining drain(String history, Map<Integer, String> addresses) {
    Set<Integer> drained = new HashSet<>();
    for (int poll = 0; poll < POLLS_OF_A_DRAIN && drained.size() < groups; poll++) {
      tell((_, host) -> drained.addAll(host.drain().drained()));
    }
    return () -> {
      tell((_, host) -> host.onSealed());
      return null;
    };
  }

  private void tell(BiConsumer<Integer, Host> request) {
    boolean isHeard = false;
    for (Machine machine : machines) {
      NodeProcess process = machine.process();
      isHeard |= process != null && process.withHost(host -> request.accept(machine.node(), host));
    }
    if (isHeard) {
      pause.run();
    }
  }
}
