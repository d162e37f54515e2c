package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.TurnBudget;
import dev.semel.primary.port.Urgency;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResidentTest implements Resident.Work {
  private final Resident resident = new Resident(this);
  private final List<Integer> tickMillis = new ArrayList<>();
  private final List<Integer> reportMillis = new ArrayList<>();
  private Resident.Pace pace = Resident.Pace.PASSIVE;
  private int millis = 3;

  @Test
  void aPassiveGroupIsTickedOnlyWithItsReports() {
    runUntil(250);

    assertThat(tickMillis).containsExactly(3, 103, 203).isEqualTo(reportMillis);
  }

  @Test
  void aGroupThatIsWokenGetsEveryTickWhileItIsBusy() {
    runUntil(30);
    resident.wake();
    pace = Resident.Pace.BUSY;
    runUntil(50);
    pace = Resident.Pace.IDLE;
    runUntil(160);

    assertThat(tickMillis).containsExactly(3, 33, 43, 53, 103, 153);
    assertThat(reportMillis).containsExactly(3, 103);
  }

  @Test
  void aLazyBatchIsDueAtTheNextMultipleHoweverOftenItGrows() {
    assertThat(resident.wantSeal(Urgency.LAZY, MILLISECONDS.toNanos(20))).isFalse();
    assertThat(resident.isSealOverdue(MILLISECONDS.toNanos(49))).isFalse();
    assertThat(resident.wantSeal(Urgency.LAZY, MILLISECONDS.toNanos(51))).isFalse();

    assertThat(resident.isSealOverdue(MILLISECONDS.toNanos(51))).isTrue();
  }

  @Test
  void aBatchBecomesUrgentOnce() {
    resident.wantSeal(Urgency.LAZY, 0);
    assertThat(resident.wantSeal(Urgency.PROMPT, 0)).isTrue();
    assertThat(resident.wantSeal(Urgency.LAZY, 0)).isFalse();
    assertThat(resident.wantSeal(Urgency.PROMPT, 0)).isFalse();
    resident.seal(new TurnBudget(1, 1, 1));

    assertThat(resident.isSealOverdue(MILLISECONDS.toNanos(500))).isFalse();
    assertThat(resident.wantSeal(Urgency.PROMPT, 0)).isTrue();
  }

  @Override
  public void tick() {
    tickMillis.add(millis);
  }

  @Override
  public void report() {
    reportMillis.add(millis);
  }

  @Override
  public Resident.Pace pace() {
    return pace;
  }

  @Override
  public long behindNanos() {
    return 0;
  }

  @Override
  public void makeCalls() {}

  @Override
  public void afterTask() {}

  @Override
  public void seal(TurnBudget budget) {}

  private void runUntil(int endMillis) {
    for (; millis < endMillis; millis += 10) {
      resident.tickIfDue(MILLISECONDS.toNanos(millis));
    }
  }
}
