package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdCompressCtx;
import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.entry.Applier;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever a handler does, each entry can be stored, sent and read. */
class EntrySizeTest {
  private static final int PAGES = 20;
  private static final int PAGE_BYTES = 900_000;
  private static final AppKey ANN = AppKey.of("shop", "ann");

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @Test
  void overdueRecordsThatFillManyEntriesAreAllKeptForTheOutcomeHandler() {
    FakeServices.Service pay = group.services.get("pay");
    pay.instead = _ -> FakeServices.REFUSED;
    group.newView().ask(app.command(tx -> charge(tx, "holder")));
    for (int i = 0; i < PAGES; i++) {
      String name = "page" + i;
      group.ask(
          app.command(
              tx -> {
                tx.put(name, new byte[PAGE_BYTES], Duration.ofSeconds(1));
                return 0;
              }));
    }
    group.runSeconds(30);

    GroupReply reply = group.ask(app.command(tx -> pagesIn(tx) + charge(tx, "reader")));
    assertThat(body(reply)).isEqualTo(Integer.toString(PAGES));
    assertThat(largestEntry()).isBetween(PAGE_BYTES, 2 * PAGE_BYTES);

    pay.instead = body -> body.contains("reader") ? FakeServices.REFUSED : null;
    group.runSeconds(60);
    group.checkpoint();
    group.newView();
    app.onOutcome = (tx, _) -> tx.emit(Effect.call("ship", "", pagesIn(tx)));
    pay.instead = _ -> null;
    group.runSeconds(60);
    assertThat(group.services.get("ship").actions).containsExactly(Integer.toString(PAGES));
  }

