package dev.semel.outbox.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.semel.primary.port.Destination;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes share a destination's {@code calls-per-second}. Group g is led by node g modulo their
 * number.
 */
class DeclaredRateTest {
  private static final int LIMIT = 2000;

  private final ModelCluster cluster = limited(4, LIMIT);
  private final List<Long> callMillis = new ArrayList<>();

  private static ModelCluster limited(int nodes, int limit) {
    return new ModelCluster(nodes, Destination.fenced("sms").withCallsPerSecond(limit));
  }

  @ParameterizedTest(name = "{0} nodes, {1} calls a second, {2} busy groups, {3} apart")
  @CsvSource({
    "4, 4, 1, 1",
    "4, 4, 4, 4",
    "4, 100, 1, 1",
    "4, 100, 16, 4",
    "4, 8000, 1, 1",
    "4, 8000, 3, 4",
    "4, 8000, 16, 4",
    "5, 200, 1, 1",
    "20, 200, 1, 1",
    "64, 200, 1, 1",
    "20, 10, 20, 1",
    "64, 8000, 64, 1"
  })
  void busyGroupsShareTheWholeLimitEvenly(int nodes, int limit, int busy, int apart) {
    ModelCluster sized = limited(nodes, limit);
    for (int i = 0; i < busy; i++) {
      sized.groups.get(i * apart).inherit(1_000_000);
    }
    sized.run(5, 0);
    sized.run(50, 0);

    assertThat(sized.answered).isCloseTo(50L * limit, withinPercentage(1));
    for (int i = 0; i < busy; i++) {
      assertThat(sized.groups.get(i * apart).answered).isGreaterThan(40 * limit / busy);
    }
  }

  @Test
  void idleNodesLendTheirPartsAndTakeThemBack() {
    runWithBusyNodes(0b01, 5);
    runWithBusyNodes(0b01, 5);
    assertThat(cluster.groups.get(0).answered).isCloseTo(5 * LIMIT, withinPercentage(2));
    runWithBusyNodes(0b11, 5);
    assertThat(cluster.groups.get(1).answered).isGreaterThan(4 * LIMIT / 2);
  }

  @Test
  void theLimitHoldsWhileDemandAndTheBrokerMove() {
    for (int round = 0; round < 200; round++) {
      int busy = cluster.random.nextInt(1, 16);
      if (round % 3 == 0) {
        cluster.broker = new RateBroker(ModelCluster.GROUPS, cluster.nanos());
      }
      runWithBusyNodes(busy, 1 + cluster.random.nextInt(4));
    }
    assertThat(mostInASecond()).isBetween(LIMIT * 98 / 100, LIMIT * 103 / 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatLosesTheBrokerGoesOnWithItsOwnGroupsPart(boolean requestsArrive) {
    runWithBusyNodes(0b01, 3);
    cluster.hearsBroker = node -> node != 1;
    cluster.reachesBroker = node -> requestsArrive || node != 1;
    runWithBusyNodes(0b11, 6);
    runWithBusyNodes(0b11, 4);

    assertThat(cluster.groups.get(1).answered).isCloseTo(LIMIT, withinPercentage(2));
    assertThat(mostInASecond()).isLessThan(LIMIT * 103 / 100);
  }

  @Test
  void aNewBrokerLendsNothingThatASilentNodeMayStillHold() {
    runWithBusyNodes(0b01, 3);
    cluster.reachesBroker = node -> node != 0;
    cluster.broker = new RateBroker(ModelCluster.GROUPS, cluster.nanos());
    runWithBusyNodes(0b11, 6);

    assertThat(mostInASecond()).isLessThan(LIMIT * 103 / 100);
  }

  @Test
  void aDeposedPrimaryThatCanStillSendClaimsNoShare() {
    runWithBusyNodes(0b10, 3);
    cluster.groups.forEach(group -> group.inContact = group.node != 1);
    Set<Integer> askers = new HashSet<>();
    cluster.reachesBroker = askers::add;
    runWithBusyNodes(0b11, 3);

    assertThat(askers).containsExactlyInAnyOrder(0, 2, 3);
  }

  private void runWithBusyNodes(int bits, int seconds) {
    for (int node = 0; node < 4; node++) {
      cluster.groups.get(node).backlog = ((bits >> node) & 1) * 1_000_000;
    }
    cluster.run(seconds, 0);
    callMillis.addAll(cluster.callMillis);
  }

  private int mostInASecond() {
    int most = 0;
    for (int first = 0, last = 0; last < callMillis.size(); last++) {
      while (callMillis.get(last) - callMillis.get(first) >= 1000) {
        first++;
      }
      most = Math.max(most, last - first + 1);
    }
    return most;
  }
}
