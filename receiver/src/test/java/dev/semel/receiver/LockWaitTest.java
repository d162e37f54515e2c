package dev.semel.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LockWaitTest {
  @Test
  void waitsAreBriefForAWhileAfterOneRanOut() {
    AtomicLong nanos = new AtomicLong(Long.MAX_VALUE - 5);
    LockWait wait = new LockWait(nanos::get);
    assertThat(wait.limit()).isEqualTo(LockWait.USUAL);
    wait.onTimeout();
    nanos.addAndGet(LockWait.STAYS_BRIEF_FOR.toNanos() - 1);
    assertThat(wait.limit()).isEqualTo(LockWait.BRIEF);
    nanos.incrementAndGet();
    assertThat(wait.limit()).isEqualTo(LockWait.USUAL);
  }
}
