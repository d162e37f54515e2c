package dev.semel.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.restore.Planner;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A take-over's dealings with one old node, which has uploaded all whenever it answers. */
class OldClusterTest {
  private static final byte[] DRAINED =
      "{\"groups\": 1, \"drained\": [0], \"uploading\": false}".getBytes(UTF_8);

  private final EventLoopGroup loops = Transport.loops("old-node", 1);
  private final Semaphore requests = new Semaphore(0);
  private volatile boolean isCutOff;
  private volatile byte[] answer = DRAINED;
  private HttpServer node;

  @TempDir Path folder;

  @BeforeEach
  void start() throws IOException {
    node =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (_, responder) -> {
              responder.respond(HttpResponse.json(isCutOff ? 502 : 200, answer));
              requests.release();
            });
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void theDrainIsRenewedWhileTheCommandDoesOtherWork() throws Exception {
    try (Planner.Draining drain = drain()) {
      awaitRounds();

      assertThat(drain.doubt()).isNull();
      assertThat(drain.shutOut()).isNull();
    }
  }

  @Test
  void aNodeThatFirstAnswersAfterTheDrainHasProvedNothing() throws Exception {
    isCutOff = true;
    try (Planner.Draining drain = drain()) {
      assertThat(drain.doubt()).as("nothing shows that it runs").isNull();
      isCutOff = false;
      awaitRounds();

      assertThat(drain.doubt()).contains("did not confirm");
      assertThat(drain.shutOut()).contains("did not confirm");
    }
  }

  @Test
  void aCutAfterTheDrainUndoesItsProof() throws Exception {
    try (Planner.Draining drain = drain()) {
      isCutOff = true;
      awaitRounds();
      isCutOff = false;
      awaitRounds();

      assertThat(drain.doubt()).contains("did not confirm");
    }
  }

  @Test
  void aRestartThatFailsNoRoundUndoesTheProof() throws Exception {
    try (Planner.Draining drain = drain()) {
      answer = "{\"groups\": 1, \"drained\": [0], \"sinceNanos\": 7}".getBytes(UTF_8);
      awaitRounds();

      assertThat(drain.doubt()).contains("did not confirm");
      assertThat(drain.shutOut()).contains("did not confirm");
    }
  }

  private void awaitRounds() throws InterruptedException {
    requests.drainPermits();
    assertThat(requests.tryAcquire(4, 60, SECONDS)).isTrue();
  }

  private Planner.Draining drain() throws IOException {
    Path file = folder.resolve("semel.toml");
    Files.writeString(file, "[[nodes]]\nid = 1\nhttp = \"127.0.0.1:1\"\npeer = \"127.0.0.1:2\"\n");
    return new OldCluster(new SurvivingNodes(ClusterFile.read(file), true), _ -> {})
        .drain("0000000000aa", Map.of(1, "127.0.0.1:" + node.address().getPort()));
  }
}
