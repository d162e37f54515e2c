package dev.semel.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.Vault;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream of three segments, each with the only entry of one group. */
class BadSegmentsTest {
  private static final String HISTORY = "0000000000aa";

  private final MemoryStore store = new MemoryStore();
  private final Vault vault = new Vault(store, new ArchiveKey("k".repeat(32)));

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aBadSegmentIsAGapOnlyIfTheArchiveCountsAsIncomplete(int bad, boolean isMissing)
      throws IOException {
    ArchivedHistory history = new Archive(vault).history(HISTORY);
    StreamWriter stream = new StreamWriter(history, 1);
    String name = history.stream(1).nameOf(stream.last() + 1 + bad);
    for (int group = 0; group < 3; group++) {
      Entry entry = new Entry(1, 0, 0, Entry.Kind.DECISIONS, new byte[1]);
      stream.append(
          0,
          List.of(new StreamSegment.Run(group, List.of(entry))),
          List.of(new Mark(group, 1, 1, 1, 0, 1)));
    }
    history.publish(new Description("here", 3, Map.of(), Map.of(), Map.of()), 0);
    store.objects().get(name)[40] ^= 1;
    if (isMissing) {
      store.delete(name);
    }

    assertThatThrownBy(() -> reachedOps(false)).hasMessageContaining(name);
    long[] expected = {1, 1, 1};
    expected[bad] = 0;
    assertThat(reachedOps(true)).isEqualTo(expected);
  }

  private long[] reachedOps(boolean skipsBadObjects) throws IOException {
    return new HistoryReader(new Archive(vault, skipsBadObjects).history(HISTORY))
        .replayAvailable(new long[3], new long[] {1, 1, 1}, _ -> {});
  }
}
