package dev.semel.client.routing;

import dev.semel.base.Backoff;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks one group's primary and the deliveries bound for it. While no primary is known, deliveries
 * are parked and the members are asked in turn. A view change therefore costs the cluster one
 * question a tick, however many requests are waiting.
 */
final class Route {
  private static final Backoff BACKOFF =
      Backoff.linear(Duration.ofMillis(4), Duration.ofMillis(48));

  private final int group;
  private final RequestRouter router;
  private final Set<Delivery> sent = new LinkedHashSet<>();
  private final ArrayDeque<Delivery> parked = new ArrayDeque<>();

  private List<NodeLink> members;
  private @Nullable NodeLink primary;
  private int nextMember;

  Route(int group, List<NodeLink> members, RequestRouter router) {
    this.group = group;
    this.members = members;
    this.router = router;
    this.primary = members.get(0);
  }

  void setMembers(List<NodeLink> members) {
    this.members = members;
  }

  /**
   * Accepts a node as the primary unless it is suspected to be down, and returns whether it did.
   */
  boolean believe(@Nullable NodeLink named) {
    if (named == null) {
      return false;
    }
    if (named.isSuspect()) {
      named.probe(System.nanoTime());
      return false;
    }
    primary = named;
    return true;
  }

  void deliver(Delivery delivery) {
    if (primary != null && !primary.isSuspect()) {
      attempt(delivery, primary);
    } else {
      park(delivery, 0);
    }
  }

  boolean isBusy() {
    return !sent.isEmpty() || !parked.isEmpty();
  }

  /** {@code anyStranded} is whether some suspect node has requests outstanding. */
  void tick(long nowNanos, boolean anyStranded) {
    if (primary != null && primary.isSuspect()) {
      primary = null;
    }
    boolean stranded = anyStranded && moveStranded(nowNanos);
    releaseParked(nowNanos);
    if (primary == null && (stranded || !parked.isEmpty())) {
      askNextMember(nowNanos);
    }
  }

  void abandonAll(String why) {
    for (Delivery delivery : List.copyOf(sent)) {
      delivery.inDoubt = true;
      giveUp(delivery, why);
    }
    while (!parked.isEmpty()) {
      giveUp(parked.remove(), why);
    }
  }

  /**
   * Resends the deliveries that are outstanding at suspect nodes. Returns whether some must wait
   * because no primary is known.
   */
  private boolean moveStranded(long nowNanos) {
    boolean waiting = false;
    for (Delivery delivery : List.copyOf(sent)) {
      NodeLink link = delivery.link;
      if (link == null || !link.isSuspect()) {
        continue;
      }
      if (nowNanos - delivery.patienceNanos >= 0) {
        delivery.inDoubt = true;
        delivery.refusal = null;
        giveUp(delivery, link.url + " does not answer");
      } else if (primary != null) {
        delivery.inDoubt = true;
        attempt(delivery, primary);
      } else {
        waiting = true;
      }
    }
    return waiting;
  }

  private void releaseParked(long nowNanos) {
    for (int left = parked.size(); left > 0 && !parked.isEmpty(); left--) {
      Delivery delivery = parked.remove();
      if (delivery.ended) {
        continue;
      }
      if (nowNanos - delivery.patienceNanos >= 0) {
        giveUp(delivery, delivery.trouble);
      } else if (primary != null && nowNanos - delivery.notBeforeNanos >= 0) {
        attempt(delivery, primary);
      } else {
        parked.add(delivery);
      }
    }
  }

  private void askNextMember(long nowNanos) {
    for (int tried = 0; tried < members.size(); tried++) {
      nextMember = (nextMember + 1) % members.size();
      NodeLink member = members.get(nextMember);
      if (!member.isSuspect()) {
        member.askForPrimary(group, response -> onPrimaryNamed(member, response));
        return;
      }
      member.probe(nowNanos);
    }
    router.onNoMemberAlive();
  }

  private void onPrimaryNamed(NodeLink member, HttpResponse response) {
    NodeLink named = router.primaryNamedIn(response, member);
    if (primary == null && believe(named)) {
      long nowNanos = System.nanoTime();
      moveStranded(nowNanos);
      releaseParked(nowNanos);
    }
  }

  private void attempt(Delivery delivery, NodeLink link) {
    if (delivery.inDoubt && !delivery.isSafeToRepeat()) {
      giveUp(delivery, "the primary was lost while it had the request");
      return;
    }
    delivery.link = link;
    sent.add(delivery);
    long millis = TimeUnit.NANOSECONDS.toMillis(delivery.deadlineNanos - System.nanoTime());
    link.send(delivery.request, millis, new Attempt(delivery, link, ++delivery.attempts));
  }

  private void park(Delivery delivery, long waitNanos) {
    delivery.link = null;
    delivery.notBeforeNanos = System.nanoTime() + waitNanos;
    parked.add(delivery);
  }

  private void giveUp(Delivery delivery, String why) {
    if (end(delivery)) {
      delivery.onGaveUp(delivery.refusal, why);
    }
  }

  private boolean end(Delivery delivery) {
    boolean first = !delivery.ended;
    delivery.ended = true;
    sent.remove(delivery);
    return first;
  }

  /**
   * One attempt at a delivery. Once a later attempt has started, only a successful response to this
   * one counts.
   */
  private final class Attempt implements ResponseHandler {
    private final Delivery delivery;
    private final NodeLink link;
    private final int number;

    Attempt(Delivery delivery, NodeLink link, int number) {
      this.delivery = delivery;
      this.link = link;
      this.number = number;
    }

    @Override
    public void onResponse(HttpResponse response) {
      int status = response.status();
      if (status < 300 || (isLatest() && status != ApiNames.NOT_PRIMARY && status != 503)) {
        if (end(delivery)) {
          delivery.onResponse(response);
        }
      } else if (isLatest()) {
        delivery.inDoubt |= !ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED));
        delivery.refusal = status == 503 ? response : null;
        delivery.trouble = status == 503 ? "no majority was reached" : "no primary was found";
        retry(router.primaryNamedIn(response, link));
      }
    }

    @Override
    public void onFailure(HttpFailure failure) {
      if (isLatest()) {
        delivery.inDoubt |= failure.maybeSent();
        delivery.refusal = null;
        delivery.trouble = String.valueOf(failure.getMessage());
        retry(null);
      }
    }

    private boolean isLatest() {
      return !delivery.ended && number == delivery.attempts;
    }

    private void retry(@Nullable NodeLink named) {
      sent.remove(delivery);
      if (link.equals(primary)) {
        primary = null;
      }
      if (primary == null && !link.equals(named)) {
        believe(named);
      }
      // Only the first retry is immediate, because in a view change two nodes can name each other.
      if (number == 1 && System.nanoTime() - delivery.patienceNanos < 0) {
        deliver(delivery);
      } else {
        park(delivery, number == 1 ? 0 : BACKOFF.nanos(number - 1));
      }
    }
  }
}
