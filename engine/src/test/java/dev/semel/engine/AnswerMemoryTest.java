package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.SpoolFile;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers that a primary holds stay within its memory, however many calls are answered. */
class AnswerMemoryTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int EFFECTS = 1000;
  private static final ServiceAnswer LARGE = new ServiceAnswer(true, 200, new byte[60_000]);

  /** No more large answers than this fit in the memory. */
  private static final int MOST_HELD = MEMORY_BYTES / LARGE.body().length + 1;

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void startWithABacklog(Destination declared) {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    group.destinations = List.of(declared, Destination.fenced("ship"));
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    group.ask(new GroupRequest.SetPaused("pay", false));
  }

  /** An effect is shown as in flight until its handler has had its answer. */
  private void assertFewAreHeldAndAllEnd() {
    GroupReply open = group.ask(new GroupRequest.ListEffects("pay", false, null, EFFECTS));
    assertThat(
            ((GroupReply.Effects) open)
                .effects().stream().filter(effect -> effect.state() == State.IN_FLIGHT).count())
        .isBetween(1L, (long) MOST_HELD);

    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(60);
    assertThat(group.services.get("ship").actions).hasSize(EFFECTS);
  }

  @Test
  void aFencedReceiverIsAskedAgainForTheAnswersThatFindNoRoom() {
    group.services.spoolIsFull = true;
    pay.answer = LARGE;
    pay.delayMillis = _ -> 2000;
    startWithABacklog(Destination.fenced("pay"));
    group.runSeconds(10);
    pay.delayMillis = _ -> 0;

    assertFewAreHeldAndAllEnd();
    assertThat(pay.actions).hasSize(EFFECTS).doesNotHaveDuplicates();
  }

  @Test
  void aFencedReceiversAnswersWaitInTheSpoolToo() {
    pay.answer = LARGE;
    pay.delayMillis = _ -> 2000;
    startWithABacklog(Destination.fenced("pay"));
    group.runSeconds(10);
    assertThat(group.services.spooled).isPositive();
    assertThat(pay.calls.size() - group.services.spooled).isBetween(1, MOST_HELD);

    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(60);
    assertThat(pay.calls).hasSize(EFFECTS).doesNotHaveDuplicates();
    assertThat(group.services.get("ship").actions).hasSize(EFFECTS);
  }

  @Test
  void onAFullDiskAThirdPartyIsCalledOnlyWithMemoryForItsAnswer() {
    pay.instead = _ -> new Result.Response(200, _ -> null, LARGE.body(), false, 0);
    pay.delayMillis = _ -> 100;
    startWithABacklog(
        Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
            .withConcurrency(EFFECTS));
    group.runSeconds(10);

    assertThat(pay.calls.size()).isBetween(1, MOST_HELD);
    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(60);
    assertThat(pay.calls).hasSize(EFFECTS).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2 * EFFECTS})
  void theDisksReserveCountsAsRoomForAThirdPartysAnswers(int roomForAnswers) {
    pay.instead = _ -> new Result.Response(200, _ -> null, new byte[0], false, 0);
    pay.delayMillis = _ -> 9000;
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
                .withConcurrency(2 * EFFECTS),
            Destination.fenced("ship"));
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    long bytes = SpoolFile.LEFT_FREE_BYTES + (long) roomForAnswers * ServiceAnswer.MAX_BODY_BYTES;
    group.diskRoom = new DiskRoom(0, bytes, bytes);
    group.newView();
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.runSeconds(1);

    int expected = Math.min(roomForAnswers, EFFECTS);
    assertThat(pay.calls.size()).isBetween(expected, expected + MOST_HELD);
  }

  @Test
  void butNotForAnswersThatCannotBeAskedForAgain() {
    pay.delayMillis = _ -> 9000;
    pay.instead = _ -> new Result.Response(200, _ -> null, new byte[0], false, 0);
    startWithABacklog(
        Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
            .withConcurrency(2 * EFFECTS));
    group.diskRoom = new DiskRoom(0, 1L << 40, 1L << 40);
    group.runSeconds(5);

    assertThat(pay.calls.size()).isBetween(1, MOST_HELD / 4);
  }

  /** Answers wait for their handler and fill the memory, and no call is in flight. */
  @Test
  void norForALoneCallThatCannotBeRepeated() {
    pay.delayMillis = _ -> 20;
    pay.instead = _ -> new Result.Response(200, _ -> null, LARGE.body(), false, 0);
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withConcurrency(2 * EFFECTS),
            Destination.fenced("ship"));
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.applications = List.of(new HeldWorker("shop"));
    group.diskRoom = new DiskRoom(0, 1L << 40, 1L << 40);
    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);

    assertThat(pay.calls.size()).isBetween(1, MOST_HELD / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {60_000, 200_000})
  void noAnswerThatCannotBeAskedForAgainIsLostIfTheDiskFillsDuringItsCall(int bytes) {
    pay.delayMillis = _ -> 2000;
    pay.instead = _ -> new Result.Response(200, _ -> null, new byte[bytes], false, 0);
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withConcurrency(2 * EFFECTS),
            Destination.fenced("ship"));
    group.newView();
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.runSeconds(1);
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    group.services.spoolIsFull = true;
    group.runSeconds(30);

    assertThat(group.report("pay").unknown()).isZero();
    assertThat(pay.calls.size()).isBetween(1, MOST_HELD);
    group.diskRoom = DiskRoom.AMPLE;
    pay.delayMillis = _ -> 0;
    group.runSeconds(120);
    assertThat(pay.calls).hasSize(EFFECTS).doesNotHaveDuplicates();
    assertThat(group.services.get("ship").actions).hasSize(EFFECTS);
  }

  /** All calls are in flight when the disk fills, so no handler can take their answers. */
  private void letAThirdPartysAnswersSuddenlyGrow() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
                .withConcurrency(2 * EFFECTS),
            Destination.fenced("ship"));
    group.newView();
    IntStream.range(0, 500).forEach(i -> group.order("small" + i));
    group.runSeconds(1);
    group.checkpoint();
    pay.calls.clear();

    pay.instead = _ -> new Result.Response(200, _ -> null, LARGE.body(), false, 0);
    pay.delayMillis = _ -> 2000;
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    group.runSeconds(10);
    assertThat(pay.calls).as("calls in flight reserve nothing").hasSize(EFFECTS);
  }

  @Test
  void answersThatFindNoMemoryWaitInTheSpoolAndNoneIsDropped() {
    letAThirdPartysAnswersSuddenlyGrow();
    assertThat(EFFECTS - group.services.spooled).isBetween(1, MOST_HELD);

    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(60);
    assertThat(pay.calls).hasSize(EFFECTS).doesNotHaveDuplicates();
    assertThat(group.services.get("ship").actions).hasSize(500 + EFFECTS);
    assertThat(group.services.spooled).isZero();
  }

  @Test
  void aViewThatEndsEmptiesItsSpool() {
    letAThirdPartysAnswersSuddenlyGrow();
    assertThat(group.services.spooled).isPositive();

    group.primary.close();
    assertThat(group.services.spooled).isZero();
  }

  @Test
  void anAnswerThatFitsNeitherInMemoryNorInTheSpoolIsAskedForAgain() {
    group.services.spoolIsFull = true;
    letAThirdPartysAnswersSuddenlyGrow();

    group.diskRoom = DiskRoom.AMPLE;
    pay.delayMillis = _ -> 0;
    group.runSeconds(120);
    assertThat(pay.calls.size()).isGreaterThan(2 * EFFECTS - MOST_HELD - 1);
    assertThat(group.services.get("ship").actions).hasSize(500 + EFFECTS);
  }

  @Test
  void aTakeOverKeepsOnlyTheAnswersThatFit() {
    pay.answer = LARGE;
    pay.withholdsAnswers = true;
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, 0);
    group.newView();
    IntStream.range(0, EFFECTS).forEach(i -> group.order("o" + i));
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    group.runSeconds(10);
    group.newView().runSeconds(10);

    assertFewAreHeldAndAllEnd();
    assertThat(pay.calls).hasSize(EFFECTS);
  }
}
