package dev.semel.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Retention;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.engine.Engine;
import dev.semel.format.Deployment;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.JarSettings;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs.Epoch;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.server.data.DataFolder;
import dev.semel.server.deploy.JarFiles;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores of a history with two groups, whose entries and times each test chooses. */
class FolderRestoreTest {
  private static final long START = Instant.parse("2027-01-08T00:00:00Z").toEpochMilli();
  private static final List<NodeEntry> NODES =
      List.of(
          new NodeEntry(1, new Address("a", 1), new Address("a", 2), "", NodeEntry.State.ACTIVE));
  private static final Members MEMBERS =
      ClusterMap.found(NODES, 1, Map.of(1, "0000000000000001")).firstMembers().getFirst();

  private final MemoryStore objects = new MemoryStore();
  private final Archive archive = new Archive(new Vault(objects, new ArchiveKey("k".repeat(32))));
  private final ArchivedHistory history = archive.history("0000000000aa");
  private final SplittableRandom random = new SplittableRandom(1);
  private StoreFolder old;
  private StreamWriter stream;
  private int folders;

  @TempDir Path folder;

  @BeforeEach
  void found() throws Exception {
    old = StoreFolder.open(folder.resolve("old"), BlockStore.Settings.DEFAULT, false);
    archive.create(random);
    stream = new StreamWriter(history, 1);
    history.publish(new Description(archive.placeAt("here"), 2, Map.of(), Map.of(), Map.of()), 0);
    for (int group = 0; group < 2; group++) {
      archive(group, decide(group, 0));
      checkpoint(group, 0);
    }
  }

  @AfterEach
  void close() throws IOException {
    old.close();
  }

  @Test
  void aTakeOverFromADamagedArchiveSealsNothing() throws IOException {
    objects.objects().ceilingEntry("histories/0000000000aa/groups/1/parts/").getValue()[20] ^= 1;

    assertThatThrownBy(() -> restore(planner(true, null, Trust.AS_FOUND)))
        .hasMessageContaining("groups/1/parts");
    assertThat(history.isSealed()).isFalse();
  }

  @Test
  void aTakeOverToATimeInAGapSealsNothingAndNamesTimesThatWork() throws IOException {
    archive(1, decide(1, 10));
    decide(1, 30);
    checkpoint(1, 40);
    archive(1, decide(1, 50));

    assertThatThrownBy(() -> restore(planner(true, millis(20), Trust.INCOMPLETE)))
        .hasMessageContainingAll("lacks entry 3 of group 1", "00:00:09.999Z", "00:00:40Z");
    assertThatThrownBy(() -> restore(planner(true, millis(5), Trust.AS_FOUND)))
        .hasMessageContaining("--incomplete");
    assertThat(history.isSealed()).isFalse();
    assertThat(archive.vault().list(RestorePlan.FOLDER)).isEmpty();
    assertThat(restore(planner(false, millis(40), Trust.AS_FOUND)).lastEntryMillis())
        .isEqualTo(millis(30));
    assertThat(restore(planner(true, millis(10) - 1, Trust.INCOMPLETE)).lastEntryMillis())
        .isEqualTo(START);
    assertThat(history.isSealed()).isTrue();
  }

  @Test
  void aTakeOverSealsNothingIfItsCheckpointExpiresDuringTheDrain() throws IOException {
    archive(1, decide(1, 10));
    checkpoint(1, 10);
    Description description = history.manifests().latest().description();
    Planner.Survivors pruning =
        new Planner.Survivors() {
          @Override
          public List<Shortfall> ask(String name, Map<Integer, String> addresses) {
            return List.of();
          }

          @Override
          public Planner.Draining drain(String name, Map<Integer, String> addresses)
              throws IOException {
            var _ = Retention.prune(history, description, millis(80), millis(20));
            return Planner.Draining.NONE;
          }
        };

    assertThatThrownBy(() -> restore(planner(true, millis(5), Trust.AS_FOUND, "here", pruning)))
        .hasMessageContaining("holds group 1 only from");
    assertThat(history.isSealed()).isFalse();
  }

