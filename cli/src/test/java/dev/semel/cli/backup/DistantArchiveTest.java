package dev.semel.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HeldOps;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.cli.terminal.Output;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * A distant bucket makes a command wait for each request of its own thread, one after another. So
 * 64 groups may take no more of those than two do.
 */
class DistantArchiveTest {
  private static final String HISTORY = "0000000000aa";

  @CommandLine.Command
  private static final class Printing {
    @CommandLine.Mixin Output output;
  }

  private record EmptySnapshot(Checkpoint checkpoint) implements StateStore.Snapshot {
    @Override
    public byte[] next(int maxBytes) {
      return new byte[0];
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(strings = {"deploy", "first manifest", "attach", "status", "verify", "take-over"})
  void aCommandsSerialRequestsDoNotGrowWithTheGroups(String command) throws IOException {
    assertThat(serialRequests(command, 64)).isPositive().isEqualTo(serialRequests(command, 2));
  }

  private static int serialRequests(String command, int groups) throws IOException {
    AtomicInteger requests = new AtomicInteger();
    Archive archive = new Archive(new Vault(distant(requests), new ArchiveKey("k".repeat(32))));
    archive.create(new SplittableRandom(1));
    ArchivedHistory history = archive.history(HISTORY);
    var _ = new StreamWriter(history, 1);
    Checkpoint start = new Checkpoint(5, 0, new Members(0, List.of(new Member(1, 1))));
    for (int group = 0; group < groups; group++) {
      history.checkpoints(group).upload(new EmptySnapshot(start), 0, 1);
    }
    Description description =
        new Description(archive.placeAt("here"), groups, Map.of(), Map.of(), Map.of());
    history.publish(description, 0);
    Printing printing = new Printing();
    new CommandLine(printing).setOut(new PrintWriter(Writer.nullWriter()));

    requests.set(0);
    switch (command) {
      case "deploy" -> history.redescribe(description, 1);
      case "first manifest" -> history.publish(description, 1);
      case "attach" -> assertThat(HeldOps.read(history, groups).highest()).containsOnly(5L);
      case "status" ->
          assertThat(ArchiveSummary.print(archive, "here", null, printing.output)).isZero();
      case "verify" ->
          assertThat(ArchiveVerification.run(archive, false, printing.output)).isZero();
      default -> takeOver(archive);
    }
    return requests.get();
  }

  private static void takeOver(Archive archive) throws IOException {
    Address address = new Address("a", 1);
    List<NodeEntry> nodes =
        List.of(new NodeEntry(1, address, new Address("a", 2), "", NodeEntry.State.ACTIVE));
    RestoreRequest request =
        new RestoreRequest(nodes, true, null, null, RestoreRequest.Trust.AS_FOUND, true, 60, null);
    Planner planner = new Planner(archive, "here", archive.vault(), request, (_, _) -> List.of());
    assertThat(planner.planFor(1, false, 1, new SplittableRandom(1)).whyIncomplete()).isNull();
  }

  private static ObjectStore distant(AtomicInteger serialRequests) {
    MemoryStore objects = new MemoryStore();
    Thread command = Thread.currentThread();
    return (ObjectStore)
        Proxy.newProxyInstance(
            DistantArchiveTest.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("requestsAtOnce")) {
                return 32;
              } else if (Thread.currentThread().equals(command)) {
                serialRequests.incrementAndGet();
              }
              return method.invoke(objects, arguments);
            });
  }
}
