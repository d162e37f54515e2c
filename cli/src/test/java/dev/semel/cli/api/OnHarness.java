package dev.semel.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.client.Keys;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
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
    for (int group = 0; group < Harness.GROUPS; group++) {
      runARefusedCommand(group);
    }
  }

  /**
   * These nodes do not rehearse, so a first command loads classes on their only loop, and can
   * outlast that time too. One that is refused writes no record and makes no call.
   */
  private void runARefusedCommand(int group) {
    String key =
        Stream.iterate(0, number -> number + 1)
            .map(number -> "cold-" + number)
            .filter(it -> Keys.groupOf(it, Harness.GROUPS) == group)
            .findFirst()
            .orElseThrow();
    String target = "/v1/apps/outbox/" + key + "/transact";
    String json = "{'expectedVersion':9,'effects':[{'name':'a','destination':'sms','path':'/ok'}]}";
    eventually(
        () -> assertThat(nodes.send(1, true, nodes.command(target, json)).status()).isEqualTo(409));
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
