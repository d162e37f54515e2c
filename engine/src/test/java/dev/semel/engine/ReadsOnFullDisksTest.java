package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.DiskRoom;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disks are so full that backups take only tiny entries, as the host's {@code Room} says. */
class ReadsOnFullDisksTest {
  private static final int TINY_BYTES = 64;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  ReadsOnFullDisksTest() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
  }

  @Test
  void aQueryIsAnswered() {
    callAndThenQuery();
  }

  @Test
  @ExpectedToFail("Known issue: reads-hang-on-full-disks-while-a-call-is-retried")
  void evenWhileAKeyedCallIsRetried() {
    group.services.get("pay").instead = _ -> FakeServices.response(429, "{}");
    callAndThenQuery();
  }

  private void callAndThenQuery() {
    app.run(tx -> tx.emit(Effect.call("pay", "/charge", "a pound of tea")));
    group.runSeconds(3);
    group.shortOfRoom = true;
    group.diskRoom = new DiskRoom(0, 0, 0);
    group.backupsAnswer = false;
    group.backupsConfirm = true;
    runWithTinyEntries(60);

    var reply = group.submit(app.query((_, _) -> 0));
    runWithTinyEntries(10);

    assertThat(reply).isCompleted();
  }

  private void runWithTinyEntries(int seconds) {
    for (int tick = 0; tick < 100 * seconds; tick++) {
      group.run(Duration.ofMillis(10));
      while (group.commit < group.log.size()
          && group.log.get(group.commit).bodyLength() <= TINY_BYTES) {
        group.replicate(group.commit + 1);
      }
    }
  }
}
