package dev.semel.host.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.host.port.Loop;
import dev.semel.host.wire.ArchiveNews;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharingCheckTest {
  private static final String HISTORY = "0123456789ab";
  private static final long OWN_TOKEN = 11;
  private static final long PEERS_TOKEN = 21;

  /** One way to reach a storage. */
  private static final class Route implements ObjectStore {
    MemoryStore store;
    String origin;

    Route(MemoryStore store, String origin) {
      this.store = store;
      this.origin = origin;
    }

    @Override
    public boolean putIfAbsent(String name, byte[] contents) {
      return store.putIfAbsent(name, contents);
    }

    @Override
    public byte @Nullable [] get(String name) {
      return store.get(name);
    }

    @Override
    public List<String> list(String folder) {
      return store.list(folder);
    }

    @Override
    public void delete(String name) {
      store.delete(name);
    }

    @Override
    public String origin(String name) {
      return origin;
    }
  }

  private static final class AtOnce implements Loop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      task.run();
    }
  }

  private final MemoryStore original = new MemoryStore();
  private final Route route = new Route(original, "by one port");
  private final Archive own = archiveOn(route);
  private final Archive peers = archiveOn(new Route(original, "by another"));
  private final List<Long> adopted = new ArrayList<>();
  private final SharingCheck check =
      new SharingCheck(
          own,
          HISTORY,
          1,
          OWN_TOKEN,
          new ArchiveTasks(Runnable::run, new AtOnce()),
          () -> {},
          adopted::addAll);

  /** Each has found the other's token in the original, and the peer has yet to say so. */
  @BeforeEach
  void exchangeTokens() throws IOException {
    var _ = own.create(new Random(1));
    peers.putToken(HISTORY, 2, PEERS_TOKEN);
    var _ = check.onNews(2, new ArchiveNews(0, List.of(), PEERS_TOKEN, List.of()));
    assertThat(check.found()).containsExactly(PEERS_TOKEN);
    assertThat(peers.hasToken(HISTORY, 1, OWN_TOKEN)).isTrue();
    assertThat(adopted).isEmpty();
  }

  @Test
  void aPeerThatSharesTheStorageGivesItsOrigin() throws IOException {
    hearThatThePeerHasFoundTheToken();

    assertThat(own.origins().all()).contains(peers.origins().present());
  }

  @Test
  void aCopyThatArrivesBeforeThePeersWordGetsNoOriginOfTheOriginal() throws IOException {
    route.store = new MemoryStore();
    route.store.objects().putAll(original.objects());
    route.origin = "copied";

    hearThatThePeerHasFoundTheToken();

    assertThat(adopted).isEmpty();
    assertThat(own.origins().all()).containsExactly(own.origins().present());
  }

  private void hearThatThePeerHasFoundTheToken() {
    assertThat(check.onNews(2, new ArchiveNews(0, List.of(), PEERS_TOKEN, List.of(OWN_TOKEN))))
        .isTrue();
  }

  private static Archive archiveOn(Route route) {
    return new Archive(new Vault(route, new ArchiveKey("k".repeat(32))));
  }
}
