package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingsTest {
  private final Listings listings = new Listings();
  private final List<Runnable> started = new ArrayList<>();
  private long nanos;
  private int refused;

  @Test
  void onlyAFewRunAtOnceAndEachGetsItsTurn() {
    add(100);
    for (int ended = 0; ended < 100; ended++) {
      assertThat(started).hasSize(Math.min(100, ended + Listings.AT_ONCE));
      started.get(ended).run();
    }
  }

  @Test
  void thoseThatAreNeverAnsweredLoseTheirTurns() {
    add(Listings.AT_ONCE);
    nanos += Listings.LONGEST_TURN_NANOS + 1;
    add(100);

    assertThat(started).hasSize(2 * Listings.AT_ONCE);
  }

  @Test
  void thoseThatHaveWaitedTooLongAreRefused() {
    add(100);
    nanos += Listings.LONGEST_WAIT_NANOS + 1;
    started.getFirst().run();

    assertThat(refused).isEqualTo(100 - Listings.AT_ONCE);
    assertThat(started).hasSize(Listings.AT_ONCE);
  }

  private void add(int count) {
    for (int i = 0; i < count; i++) {
      listings.add(Runnable::run, () -> nanos, started::add, () -> refused++);
    }
  }
}
