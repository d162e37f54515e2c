package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Messages after a restore from an archive. */
class RestoredMessagesTest extends ThreeGroups {
  @Test
  void aCallThatAMessageLeadsToHasItsOwnKeyAndTheSameInARestoredHistory() {
    TestGroup target = groups.get(1).startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    deaf.add(0);
    int before = target.log.size();
    send("pay", 1, 1);
    run(300);
    Set<String> keys = keysSentBy(target);
    assertThat(keys).hasSize(2);
    target.services.get("pay").sent.clear();
    target.restore(before);
    run(15_000);
    assertThat(keysSentBy(target)).isEqualTo(keys);
  }

  @Test
  void theCallsOfAMessageToARandomTargetAreHeldInARestoredHistory() {
    commands.put(
        "open",
        (tx, _) -> {
          tx.emit(Effect.send("shop", UUID.randomUUID().toString(), "pay", 1));
          return 0;
        });
    groups.forEach(it -> it.startWithPay(DestinationKind.IDEMPOTENCY_KEY));
    List<TestRestore> restores =
        groups.stream().map(it -> new TestRestore(it, it.log).incomplete()).toList();
    GroupRequest open =
        new GroupRequest.Command("shop", "ann", "open", "once", new byte[] {'1'}, 0);
    groups.get(0).ask(open);
    run(1000);
    assertThat(groups).flatMap(it -> keysSentBy(it)).hasSize(1);

    restores.forEach(TestRestore::run);
    groups.get(0).ask(open);
    groups.forEach(TestGroup::release);
    run(15_000);
    assertThat(groups).flatMap(it -> keysSentBy(it)).hasSize(1);
    assertThat(groups.stream().mapToLong(TestGroup::unknownEffects).sum()).isEqualTo(1);
  }

  @Test
  void aMessagesCallIsHeldIfALaterHistoryHasRunThatMessageAgain() {
    groups.forEach(it -> it.startWithPay(DestinationKind.FENCED));
    TestGroup target = groups.get(1);
    FakeServices.Service pay = target.services.get("pay");
    deaf.add(1);
    send("pay", 1);
    long unrunMillis = target.wallMillis;
    run(1000);
    pay.down = true;
    deaf.clear();
    run(5000);
    assertThat(target.openEffects()).isEqualTo(1);
    MessageCut whole = new MessageCut(Collections.nCopies(groups.size(), Long.MAX_VALUE));
    List<TestRestore> first =
        groups.stream().map(it -> new TestRestore(it, it.log).among(whole)).toList();
    pay.down = false;
    groups.forEach(it -> new TestRestore(it, it.log).among(whole).at(unrunMillis).run());
    groups.forEach(TestGroup::release);
    run(60_000);
    var held = (GroupReply.Effects) target.ask(new GroupRequest.ListEffects(null, true, null, 10));
    target.ask(new GroupRequest.RepeatEffect(held.effects().getFirst().id(), 0));
    run(5000);
    assertThat(pay.actions).hasSize(1);

    groups.forEach(it -> first.get(it.number).followedBy(it.log).run());
    groups.forEach(TestGroup::release);
    run(60_000);

    assertThat(pay.actions).hasSize(1);
    assertThat(target.unknownEffects()).isEqualTo(1);
  }

  @Test
  void aMessageThatItsTargetHasForgottenIsUnknownAfterItsSenderLosesItsLog() {
    deaf.add(1);
    send("add", 1);
    int kept = groups.get(0).log.size();
    deaf.clear();
    run(1000);
    MessageCut cut = new MessageCut(List.of((long) kept, Long.MAX_VALUE, Long.MAX_VALUE));
    new TestRestore(groups.get(0), groups.get(0).log.subList(0, kept))
        .incomplete()
        .among(cut)
        .run();
    new TestRestore(groups.get(1), groups.get(1).log).among(cut).run();
    groups.forEach(TestGroup::release);
    run(1000);
    send("add", 1);
    MessageId unknown = MessageId.parse(list(0, MessageState.UNKNOWN).getFirst().id());
    assertThat(List.of(read(1, "sum"), read(0, "heard"))).containsExactly(2, 1);
    ServiceAnswer empty = new ServiceAnswer(true, 200, new byte[0]);
    assertThat(groups.get(0).ask(new ChangeMessage(unknown, Verb.RESOLVE, empty, true)))
        .asString()
        .contains("--no-body");
    groups
        .get(0)
        .ask(
            new ChangeMessage(
                unknown, Verb.RESOLVE, new ServiceAnswer(true, 200, "9".getBytes(UTF_8))));
    run(2000);
    assertThat(List.of(read(1, "sum"), read(0, "reply"))).containsExactly(2, 9);
  }
}