  @Test
  void aTakeOverSealsNothingIfEveryTrialIsFollowedByAGap() throws IOException {
    archive(1, decide(1, 10));
    Planner planner = planner(true, millis(5), Trust.INCOMPLETE);
    Planner.Trial gap =
        _ -> {
          decide(1, 30);
          checkpoint(1, 40);
        };

    assertThatThrownBy(() -> planner.planFor(1, false, () -> millis(50), random, gap))
        .hasMessageContaining("Stop the old nodes");
    assertThat(history.isSealed()).isFalse();
    assertThat(restore(planner).lastEntryMillis()).isEqualTo(START);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterHistorysPruningRepeatsATrialOnlyIfItIsNew(boolean isNew) throws IOException {
    archive(1, decide(1, 10));
    RestorePlan first = planner(true, null, Trust.AS_FOUND).planFor(1, false, millis(20), random);
    ArchivedHistory later = archive.history(first.map().cluster());
    Description description = history.manifests().latest().description();
    StreamWriter writer = new StreamWriter(later, 1);
    for (int segment = 0; segment < 4; segment++) {
      writer.append(millis(30), List.of(), List.of());
    }
    later.publish(description, millis(30));
    for (int group = 0; group < 2; group++) {
      decide(group, 30);
      old.store().flush();
      try (StateStore.Snapshot snapshot =
          old.store().openSnapshot(group, StateStore.noInventory(), false)) {
        later.checkpoints(group).upload(snapshot, millis(30), 1);
      }
    }
    if (!isNew) {
      var _ = Retention.prune(later, description, millis(40), START);
    }
    List<RestorePlan> tried = new ArrayList<>();
    Planner.Trial pruning =
        plan -> {
          tried.add(plan);
          var _ = Retention.prune(later, description, millis(40), START);
        };

    var _ =
        planner(true, millis(5), Trust.AS_FOUND)
            .planFor(1, true, () -> millis(50), random, pruning);

    assertThat(tried).hasSize(isNew ? 2 : 1);
  }

  @Test
  @ExpectedToFail("Known issue: drain-adds-a-gap-after-the-trial")
  void aGapThatArrivesWithTheSealIsRefusedBeforeIt() throws IOException {
    archive(1, decide(1, 10));
    InvocationHandler lateUpload =
        (_, method, arguments) -> {
          if (method.getName().equals("putIfAbsent")
              && arguments[0].toString().endsWith("/sealed")) {
            decide(1, 30);
            checkpoint(1, 40);
          }
          return method.invoke(objects, arguments);
        };
    Object racing =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, lateUpload);
    Vault vault = archive.vault().on((ObjectStore) racing);
    RestoreRequest request =
        new RestoreRequest(NODES, true, null, millis(5), Trust.AS_FOUND, true, 60, null);
    Planner planner = new Planner(new Archive(vault), "here", vault, request, (_, _) -> List.of());

    boolean isRefused = catchThrowable(() -> restore(planner)) != null;

    assertThat(isRefused && history.isSealed()).as("refused after the seal").isFalse();
  }

  @Test
  void aCutIsRefusedWhileTheHybridClockIsAhead() throws IOException {
    for (int second : new int[] {10, 3600, 30, 60, 3700}) {
      archive(0, decide(0, second));
    }

    for (int second : new int[] {20, 45, 3000}) {
      assertThatThrownBy(() -> restore(planner(true, millis(second), Trust.AS_FOUND)))
          .hasMessageContainingAll("clock", "T00:00:10Z", "T01:00:00Z");
    }
    assertThat(history.isSealed()).isFalse();
    assertThat(restore(planner(false, millis(3600), Trust.AS_FOUND)).lastEntryMillis())
        .isEqualTo(millis(60));
    assertThat(restore(planner(true, millis(10), Trust.AS_FOUND)).lastEntryMillis())
        .isEqualTo(millis(10));
  }

  @Test
  void aDrillReportsALossOnlyIfTheArchiveStillLacksWhatAGroupHasHeard() throws IOException {
    hearOfAnEntryThatTheArchiveLacks();
    Planner planner = planner(false, null, Trust.AS_FOUND);
    assertThatThrownBy(() -> restore(planner)).hasMessageContaining("has lost entries of group 1");

    archive(1, decide(1, 9));

    assertThat(restore(planner).messageGaps()).containsExactly(1);
  }

