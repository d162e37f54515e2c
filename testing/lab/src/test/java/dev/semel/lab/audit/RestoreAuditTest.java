package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.DUPLICATE;
import static dev.semel.lab.audit.Violations.Kind.INVENTED;
import static dev.semel.lab.audit.Violations.Kind.LOST;
import static dev.semel.lab.audit.Violations.Kind.NONLINEARIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.RestoreStep;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the audit lets a restore lose. Each run begins with one order that is older than that. */
class RestoreAuditTest {
  private final Records run = new Records(true);

  @BeforeEach
  void settleAnOldOrder() {
    run.settled(0);
    run.reach(RestoreStep.REMEMBER);
  }

  @Test
  void lastCommandsMayBeLostIfTheyCausedNothingAndAreRetried() {
    long kept = run.settled(0);
    long first = run.placed(0);
    run.pass(300);
    long second = run.placed(0);
    restoreTo(2);
    retry(kept, 2);
    retry(second, 3);
    retry(first, 4);
    run.reach(RestoreStep.RETRY);
    fulfil(first);
    fulfil(second);

    assertThat(run.violations()).isEmpty();
    assertThat(run.audit().restoreLoss().lost()).isEqualTo(2);
    assertThat(run.audit().restoreLoss().spanMicros()).isEqualTo(320_000);
  }

  @Test
  void lostCommandThatHadChargedIsForgottenEvenIfItsRetryChargesNoMore() {
    long order = run.placed(0);
    run.done(order, Action.CHARGE);
    restoreTo(1);
    retry(order, 2);
    run.done(order, Action.RESERVE_STOCK, Action.BOOK_COURIER, Action.OPEN_TICKET, Action.CONFIRM);

    assertThat(run.violations()).containsOnlyKeys(LOST);
  }

  @Test
  void callInBothHistoriesIsADuplicate() {
    long order = run.settled(0);
    restoreTo(2);
    retry(order, 2);
    run.done(order, Action.CONFIRM);

    assertThat(run.violations()).containsOnlyKeys(DUPLICATE);
  }

  @Test
  void keptCommandWhoseCallsNeverComeIsLost() {
    long order = run.placed(0);
    restoreTo(2);
    retry(order, 2);

    assertThat(run.violations()).containsOnlyKeys(LOST);
  }

  @Test
  void keptCommandMustNotRunAgain() {
    long order = run.settled(0);
    restoreTo(2);
    retry(order, 3);

    assertThat(run.violations()).containsOnlyKeys(NONLINEARIZABLE);
  }

  @Test
  void lostCommandMustBeRetried() {
    run.placed(0);
    restoreTo(1);
    run.reach(RestoreStep.RETRY);

    assertThat(run.violations()).containsOnlyKeys(LOST);
  }

  @Test
  void olderCommandMustNotBeLost() {
    long order = run.placed(0);
    restoreTo(0);
    retry(order, 1);
    fulfil(order);

    assertThat(run.violations()).containsOnlyKeys(LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostCancelMustHaveCausedNothing(boolean refundedBefore) {
    long order = run.settled(Facts.WILL_CANCEL);
    run.cancelled(order);
    if (refundedBefore) {
      run.done(order, Action.REFUND);
    }
    restoreTo(2);
    retry(order, 2);
    run.answer(run.send(Kind.CANCEL, order, 0), 3);
    if (!refundedBefore) {
      run.done(order, Action.REFUND);
    }
    run.done(
        order,
        Action.RELEASE_STOCK,
        Action.CANCEL_COURIER,
        Action.VOID_TICKET,
        Action.CANCELLATION);

    assertThat(run.violations().keySet()).isSubsetOf(INVENTED).hasSize(refundedBefore ? 1 : 0);
  }

  private void restoreTo(int version) {
    run.reach(RestoreStep.HOLD);
    run.answer(run.send(Kind.READ_CUSTOMER, 0, 0), version);
  }

  private void retry(long order, int version) {
    run.answer(run.send(Kind.RESUBMIT, order, 0), version);
  }

  private void fulfil(long order) {
    run.done(order, Action.CHARGE, Action.RESERVE_STOCK);
    run.done(order, Action.BOOK_COURIER, Action.OPEN_TICKET, Action.CONFIRM);
  }
}
