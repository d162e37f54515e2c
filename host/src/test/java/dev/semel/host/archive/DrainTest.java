package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void aNodeVouchesOnlyForTheGroupsThatItStillLeads() {
    Set<Integer> led = new HashSet<>(Set.of(0, 1));
    Drain drain = new Drain(2, led::contains, () -> 0);
    var _ = drain.renew();
    drain.report(0, true);
    drain.report(1, true);
    drain.tick();
    assertThat(drain.renew().drained()).containsExactly(0, 1);

    led.remove(1);
    drain.tick();
    assertThat(drain.renew().drained()).containsExactly(0);
  }

  @Test
  void itsAnswerShowsABreak() {
    AtomicLong nanos = new AtomicLong(1);
    Drain drain = new Drain(1, _ -> true, nanos::get);
    long since = drain.renew().sinceNanos();
    nanos.addAndGet(SECONDS.toNanos(20));
    drain.tick();
    assertThat(drain.renew().sinceNanos()).isEqualTo(since);
    assertThat(new Drain(1, _ -> true, nanos::get).renew().sinceNanos()).isNotEqualTo(since);

    nanos.addAndGet(SECONDS.toNanos(31));
    drain.tick();
    assertThat(drain.renew().sinceNanos()).isNotEqualTo(since);
  }
}
