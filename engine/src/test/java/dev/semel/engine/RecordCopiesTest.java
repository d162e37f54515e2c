package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A timer that outlasts the records which it keeps has them written again. */
class RecordCopiesTest {
  private static final int RECORDS = 20;

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;

  @Test
  void aCommandWhoseCopiesDoNotFitTheDiskIsRefusedUntilTheyDo() {
    group.newView();
    lone.runSeconds(5);
    for (int i = 0; i < RECORDS; i++) {
      String name = "file" + i;
      lone.app.run(tx -> tx.put(name, "x".repeat(500_000), Duration.ofDays(1)));
    }
    group.diskRoom = new DiskRoom(15 << 20, 1L << 30, 1L << 30);

    assertThat(problem(lone.app.run(tx -> remind(tx, Duration.ofDays(30)))))
        .isEqualTo(Problem.OVERLOADED);
    assertThat(lone.app.run(tx -> remind(tx, Duration.ofHours(1))))
        .isInstanceOf(GroupReply.Done.class);

    group.diskRoom = new DiskRoom(100 << 20, 1L << 30, 1L << 30);
    assertThat(lone.app.run(tx -> remind(tx, Duration.ofDays(30))))
        .isInstanceOf(GroupReply.Done.class);
  }

  private void remind(Transaction tx, Duration delay) {
    for (int i = 0; i < RECORDS; i++) {
      tx.keep("file" + i);
    }
    tx.schedule("remind", delay, "run", 0);
  }
}
