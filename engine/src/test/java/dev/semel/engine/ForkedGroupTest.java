package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.format.Comparisons;
import dev.semel.format.GroupField;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.SetDetached;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.ViewFailures;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a primary logs and refuses, given its node's reading of the archive. */
class ForkedGroupTest {
  private final TestGroup group = new TestGroup(1);
  private Use use = Use.EFFECTS_WAIT;
  private List<Long> origins = List.of(1L);
  private long archive = 1;
  private long unmatchedOp;
  private boolean differs;
  private boolean isAway;

  @BeforeEach
  void attach() {
    group.archive =
        () ->
            new ArchiveProgress(
                use,
                archive,
                origins,
                true,
                isAway ? -1 : group.commit,
                differs,
                unmatchedOp,
                isAway);
    group.newView();
    assertThat(group.order("first")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void itRefusesClientsAndSoDoesEveryLaterPrimary() {
    showALongerLog();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
    assertThat(group.ask(TestGroup.get("first"))).isEqualTo(ArchiveGate.FORKED);

    differs = false;
    isAway = true;
    group.newView();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrimmedLogForksExactlyIfTheArchiveReachesItsFirstUncomparedView(boolean reaches) {
    long firstOp = group.commit + 1L;
    beginWithoutReading();
    group.order("unarchived");
    beginWithoutReading();

    unmatchedOp = reaches ? firstOp : firstOp - 1;
    group.runSeconds(1);

    assertThat(group.order("second").equals(ArchiveGate.FORKED)).isEqualTo(reaches);
  }

  @Test
  void thatOpOutlastsADetachment() {
    long firstOp = group.commit + 1L;
    beginWithoutReading();
    group.ask(new SetDetached(true, true, "outage"));
    group.order("unarchived");
    beginWithoutReading();

    unmatchedOp = firstOp;
    group.runSeconds(1);

    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void thatOpOutlastsTheUseOfAnotherArchive() {
    long firstOp = group.commit + 1L;
    beginWithoutReading();
    group.ask(new SetDetached(true, true, "moved"));
    archive = 2;
    unmatchedOp = 0;
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
    assertThat(mayUpload()).isTrue();

    archive = 1;
    unmatchedOp = firstOp;
    group.newView();

    assertThat(group.order("third")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void aViewUploadsOnlyOnceItsComparisonHasCommitted() {
    long earlierView = group.view;
    Attachment stored = group.primary.attachment();
    beginWithoutReading();
    assertThat(stored.allowsCheckpoint(1, origins, earlierView)).isTrue();
    assertThat(stored.allowsCheckpoint(1, origins, group.view)).isFalse();
    assertThat(mayUpload()).isFalse();

    group.backupsAnswer = false;
    unmatchedOp = 0;
    group.run(Duration.ofMillis(50));
    assertThat(mayUpload()).isFalse();
    group.replicate(group.log.size());
    assertThat(mayUpload()).isTrue();
  }

  @Test
  void aCopyGetsNoUploadAndShowsNoFork() {
    origins = List.of(2L);
    group.newView();
    showALongerLog();

    assertThat(mayUpload()).isFalse();
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aViewOnFullDisksLogsNothingUntilThereIsRoom() {
    group.diskRoom = new DiskRoom(0, 0, 0);
    group.newView();
    int viewStartOp = group.commit;
    group.run(Duration.ofMillis(100));
    assertThat(group.log.subList(viewStartOp, group.log.size()))
        .allMatch(entry -> entry.bodyLength() < 64);
    assertThat(mayUpload()).isFalse();

    group.diskRoom = DiskRoom.AMPLE;
    group.run(Duration.ofMillis(100));
    assertThat(mayUpload()).isTrue();
  }

  @Test
  void aForkThatAnEarlierReleaseOnlyGuessedRefusesNobodyUntilItIsProved() {
    Attachment now = group.primary.attachment();
    logAsAnEarlierRelease(now.changed(Mode.FORKED, now.cluster(), 1, group.commit + 1));
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
    assertThat(mayUpload()).isFalse();

    showALongerLog();
    assertThat(group.order("third")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void anEarlierReleasesFlagProvesNoFork() {
    long flaggedOp = group.commit + 1L;
    unmatchedOp = ArchiveProgress.UNREAD;
    logAsAnEarlierRelease(
        group.primary.attachment().with(new Attachment.Sighting(0, false, true, flaggedOp)));

    unmatchedOp = flaggedOp; // It has uploaded that to what it took for a copy.
    group.runSeconds(1);

    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
    assertThat(mayUpload()).isTrue();
  }

  @Test
  void itRefusesThemWhileItLeavesTheArchive() {
    isAway = true;
    use = Use.EFFECTS_GO_ON;
    group.runSeconds(1);
    showALongerLog();

    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void aDetachedGroupForksToo() {
    group.ask(new SetDetached(true, false, ""));
    group.runSeconds(1);
    assertThat(group.primary.attachment().mode()).isEqualTo(Mode.DETACHED);
    showALongerLog();

    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void effectsThatAForkHasHeldLeaveOnceTheLossIsAccepted() {
    group.runSeconds(5);
    isAway = true;
    group.order("held");
    showALongerLog();
    isAway = false;
    group.runSeconds(5);
    assertThat(group.openEffects()).isPositive();

    group.ask(new SetDetached(true, true, "accepted"));
    group.runSeconds(5);
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void itGivesNoExport() {
    showALongerLog();

    assertThat(group.ask(new GroupRequest.ReadChanges("", ""))).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void theClusterMapIsStillServed() {
    showALongerLog();

    assertThat(group.ask(new GroupRequest.Query(GroupRequest.MAP_APP, "cluster", "map", Map.of())))
        .isNotNull()
        .isNotEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void anAcceptedLossNeedsAnotherArchive() {
    showALongerLog();
    group.ask(new SetDetached(true, true, "accepted"));
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);

    differs = false; // The log has outgrown the archive, and been trimmed.
    group.newView().runSeconds(1);
    assertThat(mayUpload()).isFalse();
    assertThat(group.ask(new SetDetached(false, false, "accepted")))
        .isEqualTo(ArchiveGate.ABANDONED);

    archive = 2;
    group.ask(new SetDetached(false, false, "accepted"));
    group.runSeconds(15);
    assertThat(group.primary.attachment().mode()).isEqualTo(Mode.ATTACHED);
    assertThat(mayUpload()).isTrue();
    assertThat(group.order("third")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aDeposedPrimaryThatSeesItsSuccessorsEntriesTellsNobodyOfAFork() {
    group.backupsAnswer = false;
    showALongerLog();
    CompletableFuture<GroupReply> reply = group.submit(TestGroup.get("first"));
    group.drain();

    differs = false;
    group.newView();
    assertThat(reply).isCompletedWithValue(ViewFailures.NOT_PRIMARY);
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
  }

  private boolean mayUpload() {
    return group.primary.attachment().allowsEntries(archive, origins, group.commit);
  }

  private void beginWithoutReading() {
    unmatchedOp = ArchiveProgress.UNREAD;
    group.newView().run(Duration.ofMillis(100));
  }

  private void logAsAnEarlierRelease(Attachment attachment) {
    MemoryRows rows = new MemoryRows();
    rows.apply(group.log);
    GroupMetadata before = GroupMetadata.read(rows);
    EntryWriter writer = new EntryWriter(before, before.rowHash());
    writer.groupField(GroupField.ATTACHMENT, attachment.with(Comparisons.NONE).encode());
    group.append(
        Entry.Kind.DECISIONS,
        writer.seal(group.wallMillis, before.clockMillis(), before.watermarkSeconds()));
    group.commit = group.log.size();
    group.newView().run(Duration.ofMillis(100));
  }

  private void showALongerLog() {
    differs = true;
    group.runSeconds(1);
  }
}
