package dev.semel.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Retention;
import dev.semel.backup.layout.StreamSegment.Run;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.backup.verify.Verification;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Group 0's last primary may still be pruning when the next begins. The archive has two groups that
 * move between three streams, and each entry's and checkpoint's time is its op.
 */
class OverlappingPruningTest {
  private static final Description TWO_GROUPS =
      new Description("", 2, Map.of(), Map.of(), Map.of());
  private static final int LAST_OP = 24;
  private static final ArchiveKey KEY = new ArchiveKey("k".repeat(32));

  private MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @CsvSource({"10, 10", "10, 20", "20, 10", "20, 24"})
  void aPruningThatIsOvertakenAtAnyRequestReportsNothingAndLeavesNoHole(
      long cutOff, long rivalsCutOff) throws IOException {
    for (int request = 0; ; request++) {
      fillArchive();
      Overtaken slow = new Overtaken(request, rivalsCutOff);
      Retention.prune(historyIn(slow), TWO_GROUPS, LAST_OP, cutOff);
      if (slow.requestsLeft >= 0) {
        assertThat(request).isGreaterThan(50);
        return;
      }
      assertRestoresFrom(Math.max(cutOff, rivalsCutOff));
    }
  }

  @Test
  void aFullStoreIsPruned() throws IOException {
    fillArchive();
    for (int spare = 0; spare < 4; spare++) {
      historyIn(store).publish(TWO_GROUPS, LAST_OP);
    }
    int room = store.objects().size();
    ArchivedHistory full =
        historyBehind(
            (method, _) -> {
              if (method.equals("putIfAbsent") && store.objects().size() >= room) {
                throw new IOException("No space left on device");
              }
            });

    assertThatThrownBy(() -> full.publish(TWO_GROUPS, LAST_OP)).hasMessageContaining("No space");
    Retention.prune(full, TWO_GROUPS, LAST_OP, 20);

    assertThat(store.objects()).hasSizeLessThan(room - 10);
    assertRestoresFrom(20);
  }

  @Test
  void aCheckpointThatComesAfterTheStreamsWereReadShowsNoGap() throws IOException {
    fillArchive();
    AtomicBoolean hasReadAStream = new AtomicBoolean();
    ArchivedHistory live =
        historyBehind(
            (_, name) -> {
              if (name.contains("/streams/")) {
                hasReadAStream.set(true);
              } else if (name.contains("/groups/0/") && hasReadAStream.get()) {
                historyIn(store).checkpoints(0).upload(new OneChunk(LAST_OP + 5), LAST_OP + 5, 1);
              }
            });
    Verification overtaken = new Verification(live, _ -> {});
    overtaken.run(false);
    assertThat(overtaken.gaps()).isEmpty();

    Verification atRest = new Verification(historyIn(store), _ -> {});
    atRest.run(false);
    assertThat(atRest.gaps()).as("the entries before it have never come").hasSize(1);
  }

  @Test
  void theUploadAfterADamagedCheckpointTakesItsNumberThoughAllBeforeItHaveExpired()
      throws IOException {
    fillArchive();
    ArchivedHistory history = historyIn(store);
    Retention.prune(history, TWO_GROUPS, LAST_OP, LAST_OP);
    long last = history.checkpoints(0).series().last();
    store.objects().put(history.checkpoints(0).series().nameOf(last), new byte[3]);

    history.takeBackCheckpoint(0, last, history.manifests().latest());
    history.checkpoints(0).upload(new OneChunk(LAST_OP + 1), LAST_OP + 1, 1);

    assertThat(new HistoryReader(history).end(0).op()).isEqualTo(LAST_OP + 1);
  }

