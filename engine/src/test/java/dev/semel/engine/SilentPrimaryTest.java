package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that is paused just before a write may make its call at any later time. */
class SilentPrimaryTest {
  private final TestGroup group = new TestGroup(1).startWithPay(DestinationKind.AT_MOST_ONCE);

  private EffectId orderWithNoAnswer() {
    group.services.get("pay").instead = _ -> FakeServices.TIMED_OUT;
    return ((GroupReply.Done) group.order("o")).effects().getFirst();
  }

  private void assertRefused(EffectId id, String why) {
    for (GroupRequest decision : List.of(new GroupRequest.RepeatEffect(id, 0), resolve(id))) {
      assertThat(((GroupReply.Failure) group.ask(decision)).detail()).contains(why);
    }
  }

  private static GroupRequest resolve(EffectId id) {
    return new GroupRequest.ResolveEffect(id, FakeServices.OK, null, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsEffectsCannotBeDecidedUntilItHasReturnedAndItsCallHasEnded(boolean hasLeftTheGroup) {
    Set<Long> silent = hasLeftTheGroup ? group.unheardViews : group.silentViews;
    EffectId id = orderWithNoAnswer();
    silent.add(group.view);
    group.newView().checkpoint();
    group.newView().runSeconds(60);
    assertRefused(id, "nodes [1] led this group");

    silent.clear();
    group.runSeconds(1);
    assertRefused(id, "may still be under way");
    group.runSeconds(40);
    assertThat(group.ask(resolve(id))).isInstanceOf(GroupReply.Effects.class);
  }

  /** Its successor forgets it once it has answered, so a pause after that must hold no call. */
  @Test
  void aCallThatWaitsForItsConnectionEndsWithItsView() {
    FakeServices.Service pay = group.services.get("pay");
    pay.connectMillis = 500;
    group.order("o");
    assertThat(pay.sent).hasSize(1);

    group.newView().runSeconds(5);
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void laterEffectsCanBeDecidedMeanwhile() {
    orderWithNoAnswer();
    group.silentViews.add(group.view);
    group.newView();
    EffectId later = orderWithNoAnswer();
    group.runSeconds(60);
    assertThat(group.ask(resolve(later))).isInstanceOf(GroupReply.Effects.class);
  }
}
