package dev.semel.client.routing;

import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks one group's primary and the deliveries bound for it. While no primary is known, deliveries
 * are parked and the members are asked in turn. A view change therefore costs the cluster one
 * question a tick, however many requests are waiting.
 *
 * <p>A delivery is sent twice as a matter of course, since primaries change. After that it is
 * rationed: one such delivery goes each tick, and the rest only when the primary answers, as far as
 * earlier answers have paid for them. A group that refuses everything thus gets few repeats, and
 * one that has recovered gets them all with its first answer. A wait has no prompt answer, so a
 * primary that holds one gets the other waits.
 */
final class Route {
  private static final int REPEATS_FOR_AN_ANSWER = 2;

  /** About as many deliveries as a view change holds up in a busy group. */
  private static final int MAX_SAVED_REPEATS = 4096;

  /** After this many ticks without an answer, another member is asked who leads the group. */
  private static final int OVERDUE_TICKS = 15;

  private static final int TICKS_BETWEEN_OVERDUE_QUESTIONS = 5;

  /** A primary that has not refused a wait after this many ticks is taken to have accepted it. */
  private static final int HELD_TICKS = 5;

  private final int group;
  private final NodeLinks links;
  private final ClientLoop loop;
  private final SentDeliveries sent = new SentDeliveries();

  /** Deliveries that go as soon as a primary is known. */
  private final ArrayDeque<Delivery> parked = new ArrayDeque<>();

  /** Deliveries that have failed at least twice, in the order of their failures. */
  private final ArrayDeque<Delivery> rationed = new ArrayDeque<>();

  private List<NodeLink> members;
  private @Nullable NodeLink primary;
  private int nextMember;

  /** The node that last led or was named, though it may be suspect. */
  private NodeLink lastNamed;

  /** The event loop on which the primary last said that it holds the group. */
  private int serverLoop;

  /** Time is counted in ticks, so that a pause of this process makes nothing overdue. */
  private long ticks;

  private long answeredTick;

  /** How many rationed deliveries have been paid for. */
  private int savedRepeats;

  /** The oldest rationed wait that has been sent and has not failed, if one is known. */
  private @Nullable Delivery trialWait;

  Route(int group, List<NodeLink> members, NodeLinks links, ClientLoop loop) {
    this.group = group;
    this.members = members;
    this.links = links;
    this.loop = loop;
    this.lastNamed = members.get(0);
    this.primary = lastNamed;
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
    lastNamed = named;
    if (named.isSuspect()) {
      named.probe(loop.nanos());
      return false;
    }
    primary = named;
    return true;
  }

  void deliver(Delivery delivery) {
    if (primary != null && !primary.isSuspect()) {
      attempt(delivery, primary);
    } else {
      delivery.link = null;
      parked.add(delivery);
    }
  }

  boolean isBusy() {
    return sent.oldest() != null || !parked.isEmpty() || !rationed.isEmpty();
  }

  /** Tells the deliveries if their primary is silent, although it passes {@code runs}. */
  void noteIfPrimaryIsBusy(BiPredicate<Integer, URI> runs) {
    if (primary == null && isBusy() && lastNamed.isSuspect() && runs.test(group, lastNamed.url)) {
      sent.copy().forEach(Delivery::onPrimaryBusy);
      parked.forEach(Delivery::onPrimaryBusy);
      rationed.forEach(Delivery::onPrimaryBusy);
    }
  }

  /** {@code anyStranded} is whether some suspect node has requests outstanding. */
  void tick(long nowNanos, boolean anyStranded) {
    if (primary != null && primary.isSuspect()) {
      primary = null;
    }
    ticks++;
    boolean stranded = anyStranded && moveStranded(nowNanos);
    moveOverdue(nowNanos);
    giveUpLate(parked, nowNanos);
    giveUpLate(rationed, nowNanos);
    releaseParked();
    if (primary != null && !rationed.isEmpty()) {
      releaseRationed(primary);
    }
    boolean waiting = stranded || !parked.isEmpty() || !rationed.isEmpty();
    if (primary == null ? waiting || isOverdue(sent.oldest()) : shouldDoubtPrimary()) {
      askNextMember(nowNanos);
    }
  }

  void abandonAll(String why) {
    for (Delivery delivery : sent.copy()) {
      delivery.inDoubt = true;
      giveUp(delivery, why);
    }
    while (!parked.isEmpty() || !rationed.isEmpty()) {
      giveUp(parked.isEmpty() ? rationed.remove() : parked.remove(), why);
    }
  }

  private boolean isOverdue(@Nullable Delivery delivery) {
    return delivery != null && ticks - delivery.attemptTick >= OVERDUE_TICKS;
  }

  /** A node may answer its probes although the group's loop is stuck, or the group has left it. */
  private boolean shouldDoubtPrimary() {
    return ticks % TICKS_BETWEEN_OVERDUE_QUESTIONS == 0
        && ticks - answeredTick >= OVERDUE_TICKS
        && isOverdue(sent.oldest());
  }

  /** Resends the overdue deliveries that an earlier primary still has. They are the oldest. */
  private void moveOverdue(long nowNanos) {
    Delivery oldest;
    while ((oldest = sent.oldest()) != null
        && primary != null
        && isOverdue(oldest)
        && !primary.equals(oldest.link)) {
      oldest.inDoubt = true;
      noteLoss(oldest);
      if (nowNanos - oldest.patienceNanos >= 0) {
        oldest.refusal = null;
        giveUp(oldest, "the primary changed while it had the request");
      } else {
        attempt(oldest, primary);
      }
    }
  }