  /** A stray was stored beyond a hole that has been filled since, so its marks are older. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStraySegmentHidesNoEarlierOneFromAReaderOrAPruning(boolean prunes) throws IOException {
    for (long strayAfter = 2; strayAfter < LAST_OP; strayAfter++) {
      store = new MemoryStore();
      ArchivedHistory history = historyIn(store);
      history.checkpoints(0).upload(new OneChunk(1), 1, 1);
      byte[] stray = {};
      for (long op = 1; op <= LAST_OP; op++) {
        Entry entry = new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[1]);
        StreamWriter writer = new StreamWriter(history, 1);
        writer.append(
            op, List.of(new Run(0, List.of(entry))), List.of(new Mark(0, op, op, op, 0, 1)));
        Vault vault = new Vault(store, KEY);
        stray = op == 1 ? vault.get(history.stream(1).nameOf(writer.last())) : stray;
        if (op == strayAfter) {
          vault.put(history.stream(1).nameOf(writer.last() + 1), stray);
        }
      }
      history.publish(TWO_GROUPS, LAST_OP);
      if (prunes) {
        Retention.prune(history, TWO_GROUPS, LAST_OP, 1);
        assertThat(history.stream(1).has(3)).as("the segment of entry 2").isTrue();
      }

      assertThat(
              new HistoryReader(history)
                  .replayAvailable(new long[] {1, 0}, new long[] {LAST_OP, 0}, _ -> {}))
          .as("a stray after entry %d", strayAfter)
          .containsExactly(LAST_OP, 0);
    }
  }

  private interface Gate {
    void pass(String method, String name) throws IOException;
  }

  private ArchivedHistory historyBehind(Gate gate) {
    return historyIn(
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  gate.pass(method.getName(), arguments == null ? "" : (String) arguments[0]);
                  return method.invoke(store, arguments);
                }));
  }

  /** The first is read before the manifest is stored, and the second after. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aDamagedSegmentIsStillReported(int segment) throws IOException {
    fillArchive();
    ArchivedHistory history = historyIn(store);
    String name = history.stream(1).nameOf(segment);
    store.objects().put(name, new byte[3]);

    assertThatThrownBy(() -> Retention.prune(history, TWO_GROUPS, LAST_OP, LAST_OP))
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(longs = {17, LAST_OP})
  void aVerificationThatIsOvertakenAtAnyRequestFindsNoFaultAndNoGap(long rivalsCutOff)
      throws IOException {
    for (int request = 0; ; request++) {
      fillArchive();
      Overtaken slow = new Overtaken(request, rivalsCutOff);
      List<String> faults = new ArrayList<>();
      Verification verification = new Verification(historyIn(slow), faults::add);
      verification.run(false);
      assertThat(faults).as("at request %d", request).isEmpty();
      assertThat(verification.gaps()).as("at request %d", request).isEmpty();
      if (slow.requestsLeft >= 0) {
        assertThat(request).isGreaterThan(50);
        return;
      }
    }
  }

  @Test
  void entriesThatExpireUnderAReaderAreAnErrorAndNoGap() throws IOException {
    fillArchive();
    HistoryReader reader = new HistoryReader(historyIn(store));
    Retention.prune(historyIn(store), TWO_GROUPS, LAST_OP, 17);

    assertThatThrownBy(
            () -> reader.replayAvailable(new long[] {3, 5}, new long[] {LAST_OP, LAST_OP}, _ -> {}))
        .hasMessageContaining("is missing");
  }

  private void assertRestoresFrom(long cutOff) throws IOException {
    ArchivedHistory history = historyIn(store);
    List<String> faults = new ArrayList<>();
    new Verification(history, faults::add).run(false);
    assertThat(faults).isEmpty();

    HistoryReader reader = new HistoryReader(history);
    long[] firstOps = {reader.firstCheckpoint(0).op(), reader.firstCheckpoint(1).op()};
    assertThat(LongStream.of(firstOps)).allMatch(op -> op <= cutOff);
    assertThat(reader.replayAvailable(firstOps, new long[] {LAST_OP, LAST_OP}, _ -> {}))
        .containsOnly(LAST_OP);
  }

  /** Each segment has a writer of its own, as if its node had been wiped before it. */
  private void fillArchive() throws IOException {
    store = new MemoryStore();
    ArchivedHistory history = historyIn(store);
    for (long op = 1; op <= LAST_OP; op++) {
      for (int group = 0; group < 2; group++) {
        Entry entry = new Entry(op, 1, 1, Entry.Kind.DECISIONS, new byte[1]);
        new StreamWriter(history, (int) Math.min(3, 1 + group + op / 7))
            .append(
                op,
                List.of(new Run(group, List.of(entry))),
                List.of(new Mark(group, op, op, op, 0, 1)));
        if (op % (3 + 2 * group) == 0) {
          history.checkpoints(group).upload(new OneChunk(op), op, 1);
        }
      }
    }
    history.publish(TWO_GROUPS, LAST_OP);
  }

  private static ArchivedHistory historyIn(ObjectStore objects) {
    return new Archive(new Vault(objects, KEY)).history("0123456789ab");
  }

  private static final class OneChunk implements StateStore.Snapshot {
    private final long op;
    private boolean isRead;

    OneChunk(long op) {
      this.op = op;
    }

    @Override
    public Checkpoint checkpoint() {
      return new Checkpoint(op, 1, new Members(0, List.of(new Member(1, 1))));
    }

    @Override
    public byte[] next(int maxBytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StateStore.@Nullable Chunk nextChunk(int maxBytes) {
      byte[] bytes = {(byte) op};
      StateStore.Chunk chunk = isRead ? null : new StateStore.Chunk(bytes, () -> bytes);
      isRead = true;
      return chunk;
    }

    @Override
    public void close() {}
  }

  /** Lets another node prune twice before one of its requests, which also expires idle streams. */
  private final class Overtaken implements ObjectStore {
    private final long rivalsCutOff;
    int requestsLeft;

    Overtaken(int request, long rivalsCutOff) {
      this.rivalsCutOff = rivalsCutOff;
      requestsLeft = request;
    }

    @Override
    public boolean putIfAbsent(String name, byte[] contents) throws IOException {
      return afterAnyRival().putIfAbsent(name, contents);
    }

    @Override
    public byte @Nullable [] get(String name) throws IOException {
      return afterAnyRival().get(name);
    }

    @Override
    public List<String> list(String folder) throws IOException {
      return afterAnyRival().list(folder);
    }

    @Override
    public void delete(String name) throws IOException {
      afterAnyRival().delete(name);
    }

    private synchronized MemoryStore afterAnyRival() throws IOException {
      if (requestsLeft-- == 0) {
        Retention.prune(historyIn(store), TWO_GROUPS, LAST_OP, rivalsCutOff);
        Retention.prune(historyIn(store), TWO_GROUPS, LAST_OP, rivalsCutOff);
      }
      return store;
    }
  }
}
