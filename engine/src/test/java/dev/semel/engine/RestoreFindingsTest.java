package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a restore lists for an operator. */
class RestoreFindingsTest extends RestoreFixture {
  @Test
  void aCallIsListedOnceThoughLaterHistoriesTookItsAnswer() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    app.onOutcome = (tx, _) -> tx.emit(call(2));
    long before = moment();
    pay.down = true;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
    long open = moment();
    pay.down = false;
    group.runSeconds(40);
    TestRestore first = archive();
    assertThat(archive().at(open).run()).map(Finding::kind).containsExactly(Finding.Kind.FOLLOW_ON);
    resume();

    assertThat(first.at(before).followedBy(log()).run())
        .map(it -> new String(it.row().intent().body(), UTF_8))
        .containsExactly("1", "2");
  }

  @Test
  void theLedgerGoesOnAfterAGap() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    List<GroupRequest.Command> orders =
        Stream.of(1, 2, 3).map(body -> command(tx -> tx.emit(call(body)))).toList();
    int gapAfter = group.commit;
    group.ask(orders.get(0));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.ask(orders.get(1));
    int gapThrough = group.commit;
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.ask(orders.get(2));
    group.runSeconds(5);

    List<Finding> findings = archive().at(before).withGap(gapAfter, gapThrough).run();
    resume();

    assertThat(orders).map(it -> ((GroupReply.Done) group.ask(it)).status()).containsOnly(409);
    assertThat(findings)
        .map(RestoreFixture::describe)
        .containsExactlyInAnyOrder("1 IN_A_GAP ", "2 DROPPED 2", "3 DROPPED 3");
  }

  @Test
  void anActionIsListedOnceThoughTwoEffectsWithItsChosenKeyGotItsAnswer() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    long before = moment();
    for (int twice = 0; twice < 2; twice++) {
      app.run(tx -> tx.emit(call(450).withIdempotencyKey("charge")));
      group.runSeconds(1);
    }
    assertThat(pay.calls).containsExactly("450", "450");

    assertThat(archive().at(before).run())
        .map(RestoreFixture::describe)
        .containsExactly("1 DROPPED 450");
  }

  @Test
  void aTwinWhoseCallAGapHidesIsListedWithoutItsAnswer() {
    start(DestinationKind.AT_MOST_ONCE);
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    archive().incomplete().run();
    long before = moment();
    app.run(tx -> tx.put("dropped", true));
    int gapAfter = group.commit;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
    resume();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    assertThat(archive().at(before).withGap(gapAfter, group.commit).run())
        .singleElement()
        .matches(it -> describe(it).equals("1 DROPPED 1"))
        .extracting(Finding::fate)
        .isInstanceOf(EffectProgress.Unknown.class);
  }
}
