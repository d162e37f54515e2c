package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.primary.request.GroupReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStoreTest {
  private final TestGroup group = new TestGroup(1).newView();

  @ParameterizedTest(name = "after {0} waits for the disk")
  @ValueSource(ints = {0, 1})
  void theRequestThatFindsTheDamageIsAnswered(int waits) {
    group.runSeconds(5);
    RuntimeException damage = new IllegalStateException("a block fails its checksum");
    AtomicInteger lookUps = new AtomicInteger();
    group.rows.cold =
        () -> {
          if (lookUps.incrementAndGet() > waits) {
            throw damage;
          }
          return true;
        };
    CompletableFuture<GroupReply> reply = group.submit(group.command("order", "\"o\""));

    assertThatThrownBy(group::drain).isSameAs(damage);
    group.primary.close();

    assertThat(reply.getNow(null)).isInstanceOf(GroupReply.Failure.class);
  }
}
