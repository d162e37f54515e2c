package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a restore may send an idempotency key again. */
class RestoredKeysTest extends RestoreFixture {

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aGeneratedKeyIsSentAgainOnlyWithTheSameCall(boolean byTimer, boolean differs) {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    AtomicInteger price = new AtomicInteger(450);
    Consumer<Transaction> charge = tx -> tx.emit(call(price.get()));
    app.onOutcome = (tx, _) -> charge.accept(tx);
    pay.down = true;
    group.ask(
        byTimer ? timer(3, charge) : command(tx -> tx.emit(call(1).then(Scripted.OUTCOME, ""))));
    long uncharged = moment();
    pay.down = false;
    group.runSeconds(20);
    assertThat(pay.actions).endsWith("450");
    price.set(differs ? 9000 : 450);

    archive().at(uncharged).run();
    resume();

    assertThat(pay.calls).doesNotContain("9000");
    if (differs) {
      repeatTheUnknown();
      assertThat(pay.actions).endsWith("450", "9000");
    }
    assertThat(pay.actions).doesNotHaveDuplicates();
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void aRetryIsHeldIfThePeriodsOfKeysHaveChangedTheirLength() {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    TestRestore shorter = archive().incomplete();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);
    group.destinations =
        List.of(
            group.destinations.getFirst(),
            Destination.of("other", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(30)));

    shorter.run();
    group.newView().ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @Test
  void theAddressOfAKeyedDestinationIsToBeCheckedUnderEveryPrimary() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    archive().incomplete().run();
    group.runSeconds(5);

    assertThat(group.newView().primary.report().destinations())
        .filteredOn(it -> it.name().equals("pay"))
        .singleElement()
        .matches(it -> it.hold().startsWith(Hold.ADDRESS_UNCHECKED + "pay"));
  }
}
