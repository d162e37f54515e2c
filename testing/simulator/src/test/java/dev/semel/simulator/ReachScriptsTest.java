package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.host.status.HostStatus;
import dev.semel.primary.port.Destination;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which failures to reach a third party move groups. Each node probes at its own times. */
class ReachScriptsTest {
  /** What a node declares when it starts. */
  private final List<Destination> declared = new ArrayList<>();

  private ScriptedCluster semel;
  private Machine first;

  /** Restarts one node, so that its probes are out of step. */
  private void start(String... addresses) {
    declared.add(FakeServices.declare(Provider.CARDS).withAddresses(List.of(addresses)));
    semel = new ScriptedCluster(5, 10, 1, HostSettings.DEFAULTS, 0, declared);
    first = semel.cluster.machine(1);
    first.kill();
    semel.run(1_200 * MILLI);
    first.start();
    semel.run(30 * SECOND);
    semel.await("the groups are spread", () -> leads(first) == 2);
  }

  @Test
  void aProvidersOutageAndItsReturnMoveNoGroup() {
    start("cards");
    long views = status(first).viewChanges();
    for (int outage = 0; outage < 6; outage++) {
      ServiceTrouble down = cutOff(ServiceTrouble.ANY_NODE);
      semel.run(10_300 * MILLI);
      assertThat(status(first).nodeHealth().unreachable()).containsExactly("cards");
      semel.services.end(down);
      semel.run((6 + outage) * SECOND);
    }
    assertThat(status(first).viewChanges()).isEqualTo(views);
  }

  @Test
  void norDoesANodeThatNoLongerDeclaresItDrawEveryGroup() {
    start("cards");
    cutOff(ServiceTrouble.ANY_NODE);
    declared.clear();
    for (Machine machine : List.of(first, semel.cluster.machine(2))) {
      restart(machine);
      assertThat(leads(machine)).isEqualTo(2);
      assertThat(status(machine).nodeHealth().failedProbes()).isEmpty();
    }

    for (int node = 3; node <= 5; node++) {
      restart(semel.cluster.machine(node));
    }
    assertThat(status(first).nodeHealth().unreachable()).isEmpty();
  }

  @Test
  void theFirstNodeToDeclareAnAddressThatIsDownTakesItsGroupsBack() {
    start("cards");
    declared.set(0, declared.getFirst().withAddresses(List.of("cards", "down")));
    restart(first);

    assertThat(status(first).nodeHealth().unreachable()).containsExactly("cards (URL 2)");
    assertThat(leads(first)).isEqualTo(2);
  }

  @Test
  void aNodeThatAloneIsCutOffHandsOverToPeersThatDeclareLess() {
    start("cards");
    declared.add(FakeServices.declare(Provider.SMS).withAddresses(List.of("down")));
    restart(first);
    cutOffTheFirstNodeUntilItHasHandedOver();
  }

  @Test
  void aNodeThatAloneIsCutOffHandsEachGroupOverOnce() {
    start("cards");
    cutOffTheFirstNodeUntilItHasHandedOver();
  }

  @Test
  void soDoesOneWhoseServiceHasAnotherAddressThatIsDownForAll() {
    start("cards", "down");
    cutOffTheFirstNodeUntilItHasHandedOver();
    assertThat(status(first).nodeHealth().unreachable())
        .containsExactly("cards (URL 1)", "cards (URL 2)");
  }

  private void cutOffTheFirstNodeUntilItHasHandedOver() {
    long handOvers = status(first).handOvers();
    cutOff(first.node());
    semel.run(15 * SECOND);
    assertThat(leads(first)).isZero();
    semel.run(30 * SECOND);
    assertThat(leads(first)).isZero();
    assertThat(status(first).handOvers()).isEqualTo(handOvers + 2);
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
    semel.run(60 * SECOND);
  }

  private ServiceTrouble cutOff(int node) {
    ServiceTrouble trouble =
        new ServiceTrouble(Provider.CARDS, node, CallFault.REFUSED_CONNECTION, 1);
    semel.services.begin(trouble);
    return trouble;
  }

  private static int leads(Machine machine) {
    return status(machine).nodeHealth().load().groups();
  }

  private static HostStatus status(Machine machine) {
    return requireNonNull(requireNonNull(machine.process()).host()).status();
  }
}
