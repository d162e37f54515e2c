package dev.semel.host.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Assignment;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.status.MemberClocks;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest.ShareRate;
import dev.semel.vsr.log.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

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

  private static final ShareRate CLAIM = new ShareRate("pay", 1, 0, 1, 1, 0, 1);

  private final Asker asker = new Asker();
  private final KnownCluster cluster =
      new KnownCluster(
          1,
          new Member(1, 1),
          new Assignment(1, List.of(List.of(1), List.of(2, 3, 4)), Set.of(), Map.of()),
          new MemberClocks(1, () -> 0, asker::nanos));
  private final OpenClaims claims = new OpenClaims(asker, 2, new GroupRelay(asker, cluster, asker));

  @Test
  void aClaimLapsesIfItsGroupDoesNotAnswer() {
    List<GroupReply> replies = new ArrayList<>();
    claims.claim(CLAIM, replies::add);

    tickAt(1);
    assertThat(replies).isEmpty();
    tickAt(3);
    claims.onAnswer(new Parcel.ClaimAnswer(asker.lastNonce, new GroupReply.RateShared(1)));
    assertThat(replies).singleElement().isInstanceOf(GroupReply.NotPrimary.class);
  }

  private void tickAt(int seconds) {
    asker.nowNanos = Duration.ofSeconds(seconds).toNanos();
    claims.tick();
  }
}
