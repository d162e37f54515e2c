package dev.semel.host.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.base.ByteWriter;
import dev.semel.host.disk.LogRecord.Appended;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.StoredReplica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A log that holds ops 11 to 13 of view 1, of which only the first is known to be committed. */
class ReplayTest {
  private static final Members MEMBERS = new Members(0, List.of(new Member(1, 1)));
  private static final Checkpoint OLD_STORE = new Checkpoint(10, 1, MEMBERS);
  private static final Checkpoint SNAPSHOT = new Checkpoint(12, 2, MEMBERS);

  @Test
  void aViewChangeRecordsCommitsThatNoEntryDid() throws DamagedDisk {
    StoredReplica replica = replay(OLD_STORE, new Entered(0, 3, 12, 1));

    assertThat(replica.commit()).isEqualTo(12);
    assertThat(replica.view()).isEqualTo(3);
    assertThat(replica.entries()).extracting(Entry::op).containsExactly(11L, 12L, 13L);
  }

  @Test
  void aSnapshotReplacesTheEntriesThatItContradicts() throws DamagedDisk {
    StoredReplica replica = replay(SNAPSHOT, new Entered(0, 3, 12, 2));

    assertThat(replica.commit()).isEqualTo(12);
    assertThat(replica.entries()).isEmpty();
  }

  @Test
  void aStoreFromBeforeThatSnapshotDoesNotBringThemBack() {
    assertThatThrownBy(() -> replay(OLD_STORE, new Entered(0, 3, 12, 2)))
        .isInstanceOf(DamagedDisk.class)
        .hasMessageContaining("do not meet");
  }

  @Test
  void anEntryOfTheOtherBranchOfAForkReplacesTheLogFromThere() throws DamagedDisk {
    Entry kept = entry(11, 'x', 5);
    Entry dropped = entry(11, 'y', 5);

    assertThat(entriesAbove(OLD_STORE, dropped, entry(12, 'y', dropped.hash()), kept))
        .containsExactly(kept);
  }

  @Test
  void aSnapshotOfTheOtherBranchIsFollowedByNoEntryOfThisOne() throws DamagedDisk {
    Entry next = entry(12, 'y', entry(11, 'y', 5).hash());

    assertThat(entriesAbove(OLD_STORE.after(List.of(entry(11, 'x', 5))), next)).isEmpty();
    assertThat(entriesAbove(OLD_STORE.after(List.of(entry(11, 'y', 5))), next))
        .containsExactly(next);
  }

  private static Entry entry(long op, char body, long previousHash) {
    return new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[] {(byte) body})
        .chainedTo(previousHash);
  }

  private static List<Entry> entriesAbove(Checkpoint store, Entry... written) throws DamagedDisk {
    Replay replay = new Replay(Map.of(0, store));
    replay.add(new Identity(1, 1, 1, List.of()));
    replay.add(new Entered(0, 1, 10, 1));
    List.of(written).forEach(entry -> replay.add(new Appended(0, entry, 10)));
    return replay.replicas().get(0).entries();
  }

  private static StoredReplica replay(Checkpoint store, Entered last) throws DamagedDisk {
    ByteWriter chunk = new ByteWriter();
    new Identity(1, 1, 1, List.of()).writeTo(chunk);
    new Entered(0, 1, 10, 1).writeTo(chunk);
    for (long op = 11; op <= 13; op++) {
      Entry entry = new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[0]);
      new Appended(0, entry, Math.min(op - 1, 11)).writeTo(chunk);
    }
    last.writeTo(chunk);
    Replay replay = new Replay(Map.of(0, store));
    replay.addChunk(chunk.toArray());
    return replay.replicas().get(0);
  }
}
