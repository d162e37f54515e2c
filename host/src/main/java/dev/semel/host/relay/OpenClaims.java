package dev.semel.host.relay;

import static java.util.Objects.requireNonNull;

import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.NotPrimary;
import dev.semel.primary.request.GroupRequest.Claim;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One group's claims to rates, while they await other groups' answers. */
public final class OpenClaims {
  /** Longer than a fail-over takes. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A claim is safe to repeat, and is sent this often until it has its answer. */
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class Open {
    final Claim claim;
    final Consumer<GroupReply> then;
    final long askedNanos;
    long sentNanos;

    Open(Claim claim, Consumer<GroupReply> then, long askedNanos) {
      this.claim = claim;
      this.then = then;
      this.askedNanos = askedNanos;
    }
  }

  private final GroupTasks tasks;
  private final int groupCount;
  private final GroupRelay relay;

  /** By nonce, oldest first. */
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();

  public OpenClaims(GroupTasks tasks, int groupCount, GroupRelay relay) {
    this.tasks = tasks;
    this.groupCount = groupCount;
    this.relay = relay;
  }

  public void claim(Claim claim, Consumer<GroupReply> then) {
    long nonce = tasks.random().nextLong();
    Open asked = new Open(claim, then, tasks.nanos());
    open.put(nonce, asked);
    send(nonce, asked, false);
  }

  public void onAnswer(Parcel.ClaimAnswer answer) {
    Open asked = open.remove(answer.nonce());
    if (asked != null) {
      asked.then.accept(answer.claimed());
    }
  }

  public void tick() {
    long nowNanos = tasks.nanos();
    if (open.isEmpty()) {
      return;
    }
    // Whoever hears of a lapse may claim again.
    for (long nonce : List.copyOf(open.keySet())) {
      Open asked = requireNonNull(open.get(nonce));
      if (nowNanos - asked.askedNanos > PATIENCE_NANOS) {
        open.remove(nonce);
        asked.then.accept(new NotPrimary(NotPrimary.UNKNOWN));
      } else if (nowNanos - asked.sentNanos > RESEND_NANOS) {
        send(nonce, asked, true);
      }
    }
  }

  private void send(long nonce, Open asked, boolean unanswered) {
    asked.sentNanos = tasks.nanos();
    int group = asked.claim.groupAmong(groupCount);
    relay.send(group, new Parcel.Claim(nonce, asked.claim), unanswered);
  }
}
