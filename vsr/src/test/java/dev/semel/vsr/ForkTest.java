package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareOk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Primary a writes "x", is put back with its memory, and writes "y" at the same op. Two scripts are
 * alike until they are treated differently, so this one's a is a snapshot of the other's.
 */
class ForkTest extends Script {
  private final List<ScriptedNode> backups = List.of(b, c, d, e);

  @Test
  void aPrimaryThatMeetsAHolderOfWhatItForgotIsFoundOut() {
    fork(List.of(b, c), List.of(), 20);

    b.restart();
    runMillis(2_000);
    assertThat(a.foundOut).as("b has no majority, and so shows its log to nobody").isFalse();
    c.restart();
    runMillis(2_000);

    assertThat(a.foundOut).isTrue();
    assertThat(b.log()).containsExactly("x");
  }

  @Test
  void aBackupNeverTradesAnEntryForAnotherOfTheSameView() {
    fork(List.of(b, c), List.of(), 1);
    lose(post -> post.to() == a && !(post.message() instanceof PrepareOk));

    backups.forEach(ScriptedNode::restart);
    runMillis(1_500);
    sentBy(a, Prepare.class).forEach(prepare -> b.replica.onMessage(a.self, prepare));

    assertThat(b.log()).containsExactly("x");
  }

  @Test
  void theBranchThatCommittedWinsThoughTheOtherIsLonger() {
    fork(List.of(b, c), List.of(d), 20);
    crash(a);

    List.of(b, c, d).forEach(ScriptedNode::restart);
    runMillis(200_000);
    assertThat(backups).as("e may hold y too").allMatch(node -> node.primaryLog == null);
    e.restart();
    runMillis(30_000);

    assertThat(backups).allSatisfy(node -> assertThat(node.committed()).containsExactly("x"));
  }

  @Test
  void twoBranchesThatMayEachHaveCommittedStopTheGroup() {
    fork(List.of(b, c), List.of(d, e), 1);
    crash(a);
    replaced.add(a.self);

    backups.forEach(ScriptedNode::restart);
    runMillis(10_000);

    assertThat(backups).allMatch(node -> node.replica.provenance().divergence() != null);
  }

  /** Whichever branch alone reached a majority is kept, in whatever order the members return. */
  @Test
  void oneFaultyPrimaryLosesNoCommit() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      ForkTest run = new ForkTest();
      List<ScriptedNode> order = new ArrayList<>(run.backups);
      Collections.shuffle(order, random);
      int most = 2 + random.nextInt(2);
      List<ScriptedNode> holders = order.subList(0, most);
      List<ScriptedNode> few = order.subList(most, most + random.nextInt(2));
      boolean xCommits = random.nextBoolean();
      int length = 1 + random.nextInt(3);
      run.fork(xCommits ? holders : few, xCommits ? few : holders, length);

      if (random.nextBoolean()) {
        run.a.restart();
      }
      Collections.shuffle(order, random);
      // Otherwise y would commit too, which takes two absent members besides the primary.
      long forkedView = run.a.replica.view();
      run.lose(
          post ->
              random.nextInt(5) == 0
                  || (post.message() instanceof Prepare prepare
                      && prepare.view() == forkedView
                      && !prepare.entries().isEmpty()));
      order.forEach(ScriptedNode::restart);
      run.runMillis(90_000);
      run.heal();
      run.runMillis(5_000);

      List<String> committed = xCommits ? List.of("x") : Collections.nCopies(length, "y");
      for (ScriptedNode node : run.backups) {
        assertThat(node.committed()).as("seed %d, %s", seed, node).isEqualTo(committed);
      }
    }
  }

  /** Leaves a running, and the backups down. */
  private void fork(List<ScriptedNode> withX, List<ScriptedNode> withY, int yEntries) {
    ForkTest lost = new ForkTest();
    lost.lose(
        post ->
            post.from() == lost.a
                && withX.stream().noneMatch(it -> it.self.equals(post.to().self)));
    lost.a.append("x");

    lose(post -> post.from() == a && !withY.contains(post.to()));
    Collections.nCopies(yEntries, "y").forEach(a::append);
    crash(b, c, d, e);
    heal();
    withX.forEach(node -> node.takeDiskOf(lost.backups.get(backups.indexOf(node))));
  }
}
