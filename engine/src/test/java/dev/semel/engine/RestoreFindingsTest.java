package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void anActionIsNoSuccessOfTheCallThatAnOperatorResolvedByIt() {
    start(DestinationKind.FENCED);
    app.onOutcome = (_, _) -> {};
    long before = moment();
    pay.down = true;
    group.ask(timer(3, tx -> tx.emit(call(1).then(Scripted.OUTCOME, ""))));
    long unfired = moment();
    group.runSeconds(5);
    long open = moment();
    pay.down = false;
    pay.answer = new ServiceAnswer(false, 402, new byte[0]);
    group.runSeconds(40);
    pay.answer = FakeServices.OK;
    List<Entry> first = log();
    archive().at(unfired).run();
    resume();
    repeatTheUnknown();
    List<Entry> second = log();
    new TestRestore(group, first).at(open).followedBy(second).run();
    resume();
    resolveTheUnknownAsSucceeded();

    assertThat(new TestRestore(group, first).at(before).followedBy(second).followedBy(log()).run())
        .map(Finding::fate)
        .hasSize(2)
        .filteredOn(EffectProgress.Answered.class::isInstance)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatUnderTheSameIdThatAGapHidesIsListed(boolean isCommandDropped) {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    long open = moment();
    app.run(Transaction::purge);
    pay.down = false;
    group.runSeconds(60);
    TestRestore first = isCommandDropped ? archive().at(before) : archive();
    archive().at(open).run();
    resume();
    int gapAfter = group.commit;
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    assertThat(first.followedBy(log()).withGap(gapAfter, group.commit).run())
        .singleElement()
        .matches(it -> describe(it).equals(isCommandDropped ? "1 DROPPED 1" : "0 IN_A_GAP "))
        .extracting(Finding::fate)
        .isEqualTo(EffectProgress.PLAIN);
  }

  @Test
  void aRepeatIsListedThoughAnEarlierRestoreHadDroppedItsCommand() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    long open = moment();
    app.run(Transaction::purge);
    pay.down = false;
    group.runSeconds(60);
    List<Entry> first = log();
    archive().at(before).run();
    resume();
    TestRestore without = archive();
    new TestRestore(group, first).at(open).followedBy(log()).run();
    resume();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    assertThat(without.followedBy(log()).run())
        .map(RestoreFixture::describe)
        .containsExactly("1 DROPPED 1");
  }

  @Test
  void aHeldFollowOnWhoseRepeatAGapHidesIsListed() {
    start(DestinationKind.AT_MOST_ONCE);
    app.onOutcome = (tx, _) -> tx.emit(call(2));
    pay.down = true;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
    pay.down = false;
    archive().incomplete().run();
    resume();
    long open = moment();
    repeatTheUnknown();
    int gapAfter = group.commit;
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1", "2");

    assertThat(archive().at(open).withGap(gapAfter, group.commit).run())
        .map(RestoreFixture::describe)
        .containsExactly("1 FOLLOW_ON 2");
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
