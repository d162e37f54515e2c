package dev.semel.vsr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.port.PrimaryLog;
import dev.semel.vsr.port.ReplicaEvent;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaEventsTest extends Script {
  @Test
  void aStepThatCommitsAndEndsTheViewReportsTheEndAndNoProgress() {
    PrimaryLog log = a.primaryLog;
    long op = log.append("x".getBytes(UTF_8));
    a.replica.primaryRole().handOverTo(b.self);
    for (ScriptedNode backup : List.of(b, c, d)) {
      a.replica.onMessage(backup.self, new PrepareOk(log.view(), op, 0));
    }

    assertThat(Stream.generate(a.replica::nextEvent).takeWhile(Objects::nonNull).toList())
        .hasExactlyElementsOfTypes(
            ReplicaEvent.EntryCommitted.class,
            ReplicaEvent.ViewEntered.class,
            ReplicaEvent.LeadEnded.class);
    assertThat(log.commit()).isEqualTo(op);
  }

  @Test
  void anEndedViewDoesNotTakeALaterViewsCommitsForItsOwn() {
    PrimaryLog log = a.primaryLog;
    cutOff(a);
    long op = a.append("lost");
    runMillis(500);
    primary().append("kept");
    heal();
    runMillis(500);

    assertThat(a.committed()).containsExactly("kept");
    assertThat(a.replica.log().commit()).isGreaterThanOrEqualTo(op);
    assertThat(log.commit()).isLessThan(op);
  }
}
