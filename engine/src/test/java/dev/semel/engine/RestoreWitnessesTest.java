package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What fenced receivers and new primaries tell of an archive that may have lost its end. */
class RestoreWitnessesTest extends RestoreFixture {
  private void assertThatTheReceiverAccuses() {
    assertThat(group.primary.report().destinations())
        .map(DestinationReport::alarm)
        .anyMatch(it -> it != null && it.contains("--incomplete"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierRestoreComparesTheReceiverWithTheLedger(boolean losesItsEnd) {
    start(DestinationKind.FENCED);
    long before = moment();
    app.run(tx -> tx.emit(call(1)));
    TestRestore shorter = archive();
    GroupRequest.Command order = command(tx -> tx.emit(call(2)));
    if (losesItsEnd) {
      group.ask(order);
    }

    shorter.at(before).run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1", "2");
    if (losesItsEnd) {
      assertThatTheReceiverAccuses();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReceiverIsAskedAboutADiscardedHistoryToo(boolean isOnlyItsStartLeft) {
    start(DestinationKind.FENCED);
    TestRestore first = archive();
    archive().run();
    List<Entry> start = log();
    resume();
    if (isOnlyItsStartLeft) {
      first.withIdleHistory(start);
    } else {
      first.followedBy(log());
    }
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);

    first.run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThatTheReceiverAccuses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverThatWasDownAtTheReleaseGetsCallsOnlyOnceItHasConfirmed(boolean losesItsEnd) {
    start(DestinationKind.FENCED);
    TestRestore shorter = archive();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    if (losesItsEnd) {
      group.ask(order);
    }
    pay.down = true;
    shorter.run();
    group.ask(order);
    group.release();
    group.newView();
    pay.down = false;
    group.runSeconds(60);

    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void aNewPrimaryMissesOnlyEntriesThatAnEarlierOneCouldHaveActedOn() {
    start(DestinationKind.FENCED);
    group.isArchived = false;
    AtomicInteger lastOp = new AtomicInteger(Integer.MAX_VALUE);
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                Math.min(group.commit, lastOp.get()),
                false,
                false);
    group.runSeconds(5);
    lastOp.set(group.commit);

    group.newView();

    assertThat(group.primary.attachment().sighting().archivedOp()).isEqualTo(lastOp.get());
  }

  @Test
  void aStoreThatWasAcceptedSinceAnEarlierRestoreRaisesNoAlarm() {
    start(DestinationKind.FENCED);
    app.run(tx -> tx.emit(call(1)));
    archive().run();
    resume();
    pay.store = "second";
    group.newView().runSeconds(5);
    group.ask(new GroupRequest.ClearAlarm("pay", "the receiver"));
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("1", "2");

    archive().run();
    resume();
    app.run(tx -> tx.emit(call(3)));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("1", "2", "3");
    assertThat(group.primary.report().destinations()).allMatch(it -> it.alarm() == null);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aReceiverThatHasLostItsStoreGetsNoNewEffect(boolean isHalted, boolean incomplete) {
    start(DestinationKind.FENCED);
    app.run(tx -> tx.emit(call(1)));
    pay.store = "empty";
    if (isHalted) {
      group.newView();
    }

    (incomplete ? archive().incomplete() : archive().at(moment())).run();
    resume();
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("1");
  }
}
