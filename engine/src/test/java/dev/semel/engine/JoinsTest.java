package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.semel.api.Effect;
import dev.semel.api.Outcome;
import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageState;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call's body is the time in milliseconds that its service takes. */
@ParameterizedClass
@EnumSource(names = {"FENCED", "IDEMPOTENCY_KEY"})
class JoinsTest extends RestoreFixture {
  private static final int FOR_EVER = 1_000_000;

  @Parameter DestinationKind kind;

  private boolean handlerFails;

  /** An idle destination has no lease and no confirmed round, so a slow call keeps it busy. */
  @BeforeEach
  void start() {
    app.onOutcome = this::note;
    Duration keyLifetime = Duration.ofSeconds(kind == DestinationKind.FENCED ? 0 : 10_000);
    group.isArchived = true;
    group.destinations = List.of(Destination.of("pay", kind, keyLifetime).withConcurrency(1000));
    pay.delayMillis = Long::parseLong;
    group.newView();
    group.ask(app.command("first", tx -> emit(tx, call(FOR_EVER))));
    app.run(tx -> tx.put("heard", ""));
    group.runSeconds(1);
  }

  @Test
  void successesThatComeCloseTogetherStaySlotsAndShareOneRun() {
    join(300, 100, 200);
    group.run(Duration.ofMillis(250));
    assertThat(names()).isEqualTo("[\"heard\"]");
    assertThat(count(Event.SLOT_CLOSED)).isZero();
    group.runSeconds(1);

    assertThat(heard()).isEqualTo("whole 0:200 1:200 2:200;");
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(3);
    assertThat(count(Event.SLOT_PROMOTED)).isZero();
    assertThatNothingIsLeft();
  }

  @Test
  void aSuccessThatWaitsForLongIsKeptThroughAFailOver() {
    join(100, 9000, 200);
    group.runSeconds(5);
    assertThat(group.openEffects()).isEqualTo(2);
    group.checkpoint();
    group.newView().runSeconds(30);

    assertThat(heard()).isEqualTo("whole 0:200 1:200 2:200;");
    assertThat(pay.calls).containsOnlyOnce("100", "200");
    assertThatNothingIsLeft();
  }

