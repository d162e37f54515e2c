package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FencedOutboxTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  @Test
  void anEffectIsSentOnlyOnceItHasCommitted() {
    group.newView().backupsAnswer = false;
    group.backupsConfirm = true;
    group.order("o");
    group.runSeconds(1);
    assertThat(pay.calls).isEmpty();

    group.replicate(group.log.size());
    group.runSeconds(2);
    assertThat(pay.calls).containsExactly("o");
    assertThat(pay.closed).as("the acknowledgement has not committed").isEmpty();
    assertThat(ship.calls).isEmpty();

    group.backupsAnswer = true;
    group.runSeconds(2);
    assertThat(ship.calls).containsExactly("o");
    assertThat(pay.closed).containsExactly(1L);
  }

  @Test
  void aNewPrimarySettlesTakenEffectsWithoutSendingThemAgain() {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    group.newView();
    pay.pageLimit = 7;
    for (int i = 0; i < 1000; i++) {
      group.submit(group.command("order", "\"o" + i + "\""));
    }
    group.backupsAnswer = false;
    group.drain();
    group.replicate(group.log.size());
    group.checkpoint();
    group.drain();
    int sent = pay.calls.size();
    assertThat(sent).as("the acknowledgements are about to be lost").isEqualTo(1000);
    pay.inProgress.add(500L);

    group.rows.cold = () -> true;
    group.newView().runSeconds(1);
    assertThat(group.report("pay").inDoubt()).isEqualTo(1);
    pay.inProgress.clear();
    group.runSeconds(1);
    assertThat(pay.calls).hasSize(sent);
    assertThat(ship.actions).hasSize(1000).doesNotHaveDuplicates();
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void aTakeOverAsksForSmallerPagesWhenOneIsTooLarge() {
    pay.withholdsAnswers = true;
    pay.largestPage = 5;
    group.newView();
    IntStream.range(0, 100).forEach(i -> group.order("o" + i));
    group.newView().runSeconds(20);
    assertThat(ship.actions).hasSize(100);
    assertThat(pay.calls).hasSize(100);
  }

  @Test
  void aTakeOverLetsOnlyPartOfAWindowWaitForTheDisk() {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    pay.withholdsAnswers = true;
    group.newView();
    IntStream.range(0, 200).forEach(i -> group.order("o" + i));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView(0);
    Counters counters = group.engine.counters();
    long mostWaiting = 0;
    for (int step = 0; step < 100_000 && ship.actions.size() < 200; step++) {
      if (group.tasks().isEmpty()) {
        group.replicate(group.log.size());
        group.tick();
      } else {
        group.tasks().removeFirst().run();
      }
      if (group.primary.report().opened()) {
        long handled = 200 - group.report("pay").open() - group.primary.report().pendingOutcomes();
        mostWaiting = Math.max(mostWaiting, counters.get(Event.ROW_FETCHED) - handled);
      }
    }
    assertThat(ship.actions).hasSize(200);
    assertThat(mostWaiting).as("eight orders, and the sum that all have kept").isBetween(1L, 9L);
  }

  @Test
  void aFailingOutcomeHandlerLeavesAPendingOutcomeThatNewCodeTakes() {
    group.shop.outcomeHandlerIsBroken = true;
    group.newView().order("o");
    group.runSeconds(5);
    assertThat(group.primary.report().pendingOutcomes()).isEqualTo(1);
    assertThat(pay.closed).containsExactly(1L);
    assertThat(group.read("o")).isEqualTo("\"placed\"");

    group.checkpoint();
    group.shop.outcomeHandlerIsBroken = false;
    group.newView();
    assertThat(pay.calls).containsExactly("o");
    assertThat(ship.calls).containsExactly("o");
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  @Test
  void effectsThatAlwaysFailDelayNoOthers() {
    pay.instead = body -> body.startsWith("bad") ? FakeServices.TIMED_OUT : null;
    group.newView();
    IntStream.range(0, 5).forEach(i -> group.order("bad" + i));
    group.runSeconds(30);
    IntStream.range(0, 100).forEach(i -> group.order("good" + i));
    assertThat(ship.actions).hasSize(100);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anOutageSpillsIsProbedSlowlyAndDrainsByARamp(boolean controlCallsFailToo) {
    group.limits = Limits.DEFAULT.withLittleMemory(100);
    group.newView();
    ship.down = controlCallsFailToo;
    ship.instead = _ -> FakeServices.REFUSED;
    for (int i = 0; i < 1000; i++) {
      group.ask(group.command("flood", "20"));
      group.tick();
    }
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(19_000);
    assertThat(ship.calls).hasSizeLessThan(600);
    if (controlCallsFailToo) {
      assertThat(group.report("ship").unreachable()).isTrue();
    }

    ship.down = false;
    ship.instead = _ -> null;
    ship.delayMillis = _ -> 1_000;
    group.runSeconds(1);
    assertThat(ship.actions).as("before its first answer").hasSizeBetween(1, 200);
    ship.delayMillis = _ -> 0;
    group.runSeconds(10);
    assertThat(ship.actions).hasSize(20_000);
    assertThat(ship.taken).as("all reported closed").isEmpty();
  }

  @Test
  void rareErrorsFromAServiceThatHasYetToAnswerSlowNothing() {
    group.newView();
    ship.instead = _ -> ship.calls.size() % 100 == 0 ? FakeServices.REFUSED : null;
    ship.withholdsAnswers = true;
    for (int i = 0; i < 500; i++) {
      group.ask(group.command("flood", "20"));
      group.tick();
    }
    assertThat(ship.actions).hasSizeGreaterThan(9900);
  }

  @Test
  void aQuotaRefusesOnlyCommandsThatLeadToItsDestination() {
    group.destinations =
        List.of(Destination.fenced("pay").withBacklogQuota(2), Destination.fenced("ship"));
    pay.down = true;
    group.newView().order("a");
    group.order("b");
    assertThat(CommandsTest.problem(group.order("c"))).isEqualTo(Problem.OVERLOADED);
    assertThat(group.ask(group.command("flood", "1"))).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void theRateLimitAndConcurrencyHold() {
    group.destinations =
        List.of(
            Destination.fenced("pay"),
            Destination.fenced("ship").withCallsPerSecond(250).withConcurrency(2));
    group.newView();
    ship.instead =
        _ -> {
          assertThat(group.report("ship").inFlight()).isLessThanOrEqualTo(2);
          return null;
        };
    IntStream.range(0, 30).forEach(_ -> group.submit(group.command("flood", "50")));
    group.runSeconds(4);
    assertThat(ship.calls).hasSizeBetween(990, 1005);
  }

  @Test
  void aReplacedReceiverHaltsItsDestinationUntilAnOperatorClearsThatAlarm() {
    group.newView().order("a");
    pay.store = "second";
    pay.highest = 0;
    group.order("b");
    group.newView().runSeconds(5);
    assertThat(group.report("pay").alarm()).isNotNull();
    assertThat(pay.actions).containsExactly("a");

    group.ask(new GroupRequest.SetPaused("pay", false));
    GroupReply other = group.ask(new GroupRequest.ClearAlarm("pay", "the receiver has lost"));
    group.runSeconds(3);
    assertThat(CommandsTest.problem(other)).isEqualTo(Problem.CONFLICT);
    assertThat(pay.actions).containsExactly("a");

    group.ask(new GroupRequest.ClearAlarm("pay", group.report("pay").alarm()));
    group.runSeconds(3);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(pay.actions).containsExactly("a", "b");
  }

  @Test
  void aReceiverThatForgotOrKnowsTooMuchRaisesAnAlarm() {
    group.newView().order("a");
    pay.highest = 0;
    ship.highest = 2;
    group.runSeconds(2);
    assertThat(group.report("pay").alarm()).contains("is 0, and was at least 1");
    assertThat(group.report("ship").alarm()).contains("does not know of, up to sequence 2");
  }

  @Test
  void closedForAnOpenEffectRaisesAnAlarm() {
    pay.closed.add(1L);
    group.newView().order("a");
    group.runSeconds(1);
    assertThat(group.report("pay").alarm()).contains("is closed: 000000c0ffee-0-1-1");
  }

  @Test
  void onlyTheEffectsOfADestinationThatIsNoLongerDeclaredWait() {
    ship.down = true;
    group.newView().order("a");
    group.destinations =
        List.of(
            Destination.fenced("pay"),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    ship.down = false;
    group.newView().runSeconds(2);
    assertThat(group.report("ship").undeclared()).isTrue();
    group.order("b");
    assertThat(ship.actions).containsExactly("b");

    group.destinations = List.of(Destination.fenced("pay"), Destination.fenced("ship"));
    ship.taken.clear();
    ship.highest = 0;
    group.newView().runSeconds(2);
    assertThat(ship.actions).containsExactly("b", "a");
  }

  @Test
  void aPauseHoldsWhileADestinationChangesKindAndChangesBack() {
    List<Destination> fenced = List.of(Destination.fenced("pay"), Destination.fenced("ship"));
    List<Destination> changed =
        List.of(
            fenced.getFirst(), Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    group.newView().ask(new GroupRequest.SetPaused("ship", true));
    for (List<Destination> declared : List.of(changed, fenced, changed)) {
      group.destinations = declared;
      ship.taken.clear(); // The fake keeps one store for the sequences of both kinds.
      ship.highest = 0;
      int sent = ship.actions.size();
      group.newView().order("o" + sent);
      group.runSeconds(2);
      assertThat(ship.actions).hasSize(sent);

      group.ask(new GroupRequest.SetPaused("ship", false));
      group.runSeconds(2);
      group.newView().runSeconds(2);
      assertThat(ship.actions).hasSize(sent + 1);
      assertThat(group.report("ship").paused()).isFalse();
      group.ask(new GroupRequest.SetPaused("ship", true));
    }
  }

  @Test
  void aPauseThatAnEarlierReleaseLeftInAnUnusedRecordPausesNothing() {
    group.newView().checkpoint();
    GroupMetadata metadata = GroupMetadata.read(group.rows);
    EntryWriter writer = new EntryWriter(metadata, metadata.rowHash());
    Destination unused = Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO);
    writer.destination(
        3,
        DestinationRecord.of(unused.name(), unused.kind(), unused.keyLifetime())
            .withHold(Hold.PAUSE, ""));
    byte[] body = writer.seal(0, metadata.clockMillis(), metadata.watermarkSeconds());
    group.log.add(new Entry(metadata.op() + 1, group.view, group.view, Entry.Kind.DECISIONS, body));
    group.commit++;

    group.newView().order("o");
    group.runSeconds(2);
    assertThat(ship.actions).containsExactly("o");
    assertThat(group.primary.report().destinations()).noneMatch(it -> it.paused());
  }

  @Test
  void aDestinationThatChangesKindWhenIdleGetsANewNumber() {
    group.newView().order("a");
    group.destinations =
        List.of(
            Destination.fenced("pay"),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    GroupReply.Done reply = (GroupReply.Done) group.newView().ask(group.command("flood", "1"));
    assertThat(reply.effects()).containsExactly(EffectId.parse("000000c0ffee-0-3-1"));
  }
}
