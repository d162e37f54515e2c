package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The fence has no gap: a view opens only when no receiver can take an earlier view's effects. */
class LeaseTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private long lastLeaseMillis() {
    return ((EffectCall.Fenced) pay.sent.getLast()).lease().millis();
  }

  /** Starts a view, and returns the time at which it answers its first request. */
  private long openNextView() {
    group.newView(0);
    CompletableFuture<GroupReply> reply = group.submit(TestGroup.get("sum"));
    group.drain();
    for (int ticks = 0; !reply.isDone() && ticks < 10_000; ticks++) {
      assertThat(group.primary.report().opened()).isFalse();
      group.run(Duration.ofMillis(10));
    }
    assertThat(reply).isDone();
    return group.runningMillis();
  }

  @Test
  void anIdleGroupSeldomCallsItsReceiver() {
    group.newView().order("o1");
    group.runSeconds(60);

    assertThat(group.services.get("pay").closed).containsExactly(1L);
    assertThat(group.services.get("pay").closedReports).isBetween(5, 7);
  }

  @Test
  void aLeaseThatTheReceiverEndsEarlyIsRenewedAtOnce() {
    Set<Long> ended = new HashSet<>();
    pay.instead =
        _ -> {
          if (ended.size() < 8) {
            ended.add(lastLeaseMillis());
          }
          return ended.contains(lastLeaseMillis()) ? new Result.LeaseExpired() : null;
        };
    group.newView().order("a");
    group.run(Duration.ofMillis(300));

    assertThat(pay.actions).hasSize(1);
  }

  /** A JdbcReceiver ends each lease 200 ms early, and a queued call shows only an old one. */
  @Test
  void aReceiverHearsOfEachRenewalWellBeforeItsLatestLeaseEnds() {
    pay.delayMillis = _ -> 4_000;
    group.newView().order("a");
    long[] endMillis = {lastLeaseMillis()};
    pay.onLease = lease -> endMillis[0] = Math.max(endMillis[0], lease.millis());
    for (int tick = 0; tick < 350; tick++) {
      group.run(Duration.ofMillis(10));
      assertThat(endMillis[0] - group.runningMillis()).isGreaterThan(250);
    }
  }

  @Test
  void aReceiverThatRefusesEveryLeaseIsNotFlooded() {
    pay.instead = _ -> new Result.LeaseExpired();
    group.newView().order("a");
    group.runSeconds(60);

    assertThat(pay.calls).hasSizeLessThan(100);
  }

  @Test
  void aViewOpensAtOnceWhenEveryReceiverIsFenced() {
    group.newView().order("a");
    assertThat(group.runningMillis()).isEqualTo(openNextView());
  }

  @Test
  void aViewThatCannotFenceAReceiverOpensOnlyAfterItsLease() {
    group.newView().order("a");
    pay.down = true;
    long leaseMillis = lastLeaseMillis();
    assertThat(openNextView()).isBetween(leaseMillis + 100, leaseMillis + 300);
    assertThat(group.report("pay").fencedView()).isEqualTo(-1);
  }

  @Test
  void theFenceOfAnotherStoreDoesNotEndTheWaitForTheLease() {
    group.newView().order("a");
    pay.store = "at another URL";
    assertThat(openNextView()).isGreaterThan(lastLeaseMillis());
    assertThat(group.report("pay").alarm()).isNotNull();
  }

  @Test
  void aReceiverThatHasLongBeenDownDelaysNoView() {
    group.newView().order("a");
    pay.down = true;
    group.order("b");
    group.runSeconds(3);
    assertThat(group.runningMillis()).isEqualTo(openNextView());
  }

  @Test
  void aReceiverWithoutLeasesGetsNoEffectUntilItIsUpgraded() {
    pay.outdated = true;
    group.newView().order("a");
    group.runSeconds(5);
    group.newView().runSeconds(5);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").outdatedReceiver()).isTrue();

    pay.outdated = false;
    group.runSeconds(2);
    assertThat(pay.actions).containsExactly("a");
    assertThat(group.report("pay").outdatedReceiver()).isFalse();
  }

  @Test
  void aNodeThatLacksADestinationOutwaitsTheLeaseOfAnEffectThatWasGivenUp() {
    pay.instead = _ -> FakeServices.REFUSED;
    group.newView().order("a");
    EffectId id = EffectId.parse("000000c0ffee-0-1-1");
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(id, no, EffectReport.State.BACKING_OFF, 0));
    assertThat(group.report("pay").open()).isZero();
    group.destinations = List.of(Destination.fenced("ship"));
    assertThat(openNextView()).isGreaterThan(lastLeaseMillis());
  }

  @Test
  void aViewOutwaitsALeaseOnAClockThatIsATenthSlow() {
    group.newView().order("a");
    pay.down = true;
    long startMillis = group.runningMillis();
    long leftMillis = lastLeaseMillis() - startMillis;
    assertThat(0.9 * (openNextView() - startMillis)).isGreaterThanOrEqualTo((double) leftMillis);
  }

  @Test
  void noLeaseIsGrantedUntilAMajorityHasConfirmedTheView() {
    pay.instead = _ -> FakeServices.REFUSED;
    group.newView().order("a");
    group.backupsAnswer = false;
    long deposedMillis = group.runningMillis();
    group.runSeconds(10);
    assertThat(pay.sent).hasSizeGreaterThan(1);
    assertThat(lastLeaseMillis()).isLessThanOrEqualTo(deposedMillis + 1000);
  }

  @Test
  void aReceiverThatWasSlowAndThenHangsDelaysNoQueryForLong() {
    pay.controlDelayMillis = 2_200;
    pay.withholdsAnswers = true;
    group.newView().runSeconds(3);
    group.order("a");
    group.runSeconds(20);
    pay.down = true;

    long startMillis = group.runningMillis();
    assertThat(openNextView() - startMillis).isLessThan(3_000);
  }

  @Test
  void aReceiverWhoseFencesTakeSecondsStillGetsEveryEffect() {
    pay.controlDelayMillis = 2_200;
    group.newView().runSeconds(3);
    for (int i = 0; i < 20; i++) {
      group.order("o" + i);
      group.runSeconds(1);
    }
    group.runSeconds(10);

    assertThat(pay.actions).hasSize(20);
  }

  @Test
  void aReceiverThatIsSlowerThanAnyLeaseDelaysOnlyItsOwnEffects() {
    pay.controlDelayMillis = 8_000;
    group.newView().order("a");
    group.runSeconds(40);
    long startMillis = group.runningMillis();

    assertThat(openNextView() - startMillis).isLessThan(3_000);
    group.ask(group.command("flood", "3"));
    group.runSeconds(40);
    assertThat(group.services.get("ship").actions).hasSize(3);
    assertThat(pay.actions).isEmpty();
    assertThat(group.report("pay").lastError()).contains("a lease lasts at most");

    pay.controlDelayMillis = 0;
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("a");
  }

  @Test
  void aReceiverThatWasSlowDelaysNoRestoredGroupForLong() {
    pay.controlDelayMillis = 2_200;
    pay.withholdsAnswers = true;
    group.newView().order("a");
    group.runSeconds(20);
    long startMillis = group.runningMillis();

    new TestRestore(group, group.log).run();

    assertThat(group.primary.report().opened()).isTrue();
    assertThat(group.runningMillis() - startMillis).isLessThan(3_000);
  }

  @Test
  void aLeaseGrowsUntilSlowRenewalsFitInItAndTheNextViewWaitsThatLong() {
    group.newView().backupsAnswer = false;
    group.order("a");
    for (int round = 0; round < 6 && pay.actions.isEmpty(); round++) {
      group.run(Duration.ofMillis(1500));
      group.replicate(group.log.size());
      group.drain();
    }
    assertThat(pay.actions).containsExactly("a");
    pay.down = true;
    long leaseMillis = lastLeaseMillis();
    assertThat(leaseMillis).isGreaterThan(group.runningMillis() + 500);
    assertThat(openNextView()).isGreaterThan(leaseMillis);
  }
}
