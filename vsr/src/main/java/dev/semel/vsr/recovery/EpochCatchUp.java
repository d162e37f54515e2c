package dev.semel.vsr.recovery;

import dev.semel.base.ResendTimer;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.List;

/** Fetches the committed entries that take a replica into an epoch whose start it has missed. */
public final class EpochCatchUp {
  private final ReplicaState state;
  private final DivergenceDetector detector;
  private final ResendTimer requests = ReplicaTimeouts.newFetchTimer();

  public EpochCatchUp(ReplicaState state, DivergenceDetector detector) {
    this.state = state;
    this.detector = detector;
  }

  /** Asks {@code source} for the entries after the commit number, unless it has just asked. */
  public void request(Member source) {
    if (requests.take(state.now())) {
      detector.offerTo(source);
      state.host.send(source, new GetCommitted(state.view(), state.log.commit()));
    }
  }

  /** An answer has been taken, so the next request goes out at once. */
  public void onAnswer() {
    requests.onAnswer(state.now());
  }

  /** Whether a replica in this view may have committed entries that this one should fetch. */
  public boolean isSource(long view) {
    return Members.epochOf(view) > state.members().epoch();
  }

  /**
   * Whether the answer comes from a source and extends the committed log. If it contradicts that
   * log, this starts a comparison of commit points, which can prove a lost commit.
   */
  public boolean accepts(Committed committed) {
    List<Entry> entries = committed.entries();
    long commit = state.log.commit();
    if (!isSource(committed.view())
        || entries.isEmpty()
        || entries.getFirst().op() > commit + 1
        || entries.getLast().op() <= commit) {
      return false;
    }
    if (detector.contradictsCommitted(entries) || !state.log.isFollowedBy(entries.getFirst())) {
      detector.offer();
      return false;
    }
    return true;
  }
}
