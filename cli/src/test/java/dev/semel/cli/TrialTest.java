package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.ClusterMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup of nodes 1 and 2 that is tried out beside the live cluster of three. */
class TrialTest extends CopiedFoldersTest {
  private LocalCluster trial;
  private ClusterMap liveMap;

  @BeforeEach
  void startTrial() throws Exception {
    trial = new LocalCluster(folder.resolve("trial"), Semel.class, JavaProcess.LIGHT_OPTIONS);
    trial.configure(ONE_GROUP, 2);
    addOnceAndBackUp(1, 2);
    for (int node : List.of(1, 2)) {
      copy(backup(node), trial.data(node));
      trial.start(node);
    }
    liveMap = trial.await(it -> Stream.of(1, 2, 3).allMatch(it::isServing)).map();
  }

  @AfterEach
  void killTrial() {
    trial.close();
  }

  @Test
  void isRefusedIfItReachesALiveNode() throws Exception {
    for (Run run :
        List.of(
            Run.on(trial, "recover", "copies"),
            Run.on(trial, "recover", "copies", "--without", "3"),
            Run.on(trial, "recover", "keep", "1"))) {
      assertThat(run.exitedWith(2).err()).contains("node 1 runs twice", "node 3 answers");
    }
    trial.declare(3, "");
    Run.on(trial, "recover", "copies", "--without", "3").succeeded();

    assertThat(cluster.await(ClusterStatus::healthy).map()).isEqualTo(liveMap);
    assertThat(add().text()).isEqualTo("2");
  }

  @Test
  void keepsNoLiveAddressOfANodeThatItGivesUp() throws Exception {
    cluster.node(3).kill();
    assertThat(Run.on(trial, "recover", "copies", "--without", "3").exitedWith(2).err())
        .contains("node 3 would stay at the map's");

    trial.declare(3, "");
    Run.on(trial, "recover", "copies", "--without", "3").succeeded();

    assertThat(trial.await(ClusterStatus::serving).map().nodes()).isEqualTo(trial.file().nodes());
  }
}
