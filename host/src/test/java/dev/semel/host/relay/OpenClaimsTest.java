package dev.semel.host.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Assignment;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.status.MemberClocks;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.Parcel;
import dev.semel.host.wire.SoundNodes;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.vsr.log.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenClaimsTest {
  /** Group 0 on node 1, whose parcels are all lost. */
  private static final class Asker implements GroupTasks, GroupRelay.Owner {
    long nowNanos;
    long lastNonce;
    final Random random = new Random(1);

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
      return random;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void post(int node, int group, Parcel parcel) {
      lastNonce = ((Parcel.Claim) parcel.content()).nonce();
    }

    @Override
    public int servingNode() {
      return 1;
    }

    @Override
    public void onParcel(int fromGroup, Parcel.Content content) {}
  }

  private static final ClaimKey CLAIM = new ClaimKey(new UUID(0, 1), 0, "effect", 1);

  private final Asker asker = new Asker();
  private final KnownCluster cluster =
      new KnownCluster(
          1,
          new Member(1, 1),
          new Assignment(1, List.of(List.of(1), List.of(2, 3, 4)), Set.of(), Map.of()),
          new MemberClocks(1, () -> 0, asker::nanos));
  private final OpenClaims claims = new OpenClaims(asker, 2, new GroupRelay(asker, cluster, asker));

  @ParameterizedTest
  @CsvSource({"1, 8", "3, 7"})
  void aClaimDoesNotWaitLongForAGroupThatCannotAnswer(int heard, int level) {
    hear(heard, level);
    List<GroupReply> replies = new ArrayList<>();
    claims.claim(CLAIM, true, replies::add);

    tickAt(3);
    assertThat(replies).hasSize(1);
  }

  @Test
  @ExpectedToFail("Known issue: slow-commits-starve-chosen-keys")
  void aClaimTakesALateAnswerWhileMostOfItsGroupIsHeard() {
    hear(2, 8);
    List<GroupReply> replies = new ArrayList<>();
    claims.claim(CLAIM, false, replies::add);

    tickAt(11);
    var claimed = new Claimed(Claimed.Standing.SOLE, "effect", 0, Claimed.Fate.OPEN);
    claims.onAnswer(new Parcel.ClaimAnswer(asker.lastNonce, claimed));

    assertThat(replies).containsExactly(claimed);
  }

  @Test
  void aClaimWaitsLongerIfItsAnswerWaitsForAnArchive() {
    hear(2, 8);
    List<String> lapsed = new ArrayList<>();
    claims.claim(CLAIM, true, _ -> lapsed.add("archived"));
    claims.claim(CLAIM, false, _ -> lapsed.add("plain"));

    tickAt(11);
    assertThat(lapsed).containsExactly("plain");
    tickAt(13);
    assertThat(lapsed).containsExactly("plain", "archived");
  }

  @Test
  void theNodesOfAKeysGroupAreAskedToSpeakOnceItsClaimGoesUnanswered() {
    claims.claim(CLAIM, false, _ -> {});
    assertThat(cluster.askedAbout).isEmpty();

    tickAt(1);
    assertThat(cluster.askedAbout).containsExactly(2, 3, 4);
  }

  private void hear(int nodes, int level) {
    NodeHealth health = SoundNodes.health(level);
    Map<Integer, ClusterHealth.Node> up = new HashMap<>();
    for (int node = 2; node < 2 + nodes; node++) {
      up.put(node, new ClusterHealth.Node(new Member(node, 1), health));
    }
    cluster.publish(new ClusterHealth(cluster.self, up, 1, cluster.health().room(), null));
  }

  private void tickAt(int seconds) {
    asker.nowNanos = Duration.ofSeconds(seconds).toNanos();
    claims.tick();
  }
}