  /**
   * Resends the deliveries that are outstanding at suspect nodes. Returns whether some must wait
   * because no primary is known.
   */
  private boolean moveStranded(long nowNanos) {
    boolean waiting = false;
    for (Delivery delivery : sent.copy()) {
      NodeLink link = delivery.link;
      if (link == null || !link.isSuspect()) {
        continue;
      }
      noteLoss(delivery);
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

  private static void noteLoss(Delivery delivery) {
    NodeLink link = delivery.link;
    if (link != null && link.heardNanos() - delivery.attemptNanos > 0) {
      delivery.onLost(link.heardNanos());
    }
  }

  private void giveUpLate(ArrayDeque<Delivery> waiting, long nowNanos) {
    for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
      Delivery delivery = waiting.remove();
      if (nowNanos - delivery.patienceNanos >= 0) {
        giveUp(delivery, delivery.trouble);
      } else if (!delivery.ended) {
        waiting.add(delivery);
      }
    }
  }

  private void releaseParked() {
    for (int left = parked.size(); left > 0 && primary != null && !parked.isEmpty(); left--) {
      release(parked.remove(), primary);
    }
  }

  private void releaseRationed(NodeLink link) {
    Delivery trial = trialWait;
    Delivery next = rationed.remove();
    release(next, link);
    if (trial == null || trial.ended || !link.equals(trial.link)) {
      trialWait = next.isWait() ? next : null;
    } else if (ticks - trial.attemptTick >= HELD_TICKS) {
      trialWait = null;
      List<Delivery> waits = rationed.stream().filter(Delivery::isWait).toList();
      rationed.removeIf(Delivery::isWait);
      waits.forEach(wait -> release(wait, link));
    }
  }

  /** A waiting delivery may have been ended by a late answer to an earlier attempt. */
  private void release(Delivery delivery, NodeLink link) {
    if (delivery.ended) {
      return;
    }
    if (loop.nanos() - delivery.patienceNanos >= 0) {
      giveUp(delivery, delivery.trouble);
    } else {
      attempt(delivery, link);
    }
  }

  private void askNextMember(long nowNanos) {
    for (int tried = 0; tried < members.size(); tried++) {
      nextMember = (nextMember + 1) % members.size();
      NodeLink member = members.get(nextMember);
      if (member.equals(primary)) {
        continue;
      }
      if (!member.isSuspect()) {
        member.askForPrimary(group, response -> onPrimaryNamed(member, response));
        return;
      }
      member.probe(nowNanos);
    }
    if (primary == null) {
      links.onNoMemberAlive();
    }
  }

  private void onPrimaryNamed(NodeLink member, HttpResponse response) {
    NodeLink named = links.primaryNamedIn(response, member);
    if (primary == null) {
      if (believe(named)) {
        moveStranded(loop.nanos());
        releaseParked();
      }
    } else if (named != null && !named.equals(primary) && !named.isSuspect()) {
      // A member may lag, so only a node's word about itself displaces a primary that seems alive.
      named.askForPrimary(group, own -> onAskedAboutItself(named, own));
    }
  }

  private void onAskedAboutItself(NodeLink node, HttpResponse response) {
    if (node.equals(links.primaryNamedIn(response, node)) && believe(node)) {
      moveOverdue(loop.nanos());
    }
  }

  private void onAnswered(NodeLink link, HttpResponse response) {
    answeredTick = ticks;
    long index = response.headers().getLong(ApiNames.LOOP, serverLoop);
    serverLoop = index >= 0 && index < NodeLink.MAX_SERVER_LOOPS ? (int) index : 0;
    if (response.status() != 429) {
      savedRepeats = Math.min(MAX_SAVED_REPEATS, savedRepeats + REPEATS_FOR_AN_ANSWER);
    }
    for (; savedRepeats > 0 && !rationed.isEmpty() && link.equals(primary); savedRepeats--) {
      release(rationed.remove(), link);
    }
  }

  private void attempt(Delivery delivery, NodeLink link) {
    if (delivery.inDoubt && !delivery.isSafeToRepeat()) {
      giveUp(delivery, "the primary was lost while it had the request");
      return;
    }
    delivery.link = link;
    delivery.attemptTick = ticks;
    delivery.attemptNanos = loop.nanos();
    sent.add(delivery);
    long millis = TimeUnit.NANOSECONDS.toMillis(delivery.deadlineNanos - delivery.attemptNanos);
    link.send(
        serverLoop, delivery.request(), millis, new Attempt(delivery, link, ++delivery.attempts));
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
        onAnswered(link, response);
      } else if (isLatest()) {
        delivery.inDoubt |= !ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED));
        delivery.refusal = status == 503 ? response : null;
        delivery.trouble = status == 503 ? "no majority was reached" : "no primary was found";
        delivery.onRefused(loop.nanos() - delivery.attemptNanos);
        retry(links.primaryNamedIn(response, link));
      }
    }

    @Override
    public void onFailure(HttpFailure failure) {
      if (isLatest()) {
        delivery.inDoubt |= failure.maybeSent();
        delivery.refusal = null;
        delivery.trouble = String.valueOf(failure.getMessage());
        noteLoss(delivery);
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
      if (number == 1 && loop.nanos() - delivery.patienceNanos < 0) {
        deliver(delivery);
      } else {
        delivery.link = null;
        rationed.add(delivery);
      }
    }
  }
}
