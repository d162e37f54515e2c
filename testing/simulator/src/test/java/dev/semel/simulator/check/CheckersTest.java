package dev.semel.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.effect.EffectId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Decision.Note;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Feeds each checker a history that is valid until its last event. In a whole run an earlier
 * checker usually fails first, so this is what shows that the later ones can.
 */
class CheckersTest {
  private static final ClientCommand ORDER = new ClientCommand(1, "k", "once");
  private static final EmittedEffect CHARGE = new EmittedEffect(1, 1, Provider.PAYMENT, true);
  private static final Attempt COMMAND =
      new Attempt(
          1, 1, 0, new GroupRequest.Command("app", "k", "do", "once", new byte[0], 0), ORDER);
  private static final Attempt READ =
      new Attempt(2, 1, 0, new GroupRequest.Query("app", "k", "get", Map.of()), null);

  private final World world = new World(1, null);
  private int decisions;

  @Test
  void aCommandThatIgnoresACommittedOneIsALoss() {
    rejects(new Durability(), "P1", committed(command(null)), committed(command(null)));
  }

  @Test
  void anAnswerMayNotPrecedeItsCommit() {
    rejects(new Durability(), "P1", answered(COMMAND, command(null)));
  }

  @Test
  void aReadMustSeeWhatHadCommittedWhenItArrived() {
    rejects(
        new Linearizability(),
        "stale",
        committed(command(null)),
        new Event.Asked(READ),
        answered(READ, read(null)));
  }

  @Test
  void aReadMayNotSeeWhatHasNotCommitted() {
    rejects(new Linearizability(), "committed state", answered(READ, read(command(null))));
  }

  @Test
  void anIsolatedNodeMayNotKeepAClientWaiting() {
    Checker checker = new PromptRefusal(world);
    checker.observe(new Event.Isolated(1, 5 * World.SECOND));
    checker.observe(new Event.Asked(READ));
    pass(2 * World.SECOND);

    rejects(checker, "promptly", new Event.Ended(2));
  }

  @Test
  void anEffectIsOwedUntilItHappensAndThenMayNotHappenAgain() {
    Checker checker = new ExactlyOnce(3, _ -> false);
    checker.observe(committed(command(null)));
    assertThat(checker.unfinished()).contains("PAYMENT");

    checker.observe(new Event.Acted(call(1, 5), 200, true));
    assertThat(checker.unfinished()).isNull();
    rejects(checker, "P3", new Event.Acted(call(2, 5), 200, true));
  }

  @Test
  void aServiceMayNotActUnderAViewBelowOneThatItHasAnswered() {
    ObservedCall late = call(1, 5);
    rejects(
        fence(),
        "old view",
        new Event.Admitted(Provider.PAYMENT, 0, 6, 0),
        new Event.Arrived(late),
        new Event.Acted(late, 200, true));
  }

  @Test
  void aServiceMayNotForgetItsFence() {
    rejects(
        fence(),
        "only rises",
        new Event.Admitted(Provider.PAYMENT, 0, 6, 0),
        new Event.Admitted(Provider.PAYMENT, 0, 5, 1));
  }

  @Test
  void anEffectKeepsItsId() {
    rejects(
        new NothingInvented(),
        "belong together",
        committed(command(null)),
        new Event.Sent(call(1, 5)),
        new Event.Sent(call(2, 5)));
  }

  @Test
  void aCommandMayNotRunTwiceWithinItsRetention() {
    Decision first = command(null);
    rejects(
        new Idempotency(world, World.SECOND), "P6", committed(first), committed(command(first)));
  }

  @Test
  void anAttemptThatWasRefusedForCertainMayNotCommit() {
    rejects(
        new AnsweredOnce(world),
        "not applied",
        new Event.Asked(COMMAND),
        new Event.Answered(COMMAND, new GroupReply.NotPrimary(2), null),
        committed(command(null)));
  }

  @Test
  void anOutcomeMustBeTheOneThatTheServiceGave() {
    Decision clientCommand = command(null);
    rejects(
        new TrueOutcomes(world),
        "what the service answered",
        committed(clientCommand),
        new Event.Acted(call(1, 5), 402, false),
        committed(outcome(clientCommand, true)));
  }

  @Test
  void aRecordMustLastItsLifetime() {
    rejects(new Expiry(world), "early", answered(READ, read(command(null))));
  }

  @Test
  void aRecordMustLastWhileAnEffectNeedsIt() {
    rejects(new Expiry(world), "open effect", committed(outcome(null, false)));
  }

  static void rejects(Checker checker, String rule, Event... events) {
    List<Event> history = List.of(events);
    history.subList(0, history.size() - 1).forEach(checker::observe);
    assertThatThrownBy(() -> checker.observe(history.getLast()))
        .isInstanceOfSatisfying(Violation.class, found -> assertThat(found.rule()).contains(rule));
  }

  private void pass(long nanos) {
    world.after(nanos, () -> {});
    world.step();
  }

  private OldViewsRejected fence() {
    return new OldViewsRejected(
        world, new CommittedLogs(world, new History(world), new Catalogues(), List.of()));
  }

  /** Emits the charge, and writes a note for a second. */
  private Decision command(Decision parent) {
    return decide(new Decision.Command(ORDER, false), parent, 1, List.of(CHARGE));
  }

  private Decision outcome(Decision parent, boolean foundShortLived) {
    return decide(new Decision.Outcome(CHARGE, 200, true, foundShortLived), parent, 1, List.of());
  }

  private Decision read(Decision parent) {
    return decide(new Decision.Read(), parent, 0, List.of());
  }

  private Decision decide(
      Decision.Cause cause, Decision parent, int added, List<EmittedEffect> intents) {
    int number = ++decisions;
    int depth = Decision.depthOf(parent) + added;
    Note note = new Note(number, World.SECOND);
    return new Decision(
        number, "jar", "k", 0, cause, parent, depth, Decision.NONE, note, intents, null);
  }

  private static Event committed(Decision decision) {
    return new Event.Committed(decision);
  }

  private static Event answered(Attempt attempt, Decision decision) {
    GroupReply done = new GroupReply.Done(0, 5, 1, 200, new byte[0], List.of(), false, false);
    return new Event.Answered(attempt, done, decision);
  }

  private static ObservedCall call(int sequence, long view) {
    EffectId id = new EffectId(1, 0, 1, sequence);
    return new ObservedCall(sequence, Provider.PAYMENT, id, view, CHARGE.number());
  }
}
