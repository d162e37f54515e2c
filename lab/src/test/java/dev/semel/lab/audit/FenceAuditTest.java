package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.LOST;
import static dev.semel.lab.audit.Violations.Kind.STALE_VIEW_ACCEPT;
import static dev.semel.lab.record.Action.BOOK_COURIER;
import static dev.semel.lab.record.Action.CHARGE;
import static dev.semel.lab.record.Action.CONFIRM;
import static dev.semel.lab.record.Action.OPEN_TICKET;
import static dev.semel.lab.record.Action.RESERVE_STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.record.LedgerRecord.Answer;
import org.junit.jupiter.api.Test;

/** What the audit makes of views. */
class FenceAuditTest {
  private final Records run = new Records();

  @Test
  void acceptBelowTheStoredViewIsStale() {
    long order = run.placed(0);
    run.done(order, CHARGE, RESERVE_STOCK);
    run.ledgerNotes(Answer.FENCED, 6, 0);
    run.done(order, BOOK_COURIER, OPEN_TICKET, CONFIRM);

    assertThat(run.violations()).containsOnlyKeys(STALE_VIEW_ACCEPT);
  }

  @Test
  void acceptedCallStoresItsViewToo() {
    long order = run.placed(0);
    run.view = 6;
    run.done(order, CHARGE, RESERVE_STOCK);
    run.view = 5;
    run.done(order, BOOK_COURIER, OPEN_TICKET, CONFIRM);

    assertThat(run.violations()).containsOnlyKeys(STALE_VIEW_ACCEPT);
  }

  @Test
  void acceptAfterAClientSawAHigherViewIsStale() {
    long order = run.placed(0);
    run.done(order, CHARGE, RESERVE_STOCK);
    finishWellAfterANewViewWasSeen(order);

    assertThat(run.violations()).containsOnlyKeys(STALE_VIEW_ACCEPT);
  }

  @Test
  void serviceThatWasCutOffIsExcused() {
    run.wasCutOff = "payment"::equals;
    long order = run.placed(0);
    run.done(order, CHARGE, RESERVE_STOCK);
    finishWellAfterANewViewWasSeen(order);

    assertThat(run.violations()).isEmpty();
  }

  @Test
  void callAlreadyOnItsWayIsExcused() {
    long order = run.placed(0);
    run.done(order, CHARGE, RESERVE_STOCK);
    run.clientSees(6);
    run.done(order, BOOK_COURIER, OPEN_TICKET, CONFIRM);

    assertThat(run.violations()).isEmpty();
  }

  @Test
  void lateCallAmongEquallySlowOnesIsReportedApart() {
    finishWellAfterANewViewWasSeen(orderWithSlowFirstCalls());
    assertThat(run.audit().lateInCongestion()).isEqualTo(1);
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void slowCallsToAnotherServiceExcuseNothing() {
    run.ledgerOf = action -> action == CHARGE || action == RESERVE_STOCK ? "slow" : "prompt";
    finishWellAfterANewViewWasSeen(orderWithSlowFirstCalls());

    assertThat(run.violations()).containsOnlyKeys(STALE_VIEW_ACCEPT);
  }

  @Test
  void takeOverIsCountedAndTimed() {
    long order = run.placed(0);
    run.done(order, CHARGE, RESERVE_STOCK);
    run.pass(400);
    run.ledgerNotes(Answer.FENCED, 6, 2);
    run.view = 6;
    run.call(order, CHARGE, Answer.REPEAT);
    run.done(order, BOOK_COURIER, OPEN_TICKET, CONFIRM);
    run.call(order, CONFIRM, Answer.REPEAT);
    run.ledgerNotes(Answer.DOUBT_SETTLED, 6, 0);
    Findings findings = run.audit();
    assertThat(findings.doubt()).isEqualTo(new Findings.Doubt(2, 470_000, 1, 0));
    assertThat(findings.viewChanges()).extracting(Findings.ViewChange::view).containsExactly(6L);
    assertThat(run.violations()).isEmpty();
  }

  @Test
  void effectsThatStayInDoubtAreLost() {
    run.settled(0);
    run.ledgerNotes(Answer.FENCED, 6, 5);
    assertThat(run.violations()).containsOnlyKeys(LOST);
  }

  private long orderWithSlowFirstCalls() {
    long order = run.placed(0);
    run.pass(500);
    run.done(order, CHARGE, RESERVE_STOCK);
    run.pass(600);
    return order;
  }

  private void finishWellAfterANewViewWasSeen(long order) {
    run.clientSees(6);
    run.pass(200);
    run.done(order, BOOK_COURIER, OPEN_TICKET, CONFIRM);
  }
}
