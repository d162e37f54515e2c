package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * An effect keeps its state through an upgrade. Build 2521bc68's {@link TestGroup} wrote each group
 * at feature levels 2 to 4, once in the log and once in the store. It settled the order "first",
 * and then left the order "o" in the state that the group's folder names.
 */
class FrozenGroupsTest {
  record FrozenEntry(long view, Entry.Kind kind, byte[] body) {}

  record FrozenService(
      long fence,
      long highest,
      List<Long> taken,
      List<Long> closed,
      List<String> actions,
      String lastKey) {}

  record Frozen(
      DestinationKind kind,
      long wallMillis,
      int checkpoint,
      List<Row> rows,
      List<FrozenEntry> log,
      Map<String, FrozenService> services) {}

  private Frozen frozen;
  private TestGroup group;
  private Service pay;

  private List<DynamicTest> inEachGroup(String state, Runnable check) throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (ZipFile zip = new ZipFile("src/test/frozen/groups-of-2521bc68.zip")) {
      for (ZipEntry file : Collections.list(zip.entries())) {
        if (file.getName().matches("(" + state + ")/.+")) {
          Frozen found = new ObjectMapper().readValue(zip.getInputStream(file), Frozen.class);
          tests.add(
              dynamicTest(
                  file.getName(),
                  () -> {
                    upgrade(found);
                    check.run();
                    group.checkpoint();
                    assertThat(GroupMetadata.read(group.rows).featureLevel())
                        .isEqualTo(FeatureLevel.HIGHEST);
                  }));
        }
      }
    }
    assertThat(tests).isNotEmpty();
    return tests;
  }

  private void upgrade(Frozen found) {
    frozen = found;
    group = new TestGroup(2);
    group.wallMillis = found.wallMillis();
    found.rows().forEach(row -> group.rows.rows.put(row.key(), row));
    for (FrozenEntry entry : found.log()) {
      group.view = entry.view();
      group.commit = (int) group.append(entry.kind(), entry.body());
    }
    found
        .services()
        .forEach(
            (name, was) -> {
              Service service = group.services.get(name);
              service.fence = was.fence();
              service.highest = was.highest();
              was.taken().forEach(sequence -> service.taken.put(sequence, FakeServices.OK));
              service.closed.addAll(was.closed());
              service.actions.addAll(was.actions());
            });
    pay = group.services.get("pay");
    group.startWithPay(found.kind()).checkpoint(found.checkpoint());
    group.runSeconds(3);
  }

  private void resumeInANewView() {
    group.checkpoint();
    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(3);
  }

  private void assertPaidOnce() {
    assertThat(pay.actions).containsOnlyOnce("first", "o");
    assertThat(group.read("o")).isEqualTo("\"paid\"");
    assertThat(group.report("pay").alarm()).isNull();
  }

  @TestFactory
  List<DynamicTest> aPauseHoldsUntilItIsEnded() throws IOException {
    return inEachGroup(
        "paused",
        () -> {
          assertThat(pay.calls).isEmpty();
          resumeInANewView();
          assertPaidOnce();
        });
  }

  @TestFactory
  List<DynamicTest> anOpenEffectKeepsItsKeyAndItsChainGoesOn() throws IOException {
    return inEachGroup(
        "in-doubt|emitted-after-recover",
        () -> {
          assertPaidOnce();
          assertThat(group.services.get("ship").actions).containsOnlyOnce("o");
          if (frozen.kind() == DestinationKind.IDEMPOTENCY_KEY) {
            assertThat(pay.sent)
                .map(call -> ((EffectCall.ThirdParty) call).idempotencyKey())
                .containsOnly(frozen.services().get("pay").lastKey());
          }
        });
  }

  @TestFactory
  List<DynamicTest> anOpenCallWithAChosenKeyKeepsItAndWaitsForAnOperator() throws IOException {
    return inEachGroup(
        "chosen-key",
        () -> {
          resumeInANewView();
          assertThat(pay.calls).isEmpty();
          assertThat(group.report("pay").unknown()).isOne();
          var listed =
              (GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", true, null, 10));
          assertThat(listed.effects().getFirst().idempotencyKey())
              .isEqualTo(frozen.services().get("pay").lastKey());
        });
  }

  @TestFactory
  List<DynamicTest> anUnknownEffectIsNotSent() throws IOException {
    return inEachGroup(
        "unknown|open-at-recover|uncommitted-at-recover",
        () -> {
          resumeInANewView();
          assertThat(pay.calls).isEmpty();
          assertThat(group.report("pay").unknown()).isOne();
        });
  }

  @TestFactory
  List<DynamicTest> anEffectThatALostLogMayHaveEmittedIsNotSent() throws IOException {
    return inEachGroup(
        "follow-on-after-recover",
        () -> {
          resumeInANewView();
          assertPaidOnce();
          assertThat(group.services.get("ship").calls).isEmpty();
          assertThat(group.report("ship").unknown()).isOne();
        });
  }

  @TestFactory
  List<DynamicTest> anAlarmHoldsUntilItIsCleared() throws IOException {
    return inEachGroup(
        "halted",
        () -> {
          assertThat(pay.calls).isEmpty();
          group.ask(new GroupRequest.ClearAlarm("pay", group.report("pay").alarm()));
          group.runSeconds(3);
          assertPaidOnce();
        });
  }

  @TestFactory
  List<DynamicTest> aRefusalIsStillKept() throws IOException {
    return inEachGroup(
        "refused",
        () -> {
          assertThat(group.services.get("ship").calls).isEmpty();
          assertThat(group.report("ship").refused()).isOne();
        });
  }

  @TestFactory
  List<DynamicTest> aServicesWaitIsHonoured() throws IOException {
    return inEachGroup(
        "retry-after",
        () -> {
          group.runSeconds(50);
          assertThat(pay.calls).isEmpty();
          group.runSeconds(15);
          assertPaidOnce();
        });
  }
}
