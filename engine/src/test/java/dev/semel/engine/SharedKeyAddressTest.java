package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shared key means something only at the address and account where it was first sent. */
class SharedKeyAddressTest extends SharedKeyFixture {
  @Test
  void itIsNotSentToAnotherAccount() {
    start();
    emit("first");
    account = 2;
    emit("second");
    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void itIsNotSentToAnotherOfTheDestinationsUrls() {
    start();
    for (List<String> urls : List.of(List.of("a", "b"), List.of("b", "a"))) {
      group.destinations = List.of(group.destinations.getFirst().withAddresses(urls));
      group.newView();
      emit("at " + urls.getFirst());
    }
    assertThat(pay.calls).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalCallsThatReachedNobodyFollowTheirDestination(boolean toAnotherUrl) {
    start();
    useUrls("a");
    pay.down = true;
    List.of("first", "second", "third").forEach(this::emit);
    pause(true);
    account = toAnotherUrl ? 1 : 2;
    useUrls(toAnotherUrl ? "b" : "a");
    pay.down = false;
    pause(false);
    group.runSeconds(40);
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done", "third", "done"));
  }

  @Test
  void noneFollowsIfOneMayHaveActed() {
    start();
    useUrls("a");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    emit("first");
    pay.instead = _ -> null;
    pay.down = true;
    emit("second");
    pause(true);
    useUrls("b");
    pay.down = false;
    pay.calls.clear();
    pause(false);
    group.runSeconds(200);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorsRepeatTakesTheKeyAlong(boolean wasRepeatedBeforeTheMove) {
    start();
    useUrls("a");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"));
    group.runSeconds(200);
    pause(true);
    if (wasRepeatedBeforeTheMove) {
      ids.forEach(id -> group.ask(new GroupRequest.RepeatEffect(id, 0)));
    }
    useUrls("b");
    pay.instead = _ -> null;
    pause(false);
    group.runSeconds(10);

    for (EffectId id : ids) {
      group.ask(new GroupRequest.RepeatEffect(id, wasRepeatedBeforeTheMove ? 1 : 0));
      group.runSeconds(5);
    }
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done"));
  }

  @Test
  void butIsRefusedIfAnEqualCallWasAnsweredAtTheFormerAddress() {
    start();
    useUrls("a");
    emit("first");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId second = emit("second");
    useUrls("b");
    group.runSeconds(60);

    assertThat(group.ask(new GroupRequest.RepeatEffect(second, 0)))
        .asString()
        .contains("belongs to a different call", "may have acted at another address");
  }

  @Test
  void orWhileOneIsRunningAtTheFormerAccount() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"));
    group.runSeconds(200);
    pay.calls.clear();
    pay.instead = _ -> null;
    pay.delayMillis = _ -> 900;
    group.ask(new GroupRequest.RepeatEffect(ids.getFirst(), 0));
    group.run(Duration.ofMillis(500));
    assertThat(pay.calls).hasSize(1);
    account = 2;

    group.ask(new GroupRequest.RepeatEffect(ids.getLast(), 0));
    group.runSeconds(10);
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void orIfOneWasAnsweredAtTheFormerAccount() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"));
    group.runSeconds(200);
    pay.instead = _ -> null;
    group.ask(new GroupRequest.RepeatEffect(ids.getFirst(), 0));
    group.runSeconds(10);
    assertThat(heard).containsEntry("first", "done");
    pay.calls.clear();
    account = 2;

    group.ask(new GroupRequest.RepeatEffect(ids.getLast(), 0));
    group.runSeconds(10);
    assertThat(pay.calls).isEmpty();
  }

  @Test
  @ExpectedToFail("Known issue: absent-node-bars-keyed-repeats")
  void aRepeatAtAnUnchangedAddressDoesNotWaitForASilentNode() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    emit("first");
    group.silentViews.add(group.view);
    group.newView();
    EffectId second = emit("second");
    group.runSeconds(200);

    assertThat(group.ask(new GroupRequest.RepeatEffect(second, 0)))
        .isInstanceOf(GroupReply.Effects.class);
  }

  @Test
  void aLateClaimFromAnotherAccountDoesNotStrikeOffAHolder() {
    start();
    pay.down = true;
    emit("first");
    GroupRequest.ClaimKey early = group.keyClaims.getLast();
    emit("second");
    pause(true);
    long request = Objects.requireNonNull(early.use()).request();
    var use =
        new GroupRequest.ClaimKey.Use(
            GroupRequest.ClaimKey.Purpose.ALONE, request, 3, group.wallMillis, 100_000);
    group.runSeconds(2);
    pause(false);
    group.runSeconds(30);
    group.ask(new GroupRequest.ClaimKey(early.key(), early.call(), early.effect(), 200, use));
    var read =
        new GroupRequest.ClaimKey.Use(GroupRequest.ClaimKey.Purpose.READ, request, 3, 0, 100_000);
    var claimed =
        (GroupReply.Claimed)
            group.ask(new GroupRequest.ClaimKey(early.key(), early.call(), "third", 200, read));
    assertThat(claimed.first()).isEqualTo(early.effect());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anActionThatWasDoneElsewhereIsNotWithdrawn(boolean atAnotherUrl) {
    start();
    useUrls("a", "b");
    emit("first");
    if (atAnotherUrl) {
      useUrls("b", "a");
    } else {
      account = 2;
    }
    cancelASecond();
    assertThat(heard).containsOnlyKeys("first");
    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void norIsOneWhoseDestinationWasRenamed() {
    start();
    useUrls("a");
    emit("first");
    pause(true);
    emit("second");
    group.destinations =
        List.of(
            Destination.of("cards", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100))
                .withAddresses(List.of("a")));
    group.newView();
    cancel("second");
    group.runSeconds(10);
    assertThat(heard).doesNotContainEntry("second", "withdrawn");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingEffectKnowsWhatWasDoneAtItsFormerHost(boolean isCancelled) {
    start();
    useUrls("a");
    emit("first");
    pause(true);
    emit("second");
    emit("alone", "another key", "body");
    useUrls("b");
    if (isCancelled) {
      cancel("second");
    }
    pause(false);
    group.runSeconds(10);
    assertThat(heard).containsOnlyKeys("first", "alone");
    assertThat(pay.calls).hasSize(2);
    assertThat(group.report("pay").unknown()).isOne();
  }

  private void useUrls(String... urls) {
    group.destinations = List.of(group.destinations.getFirst().withAddresses(List.of(urls)));
    group.newView();
  }
}
