package dev.semel.host.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Member;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HelperChoiceTest {
  private static final Member SOURCE = new Member(0, 1);

  @Test
  void theNearMembersShareTheWorkAndSpareTheSource() {
    assertThat(chosenAt(1, 2, 1, 70)).containsExactlyInAnyOrder(1, 2);
    assertThat(chosenAt(70, 70, 30, 50)).containsExactly(2);
  }

  @Test
  void theSourceSendsTheFilesIfItAloneIsNear() {
    assertThat(chosenAt(1, 30, 30, 70)).containsExactly(0);
  }

  /** The round trips are by node, and the first is the source's. */
  private static List<Integer> chosenAt(int... millis) {
    List<Member> others =
        IntStream.range(1, millis.length).mapToObj(n -> new Member(n, 1)).toList();
    Random random = new Random(1);
    return Stream.generate(
            () -> HelperChoice.among(others, SOURCE, node -> millis[node] * 1_000_000L, random))
        .limit(100)
        .map(Member::node)
        .distinct()
        .toList();
  }
}