  @Test
  void aNotedHoleIsAFaultUntilACheckpointHasPassedIt() throws IOException {
    archive(1, decide(1, 10));
    long lost = stream.last();
    archive(1, decide(1, 20));
    objects.delete(history.stream(1).nameOf(lost));
    history.note("hole", Shortfall.ofLoss(List.of(1L, 3L)));
    history.fillStream(1, List.of(lost));
    HistoryReader reader = new HistoryReader(history);

    assertThatThrownBy(() -> reader.checkNotedLosses(List.of(reader.end(0), reader.end(1))))
        .hasMessageContaining("lacks entry 2 of group 1");
    checkpoint(1, 20);
    reader.checkNotedLosses(List.of(reader.end(0), reader.end(1)));
  }

  @Test
  void aTakeOverThatMeetsAHoleNamesATimeThatWorks() throws IOException {
    decide(1, 10);
    archive(1, decide(1, 20));

    assertThatThrownBy(() -> restore(planner(true, null, Trust.INCOMPLETE)))
        .hasMessageContaining("--at can restore a time up to");
    assertThat(history.isSealed()).isFalse();
  }

  @Test
  void anIncompleteRestoreGoesOnFromTheCheckpointBeforeADamagedOne() throws IOException {
    archive(1, decide(1, 10));
    checkpoint(1, 10);
    objects.objects().get(history.checkpoints(1).series().nameOf(2))[40] ^= 1;
    Archive lenient = new Archive(archive.vault(), /* skipsBadObjects= */ true);
    RestoreRequest request =
        new RestoreRequest(NODES, true, null, null, Trust.INCOMPLETE, true, 60, null);
    Planner planner = new Planner(lenient, "here", archive.vault(), request, (_, _) -> List.of());

    assertThat(
            new FolderRestore(lenient, planner, 1, _ -> {})
                .run(folder.resolve("new"), false)
                .lastEntryMillis())
        .isEqualTo(millis(10));
  }

  @Test
  void aTakeOverSealsNothingWhileRunningNodesHaveNotConfirmedTheDrain() throws IOException {
    List<String> events = new ArrayList<>();
    Planner.Draining unconfirmed =
        new Planner.Draining() {
          @Override
          public String doubt() {
            return "group 1 is silent";
          }

          @Override
          public String shutOut() {
            events.add("shut out");
            return doubt();
          }

          @Override
          public void close() {
            events.add("closed");
          }
        };
    Planner.Survivors survivors =
        new Planner.Survivors() {
          @Override
          public List<Shortfall> ask(String name, Map<Integer, String> addresses) {
            return List.of();
          }

          @Override
          public Planner.Draining drain(String name, Map<Integer, String> addresses) {
            return unconfirmed;
          }
        };

    assertThatThrownBy(() -> restore(planner(true, null, Trust.AS_FOUND, "here", survivors)))
        .hasMessageContaining("group 1 is silent");
    assertThat(history.isSealed()).isFalse();
    assertThat(restore(planner(true, null, Trust.INCOMPLETE, "here", survivors)).unconfirmed())
        .isEqualTo("group 1 is silent");
    assertThat(events).containsExactly("closed", "shut out", "closed");
  }

  @Test
  void onlyATimeDropsALaterHistory() throws IOException {
    archive(1, decide(1, 10));
    RestorePlan first = planner(true, null, Trust.AS_FOUND).planFor(1, false, millis(20), random);
    ArchivedHistory later = archive.history(first.map().cluster());
    var _ = new StreamWriter(later, 1);
    Function<Long, Planner> naming =
        atMillis ->
            new Planner(
                archive,
                "here",
                archive.vault(),
                new RestoreRequest(
                    NODES, true, history.name(), atMillis, Trust.AS_FOUND, true, 60, null),
                (_, _) -> List.of());

    for (Long atMillis : Arrays.asList(null, millis(30))) {
      assertThatThrownBy(() -> restore(naming.apply(atMillis)))
          .hasMessageContainingAll("would drop", "--history " + later.name());
    }
    assertThat(later.isSealed()).isFalse();
    assertThat(restore(naming.apply(millis(15))).source()).isEqualTo(history.name());
  }

