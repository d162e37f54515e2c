package dev.semel.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResendTimerTest {
  private final ResendTimer timer = new ResendTimer(10, 100);

  @Test
  void theWaitDoublesUpToItsLimit() {
    assertThat(sentBetween(0, 400)).containsExactly(0L, 10L, 30L, 70L, 150L, 250L, 350L);
  }

  @Test
  void anAnswerAsSlowAsTheLastIsAskedForOnce() {
    sentBetween(0, 40);
    timer.onAnswer(40);
    assertThat(sentBetween(40, 80)).containsExactly(40L);
  }

  @Test
  void aQuickAnswerShortensTheWaitAgain() {
    sentBetween(0, 400);
    timer.onAnswer(400);
    sentBetween(400, 401);
    timer.onAnswer(401);
    assertThat(sentBetween(401, 420)).containsExactly(401L, 411L);
  }

  private List<Long> sentBetween(long from, long until) {
    return LongStream.range(from, until).filter(timer::take).boxed().toList();
  }
}
