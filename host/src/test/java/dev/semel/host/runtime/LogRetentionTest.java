package dev.semel.host.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private static final Members MEMBERS = new Members(0, List.of(new Member(1, 1)));
  private static final int GROUPS = 10;
  private static final int ROUNDS = 8;

  /** As at peak load, one round of checkpoints frees more of the log than readers may have. */
  @Test
  void backupsLeaveThePrimariesRoomForTheirReaders() {
    List<ReplicaLog> logs = Stream.generate(LogRetentionTest::log).limit(GROUPS).toList();
    long budgetBytes = 16 * logs.getFirst().bytesThrough(1);
    LogRetention retention =
        new LogRetention(HostSettings.DEFAULTS.withMemory(0, budgetBytes), GROUPS);

    for (int op = 1; op <= ROUNDS; op++) {
      for (int group = 0; group < GROUPS; group++) {
        ReplicaLog log = logs.get(group);
        boolean isPrimary = group >= GROUPS * 4 / 5;
        log.onCheckpoint(log.checkpointAt(op));
        retention.release(group);
        log.forgetThrough(retention.keepForReaders(group, log, isPrimary, op - 1, op));
        if (isPrimary) {
          assertThat(log.baseOp()).isLessThanOrEqualTo(op < 5 ? op - 1 : op - 3);
        }
      }
      assertThat(logs.stream().mapToLong(log -> log.spareBytesAfter(0)).sum())
          .isLessThanOrEqualTo(budgetBytes / 2);
    }
  }

  private static ReplicaLog log() {
    List<Entry> entries =
        LongStream.rangeClosed(1, ROUNDS)
            .mapToObj(op -> new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[1000]))
            .toList();
    return ReplicaLog.forReading(
        new StoredReplica(new Checkpoint(0, 1, MEMBERS), entries, ROUNDS, 1), List.of());
  }
}