  @Test
  void aTakeOverDrainsNodesThatNoManifestLists() throws IOException {
    List<Integer> drained = new ArrayList<>();
    Planner.Survivors survivors =
        new Planner.Survivors() {
          @Override
          public List<Shortfall> ask(String name, Map<Integer, String> addresses) {
            return List.of();
          }

          @Override
          public Map<Integer, String> withAdded(String name, Map<Integer, String> addresses) {
            return Map.of(4, "d:1");
          }

          @Override
          public Planner.Draining drain(String name, Map<Integer, String> addresses) {
            drained.addAll(addresses.keySet());
            return Planner.Draining.NONE;
          }
        };

    restore(planner(true, null, Trust.AS_FOUND, "here", survivors));

    assertThat(drained).containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeOverThatIsRefusedForALostMessageSealsNothing(boolean isInCheckpoint)
      throws IOException {
    hearOfAnEntryThatTheArchiveLacks();
    if (isInCheckpoint) {
      checkpoint(0, 10);
    }

    assertThatThrownBy(() -> restore(planner(true, null, Trust.AS_FOUND)))
        .hasMessageContaining("has lost entries of group 1");
    assertThat(history.isSealed()).as("sealed").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"here, AS_FOUND, 1", "a copy, MOVED, 1", "a copy, AS_FOUND, 0"})
  void onlyATakeOverOfTheirOwnArchiveShutsRunningNodesOut(String url, Trust trust, int times)
      throws IOException {
    List<String> shutOut = new ArrayList<>();
    Planner.Survivors survivors =
        new Planner.Survivors() {
          @Override
          public List<Shortfall> ask(String name, Map<Integer, String> addresses) {
            return List.of();
          }

          @Override
          public Planner.Draining drain(String name, Map<Integer, String> addresses) {
            return () -> {
              shutOut.add(name);
              return null;
            };
          }
        };

    restore(planner(true, null, trust, url, survivors));

    assertThat(shutOut).hasSize(times);
  }

