package dev.semel.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Entry;
import org.junit.jupiter.api.Test;

class UnstoredLogTest {
  private final UnstoredLog backlog = new UnstoredLog(2);

  @Test
  void aCheckpointTakesOffWhatItsGroupHadLoggedWhenItBegan() {
    backlog.add(0, entryOf(1));
    backlog.add(1, entryOf(20));
    Runnable first = backlog.cover(0);
    backlog.carryOver(0, entryOf(300));
    backlog.add(0, entryOf(4000));
    assertThat(backlog.bytes()).isEqualTo(4321);

    first.run();
    assertThat(backlog.bytes()).isEqualTo(4320);
    assertThat(backlog.carriedOverBytes()).isEqualTo(300);

    backlog.cover(0).run();
    assertThat(backlog.bytes()).isEqualTo(20);
    assertThat(backlog.carriedOverBytes()).isZero();
  }

  private static Entry entryOf(int bytes) {
    return new Entry(1, 1, 0, Entry.Kind.VIEW_START, new byte[bytes]);
  }
}
