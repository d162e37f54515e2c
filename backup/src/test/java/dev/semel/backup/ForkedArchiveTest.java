package dev.semel.backup;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.semel.backup.verify.Verification;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An earlier release's checkpoint was ahead of the stream when the disks were put back, and the
 * stream went on.
 */
class ForkedArchiveTest {
  private static final Members MEMBERS = new Members(0, List.of(new Member(1, 1)));

  private final ArchivedHistory history =
      new Archive(new Vault(new MemoryStore(), new ArchiveKey("k".repeat(32))))
          .history("0000000000aa");
  private final Entry shared = entry(1, 1, 0);
  private final Entry abandoned = entry(2, 1, shared.hash());

  private record EmptySnapshot(Checkpoint checkpoint) implements StateStore.Snapshot {
    @Override
    public byte[] next(int maxBytes) {
      return new byte[0];
    }

    @Override
    public void close() {}
  }

  private static Entry entry(long op, long view, long previousHash) {
    return new Entry(op, view, 1, Entry.Kind.DECISIONS, new byte[1]).chainedTo(previousHash);
  }

  @BeforeEach
  void fork() throws IOException {
    for (Entry last : List.of(shared, abandoned)) {
      var snapshot = new EmptySnapshot(new Checkpoint(last.op(), 1, last.hash(), MEMBERS));
      history.checkpoints(0).upload(snapshot, 0, 0);
    }
    Entry second = entry(2, 2, shared.hash());
    Entry third = entry(3, 2, second.hash());
    new StreamWriter(history, 1)
        .append(
            0,
            List.of(new StreamSegment.Run(0, List.of(shared, second, third))),
            List.of(new Mark(0, 3, 3, 3, third.hash(), 1)));
    history.publish(new Description("here", 1, Map.of(), Map.of(), Map.of()), 0);
  }

  private long reachedFrom(long op, long hash) throws IOException {
    return new HistoryReader(history)
        .replayAvailable(
            new long[] {op}, new long[] {hash}, new long[] {3}, Runnable::run, _ -> {})[0];
  }

  @Test
  void aCheckpointIsFollowedOnlyByTheEntriesOfItsOwnBranch() throws IOException {
    assertThat(reachedFrom(1, shared.hash())).isEqualTo(3);
    assertThat(reachedFrom(2, abandoned.hash())).isEqualTo(2);
  }

  @Test
  void aVerificationFindsThatTheEndCannotBeReached() throws IOException {
    List<String> faults = new ArrayList<>();
    new Verification(history, faults::add).run(true);

    assertThat(faults).singleElement().asString().contains("lacks entry 3 of group 0");
  }
}