  @ParameterizedTest
  @CsvSource({"15, 10", "25, 20"})
  void aRestoreBringsBackTheSettingsOfItsTime(int second, int deployedAt) throws IOException {
    deployAt10And20(true);

    restore(planner(true, millis(second), Trust.AS_FOUND));

    assertThat(jarsOf(0).deployment().settings()).isEqualTo(settingsAt(deployedAt));
    assertThat(jarsOf(0).awaitsSettings()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"15", "25"})
  void jarsThatLoggedNoSettingsAreCheckedStrictlyAfterAnyRestore(int second) throws IOException {
    deployAt10And20(false);

    restore(planner(true, millis(second), Trust.AS_FOUND));

    assertThat(jarsOf(0).awaitsSettings()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aSecondRestoreKeepsTheSettingsOrTheDoubtOfTheFirst(boolean areLogged) throws Exception {
    deployAt10And20(areLogged);
    String name = restore(planner(true, millis(15), Trust.AS_FOUND)).history();
    ArchivedHistory next = archive.history(name);
    next.publish(new Description(archive.placeAt("here"), 2, Map.of(), Map.of(), Map.of()), 0);
    try (DataFolder data = DataFolder.open(folder.resolve("new-0"));
        StoreFolder built = StoreFolder.open(data.store(), BlockStore.Settings.DEFAULT, false)) {
      for (int group = 0; group < 2; group++) {
        try (StateStore.Snapshot snapshot =
            built.store().openSnapshot(group, StateStore.noInventory(), false)) {
          next.checkpoints(group).upload(snapshot, millis(40), 1);
        }
      }
    }

    var request = new RestoreRequest(NODES, true, name, null, Trust.AS_FOUND, true, 60, null);
    restore(new Planner(archive, "here", archive.vault(), request, (_, _) -> List.of()));

    assertThat(jarsOf(1).deployment().settings()).isEqualTo(areLogged ? settingsAt(10) : null);
    assertThat(jarsOf(1).awaitsSettings()).isEqualTo(!areLogged);
  }

  private JarFiles jarsOf(int restore) {
    return new JarFiles(folder.resolve("new-" + restore));
  }

  /** The second deployment renames the setting. */
  private static JarSettings settingsAt(int second) {
    return new JarSettings(Map.of("app", Map.of("fee-" + second, "${env:FEE}")));
  }

  private void deployAt10And20(boolean logsSettings) throws IOException {
    Deployment deployment = Deployment.NONE;
    for (int at : List.of(10, 20)) {
      deployment =
          deployment.next(
              List.of(new Deployment.Jar("app.jar", "0".repeat(62) + at, 1)),
              logsSettings ? settingsAt(at) : null);
      Fields<GroupField> fields = deployment.addedTo(Fields.none());
      archive(
          1,
          decide(
              1,
              at,
              entry ->
                  List.of(GroupField.DEPLOYMENT, GroupField.DEPLOYED_SETTINGS)
                      .forEach(field -> entry.groupField(field, fields.bytes(field)))));
    }
    archive(1, decide(1, 30));
  }

  @Test
  void eachRestoreHasAHigherViewThoughTheArchiveBeganWithARestoredCluster() throws Exception {
    Entry last = decide(0, 10);
    long restoredView = new Members(300_000, MEMBERS.slots()).foundingView();
    archive(0, new Entry(last.op(), restoredView, 0, last.kind(), last.body()));
    List<Long> views = new ArrayList<>(List.of(restoredView));

    for (int restore = 0; restore < 3; restore++) {
      restore(planner(true, null, Trust.AS_FOUND));
      try (DataFolder data = DataFolder.open(folder.resolve("new-" + restore));
          StoreFolder built = StoreFolder.open(data.store(), BlockStore.Settings.DEFAULT, false)) {
        views.add(built.store().checkpoints().get(0).view());
      }
    }

    assertThat(views).isSorted().doesNotHaveDuplicates();
  }

  private void hearOfAnEntryThatTheArchiveLacks() throws IOException {
    archive(
        0,
        decide(
            0,
            10,
            entry -> {
              entry.groupField(GroupField.USES_MESSAGES, new byte[] {1});
              entry.put(
                  Contact.rowKey(1),
                  new Contact(2, false, new Epoch(0, 0), false, 0).encode(),
                  Row.PERMANENT,
                  Row.PERMANENT);
            }));
  }

  private static long millis(int second) {
    return START + 1000L * second;
  }

  private Entry decide(int group, int second) {
    return decide(group, second, _ -> {});
  }

  private Entry decide(int group, int second, Consumer<EntryWriter> steps) {
    GroupMetadata before = GroupMetadata.read(old.store().rows(group));
    EntryWriter writer = new EntryWriter(before, new RowHash(1, 2));
    writer.featureLevel(FeatureLevel.HIGHEST);
    steps.accept(writer);
    Entry entry =
        new Entry(
            before.op() + 1, 0, 0, Entry.Kind.DECISIONS, writer.seal(millis(second), START, 0));
    old.store()
        .write(
            group,
            new Checkpoint(entry.op(), MEMBERS.foundingView(), MEMBERS),
            Engine.apply(old.store().rows(group), List.of(entry), 1 << 20).changes());
    return entry;
  }

  private void archive(int group, Entry entry) throws IOException {
    stream.append(
        START,
        List.of(new StreamSegment.Run(group, List.of(entry))),
        List.of(new Mark(group, entry.op(), entry.op(), entry.op(), 0, 1)));
  }

  private void checkpoint(int group, int second) throws IOException {
    old.store().flush();
    try (StateStore.Snapshot snapshot =
        old.store().openSnapshot(group, StateStore.noInventory(), false)) {
      history.checkpoints(group).upload(snapshot, millis(second), 1);
    }
  }

  private Planner planner(boolean takeOver, Long atMillis, Trust trust) {
    return planner(takeOver, atMillis, trust, "here", (_, _) -> List.of());
  }

  private Planner planner(
      boolean takeOver, Long atMillis, Trust trust, String url, Planner.Survivors survivors) {
    RestoreRequest request =
        new RestoreRequest(NODES, takeOver, null, atMillis, trust, true, 60, null);
    return new Planner(archive, url, archive.vault(), request, survivors);
  }

  private FolderRestore.Result restore(Planner planner) throws IOException {
    return new FolderRestore(archive, planner, 1, _ -> {})
        .run(folder.resolve("new-" + folders++), false);
  }
}
