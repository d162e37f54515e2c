package dev.semel.host.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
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
}
