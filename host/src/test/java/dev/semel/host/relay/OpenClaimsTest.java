package dev.semel.host.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Assignment;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.status.MemberClocks;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.vsr.log.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class OpenClaimsTest {
  /** Group 0 on node 1, whose parcels are all lost. */
  private static final class Asker implements GroupTasks, GroupRelay.Owner {
    long nowNanos;

    @Override
    public int group() {
      return 0;
    }

    @Override
    public long nanos() {
      return nowNanos;
    }

    @Override
    public RandomGenerator random() {
      return new Random(1);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void post(int node, int group, Parcel parcel) {}

    @Override
    public int servingNode() {
      return 1;
    }

    @Override
    public void onParcel(int fromGroup, Parcel.Content content) {}
  }

  @Test
  void theNodesOfAKeysGroupAreAskedToSpeakOnceItsClaimGoesUnanswered() {
    Asker asker = new Asker();
    var apart = new Assignment(1, List.of(List.of(1), List.of(2, 3, 4)), Set.of(), Map.of());
    var clocks = new MemberClocks(1, () -> 0, asker::nanos);
    var cluster = new KnownCluster(1, new Member(1, 1), apart, clocks);
    var claims = new OpenClaims(asker, 2, new GroupRelay(asker, cluster, asker));

    claims.claim(new ClaimKey(new UUID(0, 1), 0, "effect", 1), _ -> {});
    assertThat(cluster.askedAbout).isEmpty();

    asker.nowNanos = Duration.ofSeconds(1).toNanos();
    claims.tick();
    assertThat(cluster.askedAbout).containsExactly(2, 3, 4);
  }
}
