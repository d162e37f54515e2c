package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs;
import dev.semel.format.message.Epochs.Epoch;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Messages after restarts of all members, from their own disks or from older ones. */
class RestartedMessagesTest extends ThreeGroups {
  @Test
  void afterAFullRestartTheAtMostOnceCallOfAnEarlierMessageIsHeld() {
    TestGroup target = groups.get(1).startWithPay(DestinationKind.AT_MOST_ONCE);
    deaf.add(1);
    send("pay", 1);
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    deaf.clear();
    run(1000);
    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(5000);
    assertThat(target.services.get("pay").sent).hasSize(1);
    assertThat(target.report("pay").hold()).contains("restarted");

    send("pay", 1);
    run(1000);
    assertThat(target.services.get("pay").sent).hasSize(2);
  }

  /** Runs a message to its end, and returns an op at which its sender still had it open. */
  private int runAMessageAfterASnapshot() {
    deaf.add(1);
    send("add", 1);
    int snapshot = groups.get(0).commit;
    deaf.clear();
    run(2000);
    assertThat(counts(1).receipts()).isZero();
    return snapshot;
  }

  @Test
  void aMessageIsHeldIfItsSenderRestartsFromDisksOlderThanItsTargets() {
    groups.get(0).restartAll(runAMessageAfterASnapshot());
    run(2000);

    assertThat(counts(0).unknown()).isEqualTo(1);
    assertThat(groups.get(1).warnings).anyMatch(it -> it.contains("group 0 has restarted"));
  }

  /** Restarts the sender from its own disks, and only then lets the target hear it. */
  private void restartUnheard(int times) {
    for (int i = 0; i < times; i++) {
      groups.get(0).restartAll(groups.get(0).commit);
    }
    travelling.clear();
    deaf.clear();
    run(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 1010})
  void aMessageIsHeldThoughItsSenderRestartsAgainBeforeItIsHeard(int restarts) {
    int snapshot = runAMessageAfterASnapshot();
    deaf.add(1);
    groups.get(0).restartAll(snapshot);
    restartUnheard(restarts);

    assertThat(counts(0).unknown()).isEqualTo(1);
  }

  @Test
  void aMessageIsHeldIfTheSameSnapshotIsPutBackTwice() {
    deaf.add(1);
    send("add", 1);
    int snapshot = groups.get(0).commit;
    groups.get(0).restartAll(snapshot);
    deaf.clear();
    run(2000);
    assertThat(read(1, "sum")).isOne();

    groups.get(0).restartAll(snapshot);
    run(2000);
    assertThat(counts(0).unknown()).isOne();
    assertThat(read(1, "sum")).isOne();
  }

  @Test
  void aLossThatWasNoticedIsRememberedAfterASoundRestartButHoldsNoLaterMessage() {
    Epochs first = new Epochs(0, List.of(new Epoch(0, 0)));
    Epoch lossy = new Epoch(5, 20_000);
    Epochs second = new Epochs(10_000, List.of(lossy));
    Epochs third = new Epochs(26_000, List.of(new Epoch(30, 40_000), lossy));
    Contact contact = Contact.unheard(false).after(9, first).after(6, second);
    contact = Contact.decode(contact.after(31, third).encode());

    assertThat(contact.doubts(6, third)).as("open at both restarts").isTrue();
    assertThat(contact.doubts(1, third)).as("sent between them").isFalse();
  }

  private void storeContactAsLevel7() {
    TestGroup target = groups.get(1);
    target.checkpoint();
    Row row = target.rows.rows.get(Contact.rowKey(0));
    target.rows.rows.put(
        row.key(), new Row(row.key(), Arrays.copyOf(row.value(), Long.BYTES + 1), row.bucket()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void disksOfLevel7HoldAMessageOnlyIfTheyAreOfDifferentMoments(boolean differ) {
    int older = runAMessageAfterASnapshot();
    deaf.add(1);
    send("add", 1);
    storeContactAsLevel7();
    groups.get(1).restartAll(groups.get(1).commit);
    groups.get(0).restartAll(differ ? older : groups.get(0).commit);
    restartUnheard(0);

    assertThat(counts(0).unknown()).isEqualTo(differ ? 1 : 0);
    assertThat(read(1, "sum")).isEqualTo(differ ? 1 : 2);
  }

  @Test
  void moreSoundRestartsThanAreKeptHoldNoLaterMessage() {
    runAMessageAfterASnapshot();
    restartUnheard(1010);
    deaf.add(1);
    send("add", 1);
    restartUnheard(1);

    assertThat(read(1, "sum")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 100})
  void aMessageThatStaysOpenThroughSoundRestartsRuns(int restarts) {
    runAMessageAfterASnapshot();
    deaf.add(1);
    send("add", 1);
    restartUnheard(restarts);
    assertThat(read(1, "sum")).isEqualTo(2);

    delivered.clear();
    send("add", 1);
    assertThat(delivered).isNotEmpty().allMatch(batch -> batch.bytes().length < 300);
  }

  @Test
  @ExpectedToFail("Known issue: thousand-restarts-hold-a-message")
  void aMessageThatStaysOpenThroughMoreSoundRestartsThanAreKeptRuns() {
    runAMessageAfterASnapshot();
    deaf.add(1);
    send("add", 1);
    restartUnheard(1010);

    assertThat(read(1, "sum")).isEqualTo(2);
  }

  @Test
  void aSenderOfLevel7ThatLeadsAfterASoundRestartShowsNoLoss() {
    Epochs restarted = new Epochs(10_000, List.of(new Epoch(5, 20_000)));
    Contact contact =
        Contact.unheard(false)
            .after(4, Epochs.NONE)
            .atRestart(10_000)
            .after(7, Epochs.NONE)
            .after(8, restarted);

    assertThat(contact.epochHasGap()).isFalse();
  }

  @Test
  void aTargetOfLevel7ThatLeadsAfterASoundRestartShowsNoLoss() {
    runAMessageAfterASnapshot();
    groups.get(1).restartAll(groups.get(1).commit);
    restartUnheard(1);
    runAMessageAfterASnapshot();
    storeContactAsLevel7();
    newViews();
    runAMessageAfterASnapshot();

    assertThat(groups.get(1).warnings).noneMatch(it -> it.contains("has restarted from"));
  }

  @Test
  @ExpectedToFail("Assumption: older-target-loses-a-messages-run")
  void aClosedMessageKeepsItsRunIfItsTargetRestartsFromOlderDisks() {
    int snapshot = groups.get(1).commit;
    runAMessageAfterASnapshot();
    groups.get(1).restartAll(snapshot);
    run(2000);

    assertThat(read(1, "sum")).isOne();
  }

  @Test
  void withAnArchiveATargetThatRestartsFromOlderDisksGivesNoAnswerWithoutTheRun() {
    TestGroup target = groups.get(1);
    target.isArchived = true;
    run(1000);
    int snapshot = target.commit;
    runAMessageAfterASnapshot();
    long archivedOp = target.commit;
    target.isArchived = false;
    target.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                List.of(1L),
                true,
                -1,
                false,
                archivedOp,
                false);
    target.restartAll(snapshot);
    run(2000);

    assertThat(target.ask(TestGroup.get("sum"))).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void lateBatchesFromBeforeASoundRestartShowNoLoss() {
    runAMessageAfterASnapshot();
    List<Batch> late = List.copyOf(delivered);
    groups.forEach(it -> it.restartAll(it.commit));
    send("add", 1);
    travelling.addAll(late);
    run(2000);

    assertThat(groups)
        .allMatch(
            it -> it.warnings.stream().noneMatch(line -> line.contains("has restarted from")));
  }
}
