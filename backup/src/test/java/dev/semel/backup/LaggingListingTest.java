package dev.semel.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Retention;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is concluded from a name that a listing lacks. Here listings begin by lacking all. */
class LaggingListingTest {
  private static final String NAME = "0123456789ab";
  private static final Shortfall LOSS = Shortfall.ofLoss(List.of(1L));

  private final MemoryStore store = new MemoryStore();
  private Predicate<String> isListed = _ -> false;
  private final Archive archive =
      new Archive(new Vault(new Lagging(), new ArchiveKey("k".repeat(32))));
  private final ArchivedHistory history = archive.history(NAME);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 7, 999, 1000, 1029, 1030})
  void aStreamIsOpenedAtItsTrueEnd(int listed) throws IOException {
    write(1, 1030);
    isListed = name -> Long.parseLong(name.substring(name.lastIndexOf('/') + 1)) <= listed;

    assertThat(new StreamWriter(history, 1).last()).isEqualTo(1030);
  }

  @Test
  void pruningLeavesAListedSegmentFromWhichTheEndIsFound() throws IOException {
    write(1, 9);
    isListed = name -> name.matches(".*/[123]");
    history.stream(1).deleteBefore(7);

    assertThat(history.stream(1).has(2)).isFalse();
    assertThat(history.stream(1).last()).isEqualTo(9);
  }

  @Test
  void aPrunedStreamIsFoundThoughListingsLackItAgain() throws IOException {
    write(1, 9);
    isListed = _ -> true;
    Retention.prune(history, new Description("", 1, Map.of(), Map.of(), Map.of()), 0, 0);
    isListed = _ -> false;

    assertThat(history.stream(1).has(1)).isFalse();
    assertThat(history.streams()).containsExactly(1);
    assertThat(history.stream(1).last()).isEqualTo(9);
  }

  @Test
  void onlyASegmentThatCannotBeReadIsLost() throws IOException {
    write(1, 9);
    history.publish(new Description("", 1, Map.of(), Map.of(), Map.of()), 0);
    store.delete(history.stream(1).nameOf(4));

    assertThat(history.lostSegmentsBeside(1, 9)).containsExactly(4L);
  }

  @Test
  void aSegmentWithASuccessorIsNotTakenBack() throws IOException {
    write(1, 9);
    isListed = name -> !name.endsWith("/9");
    history.takeBack(1, 8);

    assertThat(history.stream(1).has(8)).isTrue();
  }

  @Test
  void anUnlistedSegmentBeyondAHoleIsTakenBack() throws IOException {
    write(1, 9);
    for (long lost = 4; lost < 9; lost++) {
      store.delete(history.stream(1).nameOf(lost));
    }
    history.takeBack(1, 9);

    assertThat(history.stream(1).has(9)).isFalse();
  }

  /** Its writer crashed before it could take segment 9 back, and a later one fills the hole. */
  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void aStraySegmentBeyondAHoleHidesNothingThatWasStoredAfterIt(int filledThrough)
      throws IOException {
    write(1, 8).append(1, List.of(), List.of(markAt(0, 10)));
    for (long lost = 4; lost < 9; lost++) {
      store.delete(history.stream(1).nameOf(lost));
    }
    List<Mark> later = List.of(markAt(0, 20), markAt(1, 30));
    write(1, filledThrough - 1).append(2, List.of(), later);
    isListed = _ -> true;

    assertThat(history.streamEnds().get(1)).isEqualTo(new StreamEnd(9, false, 2, later));
    new StreamWriter(history, 1).append(3, List.of(), List.of());
    assertThat(history.stream(1).get(10).marks()).isEqualTo(later);
  }

  @Test
  void aDamagedSegmentBeforeTheLastStopsNoWriter() throws IOException {
    write(1, 9);
    store.objects().put(history.stream(1).nameOf(8), new byte[3]);

    assertThat(new StreamWriter(history, 1).last()).isEqualTo(9);
  }

  @Test
  void aSealShutsOutTheWriterOfAnUnlistedStream() throws IOException {
    StreamWriter writer = write(7, 3);
    history.seal();

    assertThatThrownBy(() -> writer.append(0, List.of(), List.of()))
        .isInstanceOf(StreamWriter.Sealed.class);
  }

  @Test
  void notesHistoriesAndOriginsAreFound() throws IOException {
    var _ = archive.create(new SplittableRandom(1));
    write(2, 1);
    history.note("b", LOSS);
    history.note("a", LOSS);
    archive.origins().adopt(List.of(5L));

    assertThat(archive.histories()).containsExactly(NAME);
    assertThat(history.notes()).containsExactly("a", "b");
    assertThat(archive.origins().all()).contains(5L);
    assertThat(history.beginImport("digest")).isFalse();
  }

  @Test
  void aHistoryThatWasDeletedByHandStaysGone() throws IOException {
    write(1, 3);
    store.objects().keySet().removeIf(name -> name.startsWith("histories/"));

    assertThat(archive.histories()).isEmpty();
  }

  @Test
  void aDamagedIndexStopsNothing() throws IOException {
    history.note("a", LOSS);
    history.note("b", LOSS);
    store.objects().put("names/0/2", new byte[3]);
    history.note("c", LOSS);
    isListed = name -> name.endsWith("-b");

    assertThat(history.notes()).containsExactly("a", "b", "c");
  }

  private static Mark markAt(int group, long op) {
    return new Mark(group, op, op, op, op, 1);
  }

  private StreamWriter write(int node, int segments) throws IOException {
    StreamWriter writer = new StreamWriter(history, node);
    while (writer.last() < segments) {
      writer.append(0, List.of(), List.of());
    }
    return writer;
  }

  private final class Lagging implements ObjectStore {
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
      return store.list(folder, isListed);
    }

    @Override
    public void delete(String name) {
      store.delete(name);
    }
  }
}
