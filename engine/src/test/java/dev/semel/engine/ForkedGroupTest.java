package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.SetDetached;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.ViewFailures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary whose archive names an op that its log has never had. */
class ForkedGroupTest {
  private final TestGroup group = new TestGroup(1);
  private Use use = Use.EFFECTS_WAIT;
  private List<Long> origins = List.of(1L);
  private long unmatchedOp;
  private boolean differs;
  private boolean isAway;

  @BeforeEach
  void attach() {
    group.archive =
        () ->
            new ArchiveProgress(
                use, 1, origins, true, isAway ? -1 : group.commit, differs, unmatchedOp, isAway);
    group.newView();
    assertThat(group.order("first")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void itRefusesClientsAndSoDoesEveryLaterPrimary() {
    showALongerLog();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
    assertThat(group.ask(TestGroup.get("first"))).isEqualTo(ArchiveGate.FORKED);

    unmatchedOp = 0;
    isAway = true;
    group.newView();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void aForkThatIsOnlyInferredHoldsEffectsAndRefusesNobodyUntilItIsProved() {
    beginWithoutTheArchive();
    group.order("uploaded to a supposed copy");
    unmatchedOp = group.commit;
    origins = List.of(1L);
    group.runSeconds(1);
    assertThat(group.primary.attachment().mode()).isEqualTo(Mode.FORKED);
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);

    unmatchedOp = 0;
    group.newView();
    group.runSeconds(1);
    assertThat(group.order("third")).isInstanceOf(GroupReply.Done.class);

    showALongerLog();
    assertThat(group.order("fourth")).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void aForkAsLevel10LogsItIsNoProof() {
    Attachment attached = group.primary.attachment();
    Attachment logged = attached.changed(Mode.FORKED, attached.cluster(), 1, group.commit + 1);
    assertThat(logged.sighting().uncompared()).isFalse();
    assertThat(logged.isProvedFork()).isFalse();

    showALongerLog();
    assertThat(group.primary.attachment().isProvedFork()).isTrue();
  }

  @Test
  void aProofOutlastsPrimariesThatBeginWithoutTheArchive() {
    beginWithoutTheArchive();
    origins = List.of(1L);
    showALongerLog();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);

    beginWithoutTheArchive();
    assertThat(group.order("second")).isEqualTo(ArchiveGate.FORKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherEntriesProveALossOnlyIfTheyOutlastTheAttachment(boolean isAccepted) {
    unmatchedOp = group.commit;
    if (isAccepted) {
      long abandonedOp = unmatchedOp;
      group.ask(new SetDetached(true, true, "accepted"));
      unmatchedOp = 0;
      group.ask(new SetDetached(false, false, "accepted"));
      group.runSeconds(1);
      unmatchedOp = abandonedOp;
    }
    differs = true;
    group.runSeconds(1);

    assertThat(group.primary.attachment().mode()).isEqualTo(Mode.FORKED);
    assertThat(group.order("second") instanceof GroupReply.Done).isEqualTo(isAccepted);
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
  void aDetachedGroupDoesNotFork() {
    group.ask(new SetDetached(true, false, ""));
    group.runSeconds(1);
    showALongerLog();

    assertThat(group.primary.attachment().mode()).isEqualTo(Mode.DETACHED);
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
  void itServesForGoodOnceTheLossIsAccepted() {
    showALongerLog();
    group.ask(new SetDetached(true, true, "accepted"));
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);

    group.ask(new SetDetached(false, false, "accepted"));
    group.runSeconds(15);
    assertThat(group.primary.attachment().holdsEffects()).isTrue();
    assertThat(group.order("third")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aDeposedPrimaryThatSeesItsSuccessorsEntriesTellsNobodyOfAFork() {
    group.backupsAnswer = false;
    showALongerLog();
    CompletableFuture<GroupReply> reply = group.submit(TestGroup.get("first"));
    group.drain();

    unmatchedOp = 0;
    group.newView();
    assertThat(reply).isCompletedWithValue(ViewFailures.NOT_PRIMARY);
    assertThat(group.order("second")).isInstanceOf(GroupReply.Done.class);
  }

  private void beginWithoutTheArchive() {
    origins = List.of();
    group.newView();
  }

  private void showALongerLog() {
    unmatchedOp = group.log.size() + 500L;
    group.runSeconds(1);
  }
}
