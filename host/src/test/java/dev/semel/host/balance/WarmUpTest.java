package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Jit;
import org.junit.jupiter.api.Test;

class WarmUpTest implements Jit {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  private long nowNanos = -77;
  private long compiledNanos;
  private double compilingCores;
  private boolean hasEndedRehearsal = true;
  private boolean canLead = true;
  private long[] peers = {10_000, 10_000, 10_000, 10_000};
  private final WarmUp warmUp = new WarmUp(this, nowNanos);

  @Test
  void inAQuietClusterANodeIsWarmWhileItRehearses() {
    hasEndedRehearsal = false;
    peers = new long[] {40, 40, 40, 40};
    compilingCores = 3;
    lead(0, 1);
    assertThat(warmUp.isWarm()).isTrue();
    assertThat(warmUp.isCompiling()).isFalse();
  }

  @Test
  void aClusterDoesNotPassForQuietBeforeAnyPeerIsHeard() {
    warmUp.onLoad(nowNanos, true, 0, 0);
    lead(0, 1);
    assertThat(warmUp.isWarm()).isFalse();
  }

  @Test
  void aNodeThatLeadsItsShareIsWarmWhileItRehearses() {
    hasEndedRehearsal = false;
    lead(10, 1);
    assertThat(warmUp.isWarm()).isTrue();
  }

  @Test
  void besideOneHotGroupANodeIsColdUntilItHasRehearsed() {
    peers = new long[] {0, 0, 10_000, 0};
    hasEndedRehearsal = false;
    lead(0, 200);
    assertThat(warmUp.isWarm()).isFalse();
    assertThat(warmUp.isCompiling()).isTrue();

    hasEndedRehearsal = true;
    lead(0, 1);
    assertThat(warmUp.isWarm()).isTrue();
  }

  @Test
  void itAsksForEachGroupWhenTheCompilersAreQuietAndIsWarmWithAPeersLoad() {
    lead(0, 1);
    assertThat(warmUp.isCompiling()).isFalse();
    lead(1, 1);
    assertThat(warmUp.isCompiling()).isTrue();
    compilingCores = 3;
    lead(1, 200);
    assertThat(warmUp.isCompiling()).isTrue();
    compilingCores = 0;
    lead(1, 30);
    assertThat(warmUp.isCompiling()).isFalse();
    assertThat(warmUp.isWarm()).isFalse();

    lead(7, 1);
    lead(0, 1);
    assertThat(warmUp.isWarm()).isTrue();
  }

  @Test
  void aNodeThatGetsNoGroupIsWarmInTheEndButNotWhileItCatchesUp() {
    canLead = false;
    lead(0, 2_000);
    assertThat(warmUp.isWarm()).isFalse();
    canLead = true;
    lead(0, 200);
    assertThat(warmUp.isWarm()).isTrue();
  }

  @Test
  void compilersThatNeverFallQuietKeepNoNodeColdForEver() {
    compilingCores = 1;
    lead(0, 1_000);
    assertThat(warmUp.isWarm()).isTrue();
    assertThat(warmUp.isCompiling()).isFalse();
  }

  private void lead(int groups, int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      nowNanos += TICK_NANOS;
      compiledNanos += (long) (compilingCores * TICK_NANOS);
      warmUp.onLoad(nowNanos, canLead, groups, groups * 1_000L, peers);
    }
  }

  @Override
  public long compilingNanos() {
    return compiledNanos;
  }

  @Override
  public boolean hasRehearsed() {
    return hasEndedRehearsal;
  }
}
