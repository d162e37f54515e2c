package dev.semel.server.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.Vault;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans of a cluster with one group, whose first restore has counted as complete and has run. */
class PartingTest {
  private static final String FIRST = "0000000000aa";
  private static final String DETACHED = FIRST + "-1";
  private static final List<NodeEntry> NODES =
      List.of(
          new NodeEntry(1, new Address("a", 1), new Address("a", 2), "", NodeEntry.State.ACTIVE));

  private final Archive archive =
      new Archive(new Vault(new MemoryStore(), new ArchiveKey("k".repeat(32))));
  private final SplittableRandom random = new SplittableRandom(1);
  private String second;

  private record EmptySnapshot(Checkpoint checkpoint) implements StateStore.Snapshot {
    @Override
    public byte[] next(int maxBytes) {
      return new byte[0];
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void restoreOnce() throws IOException {
    archive.create(random);
    run(FIRST);
    RestorePlan plan = plan(Trust.AS_FOUND, null, null);
    assertThat(plan.allExact()).isTrue();
    second = run(plan.map().cluster());
  }

  /** Archives the least that a history has once its node has run. */
  private String run(String name) throws IOException {
    ArchivedHistory history = archive.history(name);
    ClusterMap map = ClusterMap.found(NODES, 1, Map.of(1, "0000000000000001"));
    history
        .checkpoints(0)
        .upload(
            new EmptySnapshot(
                new Checkpoint(
                    5,
                    map.firstMembers().getFirst().foundingView(),
                    map.firstMembers().getFirst())),
            0,
            1);
    beginStream(name);
    history.publish(new Description(archive.placeAt("here"), 1, Map.of(), Map.of(), Map.of()), 0);
    return name;
  }

  private void beginStream(String name) throws IOException {
    byte[] emptySegment = new byte[4];
    archive.vault().put(archive.history(name).stream(1).nameOf(1), emptySegment);
  }

  private RestorePlan plan(Trust trust, String detached, String history) throws IOException {
    RestoreRequest request =
        new RestoreRequest(NODES, true, history, null, trust, true, 1, detached);
    return new Planner(archive, "here", archive.vault(), request, (_, _) -> List.of())
        .planFor(1, true, 1, random);
  }

  private static String partingOf(RestorePlan plan) {
    return plan.groups().getFirst().parting();
  }

  @Test
  void incompleteCountsFromTheEarliestRestoreThatTookTheArchiveForComplete() throws IOException {
    run(plan(Trust.AS_FOUND, null, null).map().cluster());

    assertThat(partingOf(plan(Trust.INCOMPLETE, null, null))).isEqualTo(second);
  }

  @Test
  void incompleteDoesNotCountAgainstAnExpiredHistory() throws IOException {
    String third = run(plan(Trust.AS_FOUND, null, null).map().cluster());
    archive.history(FIRST).expire();

    assertThat(partingOf(plan(Trust.INCOMPLETE, null, null))).isEqualTo(third);
  }

  @Test
  void aDetachedLineThatTheFirstRestoreLackedCountsOnce() throws IOException {
    RestorePlan third = plan(Trust.AS_FOUND, DETACHED, null);
    assertThat(third.whyIncomplete()).contains("detached");
    assertThat(partingOf(third)).isEqualTo(second);
    run(third.map().cluster());

    assertThat(plan(Trust.AS_FOUND, DETACHED, null).allExact()).isTrue();
  }

  @Test
  void aReturnToTheHistoryThatDidNotKnowHasThePartingAgain() throws IOException {
    run(plan(Trust.INCOMPLETE, null, null).map().cluster());

    assertThat(partingOf(plan(Trust.AS_FOUND, null, second))).isEqualTo(second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryThatArchivedNothingCountsOnlyIfItBeganByDroppingSomething(boolean drops)
      throws IOException {
    String idle = plan(Trust.AS_FOUND, null, drops ? FIRST : null).map().cluster();
    archive.vault().put(RestorePlan.startOf(idle, 0), new byte[0]);

    RestorePlan next = plan(Trust.AS_FOUND, null, null);

    assertThat(next.allComplete()).isTrue();
    assertThat(next.groups().getFirst().later())
        .isEqualTo(drops ? List.of(new RestorePlan.Log(idle, 0)) : List.of());
  }

  @Test
  void aLaterHistoryCountsThoughItHasNoCheckpointOfTheGroup() throws IOException {
    String third = plan(Trust.AS_FOUND, null, null).map().cluster();
    beginStream(third);

    assertThat(plan(Trust.AS_FOUND, null, second).groups().getFirst().later())
        .containsExactly(new RestorePlan.Log(third, 0));
  }
}
