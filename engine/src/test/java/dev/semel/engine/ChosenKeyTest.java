package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler chooses the idempotency key that a third party gets. */
class ChosenKeyTest {
  private static final GroupRequest ORDER =
      TestGroup.command("once", "order-by-number", "\"7\"", 0);
  private static final ReplyRules RULES =
      ReplyRules.HTTP_STATUS
          .withReplays(List.of())
          .withRules(
              List.of(
                  new Rule(Match.status(409), Meaning.DUPLICATE),
                  new Rule(Match.status(500), Meaning.UNKNOWN)));

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start() {
    Destination cards = Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1));
    group.destinations = List.of(cards.withReplies(RULES), Destination.fenced("ship"));
    group.newView();
  }

  private List<String> keys() {
    return pay.sent.stream().map(call -> ((EffectCall.ThirdParty) call).idempotencyKey()).toList();
  }

  @Test
  void aKeyThatIsTooLongForItsProviderFailsTheCommand() {
    Destination cards = Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1));
    group.destinations = List.of(cards.withKeyLength(8), Destination.fenced("ship"));

    assertThat(group.newView().ask(ORDER)).asString().contains("has 9 characters");
    assertThat(pay.sent).isEmpty();
  }

  @Test
  void theKeyStaysThroughTheLogTheStoreAndAnOperatorsRepeat() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.order("beside it");
    group.ask(ORDER);
    group.newView();
    group.checkpoint();
    pay.instead = _ -> response(500, "{}");
    group.newView().runSeconds(40);
    pay.instead = _ -> null;
    group.ask(new GroupRequest.RepeatEffect(EffectId.parse("000000c0ffee-0-1-2"), 0));
    group.runSeconds(1);

    assertThat(pay.sent)
        .filteredOn(call -> call.sequence() == 2)
        .hasSizeGreaterThan(3)
        .allMatch(call -> ((EffectCall.ThirdParty) call).idempotencyKey().equals("order%207"));
    assertThat(keys().getFirst()).hasSize(36);
    assertThat(group.read("7")).isEqualTo("\"paid\"");
  }

  @Test
  void aCommandThatRunsAgainAfterARestoreIsARepeatToTheProvider() {
    start();
    int copy = group.commit;
    group.ask(ORDER);
    group.runSeconds(1);
    group.restore(copy);
    group.ask(ORDER);
    group.runSeconds(1);
    assertThat(keys()).containsExactly("order%207", "order%207");
    assertThat(pay.actions).hasSize(1);
    assertThat(group.read("7")).isEqualTo("\"paid\"");
  }

  /** A call of the copy may have acted since. One that the copy lacks looks like any clash. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDuplicateAfterARestoreIsASuccessOnlyIfTheCallMayHaveActed(boolean isInTheCopy) {
    start();
    pay.down = true;
    int copy = group.commit;
    group.ask(ORDER);
    group.runSeconds(1);
    copy = isInTheCopy ? group.commit : copy;
    pay.down = false;
    group.runSeconds(20);
    assertThat(pay.actions).hasSize(1);

    pay.instead = _ -> response(409, "{}");
    group.restore(copy);
    group.ask(ORDER);
    group.runSeconds(20);

    assertThat(Set.copyOf(keys())).containsExactly("order%207");
    assertThat(group.read("7").equals("\"paid\"")).isEqualTo(isInTheCopy);
    assertThat(group.primary.report().destinations())
        .filteredOn(it -> it.name().equals("pay") && it.unknown() == 1)
        .hasSize(isInTheCopy ? 0 : 1);
  }

  @Test
  void aDifferentCallOfAnotherAppKeyIsNotSentWithTheKey() {
    Scripted app = new Scripted(group);
    start();
    group.ask(app.command("ann", tx -> emit(tx, "/charge")));
    group.checkpoint();
    group.newView().runSeconds(40);
    group.ask(app.command("bob", tx -> emit(tx, "/refund")));
    group.runSeconds(1);
    assertThat(pay.sent).extracting(EffectCall::path).containsExactly("/charge");
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aCallWhoseKeyIsAnothersCanBeResolvedAndNotRepeated() {
    Scripted app = new Scripted(group);
    List<Boolean> outcomes = new ArrayList<>();
    app.onOutcome = (_, outcome) -> outcomes.add(outcome.succeeded());
    start();
    group.ask(app.command(tx -> emit(tx, "/charge")));
    var refund = (GroupReply.Done) group.ask(app.command(tx -> emit(tx, "/refund")));
    EffectId id = refund.effects().getFirst();
    group.runSeconds(1);

    GroupReply repeat = group.ask(new GroupRequest.RepeatEffect(id, 0));
    group.runSeconds(1);
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(id, no, EffectReport.State.UNKNOWN, 0));

    assertThat(outcomes).containsExactly(true, false);
    assertThat(problem(repeat)).isEqualTo(Problem.CONFLICT);
    assertThat(pay.sent).extracting(EffectCall::path).containsExactly("/charge");
  }

  @Test
  void anEffectTakesItsOwnClaimToANewAddressUnlessAnotherSharesIt() {
    start();
    assertThat(List.of(claim("a", 1), claim("a", 2), claim("b", 1), claim("b", 2), claim("a", 3)))
        .containsExactly(
            Standing.SOLE, Standing.SOLE, Standing.TAKEN, Standing.SHARED, Standing.TAKEN);
  }

  @Test
  void aCallWaitsIfTheArchiveHasFailedWhileItsKeyWasClaimed() {
    AtomicBoolean fails = new AtomicBoolean();
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT, 1, true, group.commit, false, fails.get());
    List<Runnable> answers = new ArrayList<>();
    group.claimAnswers = answers::add;
    start();
    group.ask(ORDER);
    group.runSeconds(1);
    fails.set(true);
    group.runSeconds(1);
    group.claimAnswers = Runnable::run;
    answers.forEach(Runnable::run);
    group.runSeconds(5);
    assertThat(pay.sent).isEmpty();

    fails.set(false);
    group.runSeconds(5);
    assertThat(keys()).containsExactly("order%207");
    assertThat(group.read("7")).isEqualTo("\"paid\"");
  }

  private Standing claim(String effect, long call) {
    GroupRequest claim = new GroupRequest.ClaimKey(new UUID(0, 7), call, effect, 60);
    return ((GroupReply.Claimed) group.ask(claim)).standing();
  }

  /** Either call may reach the provider second, and be told that the other is in progress. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoEqualCallsShareTheirOutcome(int turnedAway) {
    Scripted app = new Scripted(group);
    List<Boolean> outcomes = new ArrayList<>();
    app.onOutcome = (_, outcome) -> outcomes.add(outcome.succeeded());
    start();
    pay.delayMillis = _ -> 100;
    pay.instead = _ -> pay.calls.size() == turnedAway ? response(422, "{}") : null;
    group.ask(app.command(tx -> emit(tx, "/charge")));
    group.ask(app.command(tx -> emit(tx, "/charge")));
    group.runSeconds(5);
    assertThat(outcomes).containsExactly(true, true);
  }

  private static Object emit(Transaction tx, String path) {
    tx.emit(Effect.call("pay", path, 10).withIdempotencyKey("order-7").then(Scripted.OUTCOME, ""));
    return 0;
  }

  @Test
  void aDestinationThatWouldIgnoreTheKeyRefusesIt() {
    group.newView();
    assertThat(problem(group.ask(ORDER))).isEqualTo(Problem.MALFORMED);
    assertThat(pay.calls).isEmpty();
  }
}
