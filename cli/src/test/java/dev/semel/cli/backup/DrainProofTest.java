package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.archive.Drain.Progress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The answers of an old cluster with two groups. */
class DrainProofTest {
  private static final Map<Integer, Progress> DRAINED = Map.of(1, drained(0), 2, drained(1));

  private final DrainProof proof = new DrainProof();

  @Test
  void noAnswerProvesNothing() {
    assertThat(List.of(round(0, Map.of()), round(1, Map.of()))).containsOnly(false);
    assertThat(proof.hasHeardANode()).isFalse();
  }

  @Test
  void everyGroupIsConfirmedInOneRoundByNodesThatWereDrainingBefore() {
    assertThat(round(0, DRAINED)).isFalse();
    assertThat(round(1, Map.of(1, drained(0), 2, drained()))).isFalse();
    assertThat(round(2, Map.of(1, drained(), 2, drained(1)))).isFalse();
    assertThat(proof.unproved()).isEqualTo("the old groups {0}");
    assertThat(round(3, DRAINED)).isTrue();
  }

  @Test
  void aFormerPrimarysWordDoesNotCountWhileItsSuccessorUploads() {
    var answers = Map.of(1, drained(0, 1), 2, new Progress(2, List.of(), true, 0));
    assertThat(List.of(round(0, answers), round(1, answers))).containsOnly(false);
  }

  @Test
  void theProofEndsWhenANodeComesOrGoesOrTheRoundsPause() {
    var three = Map.of(1, drained(0), 2, drained(1), 3, drained());
    assertThat(List.of(round(0, DRAINED), round(1, DRAINED))).containsExactly(false, true);
    assertThat(List.of(round(2, three), round(3, three))).containsExactly(false, true);
    assertThat(List.of(round(4, DRAINED), round(5, DRAINED))).containsExactly(false, true);
    assertThat(round(36, DRAINED)).isFalse();
  }

  private boolean round(int second, Map<Integer, Progress> answers) {
    proof.onRound(answers, SECONDS.toNanos(second), SECONDS.toNanos(second));
    return proof.isProved();
  }

  private static Progress drained(Integer... groups) {
    return new Progress(2, List.of(groups), false, 0);
  }
}
