package dev.semel.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.engine.Engine;
import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs.Epoch;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.server.data.DataFolder;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby of a history with two groups, whose entries each test chooses. */
class FollowerTest {
  private static final String HISTORY = "0000000000aa";
  private static final long START = Instant.parse("2026-01-08T00:00:00Z").toEpochMilli();
  private static final List<NodeEntry> NODES =
      List.of(
          new NodeEntry(1, new Address("a", 1), new Address("a", 2), "", NodeEntry.State.ACTIVE));
  private static final Members MEMBERS =
      ClusterMap.found(NODES, 1, Map.of(1, "0000000000000001")).firstMembers().getFirst();

  private final MemoryStore objects = new MemoryStore();
  private final List<String> read = new CopyOnWriteArrayList<>();
  private final Archive archive = new Archive(new Vault(watched(), new ArchiveKey("k".repeat(32))));
  private ArchivedHistory history = archive.history(HISTORY);
  private StoreFolder old;
  private StreamWriter stream;

  /** Writes fail whose names contain this. */
  private volatile String failing;

  @TempDir Path folder;

  @BeforeEach
  void found() throws Exception {
    old = StoreFolder.open(folder.resolve("old"), BlockStore.Settings.DEFAULT, false);
    archive.create(new SplittableRandom(1));
    beginHistory();
  }

  private void beginHistory() throws IOException {
    stream = new StreamWriter(history, 1);
    history.publish(new Description(archive.placeAt("here"), 2, Map.of(), Map.of(), Map.of()), 0);
    for (int group = 0; group < 2; group++) {
      archive(group, decide(group, 0));
      checkpoint(group);
    }
  }

  @AfterEach
  void close() throws IOException {
    old.close();
  }

  @Test
  void aTakeOverReadsNoCheckpointAndOnlyTheEntriesThatTheStandbyLacks() throws Exception {
    for (int second = 1; second <= 200; second++) {
      archive(second % 2, decide(second % 2, second));
    }
    assertThat(follow(1).behind()).isEmpty();
    archive(1, decide(1, 201));
    read.clear();

    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);

