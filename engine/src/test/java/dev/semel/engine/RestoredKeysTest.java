package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.app.NodeApplications;
import dev.semel.format.Deployment;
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
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Sets a timer that charges, and returns a time before it is due. */
  private long subscribe() {
    group.ask(timer(30, tx -> tx.emit(call(1))));
    return moment();
  }

  private void deploy(long number) {
    List<Deployment.Jar> jars = List.of(new Deployment.Jar("a.jar", "a".repeat(64), 1));
    Deployment deployment = new Deployment(number, jars, jars, jars, null, null, null);
    NodeApplications node = group.engine.applications();
    node.install(
        new NodeApplications.Installed(
            deployment, NodeApplications.Standing.COMMITTED, node.installed().apps()));
    group.runSeconds(1);
  }

  @ParameterizedTest
  @CsvSource({"never, 0", "beforeTheCut, 0", "afterTheCut, 1", "afterTheRestore, 1"})
  void aKeyIsTrustedOnlyUnderTheDeploymentOfEveryTwin(String when, int unknown) {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    group.sharedEngine = group.engine;
    deploy(when.equals("beforeTheCut") ? 2 : 1);
    long cut = subscribe();
    if (when.equals("afterTheCut")) {
      deploy(2);
    }
    group.runSeconds(40);
    if (when.equals("afterTheCut")) {
      group.sharedEngine = null; // The new nodes begin with the jars of the cut.
    }

    archive().at(cut).run();
    deploy(when.equals("beforeTheCut") || when.equals("afterTheRestore") ? 2 : 1);
    resume();

    assertThat(pay.calls).hasSize(2 - unknown);
    assertThat(group.unknownEffects()).isEqualTo(unknown);
  }

  @Test
  void aDeploymentBetweenTwoRestoresLeavesLaterKeysTrusted() {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    archive().at(moment()).run();
    resume();
    group.runSeconds(600);
    group.sharedEngine = group.engine;
    deploy(1);
    long cut = subscribe();
    group.runSeconds(40);

    archive().at(cut).run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"FENCED, false", "FENCED, true", "AT_MOST_ONCE, false", "AT_MOST_ONCE, true"})
  void aKeyProtectsNoCallThatMayHaveGoneOutWithoutIt(DestinationKind former, boolean changesBack) {
    group.limits = group.limits.withStableNames(true);
    start(former);
    if (changesBack) {
      start(DestinationKind.IDEMPOTENCY_KEY);
    }
    long cut = subscribe();
    start(former);
    group.runSeconds(40);
    start(DestinationKind.IDEMPOTENCY_KEY);
    group.runSeconds(5);

    archive().at(cut).run();
    resume();

    assertThat(pay.calls).containsExactly("1");
    theUnknown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLifetimeThatWasRaisedLaterSaysNothingOfATwinsKey(boolean beforeTheRestore) {
    group.limits = group.limits.withStableNames(true);
    group.isArchived = true;
    keepKeysFor(Duration.ofMinutes(1));
    group.newView();
    long cut = subscribe();
    group.runSeconds(120);
    keepKeysFor(Duration.ofDays(1));
    if (beforeTheRestore) {
      group.newView().runSeconds(1);
    }

    archive().at(cut).run();
    resume();

    assertThat(pay.calls).containsExactly("1");
    theUnknown();
  }

  private void keepKeysFor(Duration lifetime) {
    group.destinations = List.of(Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, lifetime));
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
