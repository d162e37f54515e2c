package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.FeatureLevel;
import dev.semel.format.effect.EffectId;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.RowHash;
import dev.semel.vsr.log.Entry;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shared keys beside the nodes and data of earlier releases. */
class SharedKeyUpgradeTest extends SharedKeyFixture {
  @Test
  void anOutageOfTheKeysGroupSendsNoClaimOfTheOldForm() {
    start();
    group.claimsFail = true;
    emit("first");
    assertThat(group.keyClaims).isNotEmpty().noneMatch(it -> it.use() == null);
  }

  @Test
  void anOldNodeOfAnotherGroupLetsNoLateTwinActAgain() {
    start();
    emit("first");
    group.otherGroupsLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    group.runSeconds(120);
    emit("late");
    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aCancellationDuringAnUpgradeClaimsNothing() {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    start();
    pause(true);
    emit("first");
    cancel("first");
    cancelASecond();
    assertThat(pay.calls).isEmpty();
    emit("mended", "key", "another body");
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS;
    group.runSeconds(5);
    assertThat(heard)
        .isEqualTo(Map.of("first", "withdrawn", "second", "withdrawn", "mended", "done"));
  }

  private void startAfterLevel4() {
    EntryWriter writer = new EntryWriter(GroupMetadata.read(group.rows), RowHash.UNKEYED);
    writer.featureLevel(FeatureLevel.LOGGED_CALLS);
    group.commit = (int) group.append(Entry.Kind.DECISIONS, writer.seal(0, 0, 0));
    start();
  }

  @Test
  void aReplayIsNoVerdictWhileItsKeyMayDateFromBeforeClaims() {
    startAfterLevel4();
    emit("fresh", "fresh", "body");
    pay.instead = _ -> FakeServices.response(200, "{}", "idempotent-replayed", "true");
    emit("replayed");
    assertThat(heard).containsOnlyKeys("fresh");
    group.runSeconds(200);
    emit("later", "later", "body");
    assertThat(heard).containsKey("later");
  }

  @Test
  void norIsItAfterALostAnswerOrForAnEqualCall() {
    startAfterLevel4();
    var replay = FakeServices.response(200, "{}", "idempotent-replayed", "true");
    pay.instead = _ -> pay.calls.size() == 1 ? FakeServices.TIMED_OUT : replay;
    emit("first");
    group.runSeconds(10);
    emit("second");
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Known issue: repeated-replay-of-an-old-key-reads-as-done")
  void norAfterAnOperatorsRepeat() {
    startAfterLevel4();
    pay.instead = _ -> FakeServices.response(200, "{}", "idempotent-replayed", "true");
    EffectId refund = emit("refund");
    group.ask(new GroupRequest.RepeatEffect(refund, 0));
    group.runSeconds(10);
    assertThat(heard).isEmpty();
  }

  @Test
  void butItIsOnceAnEqualCallHasHadAFirstAnswer() {
    startAfterLevel4();
    emit("first");
    pay.instead = _ -> FakeServices.response(200, "{}", "idempotent-replayed", "true");
    emit("second");
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done"));
  }

  @Test
  @ExpectedToFail("Known issue: key-chosen-before-an-upgrade-has-no-claim")
  void norIsOneThatTheProviderDoesNotMark() {
    startAfterLevel4();
    pay.instead = _ -> FakeServices.response(200, "{\"charge\":1}");
    emit("refund");
    assertThat(heard).isEmpty();
  }
}
