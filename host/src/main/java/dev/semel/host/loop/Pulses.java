package dev.semel.host.loop;

import static dev.semel.vsr.state.ReplicaTimeouts.LOST_PULSE_NANOS;
import static dev.semel.vsr.state.ReplicaTimeouts.PULSE_NANOS;
import static dev.semel.vsr.state.ReplicaTimeouts.SLEEPING_SILENCE_NANOS;

import dev.semel.vsr.log.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Stands in for the rounds of all the groups that sleep, which they do on the replication loop.
 * Heartbeats have a thread and a connection of their own, so they do not show that a primary's loop
 * runs and can be heard. A <i>pulse</i> does: it is an empty frame from that loop, and any other
 * frame counts as one too.
 */
final class Pulses {
  private static final class Peer {
    boolean heardSinceTick = true;
    long heardNanos;
    boolean lost;
  }

  private final Consumer<Member> sendEmptyFrame;

  /** The members that have been told of a sleep, each with the time of the last such notice. */
  private final Map<Member, Long> promised = new LinkedHashMap<>();

  private final Map<Integer, Peer> peers = new HashMap<>();
  private long dueNanos;

  Pulses(Consumer<Member> sendEmptyFrame) {
    this.sendEmptyFrame = sendEmptyFrame;
  }

  /** Sends a member pulses for as long as it may believe a notice of sleep that leaves now. */
  void promise(Member to, long nowNanos) {
    promised.put(to, nowNanos);
  }

  void onFrame(int node) {
    peer(node).heardSinceTick = true;
  }

  long nanosSince(int node, long nowNanos) {
    Peer peer = peer(node);
    return peer.heardSinceTick ? 0 : nowNanos - peer.heardNanos;
  }

  /** When the next {@link #tick} is needed. */
  long dueNanos() {
    return dueNanos;
  }

  /** Sends the pulses that are due, and returns whether some peer's have only now stopped. */
  boolean tick(long nowNanos) {
    if (nowNanos < dueNanos) {
      return false;
    }
    dueNanos = Resident.nextMultiple(PULSE_NANOS, nowNanos);
    promised.values().removeIf(noticeNanos -> nowNanos - noticeNanos > SLEEPING_SILENCE_NANOS);
    promised.keySet().forEach(sendEmptyFrame);
    boolean stopped = false;
    for (Peer peer : peers.values()) {
      peer.heardNanos = peer.heardSinceTick ? nowNanos : peer.heardNanos;
      peer.heardSinceTick = false;
      boolean lost = nowNanos - peer.heardNanos >= LOST_PULSE_NANOS;
      stopped |= lost && !peer.lost;
      peer.lost = lost;
    }
    return stopped;
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
