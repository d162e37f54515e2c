package dev.semel.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowPrimaryTest {
  @Test
  void aClockThatIsALittleSlowMakesNoTimerLate() {
    long trueMillis = 1_800_000_000_000L;
    MemberClocks clocks = new MemberClocks(1, () -> trueMillis - 4_000, () -> 0);
    IntStream.rangeClosed(2, 5).forEach(node -> clocks.onHeartbeat(node, trueMillis));
    Members members =
        new Members(0, IntStream.rangeClosed(1, 5).mapToObj(it -> new Member(it, it)).toList());

    assertThat(clocks.agreedAmong(members).reachedMillis()).isEqualTo(trueMillis - 1);
  }
}