  /** Each would be promoted at once, and finding it takes a visit to every slot. */
  @Test
  void noSuccessIsHeldWhileMemoryIsFull() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 8 << 20, 0);
    group.newView().runSeconds(5);
    app.run(tx -> emit(tx, call(FOR_EVER + 1)));
    group.runSeconds(1);
    byte[] slowAndLarge = ("0".repeat(30_000) + 9000).getBytes(UTF_8);
    for (int i = 0; i < 80; i++) {
      List<Effect> both = List.of(call(1000 + 10 * i), Effect.call("pay", "/book", slowAndLarge));
      app.run(tx -> join(tx, both));
    }
    group.run(Duration.ofMillis(100));
    for (int i = 0; group.engine.memoryBytes() < 13 << 19; i++) {
      String name = "filler" + i;
      app.run(tx -> tx.put(name, new byte[100_000]));
    }
    long promoted = count(Event.SLOT_PROMOTED);
    group.runSeconds(2);

    assertThat(count(Event.SLOT_PROMOTED)).isEqualTo(promoted);
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(80);
  }

  @Test
  void aHeldSuccessIsAskedForAgainAfterAFailOver() {
    join(100, 600);
    group.run(Duration.ofMillis(300));
    group.newView().runSeconds(30);

    assertThat(heard()).isEqualTo("whole 0:200 1:200;");
    assertThat(pay.actions).containsOnlyOnce("100", "600");
  }

  @Test
  void aDeadlineBreaksTheJoinThoughACallHangs() {
    app.run(tx -> join(tx, List.of(call(0), call(1).notAfter(Instant.EPOCH), call(9000))));
    group.runSeconds(2);
    assertThat(heard()).contains("0:200", "1:0").doesNotContain("whole", "2:200");

    group.runSeconds(10);
    assertThat(heard()).containsOnlyOnce("0:200").containsOnlyOnce("1:0").endsWith("part 2:200;");
    assertThatNothingIsLeft();
  }

  @Test
  void aHandlerThatFailsLosesNoHeldOutcomeAndCannotBeSkipped() {
    handlerFails = true;
    join(100, 200);
    group.runSeconds(2);
    EffectReport stuck = reportOf(State.OUTCOME_PENDING);
    assertThat(group.ask(new GroupRequest.DiscardEffect(stuck.id(), State.OUTCOME_PENDING)))
        .asString()
        .contains("a flow would wait for it");

    handlerFails = false;
    group.newView().runSeconds(30);
    assertThat(heard()).isEqualTo("whole 0:200 1:200;");
    assertThatNothingIsLeft();
  }

  @Test
  void outcomesWaitForAHandlerThatADeploymentHasRemoved() {
    join(100, 600);
    group.applications = List.of();
    group.newView().runSeconds(30);
    assertThat(group.primary.report().pendingOutcomes()).isEqualTo(2);

    group.applications = List.of(app);
    group.newView().runSeconds(60);
    assertThat(heard()).isEqualTo("whole 0:200 1:200;");
  }

  @Test
  @ExpectedToFail("Known issue: removed-applications-outcomes-stay")
  void anOperatorCanDiscardTheOutcomesOfAnApplicationThatIsGone() {
    join(100, 600);
    group.applications = List.of();
    group.newView().runSeconds(30);

    EffectReport stuck = reportOf(State.OUTCOME_PENDING);
    assertThat(group.ask(new GroupRequest.DiscardEffect(stuck.id(), State.OUTCOME_PENDING)))
        .isNotInstanceOf(GroupReply.Failure.class);
  }

  @Test
  void anOperatorsRefusalBreaksTheJoin() {
    pay.instead = body -> body.equals("1") ? FakeServices.REFUSED : null;
    join(0, 1);
    group.runSeconds(3);
    assertThat(heard()).isEmpty();
    EffectReport stuck = reportOf(State.BACKING_OFF);
    ServiceAnswer refusal = new ServiceAnswer(false, 402, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(stuck.id(), refusal, State.BACKING_OFF, 0));
    group.runSeconds(3);

    assertThat(heard()).isEqualTo("whole 0:200 1:402;");
  }

  @Test
  void aPurgeTellsAnOperatorOfTheSuccessThatItErases() {
    pay.instead = body -> body.equals("1") ? FakeServices.REFUSED : null;
    join(0, 1);
    group.runSeconds(5);
    app.run(Transaction::purge);
    group.runSeconds(30);

    assertThat(names()).isEqualTo("[]");
    assertThat(group.ask(new GroupRequest.ListMessages(MessageState.REFUSED, null, 10)))
        .extracting(it -> ((GroupReply.MessageList) it).messages())
        .asString()
        .contains("may have succeeded unheard");
  }

  @Test
  void aRestoreInTheMiddleOfAJoinRepeatsNothing() {
    app.onOutcome =
        (tx, outcome) -> {
          note(tx, outcome);
          tx.emit(call(7));
        };
    join(100, 9000, 8000);
    group.runSeconds(5);
    long middle = moment();
    group.runSeconds(10);

    archive().at(middle).run();
    resume();

    assertThat(heard()).isEqualTo("whole 0:200 1:200 2:200;");
    assertThat(pay.calls).containsOnlyOnce("100", "9000", "8000", "7");
    assertThat(group.unknownEffects()).isZero();
  }

  @Test
  void theLastRunHasOneNameWhicheverOutcomeComesLast() {
    List<String> origins = new ArrayList<>();
    app.onOutcome = (tx, _) -> origins.add(tx.newOrigin().replaceFirst(".*/", ""));
    assumeTrue(kind == DestinationKind.IDEMPOTENCY_KEY, "a fenced receiver notices old disks");
    join(100, 200);
    int snapshot = group.commit;
    group.runSeconds(1);
    pay.delayMillis = body -> body.equals("100") ? 3000 : 0;
    group.restartAll(snapshot);
    group.release();
    group.runSeconds(30);

    assertThat(origins).hasSize(2).containsOnly(origins.getFirst());
  }

  @Test
  void joinsThatOneChainHasOpenAtOnceStayApart() {
    app.onOutcome =
        (tx, outcome) -> {
          if (outcome.context().isEmpty()) {
            note(tx, outcome);
          } else {
            int millis = Integer.parseInt(outcome.context());
            join(
                tx,
                List.of(call(millis), call(millis + 3000), call(millis + 3001))
                    .subList(0, millis / 100 + 1));
          }
        };
    app.run(
        tx -> Stream.of("100", "200").forEach(it -> tx.emit(call(0).then(Scripted.OUTCOME, it))));
    group.runSeconds(10);

    assertThat(heard()).isEqualTo("whole 0:200 1:200;whole 0:200 1:200 2:200;");
    assertThatNothingIsLeft();
  }

  @Test
  void aWorkerIsAskedAgainIfAnotherOutcomeHasBeenKeptMeanwhile() {
    app.run(tx -> join(tx, List.of(call(1).notAfter(Instant.EPOCH), call(2000), call(3000))));
    HeldWorker worker = new HeldWorker("shop");
    group.applications = List.of(worker);
    group.newView(/* uncommittedEntriesKept= */ 0);
    group.runSeconds(10);
    List<Integer> taken = new ArrayList<>();
    while (!worker.asked.isEmpty()) {
      HeldWorker.Asked next = worker.asked.remove();
      List<Outcome> given =
          ((Worker.OfOutcome) next.question().task()).outcome().joined().outcomes();
      next.ran(List.of(), _ -> taken.addAll(given.stream().map(Outcome::index).toList()));
      group.runSeconds(1);
    }

    assertThat(taken).containsExactly(0, 1, 2);
  }

  private static int emit(Transaction tx, Effect effect) {
    tx.emit(effect);
    return 0;
  }

  private void join(Integer... millis) {
    app.run(tx -> join(tx, Stream.of(millis).map(RestoreFixture::call).toList()));
  }

  private static void join(Transaction tx, List<Effect> effects) {
    tx.emitJoined(effects.stream().map(it -> it.then(Scripted.OUTCOME)).toList(), false);
  }

  private void note(Transaction tx, Outcome last) {
    if (handlerFails) {
      throw new IllegalStateException("a bug");
    }
    String line =
        last.joined().outcomes().stream()
            .map(it -> it.index() + ":" + it.status())
            .collect(joining(" ", last.joined().isWhole() ? "whole " : "part ", ";"));
    tx.put("heard", tx.get("heard", String.class).orElseThrow() + line);
  }

  private String heard() {
    return app.read("heard").replace("\"", "");
  }

  private String names() {
    return TestGroup.body(group.ask(app.query((records, _) -> records.names("", null, 10))));
  }

  private void assertThatNothingIsLeft() {
    assertThat(names()).isEqualTo("[\"heard\"]");
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  private EffectReport reportOf(State state) {
    GroupReply reply = group.ask(new GroupRequest.ListEffects(null, false, null, 10));
    return ((GroupReply.Effects) reply)
        .effects().stream().filter(it -> it.state() == state).findFirst().orElseThrow();
  }

  private long count(Event event) {
    group.tick();
    return group.engine.counters().get(event);
  }
}
