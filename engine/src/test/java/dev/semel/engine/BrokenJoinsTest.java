package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Join;
import dev.semel.api.OutcomeHandler;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Sequence;
import dev.semel.api.Transaction;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A broken join's success is refunded once, though a lost history had another order of outcomes.
 */
class BrokenJoinsTest extends ThreeGroups {
  private static final Effect SUCCESS = Effect.send("shop", keyIn(1), "add", 1);
  private static final Effect FAILURE = Effect.send("shop", keyIn(2), "refuse", 1);
  private static final Effect REFUND = Effect.call("pay", "/refunds", 1);
  private static final Result.Response DECLINE =
      new Result.Response(402, _ -> null, new byte[0], false, 0);

  @Override
  void declare(Registry registry) {
    Sequence events = Sequence.declare(registry, "events", (_, _) -> {});
    OutcomeHandler queue = (tx, _) -> events.emit(tx, REFUND);
    Join inner = Join.declare(registry, "inner", (tx, _) -> events.emit(tx, REFUND));
    Join queued = refunding(registry, "queued", queue);
    Join nested = refunding(registry, "nested", (tx, _) -> inner.emit(tx, List.of(SUCCESS)));
    Join direct = refunding(registry, "direct", (tx, _) -> tx.emit(REFUND));
    Saga saga = Saga.declare(registry, "trip", (_, _) -> {});
    Saga.Step step = saga.step("book", (_, _) -> SUCCESS, ifSucceeded(queue));
    Saga.Steps steps = saga.join("both", (_, _) -> {});
    registry.command(
        "flow",
        String.class,
        Set.of("pay"),
        (Transaction tx, String verb) -> {
          switch (verb) {
            case "queued" -> queued.emit(tx, List.of(SUCCESS, FAILURE));
            case "nested" -> nested.emit(tx, List.of(SUCCESS, FAILURE));
            case "twice" -> queued.emit(tx, List.of(SUCCESS, FAILURE, SUCCESS));
            case "steps" -> steps.start(tx, List.of(step.with(SUCCESS), step.with(FAILURE)));
            default -> direct.emit(tx, List.of(SUCCESS, FAILURE, Effect.call("pay", "/holds", 2)));
          }
          return 0;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"queued", "nested", "steps", "twice"})
  void whatItsHandlerQueuesHasOneKeyAfterEveryDiskIsPutBack(String verb) {
    groups.forEach(it -> it.startWithPay(DestinationKind.IDEMPOTENCY_KEY));
    deaf.addAll(Set.of(1, 2));
    flow(verb);
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    hear(1);
    hear(2);
    int refunds = verb.equals("twice") ? 2 : 1;
    assertThat(pay().actions).hasSize(refunds);

    deaf.addAll(Set.of(1, 2));
    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    hear(2);
    hear(1);
    assertThat(pay().calls).as("the lost history's calls").hasSize(refunds);
    groups.forEach(TestGroup::release);
    run(3000);

    assertThat(pay().calls).as("the calls of both histories").hasSize(2 * refunds);
    assertThat(keysSentBy(groups.get(0))).hasSize(refunds);
  }

  @Test
  void oneCallsBeingUnsentClearsNothingThatTheOthersLedTo() {
    groups.forEach(it -> it.startWithPay(DestinationKind.AT_MOST_ONCE));
    pay().instead = body -> body.equals("2") ? FakeServices.REFUSED : null;
    deaf.add(2);
    flow("direct");
    MessageCut whole = new MessageCut(Collections.nCopies(GROUPS, Long.MAX_VALUE));
    List<TestRestore> shorter =
        groups.stream()
            .map(it -> new TestRestore(it, List.copyOf(it.log)).among(whole).incomplete())
            .toList();
    hear(2);
    run(60_000);
    assertThat(pay().actions).as("the refund").containsExactly("1");

    deaf.add(2);
    shorter.forEach(TestRestore::run);
    groups.forEach(TestGroup::release);
    run(60_000);
    pay().instead = body -> body.equals("2") ? DECLINE : null;
    GroupReply open = groups.get(0).ask(new GroupRequest.ListEffects(null, false, null, 10));
    var hold = ((GroupReply.Effects) open).effects().getFirst();
    GroupReply clearing = repeat(new GroupRequest.RepeatEffect(hold.id(), 0, true));
    repeat(new GroupRequest.RepeatEffect(hold.id(), 0, false));

    assertThat(pay().actions).containsOnlyOnce("1");
    assertThat(clearing).asString().contains("repeat it without its follow-ons");
    assertThat(groups.get(0).unknownEffects()).as("the refund").isOne();
  }

  private static Join refunding(Registry registry, String name, OutcomeHandler refund) {
    return Join.declare(registry, name, (_, _) -> {}, ifSucceeded(refund));
  }

  private static OutcomeHandler ifSucceeded(OutcomeHandler handler) {
    return (tx, outcome) -> {
      if (outcome.succeeded()) {
        handler.handle(tx, outcome);
      }
    };
  }

  private GroupReply repeat(GroupRequest.RepeatEffect order) {
    GroupReply reply = groups.get(0).ask(order);
    run(15_000);
    return reply;
  }

  private void hear(int group) {
    deaf.remove(group);
    run(15_000);
  }

  private void flow(String verb) {
    byte[] input = ('"' + verb + '"').getBytes(UTF_8);
    groups.get(0).ask(new GroupRequest.Command("shop", keyIn(0), "flow", "id", input, 0));
    run(3000);
  }

  private FakeServices.Service pay() {
    return groups.get(0).services.get("pay");
  }
}
