package dev.semel.cli;

import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Tests with real node processes. One that fails leaves its folder, with the nodes' logs. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
abstract class ProcessTest {
  static final String SMALL = "groups = 8\nloops = 2";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LocalCluster cluster;

  @BeforeEach
  void makeCluster() throws IOException {
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
  }

  @AfterEach
  void killCluster() {
    cluster.close();
  }

  void awaitLog(int node, String text) throws IOException, InterruptedException {
    while (!cluster.node(node).output().contains(text)) {
      Thread.sleep(50);
    }
  }

  /** Takes a stopped node's data away, as if its disk had been swapped for an empty one. */
  void wipe(int node) throws IOException {
    Files.move(cluster.data(node), Files.createTempDirectory(folder, "wiped").resolve("data"));
  }

  static void eventually(ThrowingRunnable assertion) {
    Awaitility.await().atMost(LocalCluster.PATIENCE).pollInSameThread().untilAsserted(assertion);
  }
}
