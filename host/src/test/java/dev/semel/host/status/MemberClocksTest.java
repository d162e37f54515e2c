package dev.semel.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.AgreedTime;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What heartbeats prove to node 1. Each test gives the five clocks' errors, or null for a silent
 * node.
 */
class MemberClocksTest {
  private static final long DAY = 86_400_000;
  private static final Members MEMBERS =
      new Members(0, IntStream.rangeClosed(1, 5).mapToObj(node -> new Member(node, node)).toList());

  private long trueMillis = 1_800_000_000_000L;
  private long nanos = -3_000_000_000L;
  private long ownError;
  private final MemberClocks clocks = new MemberClocks(1, () -> trueMillis + ownError, () -> nanos);

  @Test
  void twoWrongClocksMakeNothingEarlyOrLateEvenIfOneIsThisNodes() {
    for (long error : new long[] {DAY, -DAY, 3_000, -4_000}) {
      run(error, error, 0L, 0L, 0L);
      assertThat(clocks.passedAmong(MEMBERS)).isBetween(trueMillis - 1, trueMillis);
      assertThat(clocks.passedMillis()).isBetween(trueMillis - 1, trueMillis);
      run(0, error, error, 0L, 0L);
      assertThat(clocks.passedAmong(MEMBERS)).isBetween(trueMillis - 1, trueMillis);
    }
  }

  @Test
  void aBareMajorityGoesByItsSlowestAndFewerKnowNothing() {
    run(DAY, DAY, 0L, null, null);
    assertThat(clocks.passedAmong(MEMBERS)).isEqualTo(trueMillis - 1);
    run(0, 0L, null, null, null);
    assertThat(clocks.passedAmong(MEMBERS)).isEqualTo(AgreedTime.UNKNOWN);
  }

  @Test
  void aNodeThatHearsNobodyStillHasATimeToEraseBy() {
    run(0, null, null, null, null);
    assertThat(clocks.passedMillis()).isEqualTo(trueMillis);
  }

  @Test
  void aClockThatIsSetBackDoesNotRunOnAsItWas() {
    run(0, 0L, 0L, -DAY, -DAY);
    long lastShownByThree = trueMillis;
    pass(500);
    hear(0L, -3_000L, -DAY, -DAY);
    assertThat(clocks.passedAmong(MEMBERS)).isLessThanOrEqualTo(lastShownByThree);
  }

  @Test
  void aSilentPeersClockDoesNotRunOn() {
    run(0, 0L, 0L, -DAY, -DAY);
    long lastShownByThree = trueMillis;
    pass(500);
    hear(0L, null, -DAY, -DAY);
    assertThat(clocks.passedAmong(MEMBERS)).isEqualTo(lastShownByThree - 1);
  }

  @Test
  void aNodeWithAWrongClockJudgesSignaturesByTheOthers() {
    run(DAY, DAY, 0L, 0L, 0L);
    assertThat(clocks.likeliestMillis()).isBetween(trueMillis - 1, trueMillis);
    run(0, -DAY, null, null, null);
    assertThat(clocks.likeliestMillis()).isEqualTo(trueMillis);
  }

  private void run(long own, Long... peers) {
    ownError = own;
    for (int beat = 0; beat < 200; beat++) {
      pass(50);
      hear(peers);
    }
  }

  private void hear(Long... errors) {
    for (int i = 0; i < errors.length; i++) {
      if (errors[i] != null) {
        clocks.onHeartbeat(i + 2, trueMillis + errors[i]);
      }
    }
  }

  private void pass(long millis) {
    trueMillis += millis;
    nanos += millis * 1_000_000;
  }
}
