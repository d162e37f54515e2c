package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.Release;
import dev.semel.primary.request.GroupRequest.SetPaused;
import dev.semel.vsr.log.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A held destination gets no call until an operator releases it. */
class HoldsTest {
  private final TestGroup group = new TestGroup(1).startWithPay(DestinationKind.IDEMPOTENCY_KEY);
  private final FakeServices.Service pay = group.services.get("pay");
  private final FakeServices.Service ship = group.services.get("ship");

  /** Holds every destination in an entry of its own, as a restore does, and starts a view. */
  private void holdAll(Hold hold) {
    group.checkpoint();
    GroupMetadata metadata = GroupMetadata.read(group.rows);
    EntryWriter writer = new EntryWriter(metadata, metadata.rowHash());
    for (int i = 0; i < metadata.destinations().size(); i++) {
      writer.destination(i + 1, metadata.destinations().get(i).record().withHold(hold, "why"));
    }
    byte[] body =
        writer.seal(group.wallMillis, metadata.clockMillis(), metadata.watermarkSeconds());
    group.commit = (int) group.append(Entry.Kind.DECISIONS, body);
    ship.calls.clear();
    group.newView().runSeconds(2);
  }

  @Test
  void aRestoresHoldStopsEvenFencesAndOutlastsAFailOverAndAResume() {
    holdAll(Hold.RESTORE);
    assertThat(group.order("o")).isInstanceOf(GroupReply.Done.class);
    group.ask(new SetPaused("pay", false));
    group.checkpoint();
    group.newView().runSeconds(5);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").hold()).isEqualTo("why");

    group.ask(new Release("pay"));
    group.runSeconds(2);
    assertThat(pay.actions).containsExactly("o");
    assertThat(ship.calls).isEmpty();

    group.ask(new Release(null));
    group.ask(new Release(null));
    group.runSeconds(2);
    assertThat(ship.actions).containsExactly("o");
    assertThat(group.report("ship").hold()).isNull();
  }

  @Test
  void aReleaseLeavesAPause() {
    group.ask(new SetPaused("pay", true));
    holdAll(Hold.RESTORE);
    group.order("o");
    group.ask(new Release(null));
    group.runSeconds(2);
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void aDrillCallsNobodyEvenUnderANewNameAndCannotBeReleased() {
    holdAll(Hold.DRILL);
    group.destinations =
        List.of(
            group.destinations.getFirst(), Destination.fenced("ship"), Destination.fenced("new"));
    group.newView().runSeconds(2);
    assertThat(((GroupReply.Failure) group.ask(new Release(null))).detail()).contains("drill");
    group.runSeconds(2);
    assertThat(ship.calls).isEmpty();
    assertThat(group.services.get("new").calls).isEmpty();
  }

  /** Format 1 is read as having a lease of half a second. */
  @Test
  void aCallOfTheFirstReleaseCountsAsUnderWayForItsTimeout() {
    group.services.get("pay").withholdsAnswers = true;
    GroupReply ordered = group.startWithPay(DestinationKind.AT_MOST_ONCE).order("o");
    EffectId id = ((GroupReply.Done) ordered).effects().getFirst();
    group.checkpoint();
    GroupMetadata metadata = GroupMetadata.read(group.rows);
    EntryWriter writer = new EntryWriter(metadata, metadata.rowHash());
    writer.destination(
        id.destination(),
        metadata.destinations().get(id.destination() - 1).record().withLease(500));
    group.commit =
        (int) group.append(Entry.Kind.DECISIONS, writer.seal(0, metadata.clockMillis(), 0));
    group.newView().runSeconds(20);

    var repeat = new GroupRequest.RepeatEffect(id, 0);
    assertThat(group.ask(repeat)).asString().contains("may still be under way");
    group.runSeconds(20);
    group.ask(repeat);
    group.runSeconds(2);
    assertThat(group.services.get("pay").calls).hasSize(2);
  }
}
