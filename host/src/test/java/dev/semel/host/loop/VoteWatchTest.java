package dev.semel.host.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.PrepareOk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoteWatchTest {
  private final VoteWatch watch = new VoteWatch();

  VoteWatchTest() {
    watch.majority = 3;
  }

  @Test
  void ofFourBackupsOnlyTheSecondDecidesAnEntryOrARound() {
    assertThat(votes(1, 7, 1)).containsExactly(false, true, false, false);
    assertThat(votes(1, 8, 1)).containsExactly(false, true, false, false);
    assertThat(votes(1, 8, 2)).containsExactly(false, true, false, false);
    assertThat(votes(1, 8, 2)).containsOnly(false);
  }

  @Test
  void aVoteForTwoEntriesDecidesTheOlderOne() {
    votes(1, 7, 1);
    assertThat(watch.decides(2, new PrepareOk(1, 8, 1))).isFalse();
    assertThat(watch.decides(3, new PrepareOk(1, 9, 1))).isTrue();
    assertThat(watch.decides(4, new PrepareOk(1, 8, 1))).isFalse();
    assertThat(watch.decides(5, new PrepareOk(1, 9, 1))).isTrue();
  }

  @Test
  void aNewViewCountsItsRoundsAfresh() {
    votes(1, 7, 500);
    assertThat(votes(2, 8, 1)).containsExactly(false, true, false, false);
  }

  private List<Boolean> votes(long view, long op, long round) {
    return IntStream.rangeClosed(2, 5)
        .mapToObj(node -> watch.decides(node, new PrepareOk(view, op, round)))
        .toList();
  }
}
