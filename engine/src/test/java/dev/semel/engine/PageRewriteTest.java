package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.Applier;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.format.page.RecentEffects;
import dev.semel.primary.port.Limits;
import dev.semel.rows.Row;
import dev.semel.vsr.log.Entry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A close takes three bytes of log, whatever else the closed effect's page holds. */
class PageRewriteTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int ORDERS = 200;
  private static final int PAY = 1;

  private final TestGroup group = new TestGroup(1).newView();
  private final MemoryRows rows = group.rows;
  private final Engine small =
      new Engine(List.of(), Map.of(), List.of(), Limits.DEFAULT.withMemory(0, MEMORY_BYTES, 0));

  @Test
  void oneEntryThatTouchesManyPagesIsStoredInSmallWritesThatEachLeaveAWholeState() {
    storeOrders(20_000);
    List<String> before = contents();
    Entry closes = closeSmallEffects();

    int splits = 0;
    Engine.Applied applied = small.applySome(rows, List.of(closes));
    while (applied.count() == 0) {
      rows.write(applied.changes());
      assertThat(contents()).as("what a crash or a snapshot would keep").isEqualTo(before);
      splits++;
      applied = small.applySome(rows, List.of(closes));
    }
    rows.apply(small, List.of(closes));

    assertThat(splits).isGreaterThan(10);
    assertThat(rows.largestWriteBytes).isLessThan(MEMORY_BYTES / 16);
    assertThat(openSequences())
        .containsExactly(LongStream.rangeClosed(1, ORDERS).map(order -> 3 * order - 1).toArray());
  }

  @Test
  void aLargeEffectIsNotRewrittenWhenItsNeighboursClose() {
    storeOrders(40_000);
    rows.apply(List.of(closeSmallEffects()));
    assertThat(rows.largestWriteBytes).isLessThan(1_000);
    assertThat(openSequences()).hasSize(ORDERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anAnswerReachesItsRowWhereverACheckpointFalls(int cut) {
    ServiceAnswer answer = new ServiceAnswer(false, 402, new byte[] {7}, true);
    EffectRow row = effect(10);
    group.checkpoint();
    List<Entry> log =
        entries(
            List.of(
                writer -> writer.emit(PAY, row),
                writer -> {
                  writer.emit(PAY, row);
                  writer.close(PAY, 2);
                },
                writer -> writer.answer(PAY, 1, answer, 300)));
    Applier nextPrimary = new Applier(rows);

    for (List<Entry> part : List.of(log.subList(0, cut), log.subList(cut, 3))) {
      nextPrimary.add(part, _ -> true);
      rows.apply(part);
    }

    assertThat(
            List.of(
                new PageCursor(rows, PAY).find(1),
                nextPrimary.metadata().destinations().getFirst().stillOpen().getFirst().row()))
        .usingRecursiveFieldByFieldElementComparator()
        .containsOnly(row.with(new EffectProgress.Answered(answer)));
  }

  @ParameterizedTest
  @CsvSource({"12, 0", "11, 1"})
  void aLateAnswerUnpacksNoEffectOnceNoEarlierReleaseCanReadTheStore(int level, int pages) {
    EffectRow row = effect(10);
    group.checkpoint();
    List<Consumer<EntryWriter>> steps = new ArrayList<>(List.of(it -> it.featureLevel(level)));
    steps.addAll(Collections.nCopies(5, writer -> writer.emit(PAY, row)));
    steps.add(writer -> LongStream.of(1, 2, 3).forEach(sequence -> writer.close(PAY, sequence)));
    steps.add(writer -> writer.answer(PAY, 5, FakeServices.OK, 300));
    List<EffectRow> expected = List.of(row, row.with(new EffectProgress.Answered(FakeServices.OK)));

    rows.apply(entries(steps));
    assertThat(rows.scan(new byte[] {1}, new byte[] {2}, 9)).hasSize(pages);
    assertThat(storedRows(4, 5)).usingRecursiveComparison().isEqualTo(expected);

    rows.apply(List.of(entry(_ -> {})));
    assertThat(rows.get(RowKey.ofRecentEffects())).isNull();
    assertThat(storedRows(4, 5)).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void anAnswerStaysWithItsEffectWhileEarlierOnesMoveIntoPages() {
    EffectRow row = effect(10);
    group.checkpoint();
    List<Consumer<EntryWriter>> steps =
        new ArrayList<>(Collections.nCopies(5, writer -> writer.emit(PAY, row)));
    steps.add(writer -> LongStream.of(1, 2, 3).forEach(sequence -> writer.close(PAY, sequence)));
    steps.add(writer -> writer.answer(PAY, 5, FakeServices.OK, 300));
    rows.apply(entries(steps));

    byte[] rest = RecentEffects.read(rows).without(IntList.of(1, 0));

    assertThat(RecentEffects.pagesIn(new Row(RowKey.ofRecentEffects(), rest, 0)).getFirst().row(0))
        .usingRecursiveComparison()
        .isEqualTo(row.with(new EffectProgress.Answered(FakeServices.OK)));
  }

  private List<EffectRow> storedRows(long... sequences) {
    return LongStream.of(sequences).mapToObj(new PageCursor(rows, PAY)::find).toList();
  }

  @Test
  void smallAnswersToLargeEffectsAreStoredInSmallWrites() {
    storeOrders(40_000);

    rows.apply(
        small,
        entries(
            LongStream.rangeClosed(1, ORDERS)
                .<Consumer<EntryWriter>>mapToObj(
                    order -> writer -> writer.answer(PAY, 3 * order - 1, FakeServices.OK, 40_000))
                .toList()));

    assertThat(rows.largestWriteBytes).isLessThan(MEMORY_BYTES / 16);
  }

  @Test
  void closesInAScatteredOrderDoNotRewriteAWholePageEach() {
    int effects = 4096;
    int effectBytes = 500;
    group.checkpoint();
    for (int part = 0; part < 16; part++) {
      rows.apply(
          List.of(
              entry(
                  writer ->
                      LongStream.range(0, effects / 16)
                          .forEach(_ -> writer.emit(PAY, effect(effectBytes))))));
    }
    rows.apply(List.of(entry(_ -> {})));
    List<Entry> left =
        entries(
            LongStream.rangeClosed(1, 128)
                .<Consumer<EntryWriter>>mapToObj(
                    first ->
                        writer ->
                            LongStream.range(0, effects / 128)
                                .forEach(i -> writer.close(PAY, first + 128 * i)))
                .toList());

    long writtenBytes = 0;
    while (!left.isEmpty()) {
      Engine.Applied applied =
          Engine.apply(rows, left.subList(0, Math.min(left.size(), 4)), 1 << 19);
      rows.write(applied.changes());
      writtenBytes +=
          applied.changes().permanent().stream()
              .mapToLong(it -> it.value() == null ? 0 : it.value().length)
              .sum();
      left = left.subList(applied.count(), left.size());
    }

    assertThat(openSequences()).isEmpty();
    assertThat(writtenBytes).isLessThan(8L * effects * effectBytes);
  }

  /** Stores a small effect, a document and another small effect for each order. */
  private void storeOrders(int documentBytes) {
    group.checkpoint();
    for (int half = 0; half < 2; half++) {
      rows.apply(
          List.of(
              entry(
                  writer -> {
                    for (int i = 0; i < 3 * ORDERS / 2; i++) {
                      writer.emit(PAY, effect(i % 3 == 1 ? documentBytes : 10));
                    }
                  })));
    }
    rows.apply(List.of(entry(_ -> {})));
    rows.largestWriteBytes = 0;
  }

  private Entry closeSmallEffects() {
    return entry(
        writer ->
            LongStream.rangeClosed(1, 3 * ORDERS)
                .filter(sequence -> sequence % 3 != 2)
                .forEach(sequence -> writer.close(PAY, sequence)));
  }

  private EffectRow effect(int bytes) {
    byte[] noise = new byte[bytes];
    group.random.nextBytes(noise);
    return new EffectRow(
        1, AppKey.of("shop", "ann"), new Intent("", "", "/", noise), EffectProgress.PLAIN);
  }

  private Entry entry(Consumer<EntryWriter> decide) {
    return entries(List.of(decide)).getFirst();
  }

  private List<Entry> entries(List<Consumer<EntryWriter>> decisions) {
    GroupMetadata metadata = GroupMetadata.read(rows);
    EntryWriter writer = new EntryWriter(metadata, metadata.rowHash());
    List<Entry> entries = new ArrayList<>();
    for (Consumer<EntryWriter> decide : decisions) {
      decide.accept(writer);
      entries.add(
          new Entry(
              metadata.op() + 1 + entries.size(),
              1,
              1,
              Entry.Kind.DECISIONS,
              writer.seal(0, 0, 0)));
    }
    return entries;
  }

  private List<String> contents() {
    return RecentEffects.withPagesSplit(List.copyOf(rows.rows.values())).stream()
        .map(row -> HexFormat.of().formatHex(row.key()) + Arrays.hashCode(row.value()))
        .toList();
  }

  private long[] openSequences() {
    return rows.rows.values().stream()
        .flatMap((Row row) -> RecentEffects.pagesIn(row).stream())
        .map(EffectPage::sequences)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }
}