    assertThat(result.keptGroups()).isEqualTo(2);
    assertThat(result.lastEntryMillis()).isEqualTo(START + 201_000);
    assertThat(read).noneMatch(name -> name.contains("/parts/"));
    assertThat(read.stream().filter(name -> name.contains("/streams/")).distinct())
        .hasSizeLessThan(20);
  }

  @Test
  void aGapHoldsOnlyItsGroupAndOnlyUntilTheNextCheckpoint() throws Exception {
    follow(1);
    var _ = decide(1, 10);
    archive(1, decide(1, 20));
    archive(0, decide(0, 20));
    Follower.Round round = follow(4);
    assertThat(round.behind()).containsOnlyKeys(1);
    assertThat(round.note().currentMillis()).isZero();

    checkpoint(1);
    assertThat(follow(3).behind()).isEmpty();
    assertThat(takeOver(null, Trust.AS_FOUND).keptGroups()).isEqualTo(2);
  }

  @Test
  void aGroupThatHasFollowedALostLogOfTheSameLengthIsBuiltAfresh() throws Exception {
    Entry lost = entry(1, 99, _ -> {});
    Runnable putBack = snapshot();
    archive(1, lost);
    follow(1);
    putBack.run();
    stream = new StreamWriter(history, 1);
    archive(1, decide(1, 10));

    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);

    assertThat(result.keptGroups()).isOne();
    assertThat(result.lastEntryMillis()).isEqualTo(START + 10_000);
  }

  @Test
  void aStandbyThatHasMoreThanTheArchiveStopsTheTakeOverAndStaysWhole() throws Exception {
    Runnable putBack = snapshot();
    archive(1, decide(1, 10));
    follow(1);
    putBack.run();

    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND))
        .hasMessageContainingAll("lost entry 2 of group 1", "--incomplete");
    assertThat(history.isSealed()).isFalse();
    FolderRestore.Result result = takeOver(null, Trust.INCOMPLETE);
    assertThat(result.keptGroups()).isOne();
    assertThat(result.lastEntryMillis()).isEqualTo(START);
  }

  @Test
  void aNoteBeyondTheArchivesEndStopsARestoreIntoAnEmptyFolder() throws Exception {
    archive(1, decide(1, 10));
    follow(1);
    objects.delete(history.stream(1).nameOf(stream.last()));
    Folders.delete(folder.resolve("standby"));

    assertThatThrownBy(() -> PlanDraft.verdictOn(HISTORY, archive, "here", null))
        .hasMessageContaining("lost entry 2 of group 1");
    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND))
        .hasMessageContaining("lost entry 2 of group 1");
    assertThat(history.isSealed()).isFalse();
    assertThat(takeOver(null, Trust.INCOMPLETE).lastEntryMillis()).isEqualTo(START);
  }

  @Test
  void aStandbyOfAHistoryThatTheArchiveHasLostStopsTheTakeOver() throws Exception {
    follow(1);
    try (DataFolder data = DataFolder.open(folder.resolve("standby"))) {
      data.setFollowedHistory("0000000000bb");
    }

    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND))
        .hasMessageContainingAll("followed history 0000000000bb", "--incomplete");
    assertThat(history.isSealed()).isFalse();
  }

  @Test
  void aStandbyWhoseNodeHasJoinedWithoutItDoesNotShutThatClusterOut() throws Exception {
    follow(1);
    RestorePlan plan =
        planner(null, Trust.AS_FOUND).planFor(1, false, START, new SplittableRandom(2));
    ArchivedHistory live = archive.history(plan.map().cluster());
    var _ = new StreamWriter(live, 1);

    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND))
        .hasMessageContaining("no longer needed");
    assertThat(live.isSealed()).isFalse();
  }

  @Test
  void aStandbyOfAHistoryThatHasExpiredTakesOverFromItsSuccessor() throws Exception {
    follow(1);
    replaceAndExpire(
        new NodeEntry(1, new Address("b", 1), new Address("b", 2), "", NodeEntry.State.ACTIVE));

    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);

    assertThat(result.source()).isEqualTo(history.name());
    assertThat(result.whyIncomplete()).isNull();
  }

  @Test
  void aStandbyIsStillLeftBehindOnceItsHistoryHasExpired() throws Exception {
    follow(1);
    replaceAndExpire(NODES.getFirst());

    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND))
        .hasMessageContaining("no longer needed");
    assertThat(history.isSealed()).isFalse();
  }

  @Test
  void aFollowerThatBeganAfterItsSitesPlanTakesItsPlaceInIt() throws Exception {
    RestorePlan plan =
        planner(null, Trust.AS_FOUND).planFor(1, false, START, new SplittableRandom(2));
    try (DataFolder data = DataFolder.open(folder.resolve("standby"))) {
      Folders.replace(data.unfinishedRestore(), new byte[0]);
      data.setFollowedHistory(plan.map().cluster());
    }

    assertThat(takeOver(null, Trust.AS_FOUND).history()).isEqualTo(plan.map().cluster());
  }

  /** This node takes over from another folder, and serves until the first history has expired. */
  private void replaceAndExpire(NodeEntry node) throws IOException {
    RestoreRequest request =
        new RestoreRequest(List.of(node), true, null, null, Trust.AS_FOUND, true, 60, null);
    RestorePlan plan =
        new Planner(archive, "here", archive.vault(), request, (_, _) -> List.of())
            .planFor(1, false, START, new SplittableRandom(2));
    history = archive.history(plan.map().cluster());
    beginHistory();
    archive.standby(HISTORY).forget();
    archive.history(HISTORY).expire();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/successor", "/start/1", "/nodes/1"})
  void aTakeOverThatFailsLeavesTheStandbyWhole(String write) throws Exception {
    archive(1, decide(1, 10));
    follow(1);
    damage("/groups/1/parts/");
    failing = write;
    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND)).hasMessageContaining("is away");
    failing = null;

    try (DataFolder data = DataFolder.open(folder.resolve("standby"))) {
      assertThat(StoreFolder.checkpointsIn(data.store()).get(1).hash())
          .isEqualTo(checkpointOf(1).hash());
    }
    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);
    assertThat(result.keptGroups()).isEqualTo(2);
    assertThat(result.lastEntryMillis()).isEqualTo(START + 10_000);
  }

  @Test
  void aTakeOverThatFailsAfterItsLastFlushKeepsWhatItHasBuilt() throws Exception {
    archive(1, decide(1, 10));
    follow(1);
    damage("/groups/1/parts/");
    Path obstacle = folder.resolve("standby/cluster-map");
    Consumer<String> obstruct =
        line -> {
          if (line.startsWith("Restoring")) {
            assertThat(obstacle.resolve("inside").toFile().mkdirs()).isTrue();
          }
        };
    FolderRestore first = new FolderRestore(archive, planner(null, Trust.AS_FOUND), 1, obstruct);
    assertThatThrownBy(() -> first.run(folder.resolve("standby"), false))
        .hasMessageContaining("cluster-map");
    Folders.delete(obstacle);

    assertThat(takeOver(null, Trust.AS_FOUND).keptGroups()).isEqualTo(2);
  }

  @Test
  void aStandbyNeedsNoDescriptionOfItsOnlyCheckpoint() throws Exception {
    follow(1);
    damage("/groups/1/checkpoints/");
    archive(1, decide(1, 10));
    assertThat(follow(1).behind()).isEmpty();
    archive(1, decide(1, 20));
    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND)).hasMessageContaining("is damaged");

    Archive lenient = new Archive(archive.vault(), /* skipsBadObjects= */ true);
    RestoreRequest request =
        new RestoreRequest(NODES, true, null, null, Trust.INCOMPLETE, true, 60, null);
    Planner planner = new Planner(lenient, "here", archive.vault(), request, (_, _) -> List.of());
    FolderRestore restore = new FolderRestore(lenient, planner, 1, _ -> {});
    assertThatThrownBy(() -> restore.run(folder.resolve("empty"), false))
        .hasMessageContaining("only a standby");
    assertThat(history.isSealed()).isFalse();
    assertThat(restore.run(folder.resolve("standby"), false).lastEntryMillis())
        .isEqualTo(START + 20_000);
  }

  private void damage(String part) {
    objects.objects().entrySet().stream()
        .filter(it -> it.getKey().contains(part))
        .forEach(it -> it.getValue()[20] ^= 1);
  }

  @Test
  void theNotesShowALostMessageBeforeTheSeal() throws Exception {
    byte[] heard = new Contact(2, false, new Epoch(0, 0), false, 0).encode();
    archive(
        0,
        store(
            0,
            entry(
                0,
                10,
                entry -> {
                  entry.groupField(GroupField.USES_MESSAGES, new byte[] {1});
                  entry.put(Contact.rowKey(1), heard, Row.PERMANENT, Row.PERMANENT);
                })));
    follow(1);

    assertThatThrownBy(() -> takeOver(null, Trust.AS_FOUND)).hasMessageContaining("has heard");
    assertThat(history.isSealed()).isFalse();
    assertThat(takeOver(null, Trust.INCOMPLETE).keptGroups()).isEqualTo(2);
  }

  @Test
  void anEarlierTimeKeepsNothingOfTheStandby() throws Exception {
    archive(1, decide(1, 10));
    archive(1, decide(1, 20));
    follow(1);

    FolderRestore.Result result = takeOver(START + 15_000, Trust.AS_FOUND);

    assertThat(result.keptGroups()).isZero();
    assertThat(result.lastEntryMillis()).isEqualTo(START + 10_000);
  }

  @Test
  void aDamagedStandbyCostsOnlyTime() throws Exception {
    archive(1, decide(1, 10));
    follow(1);
    Files.delete(folder.resolve("standby/current/store/permanent/CURRENT"));

    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);

    assertThat(result.keptGroups()).isZero();
    assertThat(result.lastEntryMillis()).isEqualTo(START + 10_000);
  }

  @Test
  void aDamagedCheckpointThatNoRestoreNeedsStopsNeitherAFollowerNorItsTakeOver() throws Exception {
    follow(1);
    archive(1, decide(1, 10));
    checkpoint(1);
    objects.objects().entrySet().stream()
            .filter(it -> it.getKey().contains("/groups/1/checkpoints/"))
            .min(Map.Entry.comparingByKey())
            .orElseThrow()
            .getValue()[20] ^=
        1;
    archive(1, decide(1, 20));

    assertThat(follow(1).behind()).isEmpty();
    assertThat(takeOver(null, Trust.AS_FOUND).lastEntryMillis()).isEqualTo(START + 20_000);
  }

  /** An earlier time is the way around a damaged part, which the next history must not take up. */
  @Test
  void aRestoreLendsOnlyThePartsThatItHasRead() throws Exception {
    archive(1, decide(1, 10));
    archive(1, decide(1, 20));
    checkpoint(1, 20);
    Runnable putBack = snapshot();
    assertThat(loansAfter(takeOver(null, Trust.AS_FOUND))).containsAll(newestDigests());

    putBack.run();
    Folders.delete(folder.resolve("standby"));
    assertThat(loansAfter(takeOver(START + 15_000, Trust.AS_FOUND)))
        .doesNotContainAnyElementsOf(newestDigests());
  }

  @Test
  void aStandbyLendsOnlyThePartsThatItsFollowerHasRead() throws Exception {
    follow(1);
    archive(1, decide(1, 10));
    checkpoint(1);
    Runnable putBack = snapshot();
    assertThat(loansAfter(takeOver(null, Trust.AS_FOUND)))
        .doesNotContainAnyElementsOf(newestDigests());

    putBack.run();
    Folders.delete(folder.resolve("standby"));
    follow(1);
    assertThat(loansAfter(takeOver(null, Trust.AS_FOUND))).containsAll(newestDigests());
  }

  @Test
  void aPartThatDecaysAfterItWasReadIsFoundAndNotLent() throws Exception {
    archive(1, decide(1, 10));
    checkpoint(1);
    assertThat(follow(1).damaged()).isEmpty();
    objects.objects().entrySet().stream()
        .filter(it -> it.getKey().contains("/groups/1/parts/2/"))
        .forEach(it -> it.getValue()[20] ^= 1);

    assertThat(follow(4).damaged()).containsOnlyKeys(1);
    FolderRestore.Result result = takeOver(null, Trust.AS_FOUND);
    assertThat(result.keptGroups()).isEqualTo(2);
    assertThat(loansAfter(result)).isEmpty();
  }

  private List<String> loansAfter(FolderRestore.Result result) throws IOException {
    return Planner.loansOf(result.history(), archive).of(1).stream().map(Part::digest).toList();
  }

  /** The parts that were uploaded for the second checkpoint of group 1. */
  private List<String> newestDigests() throws IOException {
    List<String> digests =
        history.checkpoints(1).series().get(2).parts().stream()
            .filter(it -> it.owner() == 2)
            .map(Part::digest)
            .toList();
    assertThat(digests).isNotEmpty();
    return digests;
  }

  @Test
  void aCheckpointThatArrivesAfterTheSealIsNotFollowed() throws Exception {
    history.seal();
    var _ = decide(1, 10);
    checkpoint(1);

    assertThat(follow(1).note().groups()).isEmpty();
  }

  /** Runs so many rounds in one process, and returns the last. */
  private Follower.Round follow(int rounds) throws Exception {
    try (DataFolder data = DataFolder.open(folder.resolve("standby"))) {
      Folders.replace(data.unfinishedRestore(), new byte[0]);
      data.setFollowedHistory(HISTORY);
      try (StoreFolder store = StoreFolder.open(data.store(), BlockStore.Settings.DEFAULT, false)) {
        Follower follower =
            new Follower(
                history,
                List.of(0, 1),
                archive.standby(HISTORY).latest(1),
                store.store(),
                Runnable::run,
                Runnable::run);
        for (int round = 1; round < rounds; round++) {
          var _ = follower.follow(START);
        }
        Follower.Round last = follower.follow(START);
        archive.standby(HISTORY).put(1, last.note());
        return last;
      }
    }
  }

  private FolderRestore.Result takeOver(@Nullable Long atMillis, Trust trust) throws IOException {
    return new FolderRestore(archive, planner(atMillis, trust), 1, _ -> {})
        .run(folder.resolve("standby"), false);
  }

  private Planner planner(@Nullable Long atMillis, Trust trust) {
    RestoreRequest request = new RestoreRequest(NODES, true, null, atMillis, trust, true, 60, null);
    return new Planner(archive, "here", archive.vault(), request, (_, _) -> List.of());
  }

  private Runnable snapshot() {
    Map<String, byte[]> then = Map.copyOf(objects.objects());
    return () -> {
      objects.objects().clear();
      objects.objects().putAll(then);
    };
  }

  private Entry decide(int group, int second) {
    return store(group, entry(group, second, _ -> {}));
  }

  private Entry entry(int group, int second, Consumer<EntryWriter> steps) {
    GroupMetadata before = GroupMetadata.read(old.store().rows(group));
    EntryWriter writer = new EntryWriter(before, new RowHash(1, 2));
    writer.featureLevel(FeatureLevel.HIGHEST);
    steps.accept(writer);
    byte[] body = writer.seal(START + 1000L * second, START, 0);
    return new Entry(before.op() + 1, 0, 0, Entry.Kind.DECISIONS, body)
        .chainedTo(checkpointOf(group).hash());
  }

  private Entry store(int group, Entry entry) {
    old.store()
        .write(
            group,
            checkpointOf(group).after(List.of(entry)),
            Engine.apply(old.store().rows(group), List.of(entry), 1 << 20).changes());
    return entry;
  }

  private Checkpoint checkpointOf(int group) {
    return old.store().checkpoints().getOrDefault(group, new Checkpoint(0, 0, MEMBERS));
  }

  private void archive(int group, Entry entry) throws IOException {
    stream.append(
        START,
        List.of(new StreamSegment.Run(group, List.of(entry))),
        List.of(new Mark(group, entry.op(), entry.op(), entry.op(), entry.hash(), 1)));
  }

  private void checkpoint(int group) throws IOException {
    checkpoint(group, 0);
  }

  private void checkpoint(int group, int second) throws IOException {
    old.store().flush();
    try (StateStore.Snapshot snapshot =
        old.store().openSnapshot(group, StateStore.noInventory(), false)) {
      history.checkpoints(group).upload(snapshot, START + 1000L * second, 1);
    }
  }

  private ObjectStore watched() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (failing != null
                  && arguments != null
                  && arguments[0].toString().contains(failing)
                  && method.getName().equals("putIfAbsent")) {
                throw new IOException("the archive is away");
              } else if (method.getName().equals("get")) {
                read.add((String) arguments[0]);
              }
              return method.invoke(objects, arguments);
            });
  }
}
