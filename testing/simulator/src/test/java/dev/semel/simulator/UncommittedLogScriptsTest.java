package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.Host;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What whole hosts do when entries that have not committed take all the room for the log. */
class UncommittedLogScriptsTest {
  private static final int GROUPS = 5;
  private static final int COMMANDS = 20;
  private static final int CHECKPOINT_BYTES = 100_000;
  private static final int UNCOMMITTED_BYTES = 8 * CHECKPOINT_BYTES;

  private final ScriptedCluster semel =
      new ScriptedCluster(5, GROUPS, HostSettings.DEFAULTS.withMemory(CHECKPOINT_BYTES, 0));
  private final List<GroupReply> replies = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-blank"})
  void nodesThatAreFullOfTheirOwnEntriesStillTakeEachOthers(String command) {
    fillEveryNodeWith(command).run();
    semel.run(SECOND);

    assertThat(replies).hasSize(GROUPS * COMMANDS).allMatch(GroupReply.Done.class::isInstance);
    assertEveryGroupTakesCommands();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "store-blank"})
  void soDoTheyAfterAPowerCut(String command) {
    fillEveryNodeWith(command).run();
    semel.cluster.machines().forEach(Machine::cutPower);
    semel.cluster.machines().forEach(Machine::start);
    semel.run(5 * SECOND);

    assertEveryGroupTakesCommands();
  }

  @Test
  void checkpointsDoNotLogThemAgainWithoutABreak() {
    Runnable heal = fillEveryNodeWith("store");
    Host host = requireNonNull(requireNonNull(semel.cluster.machine(1).process()).host());
    long before = host.position().offset();
    semel.run(2 * SECOND);

    assertThat(host.position().offset() - before).isLessThan(2 * UNCOMMITTED_BYTES);
    heal.run();
    semel.run(5 * SECOND);
    assertEveryGroupTakesCommands();
  }

  /** Each node leads one group, whose entries are lost until the result is run. */
  private Runnable fillEveryNodeWith(String command) {
    semel.run(5 * SECOND);
    List<Machine> primaries = IntStream.range(0, GROUPS).mapToObj(semel::primary).toList();
    assertThat(primaries).doesNotHaveDuplicates();
    Hazard loss = Hazard.cut((_, _, channel) -> channel != Network.HEARTBEAT_CHANNEL);
    Runnable heal = semel.cluster.network().add(loss);
    byte[] length = ("" + UNCOMMITTED_BYTES / COMMANDS).getBytes(UTF_8);
    for (Machine primary : primaries) {
      int group = primaries.indexOf(primary);
      for (int i = 0; i < COMMANDS; i++) {
        GroupRequest request =
            new GroupRequest.Command("ballast", "record " + i, command, "once", length, 0);
        primary.withHandler(handler -> handler.submit(group, request, replies::add));
      }
    }
    semel.run(200 * MILLI);
    return heal;
  }

  private void assertEveryGroupTakesCommands() {
    semel.run(SECOND);
    IntStream.range(0, GROUPS).forEach(group -> assertThat(semel.count(group)).isEqualTo(1));
  }
}
