package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.format.Deployment;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Deployments beside an archive that takes requests and answers none. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchiveSetupTest {
  private static final Deployment NEXT = Deployment.NONE.next(List.of(), null);

  private final Semaphore asked = new Semaphore(0);
  private volatile CompletableFuture<Boolean> answers = CompletableFuture.completedFuture(true);
  private ArchivePorts archive;
  private ClusterMap map;

  @BeforeEach
  void hang(@TempDir Path folder) throws IOException {
    Path config = folder.resolve("cluster.toml");
    Files.writeString(folder.resolve("key"), "k".repeat(32));
    Files.writeString(
        config,
        """
        backup = { url = 'archive', key = '${file:key}' }
        nodes = [{ id = 1, http = '127.0.0.1:7001', peer = '127.0.0.1:7101' }]
        """);
    ClusterFile file = ClusterFile.read(config);
    Ports ports =
        new Ports() {
          @Override
          public ObjectStore archive(ObjectStore real) {
            return gated(new MemoryStore());
          }
        };
    archive =
        ArchiveSetup.portsFor(
            new NodeOptions(config, file, 1, folder, null, false), ports, List.of());
    map = ClusterMap.found(file.nodes(), 1, Map.of(1, "1"));
    var _ = archive.archive().create(new Random(1));
    var _ = describe();
    var _ = asked.drainPermits();
    answers = new CompletableFuture<>();
  }

  @AfterEach
  void mend() {
    answers.complete(true);
  }

  @Test
  void aDetachedClusterDeploysWithoutItAndOwesTheJars() throws Exception {
    assertThat(archive.describer().owesJars()).isFalse();

    ArchiveSetup.storeJars(NEXT, archive, map, failing(State.DETACHED));

    assertThat(asked.availablePermits()).isZero();
    assertThat(archive.describer().owesJars()).isTrue();
  }

  @Test
  void anAttachedOneRefusesWithoutIt() {
    assertThatThrownBy(() -> ArchiveSetup.storeJars(NEXT, archive, map, failing(State.HELD)))
        .hasMessageContainingAll("it does not answer", "semel backup detach");

    assertThat(asked.availablePermits()).isZero();
    assertThat(archive.describer().owesJars()).isFalse();
  }

  @Test
  void anUploadThatHangsHoldsUpNoDeployment() throws Exception {
    FutureTask<Object> upload = new FutureTask<>(this::describe);
    Thread.ofPlatform().start(upload);
    asked.acquire();

    ArchiveSetup.storeJars(NEXT, archive, map, failing(State.DETACHED));
    mend();
    var _ = upload.get();
    var _ = describe();

    assertThat(archive.describer().owesJars()).isFalse();
  }

  private Object describe() throws IOException {
    return archive.describer().describe(archive.archive().history(map.cluster()), 1);
  }

  private ObjectStore gated(ObjectStore store) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              asked.release();
              var _ = answers.join();
              return method.invoke(store, arguments);
            });
  }

  private static ArchiveStatus failing(State state) {
    return new ArchiveStatus(
        "archive", "it does not answer", null, false, 0, Map.of(state, 1), 0, 0, List.of());
  }
}
