package dev.semel.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.page.EffectScan;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.Excerpt;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept of a refused call that has no outcome handler. */
class KeptRefusalsTest {
  private static final String CHARGE = "ch_4711";
  private static final String REASON = "{\"error\":\"balance_too_low\"}";

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private final FakeServices.Service pay = group.services.get("pay");

  private void start(String answer) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> FakeServices.response(402, answer);
  }

  private EffectId refund(String body) {
    GroupReply reply = lone.run("ann", tx -> tx.emit(Effect.call("pay", "/refunds", body)));
    return ((GroupReply.Done) reply).effects().getFirst();
  }

  private EffectReport.Bodies show(EffectId id) {
    EffectReport report =
        ((GroupReply.Effects) group.ask(new GroupRequest.ShowEffect(id))).effects().getFirst();
    assertThat(report.state()).isEqualTo(EffectReport.State.REFUSED);
    return report.bodies();
  }

  /** Both bodies of each stored refusal, one after the other. */
  private List<String> stored() {
    List<String> bodies = new ArrayList<>();
    for (byte[] next = EffectScan.start(); next != null; ) {
      EffectScan<EffectRow> page = EffectScan.read(group.rows, next, (_, _, row) -> row);
      for (EffectRow row : page.found()) {
        byte[] answer = ((EffectProgress.Answered) row.progress()).answer().body();
        bodies.add(new String(row.intent().body(), ISO_8859_1) + new String(answer, ISO_8859_1));
      }
      next = page.next();
    }
    return bodies;
  }

  private int erasures() {
    return group
        .rows
        .rows
        .subMap(SystemTable.ERASURES.key().toArray(), SystemTable.ERASURES.endKey())
        .size();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorSeesItsBodyAndTheAnswer(boolean failsOver) {
    start(REASON);
    EffectId id = refund(CHARGE);
    lone.runSeconds(1);
    if (failsOver) {
      group.newView();
    }
    assertThat(show(id).request()).isEqualTo(new Excerpt('"' + CHARGE + '"', null, false));
    assertThat(show(id).status()).isEqualTo(402);
    assertThat(show(id).answer()).isEqualTo(new Excerpt(REASON, null, false));
  }

  @Test
  void onlyWhatCanBeShownIsKeptAndItLeavesMemory() {
    group.limits = group.limits.withLittleMemory(4);
    start("{\"error\":\"" + "y".repeat(50_000) + "\"}");
    List<EffectId> ids = IntStream.range(0, 20).mapToObj(_ -> refund("x".repeat(50_000))).toList();
    lone.runSeconds(5);

    assertThat(stored()).hasSize(20).allMatch(it -> it.length() < 17 << 10);
    assertThat(group.engine.counters().get(Counters.Event.EFFECT_SPILLED)).isGreaterThan(15);
    for (EffectId id : ids) {
      assertThat(List.of(show(id).request(), show(id).answer()))
          .allMatch(it -> it.cut() && it.text().length() == 8 << 10);
    }
  }

  /** On a full disk the call has no mark of the purge yet when its refusal comes. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "4000, false", "4000, true"})
  void aPurgeErasesBothWhetherTheRefusalComesBeforeItOrAfter(long delayMillis, boolean isDiskFull) {
    start(REASON);
    pay.delayMillis = _ -> delayMillis;
    EffectId id = refund(CHARGE);
    group.runSeconds(1);
    if (delayMillis == 0) {
      group.checkpoint();
      assertThat(stored()).containsExactly('"' + CHARGE + '"' + REASON);
    }
    group.diskRoom = isDiskFull ? new DiskRoom(0, 400 << 20, 400 << 20) : DiskRoom.AMPLE;
    lone.run("ann", Transaction::purge);
    lone.runSeconds(2);
    int erasuresBefore = erasures();
    lone.runSeconds(3);
    assertThat(show(id)).isEqualTo(new EffectReport.Bodies(null, null, 402, null));

    group.diskRoom = DiskRoom.AMPLE;
    lone.runSeconds(5);
    assertThat(stored()).containsExactly("");
    assertThat(erasures() > erasuresBefore).isEqualTo(delayMillis > 0 || isDiskFull);
    group.newView();
    assertThat(show(id)).isEqualTo(new EffectReport.Bodies(null, null, 402, null));
  }
}
