package dev.semel.host.relay;

import static java.util.Objects.requireNonNull;

import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.NotPrimary;
import dev.semel.primary.request.GroupRequest.Claim;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.state.ArchiveGate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One group's claims to chosen keys and to rates, while they await other groups' answers. */
public final class OpenClaims {
  /** Longer than a fail-over takes. After that the effect backs off, and frees its slot. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A claim is safe to repeat, and is sent this often until it has its answer. */
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class Open {
    final Claim claim;
    final Consumer<GroupReply> then;
    final long askedNanos;
    final boolean isArchived;
    long sentNanos;

    Open(Claim claim, Consumer<GroupReply> then, long askedNanos, boolean isArchived) {
      this.claim = claim;
      this.then = then;
      this.askedNanos = askedNanos;
      this.isArchived = isArchived;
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

  /** In a cluster that {@code isArchived}, the answer about a key waits for the archive too. */
  public void claim(Claim claim, boolean isArchived, Consumer<GroupReply> then) {
    long nonce = tasks.random().nextLong();
    Open asked = new Open(claim, then, tasks.nanos(), isArchived && claim instanceof ClaimKey);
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
      if (hasLapsed(asked, nowNanos)) {
        open.remove(nonce);
        asked.then.accept(new NotPrimary(NotPrimary.UNKNOWN));
      } else if (nowNanos - asked.sentNanos > RESEND_NANOS) {
        send(nonce, asked, true);
      }
    }
  }

  private boolean hasLapsed(Open asked, long nowNanos) {
    long overdueNanos = nowNanos - asked.askedNanos - PATIENCE_NANOS;
    return overdueNanos > ArchiveGate.LONGEST_WAIT_NANOS
        || (overdueNanos > 0
            && !(asked.isArchived && relay.mayAwaitArchive(asked.claim.groupAmong(groupCount))));
  }

  private void send(long nonce, Open asked, boolean unanswered) {
    asked.sentNanos = tasks.nanos();
    int group = asked.claim.groupAmong(groupCount);
    if (unanswered && asked.claim instanceof ClaimKey) {
      relay.askToSpeak(group); // Their feature level decides the form of the claim.
    }
    relay.send(group, new Parcel.Claim(nonce, asked.claim), unanswered);
  }
}
