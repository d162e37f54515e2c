package dev.semel.vsr.state;

import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.ReplicaHost;
import dev.semel.vsr.port.ReplicaHost.Health;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Remembers whether, since a replica was last up to date, a majority may have committed entries
 * without it while one of their disks was not heard.
 */
final class CutOffDetector {
  /**
   * What the replica saw between two ticks.
   *
   * @param heard how many other members were up
   * @param lags whether it knew of commits that it lacked
   */
  private record Silence(
      List<Member> silent, int heard, int majority, Member primary, boolean lags) {
    boolean cutsOff() {
      boolean missesEntries = silent.contains(primary) || (lags && !silent.isEmpty());
      return silent.size() >= majority || (missesEntries && silent.size() + heard >= majority);
    }

    Silence without(Predicate<Member> stopped) {
      List<Member> left = silent.stream().filter(stopped.negate()).toList();
      return new Silence(left, heard, majority, primary, lags);
    }
  }

  private final Member self;
  private final ReplicaHost host;

  /** The silences that cut the replica off, unless their members prove to have only stopped. */
  private final Set<Silence> silences = new HashSet<>();

  /** Whether a silent member has been heard again, after which its stopping would prove nothing. */
  private boolean certain;

  /** The host's count at the last tick. A loop may stand still for the whole of a silence. */
  private long seenChanges;

  CutOffDetector(Member self, ReplicaHost host) {
    this.self = self;
    this.host = host;
    seenChanges = host.silenceChanges();
  }

  boolean hasNews() {
    return host.silenceChanges() != seenChanges;
  }

  boolean wasCutOff() {
    return certain || !silences.isEmpty();
  }

  void onInTouch() {
    certain = false;
    silences.clear();
  }

  /** Returns whether the replica has been cut off at any time since the last tick. */
  boolean tick(Members members, Member primary, boolean lags) {
    long since = seenChanges;
    seenChanges = host.silenceChanges();
    for (Silence earlier : List.copyOf(silences)) {
      silences.remove(earlier);
      Silence left = earlier.without(host::hasClosedLate);
      if (left.cutsOff()) {
        certain |= left.silent().stream().anyMatch(this::isHeard);
        silences.add(left);
      }
    }
    List<Member> silent = new ArrayList<>();
    for (Member member : members.slots()) {
      if (host.wasSilentSince(member, since)) {
        silent.add(member);
      }
    }
    if (silent.isEmpty()) {
      return false;
    }
    int heard =
        (int) members.slots().stream().filter(it -> isHeard(it) && !silent.contains(it)).count();
    Silence present = new Silence(silent, heard, members.majority(), primary, lags);
    if (present.cutsOff()) {
      silences.add(present);
    }
    return present.cutsOff();
  }

  private boolean isHeard(Member member) {
    return !member.equals(self)
        && !host.wasSilentSince(member, seenChanges)
        && host.healthOf(member) != Health.DOWN;
  }
}
