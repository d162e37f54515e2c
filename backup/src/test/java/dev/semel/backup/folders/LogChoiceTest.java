package dev.semel.backup.folders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.folders.LogChoice.Dropped;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.port.StoredReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A log is written as its entries, each a view and a body, such as "1a 1b 2c". */
class LogChoiceTest {
  private static final Members MEMBERS =
      new Members(0, IntStream.rangeClosed(1, 5).mapToObj(node -> new Member(node, 1)).toList());

  @Test
  void anEntryThatAMajorityHoldsInItsViewIsCommittedAndTheRestIsHeld() {
    LogChoice choice = choose(log(1, "1a 1b", 1), log(2, "1a 1b 1c", 1), log(3, "1a 1b", 1));

    assertThat(choice.chosen().folder()).isEqualTo("2");
    assertThat(choice.committedOp()).isEqualTo(2);
    assertThat(choice.hasMajority()).isTrue();
  }

  @Test
  void threeCopiesOfOneNodeAreNoMajority() {
    LogChoice choice = choose(log(1, "1a 1b", 1), log(1, "1a 1b", 1), log(1, "1a 1b", 1));

    assertThat(choice.committedOp()).isEqualTo(1);
    assertThat(choice.hasMajority()).isFalse();
  }

  @Test
  void aLaterViewReplacesALongerTail() {
    LogChoice choice = choose(log(1, "1a 1b 1c", 1), log(2, "1a 2d", 1));

    assertThat(choice.dropped()).containsExactly(new Dropped("1", 2, 3));
  }

  @Test
  void aKnownCommitOutweighsTheLogOfAFailedView() {
    LogChoice choice = choose(log(1, "1a 1b", 2), log(2, "1a 2d", 1));

    assertThat(choice.dropped()).containsExactly(new Dropped("2", 2, 2));
  }

  @Test
  void twoCommittedLogsAreTwoHistoriesAndTheirCommonStartIsInNeither() {
    List<FoundLog> logs =
        List.of(log(1, "1a 1b", 2), log(2, "1a", 1), log(3, "1a 2c", 2), log(4, "1a 2c 2d", 2));

    assertThat(LogChoice.histories(logs)).containsExactly(List.of("1"), List.of("3", "4"));
    assertThat(LogChoice.among(LogChoice.counted(logs, List.of("1")), logs).dropped())
        .containsExactly(new Dropped("3", 0, 2), new Dropped("4", 0, 3));
  }

  @Test
  void theBranchesOfAForkAreTwoHistoriesThoughNeitherIsKnownToBeCommitted() {
    assertThat(LogChoice.histories(List.of(log(1, "1a 1x", 1), log(2, "1a 1y 1y", 1)))).hasSize(2);
  }

  @Test
  void nodesThatStoppedOverEachOtherAreTwoHistoriesThoughTheProofWasOnlyInMemory() {
    Provenance stopped = Provenance.ORIGINAL.stoppedBy(new Divergence(2, 1, 2));

    assertThat(
            LogChoice.histories(List.of(log(1, "1a 1b", 1, stopped), log(2, "1a 2c", 2, stopped))))
        .hasSize(2);
  }

  private static LogChoice choose(FoundLog... logs) {
    assertThat(LogChoice.histories(List.of(logs))).isEmpty();
    return LogChoice.among(List.of(logs), List.of(logs));
  }

  private static FoundLog log(int node, String text, long commit) {
    return log(node, text, commit, Provenance.ORIGINAL);
  }

  private static FoundLog log(int node, String text, long commit, Provenance provenance) {
    Checkpoint start = new Checkpoint(0, 0, MEMBERS);
    List<Entry> entries = new ArrayList<>();
    for (String word : text.split(" ", -1)) {
      Checkpoint last = start.after(entries);
      byte[] body = {(byte) word.charAt(1)};
      entries.add(
          new Entry(last.op() + 1, word.charAt(0) - '0', last.view(), Entry.Kind.DECISIONS, body)
              .chainedTo(last.hash()));
    }
    StoredReplica stored = new StoredReplica(start, entries, commit, entries.getLast().view());
    return FoundLog.of("" + node, new Member(node, 1), stored, provenance, 0);
  }
}
