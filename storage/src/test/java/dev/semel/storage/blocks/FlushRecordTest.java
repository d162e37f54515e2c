package dev.semel.storage.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushRecordTest {
  @Test
  void itsVersionRisesOnlyOnceEarlierReleasesCouldNotReadIt() throws Exception {
    Members founders = new Members(1, List.of(new Member(1, 1)));
    FlushRecord restored = recordOf(founders.restoredIn(5, 1_000));

    assertThat(recordOf(founders).encode()).startsWith(1);
    assertThat(restored.encode()).startsWith(2);
    assertThat(FlushRecord.decode(restored.encode())).isEqualTo(restored);
  }

  private static FlushRecord recordOf(Members members) {
    return new FlushRecord(List.of(new FlushRecord.Flushed(0, new Checkpoint(1, 1, members))));
  }
}