  @Test
  void aRefusalAndTextOutsideAsciiCountTowardTheLimit() {
    group.newView();
    String threeBytesEach = "顧".repeat(400_000);
    assertThat(
            List.of(
                app.command(
                    _ -> {
                      throw Refusal.invalid(threeBytesEach);
                    }),
                app.command(tx -> tx.get(threeBytesEach, String.class).isPresent()),
                app.command(
                    tx -> {
                      tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, threeBytesEach));
                      return 0;
                    })))
        .map(command -> problem(group.ask(command)))
        .containsOnly(Problem.TOO_LARGE);
  }

  @Test
  void theFramingOfAsManyRecordsAsAHandlerMayWriteFitsAnEntry() {
    group.newView();
    int each = ANN.prefix().length + 3;
    GroupReply reply =
        group.ask(
            app.command(
                tx -> {
                  for (int i = 0; i < (HandlerLimits.DECISION_BYTES - 1) / each; i++) {
                    String name = "" + (char) (i & 127) + (char) (i >> 7 & 127) + (char) (i >> 14);
                    tx.put(name, new byte[0], Duration.ofDays(1L << 30));
                  }
                  return 0;
                }));
    assertThat(body(reply)).isEqualTo("0");
    assertThat(largestEntry()).isBetween(1 << 20, EntryWriter.MOST_BYTES / 2);
  }

  @Test
  void theWriterCannotSealAnOversizedEntry() {
    EntryWriter writer = new EntryWriter(GroupMetadata.read(group.rows), RowHash.UNKEYED);
    byte[] value = new byte[EntryWriter.MOST_BYTES];
    writer.put(ANN.record("a"), value, Row.PERMANENT, Change.NOTHING);
    assertThatThrownBy(() -> writer.seal(0, 0, 0)).hasMessageContaining("small enough");
  }

  @Test
  void anOversizedEntryThatTheFirstReleaseCommittedIsRead() {
    ByteWriter body = new ByteWriter().int8(1).varint(0).varint(0);
    ByteWriter mutations = new ByteWriter().int8(0).bytes(ANN.prefix());
    for (int i = 0; i < 80; i++) {
      mutations.int8(1).text("rp" + i).varint(0).varint(i % 2 * 64L).bytes(new byte[PAGE_BYTES]);
    }
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setMagicless(true)) {
      byte[] compressed = zstd.compress(mutations.toArray());
      body.varint(mutations.size()).raw(compressed, 0, compressed.length);
    }
    Entry entry = new Entry(1, 1, 0, Entry.Kind.DECISIONS, body.toArray());

    group.rows.apply(List.of(entry));
    assertThat(group.rows.get(ANN.record("p78")).value()).hasSize(PAGE_BYTES);
    assertThat(group.rows.get(ANN.record("p79")).value()).hasSize(PAGE_BYTES);
  }

  @Test
  void aLogThatUnpacksToFarMoreThanItsSizeIsStoredInPartsAndInheritedAfterThat() {
    group.newView();
    for (int i = 0; i < 200; i++) {
      String name = "page" + i;
      group.ask(
          app.command(
              tx -> {
                tx.put(name, new byte[PAGE_BYTES]);
                return 0;
              }));
    }
    assertThat(group.log.stream().mapToInt(entry -> entry.body().length).sum()).isLessThan(100_000);
    assertThat(new MemoryRows().apply(group.log)).isGreaterThan(5);

    group.newView().runSeconds(1);
    assertThat(group.primary.report().opened()).isFalse();
    group.checkpoint();
    GroupReply reply = group.ask(app.command(tx -> tx.get("page199", byte[].class).get().length));
    assertThat(body(reply)).isEqualTo(Integer.toString(PAGE_BYTES));
  }

  @Test
  void manyRewritesOfOneLargeRowTakeTheMemoryOfOne() {
    List<Entry> log = new ArrayList<>();
    EntryWriter writer = new EntryWriter(GroupMetadata.read(group.rows), RowHash.UNKEYED);
    for (int op = 1; op <= 200; op++) {
      writer.put(ANN.record("page"), new byte[PAGE_BYTES + op], Row.PERMANENT, Row.PERMANENT);
      writer.put(ANN.record("lease"), new byte[PAGE_BYTES + op], 64, 64);
      log.add(new Entry(op, 1, 1, Entry.Kind.DECISIONS, writer.seal(0, 0, 0)));
    }
    Applier applier = new Applier(group.rows);
    assertThat(applier.add(log, bytes -> bytes <= 2L * PAGE_BYTES)).isTrue();
    for (String name : List.of("page", "lease")) {
      assertThat(applier.records().find(ANN.record(name)).value()).hasSize(PAGE_BYTES + 200);
    }
  }

  @Test
  void openEffectsThatUnpackToMuchAreStoredInParts() {
    group.services.get("pay").instead = _ -> FakeServices.REFUSED;
    group.newView();
    String page = "x".repeat(PAGE_BYTES);
    for (int i = 0; i < 50; i++) {
      group.ask(
          app.command(
              tx -> {
                tx.emit(Effect.call("pay", "", page));
                return 0;
              }));
    }
    MemoryRows rows = new MemoryRows();
    assertThat(rows.apply(group.log)).isGreaterThan(1);
    assertThat(rows.scan(new byte[] {1}, new byte[] {2}, 100)).hasSize(50);
  }

  private static int charge(Transaction tx, String who) {
    tx.emit(Effect.call("pay", "", who).then(Scripted.OUTCOME, ""));
    return 0;
  }

  private static long pagesIn(Records records) {
    return IntStream.range(0, PAGES)
        .filter(i -> records.get("page" + i, byte[].class).isPresent())
        .count();
  }

  /** The greater of an entry's size and that of its blocks' rows and hashes, uncompressed. */
  private int largestEntry() {
    int[] plainBytes = new int[group.log.size() + 1];
    for (Block block : Engine.apply(new MemoryRows(), group.log).changes().blocks()) {
      BlockReader.ofThread()
          .open(block)
          .forEach(
              (key, value) ->
                  plainBytes[(int) block.op()] +=
                      RowHash.BYTES + 2 + key.length + (value == null ? 0 : value.length));
    }
    int largest = group.log.stream().mapToInt(entry -> entry.body().length).max().orElseThrow();
    return Math.max(largest, Arrays.stream(plainBytes).max().orElseThrow());
  }
}
