package dev.semel.vsr;

import dev.semel.vsr.Message.Probe;
import dev.semel.vsr.Message.Standing;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replica that has just booted. Its disk may be an old copy, so it promises nothing until its
 * peers have had the chance to say so, and to report views that it may have forgotten.
 */
final class Recovery implements Role {
  private final Seat seat;
  private final long nonce;
  private final Cadence probes = new Cadence(Timeouts.RESEND_NANOS);
  private final Set<Member> answered = new HashSet<>();

  /** Those that have answered and are not copies. A majority of them knows every view. */
  private final Set<Member> originals = new HashSet<>();

  private long highestView;

  /** When the rest have had their time, counted from the moment that a majority had answered. */
  private long graceEndNanos = Long.MAX_VALUE;

  /** The nonce differs from boot to boot, so that an answer to an earlier boot does not count. */
  Recovery(Seat seat, long nonce) {
    this.seat = seat;
    this.nonce = nonce;
    highestView = seat.view();
    note(seat.self, seat.isCopy());
  }

  void onStanding(Member from, Standing standing) {
    if (standing.nonce() != nonce || !seat.members().contains(from)) {
      return;
    }
    // A peer still in an earlier epoch has promised nothing in this one, which is an answer too.
    highestView = Math.max(highestView, standing.view());
    note(from, standing.copy());
  }

  boolean isDone() {
    boolean allAnswered = answered.size() == seat.members().size();
    return !seat.votes()
        || (originals.size() >= seat.members().majority() && allAnswered)
        || seat.now() >= graceEndNanos;
  }

  long highestView() {
    return highestView;
  }

  @Override
  public void proceed() {
    // A newcomer that asked would be told that it is no member, and give its snapshot up.
    if (seat.votes() && probes.take(seat.now())) {
      for (Member member : seat.members().slots()) {
        if (!originals.contains(member) && !member.equals(seat.self)) {
          seat.host.send(member, new Probe(seat.view(), nonce));
        }
      }
    }
  }

  @Override
  public @Nullable String complaint() {
    return null;
  }

  private void note(Member member, boolean copy) {
    answered.add(member);
    if (!copy && originals.add(member) && originals.size() == seat.members().majority()) {
      graceEndNanos = seat.now() + seat.settings.graceNanos();
    }
  }
}
