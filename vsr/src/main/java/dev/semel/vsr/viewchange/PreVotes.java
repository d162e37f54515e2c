package dev.semel.vsr.viewchange;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.StartViewChange;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The pre-votes to leave one view. It takes a majority of them to start a view change, so a replica
 * that has lost touch cannot depose a working primary when it returns.
 */
public final class PreVotes {
  private record PreVote(long wanted, long expiresNanos) {}

  private final ReplicaState state;
  private final Map<Member, PreVote> preVotes = new HashMap<>();
  private final Interval repeats = new Interval(ReplicaTimeouts.RESEND_NANOS);

  public PreVotes(ReplicaState state) {
    this.state = state;
  }

  public void makeOwn() {
    if (repeats.take(state.now())) {
      long wanted = nextPromisingView();
      note(state.self, wanted);
      state.broadcast(new StartViewChange(state.view(), wanted));
    }
  }

  public void note(Member from, long wanted) {
    preVotes.put(from, new PreVote(wanted, state.now() + ReplicaTimeouts.PRE_VOTE_EXPIRY_NANOS));
  }

  public boolean includes(Member member) {
    PreVote preVote = preVotes.get(member);
    return preVote != null && preVote.expiresNanos() > state.now();
  }

  /**
   * The highest view named, once a majority has pre-voted; until then the current view. Pre-votes
   * for different views count together, because replicas need not agree on which nodes are healthy.
   */
  public long outcome() {
    if (preVotes.size() < state.members().majority()) {
      return state.view();
    }
    long now = state.now();
    preVotes.values().removeIf(preVote -> preVote.expiresNanos() <= now);
    return preVotes.size() < state.members().majority()
        ? state.view()
        : preVotes.values().stream().mapToLong(PreVote::wanted).max().orElseThrow();
  }

  /** The member that this replica would pre-vote for if the primary's node were lost now. */
  public Member heir() {
    Members members = state.members();
    return members.primaryOf(fittestOfNext(members.size() - 1, /* firstTry= */ true));
  }

  /**
   * The first of the next views whose primary is the healthiest, as this node sees them. Among
   * equals a warm one is better, and then a preferred one, but only just after a node is lost. If
   * its view fails too, the others get their turns.
   */
  private long nextPromisingView() {
    if (!state.majorityLooksAtLeast(Health.SLOW_DISK)) {
      // This node cannot reach a majority. It would rate itself the healthiest although it cannot
      // lead, so it just names the next view.
      return state.view() + 1;
    }
    return fittestOfNext(
        state.members().size(), !state.looksAtLeast(Health.SLOW_DISK, state.primary()));
  }

  private long fittestOfNext(int views, boolean firstTry) {
    Members members = state.members();
    long best = state.view() + 1;
    Comparator<Member> fittestFirst =
        Comparator.comparing(state.host::isCold).thenComparingInt(state.host::rankOf);
    for (long view = best + 1; view <= state.view() + views; view++) {
      Member other = members.primaryOf(view);
      Member chosen = members.primaryOf(best);
      int healthier = state.host.healthOf(other).compareTo(state.host.healthOf(chosen));
      if (healthier > 0
          || (healthier == 0 && firstTry && fittestFirst.compare(other, chosen) < 0)) {
        best = view;
      }
    }
    return best;
  }
}
