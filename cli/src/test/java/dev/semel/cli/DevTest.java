package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.testing.Traffic;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.server.config.FreePorts;
import dev.semel.server.fixtures.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DevTest extends ProcessTest {
  private static final int PEER_OFFSET = 100;

  @Test
  void keepsItsDataAndStopsItsNodes() throws Exception {
    String data = "--data=" + folder;
    assertThat(Run.of("dev", data, "--groups=0").exitedWith(2).err()).contains("groups must be");

    List<String> arguments =
        List.of(
            "dev",
            data,
            "--nodes=1",
            "--groups=4",
            "--port=" + claimPorts(),
            "--fenced=pay=http://127.0.0.1:" + FreePorts.next());
    JavaProcess dev =
        new JavaProcess(JavaProcess.LIGHT_OPTIONS, Semel.class, arguments, folder.resolve("log"));
    try {
      awaitServing(dev);
      assertThat(cluster.config()).content().contains("[[nodes]]", "[destinations.\"pay\"]");
      try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
        Traffic traffic = new Traffic(client);
        traffic.round();
        List<ProcessHandle> nodes = dev.process().children().toList();
        dev.stop();
        assertThat(nodes).hasSize(1).noneMatch(ProcessHandle::isAlive);
        assertThat(dev.output()).doesNotContain("has stopped");
        assertThat(Run.of("inspect", folder.toString()).exitedWith(2).err()).contains("node-1");
        assertThat(Run.of("dev", data, "--nodes=3").exitedWith(2).err())
            .contains("holds a cluster of 1 nodes and 4 groups");

        // It is told no port now, so the client finds it only if the folder has kept them.
        List<String> again = arguments.stream().filter(it -> !it.startsWith("--port=")).toList();
        dev =
            new JavaProcess(JavaProcess.LIGHT_OPTIONS, Semel.class, again, folder.resolve("log2"));
        awaitServing(dev);
        traffic.round();
      }
    } finally {
      dev.stop();
    }
  }

  @Test
  void devDeploysAChangedJarAndOutlivesABrokenOne() throws Exception {
    Path jar = Files.move(Jars.of(folder, FoundingTest.Greeter.class), folder.resolve("app.jar"));
    List<String> arguments =
        List.of("dev", "--data=" + folder, "--nodes=1", "--groups=4", "--app=" + jar);
    JavaProcess dev =
        new JavaProcess(JavaProcess.LIGHT_OPTIONS, Semel.class, arguments, folder.resolve("log"));
    try {
      awaitServing(dev);
      Files.writeString(jar, "half a jar");
      eventually(() -> assertThat(dev.output()).contains("The changed jars do not run"));

      Files.move(
          Jars.of(folder, RightsTest.Loyalty.class), jar, StandardCopyOption.REPLACE_EXISTING);

      eventually(() -> assertThat(dev.output()).contains("Every group runs the changed jars"));
      try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
        assertThat(client.send(Call.query("loyalty", "ann", "rate")).join().status())
            .isEqualTo(200);
      }
    } finally {
      dev.stop();
    }
  }

  /**
   * A value for {@code --port} whose two ports this process holds. Those that {@code dev} finds by
   * itself are free for other tests while it is stopped.
   */
  private static int claimPorts() throws IOException {
    Set<Integer> claimed = new HashSet<>();
    while (true) {
      int peer = FreePorts.next();
      if (claimed.contains(peer - PEER_OFFSET)) {
        return peer - PEER_OFFSET;
      }
      claimed.add(peer);
    }
  }

  private static void awaitServing(JavaProcess dev) throws Exception {
    while (!dev.output().contains("is serving at")) {
      assertThat(dev.process().isAlive()).as(dev.output()).isTrue();
      Thread.sleep(50);
    }
  }
}
