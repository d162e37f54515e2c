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
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.entry.AppKey;
import dev.semel.engine.entry.Compressor;
import dev.semel.engine.entry.EntryWriter;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupReply.Problem;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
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
    assertThat(largestEntry()).isLessThan(2 * PAGE_BYTES);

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
                  for (int i = 0; i < (group.limits.decisionBytes() - 1) / each; i++) {
                    String name = "" + (char) (i & 127) + (char) (i >> 7 & 127) + (char) (i >> 14);
                    tx.put(name, new byte[0], Duration.ofDays(1L << 30));
                  }
                  return 0;
                }));
    assertThat(body(reply)).isEqualTo("0");
    assertThat(largestEntry()).isBetween(1 << 20, Compressor.MOST_BYTES / 2);
  }

  @Test
  void theWriterCannotSealAnOversizedEntry() {
    try (EntryWriter writer = new EntryWriter(new byte[0])) {
      writer.put(
          ANN, ANN.record("a"), new byte[Compressor.MOST_BYTES], Row.PERMANENT, Change.NOTHING);
      assertThatThrownBy(() -> writer.seal(0, 0)).hasMessageContaining("small enough");
    }
  }

  @Test
  void anOversizedEntryThatTheFirstReleaseCommittedIsRead() {
    ByteWriter body = new ByteWriter().int8(1).varint(0).varint(0);
    try (EntryWriter writer = new EntryWriter(new byte[0]);
        ZstdCompressCtx zstd = new ZstdCompressCtx().setMagicless(true)) {
      for (int i = 0; i < 80; i++) {
        writer.put(ANN, ANN.record("p" + i), new byte[PAGE_BYTES], Row.PERMANENT, Change.NOTHING);
      }
      byte[] compressed = zstd.compress(writer.firstBytes(writer.size()));
      body.varint(writer.size()).raw(compressed, 0, compressed.length);
    }
    Entry entry = new Entry(1, 1, 0, Entry.Kind.DECISIONS, body.toArray());

    group.rows.write(Engine.apply(group.rows, List.of(entry)));
    assertThat(group.rows.get(ANN.record("p79")).value()).hasSize(PAGE_BYTES);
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

  /** Before compression. */
  private int largestEntry() {
    int largest = 0;
    for (Entry entry : group.log) {
      if (entry.kind() == Entry.Kind.DECISIONS) {
        ByteReader header = new ByteReader(entry.body());
        header.int8();
        header.varint();
        header.varint();
        largest = Math.max(largest, Math.max(header.varint32(), entry.body().length));
      }
    }
    return largest;
  }
}
