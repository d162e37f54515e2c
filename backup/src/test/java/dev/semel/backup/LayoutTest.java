package dev.semel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Retention;
import dev.semel.backup.layout.StreamSegment.Run;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.FolderStore;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  private static final ArchiveKey KEY = new ArchiveKey("k".repeat(32));

  private final MemoryStore store = new MemoryStore();
  private final Vault vault = new Vault(store, KEY);
  private final ArchivedHistory history = new Archive(vault).history("0123456789ab");

  @Test
  void aFolderKeepsTheFirstObjectOfAName(@TempDir Path folder) throws IOException {
    FolderStore files = new FolderStore(folder);
    assertThat(files.putIfAbsent("a/b/c", new byte[] {1})).isTrue();
    assertThat(files.putIfAbsent("a/b/c", new byte[] {2})).isFalse();
    assertThat(files.get("a/b/c")).containsExactly(1);
    assertThat(files.list("a/b")).containsExactly("c");
    files.delete("a/b/c");
    assertThat(files.get("a/b/c")).isNull();
    assertThat(files.list("a")).isEmpty();
  }

  @Test
  void eachKindOfBadObjectIsNamed() throws IOException {
    vault.put("a", "a card's token".getBytes(UTF_8));
    byte[] stored = store.get("a");
    assertThat(new String(stored, UTF_8)).doesNotContain("token");
    store.putIfAbsent("moved", stored.clone());
    store.putIfAbsent("stray", new byte[100]);
    assertThatThrownBy(() -> vault.get("moved")).hasMessageContaining("moved is foreign");
    assertThatThrownBy(() -> vault.get("stray")).hasMessageContaining("not written by Semel");
    assertThatThrownBy(() -> vault.get("gone")).hasMessageContaining("gone is missing");
    assertThatThrownBy(() -> new Vault(store, new ArchiveKey("x".repeat(32))).get("a"))
        .hasMessageContaining("another key");
    stored[40] ^= 1;
    assertThatThrownBy(() -> vault.get("a")).hasMessageContaining("fails its checksum");
  }

  @Test
  void aSealShutsOutRunningRebootedAndNewNodes() throws IOException {
    StreamWriter running = new StreamWriter(history, 1);
    append(running, 0, 1, 2);
    history.seal();
    history.seal();
    assertThatThrownBy(() -> append(running, 0, 3, 3)).isInstanceOf(StreamWriter.Sealed.class);
    assertThatThrownBy(() -> new StreamWriter(history, 1)).isInstanceOf(StreamWriter.Sealed.class);
    assertThatThrownBy(() -> new StreamWriter(history, 2)).isInstanceOf(StreamWriter.Sealed.class);
    assertThat(replay(0, 2)).containsExactly(1L, 2L);

    history.expire();
    assertThat(new Archive(vault).histories()).isEmpty();
    assertThat(store.objects().keySet())
        .filteredOn(name -> !name.equals("names/0/1"))
        .map(name -> name.split("/", 3)[2])
        .containsExactly("expired", "sealed", "streams/1/0/3");
    assertThatThrownBy(() -> append(running, 0, 3, 3)).isInstanceOf(StreamWriter.Sealed.class);
    assertThatThrownBy(() -> new StreamWriter(history, 1)).isInstanceOf(StreamWriter.Sealed.class);
  }

  @Test
  void overlappingStreamsReplayInOrderWhateverTheirClocksSay() throws IOException {
    StreamWriter first = new StreamWriter(history, 1);
    StreamWriter second = new StreamWriter(history, 2);
    append(first, 900, 1, 3);
    append(second, 10, 3, 4);
    append(second, 11, 5, 6);
    append(first, 901, 6, 9);
    assertThat(replay(1, 8)).containsExactly(2L, 3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void aStoreThatOverwritesIsRefused() {
    ObjectStore overwriting =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("putIfAbsent")) {
                    store.delete((String) arguments[0]);
                  }
                  return method.invoke(store, arguments);
                });
    assertThatThrownBy(
            () -> new Archive(new Vault(overwriting, KEY)).create(new SplittableRandom(1)))
        .hasMessageContaining("conditional writes");
    assertThat(store.objects()).isEmpty();
  }

  @Test
  void entriesOfAnotherLogAreAGap() throws IOException {
    StreamWriter writer = new StreamWriter(history, 1);
    for (long op = 1; op <= 2; op++) {
      Entry entry = new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[1]).chainedTo(7);
      writer.append(
          0,
          List.of(new Run(0, List.of(entry))),
          List.of(new Mark(0, op, op, op, entry.hash(), 1)));
    }
    assertThatThrownBy(() -> replay(0, 2)).hasMessageContaining("lacks entry 2");
  }

  @Test
  void aGapAndALostEndAreErrors() throws IOException {
    StreamWriter writer = new StreamWriter(history, 1);
    append(writer, 0, 1, 2);
    append(writer, 0, 5, 6);
    assertThatThrownBy(() -> replay(0, 6)).hasMessageContaining("lacks entry 3 of group 0");
    store.delete(history.stream(1).nameOf(3));
    assertThatThrownBy(() -> replay(0, 2)).hasMessageContaining("streams/1/0/3 is missing");
  }

  @Test
  void anIdleWritersNextNumberStaysTakenThoughPruningWasInterrupted() throws IOException {
    StreamWriter idle = new StreamWriter(history, 1);
    Entry entry = new Entry(1, 1, 1, Entry.Kind.DECISIONS, new byte[1]);
    idle.append(0, List.of(new Run(0, List.of(entry))), List.of()); // With no mark, it has expired.
    Description description = new Description("", 1, Map.of(), Map.of(), Map.of());
    history.fillStream(1, List.of(idle.last() + 1));
    for (int round = 0; round < 3; round++) {
      Retention.prune(history, description, 0, 0);
    }

    assertThat(history.stream(1).has(idle.last())).isFalse();
    assertThatThrownBy(() -> append(idle, 0, 2, 2)).hasMessageContaining("another writer");
  }

  private static void append(StreamWriter writer, long wallMillis, long first, long last)
      throws IOException {
    List<Entry> entries =
        LongStream.rangeClosed(first, last)
            .mapToObj(op -> new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[1]))
            .toList();
    writer.append(
        wallMillis, List.of(new Run(0, entries)), List.of(new Mark(0, last, last, last, 0, 1)));
  }

  private List<Long> replay(long afterOp, long throughOp) throws IOException {
    history.publish(new Description("", 1, Map.of(), Map.of(), Map.of()), 0);
    List<Long> ops = new ArrayList<>();
    new HistoryReader(history)
        .replay(
            new long[] {afterOp},
            new long[] {throughOp},
            run -> run.entries().forEach(entry -> ops.add(entry.op())));
    return ops;
  }
}
