package dev.semel.host.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.host.port.Loop;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes have written to an archive of 64 groups, and this one takes some groups over. */
class ArchiveReaderTest {
  private static final int GROUPS = 64;

  private final class CountingStore implements ObjectStore {
    private final MemoryStore store = new MemoryStore();

    @Override
    public boolean putIfAbsent(String name, byte[] contents) {
      return store.putIfAbsent(name, contents);
    }

    @Override
    public byte @Nullable [] get(String name) {
      requests++;
      return store.get(name);
    }

    @Override
    public List<String> list(String folder) {
      requests++;
      return folder.contains(unlisted) ? List.of() : store.list(folder);
    }

    @Override
    public void delete(String name) {
      store.delete(name);
    }

    @Override
    public String origin(String name) {
      requests++;
      return origin;
    }
  }

  private final class ManualLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(task);
    }
  }

  private record EmptySnapshot(Checkpoint checkpoint) implements StateStore.Snapshot {
    @Override
    public byte[] next(int maxBytes) {
      return new byte[0];
    }

    @Override
    public void close() {}
  }

  private final Archive archive =
      new Archive(new Vault(new CountingStore(), new ArchiveKey("k".repeat(32))));
  private final ArchivedHistory history = archive.history("0123456789ab");
  private final ArrayDeque<Runnable> workers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private final ArchiveReader reader =
      new ArchiveReader(archive, history, new ArchiveTasks(workers::add, new ManualLoop()));
  private final KnownArchive known = new KnownArchive(1, 1, GROUPS);
  private final Map<Integer, ArchiveReader.Ends> found = new TreeMap<>();
  private String origin = "original";
  private String unlisted = "nothing";
  private int requests;

  @BeforeEach
  void write() throws IOException {
    var _ = archive.create(new Random(1));
    known.origins = archive.origins().all();
    for (int node = 1; node <= 5; node++) {
      known.learn(append(node, node), node, 2);
    }
    Members members = new Members(0, List.of(new Member(1, 1)));
    for (int group = 0; group < GROUPS; group++) {
      history.checkpoints(group).upload(new EmptySnapshot(new Checkpoint(1, 1, 1, members)), 0, 1);
    }
    history.publish(new Description("here", GROUPS, Map.of(), Map.of(), Map.of()), 0);
    requests = 0;
  }

  @Test
  void aRoundTakesAFewRequestsInARowHoweverManyGroupsShareIt() {
    read(0);
    for (int group = 1; group <= 13; group++) {
      read(group);
    }
    runWave();
    assertThat(found).containsOnlyKeys(0);

    requests = 0;
    int inARow = runWave();

    assertThat(found).hasSize(14);
    assertThat(List.of(inARow, requests)).containsExactly(5, 4 * (5 + 13) + 10);
  }

  @Test
  void itFindsAStreamThatThisNodeHasNotHeardOf() throws IOException {
    Mark unheard = append(6, 99);
    read(0);
    runWave();
    runWave();

    assertThat(found.get(0).marks()).hasSize(6).contains(unheard);
  }

  @Test
  void itFindsTheEndOfAPrunedStreamThatListingsLack() throws IOException {
    var _ = append(1, 6);
    Mark last = append(1, 7);
    HistoryManifest whole = history.nextManifest(history.manifests().latest().description(), 0);
    Map<Integer, Span> streams = new TreeMap<>(whole.streams());
    streams.put(1, new Span(3, 4));
    history.publish(
        new HistoryManifest(whole.number(), 0, whole.description(), streams, whole.checkpoints()));
    history.stream(1).deleteBefore(3);
    unlisted = "/streams/1";
    read(0);
    runWave();
    runWave();

    assertThat(found.get(0).marks()).contains(last);
  }

  @Test
  void itReportsNothingOfACopyThatHasReplacedTheArchive() {
    origin = "copy";
    read(0);
    runWave();
    assertThat(found).isEmpty();
    assertThat(reader.error()).contains("copy");

    origin = "original";
    timers.remove().run();
    runWave();
    assertThat(found).containsOnlyKeys(0);
    assertThat(reader.error()).isNull();
  }

  private Mark append(int node, long op) throws IOException {
    Mark mark = new Mark(0, op, op, op, op, 1);
    var _ = new StreamWriter(history, node).append(0, List.of(), List.of(mark));
    return mark;
  }

  private void read(int group) {
    reader.read(group, known, ends -> found.put(group, ends));
  }

  /** Runs the tasks that have begun side by side, and returns the most requests that any made. */
  private int runWave() {
    List<Runnable> wave = new ArrayList<>(workers);
    workers.clear();
    int most = 0;
    for (Runnable task : wave) {
      int before = requests;
      task.run();
      most = Math.max(most, requests - before);
    }
    return most;
  }
}
