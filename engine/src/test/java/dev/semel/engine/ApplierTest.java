package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Effect;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.EntryTime;
import dev.semel.format.RowKey;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.format.page.RecentEffects;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Block;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.vsr.log.Entry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ApplierTest {
  private final Random random = new Random(1);
  private final List<Entry> log = history();

  /** A log with every kind of step, that leaves effects in every state. */
  private static List<Entry> history() {
    TestGroup group = new TestGroup(1);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(1)),
            Destination.fenced("ship"));
    group.services.get("pay").losesReply = body -> body.endsWith("3");
    group.newView();
    for (int i = 0; i < 30; i++) {
      group.shop.outcomeHandlerIsBroken = i > 27;
      group.services.get("ship").down = i > 20;
      group.order("o" + i);
      group.ask(group.command("forget", "\"o" + i / 2 + '"'));
      group.run(Duration.ofMillis(50));
    }
    return group.log;
  }

  private static MemoryRows store(List<List<Entry>> spans) {
    MemoryRows rows = new MemoryRows();
    spans.forEach(rows::apply);
    return rows;
  }

  private static List<Row> contents(MemoryRows store) {
    return RecentEffects.withPagesSplit(List.copyOf(store.rows.values()));
  }

  private static List<Row> effectRows(MemoryRows store) {
    return store.scan(new byte[] {1}, new byte[] {2}, Integer.MAX_VALUE);
  }

  private static void gatherCharges(TestGroup group, int from, int until) {
    group.shop.chargeBytes = 300;
    group.ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(from, until).forEach(i -> group.order("o" + i));
    group.checkpoint();
  }

  @Test
  void aBacklogIsStoredInCompressedPagesThatAreDeletedWhole() {
    TestGroup group = new TestGroup(1).newView();
    gatherCharges(group, 0, 1000);
    List<Row> pages = effectRows(group.rows);
    assertThat(pages).hasSizeBetween(9, 12);
    assertThat(pages.stream().mapToInt(page -> page.value().length).sum()).isLessThan(21_000);

    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(1);
    assertThat(group.services.get("ship").actions).hasSize(1000).doesNotHaveDuplicates();
    assertThat(Engine.apply(group.rows, group.log).changes().permanent())
        .filteredOn(change -> change.key()[0] == 1)
        .hasSameSizeAs(pages)
        .map(Change::value)
        .containsOnlyNulls();
  }

  @Test
  void effectsThatTheSecondLevelStoredInARowEachDrainBesidePages() {
    TestGroup group = new TestGroup(1);
    gatherCharges(group.newView(), 0, 50);
    storeInARowEach(group.rows);
    assertThat(effectRows(group.rows)).hasSize(50);

    gatherCharges(group.newView(), 50, 100);
    assertThat(effectRows(group.rows)).hasSize(51);

    group.services.get("pay").instead = body -> body.contains("7") ? FakeServices.REFUSED : null;
    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    group.checkpoint();
    assertThat(RecentEffects.withPagesSplit(effectRows(group.rows))).hasSize(19);

    group.services.get("pay").instead = _ -> null;
    group.newView().runSeconds(5);
    group.checkpoint();
    assertThat(group.services.get("ship").actions).hasSize(100).doesNotHaveDuplicates();
    assertThat(effectRows(group.rows)).isEmpty();
  }

  private static void storeInARowEach(MemoryRows store) {
    for (Row page : effectRows(store)) {
      store.rows.values().remove(page);
      for (StoredEffect effect : new EffectPage(page).effects()) {
        Intent intent = effect.row().intent();
        byte[] key = new ByteWriter().raw(page.key(), 0, 5).int64(effect.sequence()).toArray();
        ByteWriter value =
            new ByteWriter().varint(effect.row().commandId()).bytes(effect.row().appKey().prefix());
        value.text(intent.handler()).text(intent.context()).text(intent.path());
        store.rows.put(
            key, new Row(key, value.bytes(intent.body()).int8(0).toArray(), Row.PERMANENT));
      }
    }
  }

  @Test
  void theHybridClockRisesThroughViewsAndCheckpointsWhileWallClocksGoBack() {
    TestGroup group = new TestGroup(1);
    long startMillis = group.wallMillis;
    for (int view = 0; view < 4; view++) {
      group.newView().order("o" + view);
      if (view == 1) {
        group.checkpoint();
      }
      group.wallMillis -= 60_000;
    }
    List<EntryTime> times = group.log.stream().map(EntryTime::of).filter(Objects::nonNull).toList();

    assertThat(times).map(EntryTime::hybrid).isSorted().doesNotHaveDuplicates();
    assertThat(times.getLast().wallMillis()).isLessThan(startMillis - 120_000);
    assertThat(times.getLast().hybridMillis()).isBetween(startMillis, startMillis + 10_000);
  }

  /** Leaves the charges of the last three of many orders open. */
  private static void leaveThreeChargesOpen(TestGroup group, String prefix) {
    group.services.get("pay").instead = body -> body.contains("x") ? FakeServices.REFUSED : null;
    IntStream.range(0, 20).forEach(i -> group.order(prefix + i));
    IntStream.range(0, 3).forEach(i -> group.order(prefix + "x" + i));
  }

  @Test
  void effectsStayInTheirTailsForOneCheckpointAndOnlyThoseThatOutlastItGetPages() {
    TestGroup group = new TestGroup(1).newView();
    leaveThreeChargesOpen(group, "a");
    group.checkpoint();
    assertThat(effectRows(group.rows)).isEmpty();
    assertThat(RecentEffects.read(group.rows).pages().getFirst().sequences())
        .containsExactly(21, 22, 23);

    group.services.get("pay").instead = body -> body.contains("x1") ? FakeServices.REFUSED : null;
    group.newView().runSeconds(5);
    group.checkpoint();
    assertThat(group.services.get("ship").actions).hasSize(22).doesNotHaveDuplicates();
    assertThat(group.rows.get(RowKey.ofRecentEffects())).isNull();
    assertThat(effectRows(group.rows))
        .singleElement()
        .satisfies(row -> assertThat(new EffectPage(row).sequences()).containsExactly(22));
  }

  @Test
  void theStoreIsToldWhichBlocksTheRecentEffectsRepeat() {
    TestGroup group = new TestGroup(1);
    leaveThreeChargesOpen(group.newView(), "a");
    GroupChanges changes = Engine.apply(group.rows, group.log).changes();
    group.checkpoint();
    byte[] value = group.rows.get(RowKey.ofRecentEffects()).value();

    assertThat(changes.repeated()).isNotEmpty();
    for (GroupChanges.Repeat repeat : changes.repeated()) {
      Block block = repeat.block();
      assertThat(changes.blocks()).anyMatch(repeat::isOf);
      assertThat(ByteBuffer.wrap(value, repeat.offset(), block.payloadLength()))
          .isEqualTo(ByteBuffer.wrap(block.bytes(), block.payloadOffset(), block.payloadLength()));
    }
  }

  @Test
  void workThatHasOnlyBecomeLateStaysInItsTails() {
    TestGroup group = new TestGroup(1).newView();
    leaveThreeChargesOpen(group, "a");
    group.checkpoint();
    group.services.get("pay").instead = _ -> null;
    group.newView().runSeconds(1);

    gatherCharges(group, 0, 1000);

    assertThat(effectRows(group.rows)).isEmpty();
    assertThat(RecentEffects.read(group.rows).pages().getFirst().sequences()).hasSize(1000);
  }

  @Test
  void manySlowCallsStayInTheirTailsOnceEarlierOnesHaveClosed() {
    TestGroup group = storeTwoRoundsOfSlowCalls(200, () -> noise(100));

    assertThat(effectRows(group.rows)).isEmpty();
    assertThat(RecentEffects.read(group.rows).pages().getFirst().effects()).hasSize(10_000);
  }

  @Test
  void slowCallsThatShareALargeBodyGetPagesInSmallWritesThatEachLeaveAWholeState() {
    byte[] body = noise(16_000);
    TestGroup group = storeTwoRoundsOfSlowCalls(50, () -> body);
    Engine small =
        new Engine(List.of(), Map.of(), List.of(), Limits.DEFAULT.withMemory(0, 64 << 20, 0));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.rows.largestWriteBytes = 0;

    int writes = 0;
    for (int count = 0; count == 0; writes++) {
      Engine.Applied applied = small.applySome(group.rows, List.of(group.log.getLast()));
      group.rows.write(applied.changes());
      count = applied.count();
      assertThat(
              group.rows.rows.values().stream()
                  .flatMap(row -> RecentEffects.pagesIn(row).stream())
                  .flatMap(page -> page.effects().stream())
                  .filter(effect -> Arrays.equals(effect.row().intent().body(), body))
                  .map(StoredEffect::sequence))
          .hasSize(2_500)
          .doesNotHaveDuplicates();
    }

    assertThat(writes).isGreaterThan(5);
    assertThat(group.rows.largestWriteBytes).isLessThan(3 << 20);
    assertThat(group.rows.get(RowKey.ofRecentEffects())).isNull();
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static TestGroup storeTwoRoundsOfSlowCalls(int commands, Supplier<byte[]> body) {
    TestGroup group = new TestGroup(1);
    Scripted app = new Scripted(group);
    group.newView().services.get("pay").delayMillis = _ -> 2_000;
    for (int round = 0; round < 2; round++) {
      group.runSeconds(3);
      for (int i = 0; i < commands; i++) {
        group.ask(
            app.command(
                tx -> {
                  IntStream.range(0, 50).forEach(_ -> tx.emit(Effect.call("pay", "", body.get())));
                  return 0;
                }));
      }
      group.checkpoint();
    }
    return group;
  }

  @Test
  void aReaderFindsAnEffectThatACheckpointMovesIntoAPageBetweenAnyTwoOfItsReads() {
    for (int reads = 0; reads < 4; reads++) {
      TestGroup group = new TestGroup(1).newView();
      leaveThreeChargesOpen(group, "a");
      group.checkpoint();
      int pay = RecentEffects.read(group.rows).pages().getFirst().destination();
      leaveThreeChargesOpen(group, "b");
      AtomicInteger readsLeft = new AtomicInteger(reads);
      group.rows.beforeRead =
          () -> {
            if (readsLeft.getAndDecrement() == 0) {
              group.rows.apply(group.log);
            }
          };
      assertThat(new PageCursor(group.rows, pay).find(22).intent().body())
          .asString()
          .contains("ax1");
    }
  }

  @Test
  void theStoreHoldsTheSameWhereverCheckpointsFall() {
    List<Row> atOnce = contents(store(List.of(log)));
    for (int trial = 0; trial < 20; trial++) {
      List<List<Entry>> spans = new ArrayList<>();
      for (int from = 0; from < log.size(); from += spans.getLast().size()) {
        spans.add(log.subList(from, Math.min(log.size(), from + 1 + random.nextInt(20))));
      }
      assertThat(contents(store(spans))).usingRecursiveComparison().isEqualTo(atOnce);
    }
  }

  @Test
  void anEffectThatOpensAndClosesBetweenCheckpointsNeverReachesTheStore() {
    TestGroup group = new TestGroup(1).newView();
    group.ask(group.command("flood", "50"));
    assertThat(group.services.get("ship").actions).hasSize(50);
    assertThat(Engine.apply(group.rows, group.log).changes().permanent())
        .as("the group metadata")
        .hasSize(1);
  }

  @Test
  void aNewerFormatIsRefusedByName() {
    Entry entry = new Entry(1, 1, 0, Entry.Kind.DECISIONS, new byte[] {99, 0, 0});
    assertThatThrownBy(() -> store(List.of(List.of(entry))))
        .hasMessageContaining("an entry has format 99");

    MemoryRows rows = store(List.of(log));
    rows.rows.firstEntry().getValue().value()[0] = 99;
    assertThatThrownBy(() -> Engine.apply(rows, List.of()))
        .hasMessageContaining("the stored state has format 99");
  }

  @Test
  void damagedEntriesApplyOrAreMalformed() {
    assertSomeAreMalformed(
        () -> {
          List<Entry> entries = new ArrayList<>(log);
          int index = 1 + random.nextInt(log.size() - 1);
          Entry e = log.get(index);
          entries.set(
              index, new Entry(e.op(), e.view(), e.previousView(), e.kind(), damage(e.body())));
          Engine.apply(new MemoryRows(), entries);
        });
  }

  @Test
  void damagedRowsDecodeOrAreMalformed() {
    MemoryRows rows = store(log.stream().map(List::of).toList());
    for (List<Row> effects :
        List.of(effectRows(rows), RecentEffects.withPagesSplit(effectRows(rows)))) {
      assertSomeAreMalformed(
          () -> {
            Row row = effects.get(random.nextInt(effects.size()));
            new EffectPage(new Row(row.key(), damage(row.value()), row.bucket())).effects();
          });
    }
    TestGroup group = new TestGroup(1).newView();
    leaveThreeChargesOpen(group, "a");
    group.checkpoint();
    Row recent = group.rows.get(RowKey.ofRecentEffects());
    assertSomeAreMalformed(
        () ->
            RecentEffects.withPagesSplit(
                List.of(new Row(recent.key(), damage(recent.value()), 0))));
    Row metadata = rows.rows.firstEntry().getValue();
    assertSomeAreMalformed(
        () -> {
          rows.rows.put(
              metadata.key(), new Row(metadata.key(), damage(metadata.value()), metadata.bucket()));
          Engine.apply(rows, List.of());
        });
  }

  /** Any other exception fails the test. */
  private static void assertSomeAreMalformed(Runnable decodeDamaged) {
    int malformed = 0;
    for (int trial = 0; trial < 5000; trial++) {
      try {
        decodeDamaged.run();
      } catch (ByteReader.Malformed expected) {
        malformed++;
      }
    }
    assertThat(malformed).isGreaterThan(500);
  }

  private byte[] damage(byte[] bytes) {
    byte[] damaged =
        Arrays.copyOf(
            bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length + 8) : bytes.length);
    for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
      damaged[random.nextInt(damaged.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(8));
    }
    return damaged;
  }
}
