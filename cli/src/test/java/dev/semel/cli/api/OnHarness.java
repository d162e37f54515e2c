package dev.semel.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests that share one {@link Harness}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
public abstract class OnHarness {
  protected Harness nodes;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    nodes = new Harness(folder);
    // A cold node's first TLS handshake can outlast the time that it gives a forwarded request.
    for (int node = 1; node <= 3; node++) {
      for (int group = 0; group < Harness.GROUPS; group++) {
        awaitAnswer(node, "/v1/groups/" + group + "/effects");
      }
    }
  }

  @AfterAll
  void stop() {
    if (nodes != null) {
      nodes.close();
    }
  }

  /** Waits until the node answers this read, which it may have to forward. */
  protected void awaitAnswer(int node, String target) {
    eventually(() -> assertThat(nodes.get(node, target).status()).isEqualTo(200));
  }

  protected static void eventually(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofMinutes(1)).pollInSameThread().untilAsserted(assertion);
  }
}
