package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.Vault;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.BucketServer;
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive in a real S3-compatible server. */
@Tag("external")
class BucketTest extends ProcessTest {
  private static BucketServer server;

  @BeforeAll
  static void startServer(@TempDir Path data) throws Exception {
    server = new BucketServer(data);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void ofWritersThatRaceForANameExactlyOneWins() throws Exception {
    Vault store =
        new Vault(
            new BucketStore(server.access(), BucketServer.BUCKET, "race/"),
            new ArchiveKey("k".repeat(32)));
    // The server makes a loser wait for seconds, so all the races run at once.
    try (ExecutorService writers = Executors.newFixedThreadPool(48)) {
      List<Future<Boolean>> puts =
          writers.invokeAll(
              IntStream.range(0, 150)
                  .<Callable<Boolean>>mapToObj(
                      i -> () -> putUntilAnswered(store, "a/" + i / 3, new byte[] {(byte) i}))
                  .toList());
      for (int i = 0; i < puts.size(); i++) {
        assertThat(puts.get(i).get()).isEqualTo(store.get("a/" + i / 3)[0] == (byte) i);
      }
    }
  }

  @Test
  void aListingGoesPastOnePage() throws IOException {
    BucketStore store = new BucketStore(server.access(), BucketServer.BUCKET, "many objects/");
    List<String> names = IntStream.range(0, 1100).mapToObj(i -> "a/b/" + i).toList();
    for (String name : names) {
      store.putIfAbsent(name, new byte[1]);
    }
    assertThat(store.list("a")).containsExactly("b");
    assertThat(store.list("a/b")).hasSize(1100).contains("0", "1099");
    store.deleteAll("a/b", names);
    assertThat(store.list("a/b")).isEmpty();
    assertThat(store.get("a/b/0")).isNull();
  }

  @Test
  void aClusterArchivesToItAndIsShutOutByASeal() throws Exception {
    String name =
        cluster
            .configure(
                SMALL + "\n[backup]\nkey = \"" + "k".repeat(32) + "\"\n" + server.settings(), 3)
            .startAll()
            .map()
            .cluster();
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).threads(1).deadline(LocalCluster.PATIENCE).build()) {
      client.send(Call.command("outbox", "ada", "transact", "first", "{}".getBytes(UTF_8))).join();
    }
    eventually(() -> Run.on(cluster, "backup", "status").succeeded());
    cluster.file().backup().open().history(name).seal();
    eventually(
        () ->
            assertThat(Run.on(cluster, "status").exitedWith(1).out())
                .contains("a restore has taken over"));
    Run.on(cluster, "backup", "verify").succeeded();

    Files.writeString(
        cluster.config(), Files.readString(cluster.config()).replace("test-secret-key", "wrong"));
    assertThat(Run.on(cluster, "backup", "status").exitedWith(1).err())
        .contains("the bucket semel", "403");
  }

  /** A put may time out behind the server's lock. A node then repeats it, and so does this. */
  private static boolean putUntilAnswered(Vault store, String name, byte[] contents) {
    return Awaitility.await()
        .atMost(LocalCluster.PATIENCE)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreException(IOException.class)
        .until(() -> store.put(name, contents), _ -> true);
  }
}
