package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeArchive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An archive that is slow but works delays a busy group's answers, and refuses none. */
class SlowArchiveTest {
  private static final GroupRequest EVENT =
      new GroupRequest.Command("ballast", "counter", "count", "event", "1".getBytes(UTF_8), 0)
          .asEvent();

  private final ScriptedCluster semel = new ScriptedCluster(3, 1, HostSettings.DEFAULTS);
  private final FakeArchive archive = new FakeArchive(semel.world, true, Duration.ofDays(1));

  @BeforeEach
  void attach() {
    var _ = semel.cluster.archiveTo(archive);
    semel.cluster.machines().forEach(Machine::kill);
    semel.cluster.machines().forEach(Machine::start);
    serve(15 * SECOND);
    archive.delayBy(2100 * MILLI);
    serve(5 * SECOND);
  }

  @Test
  void anEventSucceedsAndItsRepeatWaitsForNoLaterEntry() {
    assertThat(answersWithin(10 * SECOND, EVENT))
        .singleElement()
        .isInstanceOf(GroupReply.Done.class);
    assertThat(answersWithin(500 * MILLI, EVENT))
        .singleElement()
        .isInstanceOf(GroupReply.Done.class);
  }

  private List<GroupReply> answersWithin(long nanos, GroupRequest request) {
    List<GroupReply> replies = new ArrayList<>();
    semel.primary(0).withHandler(handler -> handler.submit(0, request, replies::add));
    serve(nanos);
    return replies;
  }

  private void serve(long nanos) {
    for (long end = semel.world.now() + nanos; semel.world.now() < end; ) {
      semel.store(0, 10);
      semel.run(100 * MILLI);
    }
  }
}
