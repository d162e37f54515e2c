package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.vsr.message.MessageCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The pairs of runs in journal/decisions/design/three-limits.md. In each pair the survivors have
 * the same disks and get the same messages. The run with two faults must serve, so the run with
 * three loses a command.
 */
class AssumptionsTest {
  private final Script twoFaults = new Script() {};
  private final Script threeFaults = new Script() {};

  @Test
  void aDiskThatIsPutBackWhileTheOtherHoldersStayAwayLooksLikeAPowerCut() {
    twoFaults.crash(twoFaults.a, twoFaults.b, twoFaults.c, twoFaults.d, twoFaults.e);

    threeFaults.crash(threeFaults.d, threeFaults.e);
    Runnable putBack = threeFaults.c.snapshotDisk();
    threeFaults.a.append("x");
    assertThat(threeFaults.a.committed()).containsExactly("x");
    threeFaults.crash(threeFaults.a, threeFaults.b, threeFaults.c);
    assertThat(disks(threeFaults)).isNotEqualTo(disks(twoFaults));
    putBack.run();

    for (Script run : List.of(twoFaults, threeFaults)) {
      run.sent.clear();
      survivors(run).forEach(ScriptedNode::restart);
      run.runMillis(55_000);
      assertThat(survivors(run)).allMatch(node -> node.primaryLog == null);
      run.runMillis(7_000);
      assertThat(run.primary().committed()).isEmpty();
    }
    assertThat(messages(threeFaults)).isNotEmpty().isEqualTo(messages(twoFaults));
    assertThat(disks(threeFaults)).isEqualTo(disks(twoFaults));
  }

  /** The c of the run with two faults stands still, so it is the snapshot that is put back. */
  @Test
  void aMachineThatIsPutBackWhileTheOtherHoldersDieLooksLikeOneThatWasSuspended() {
    for (Script run : List.of(twoFaults, threeFaults)) {
      run.cutOff(run.d, run.e);
      run.runMillis(500);
    }
    assertThat(messages(threeFaults)).isEqualTo(messages(twoFaults));
    threeFaults.a.append("x");
    assertThat(threeFaults.a.committed()).containsExactly("x");

    assertThat(threeFaults.c.disk()).isNotEqualTo(twoFaults.c.disk());
    assertThat(threeFaults.d.disk()).isEqualTo(twoFaults.d.disk());
    assertThat(threeFaults.e.disk()).isEqualTo(twoFaults.e.disk());

    twoFaults.crash(twoFaults.a, twoFaults.b);
    twoFaults.heal();
    twoFaults.runMillis(1_000);
    assertThat(twoFaults.primary().committed()).isEmpty();
  }

  private static Stream<ScriptedNode> survivors(Script run) {
    return Stream.of(run.c, run.d, run.e);
  }

  private static List<List<String>> disks(Script run) {
    return survivors(run).map(ScriptedNode::disk).toList();
  }

  private static List<String> messages(Script run) {
    return run.sent.stream()
        .map(
            post -> {
              ByteWriter bytes = new ByteWriter();
              MessageCodec.write(post.message(), bytes);
              return post.from()
                  + " "
                  + post.to()
                  + " "
                  + HexFormat.of().formatHex(bytes.toArray());
            })
        .toList();
  }
}
