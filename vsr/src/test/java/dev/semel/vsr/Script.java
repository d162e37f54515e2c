package dev.semel.vsr;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A group of five, a to e, whose clock, network and disks a test moves by hand. It starts with a as
 * the primary. Messages arrive at once and in order, unless the test loses them.
 */
public abstract class Script {
  /** A message on its way. */
  public record Post(ScriptedNode from, ScriptedNode to, Message message) {}

  private static final int TICK_MILLIS = 10;
  private static final Members FOUNDERS =
      new Members(0, IntStream.range(0, 5).mapToObj(node -> new Member(node, 1)).toList());

  private final List<ScriptedNode> nodes = new ArrayList<>();
  private final ArrayDeque<Post> inFlight = new ArrayDeque<>();
  private final Set<ScriptedNode> cutOff = new HashSet<>();
  private final Set<Set<ScriptedNode>> cutLinks = new HashSet<>();
  private Predicate<Post> lost = _ -> false;
  private long nowNanos;

  /** Every message sent since the group had its first primary, lost ones too. */
  final List<Post> sent = new ArrayList<>();

  /** The members whose nodes are up with another disk. */
  final Set<Member> replaced = new HashSet<>();

  public final Set<Member> cold = new HashSet<>();
  final Set<Member> slowDisks = new HashSet<>();

  public final ScriptedNode a = addNode();
  public final ScriptedNode b = addNode();
  public final ScriptedNode c = addNode();
  public final ScriptedNode d = addNode();
  public final ScriptedNode e = addNode();

  public Script() {
    runMillis(200);
    sent.clear();
  }

  /** A founder or, after the first five, a learner with a snapshot of the empty group. */
  final ScriptedNode addNode() {
    nodes.add(new ScriptedNode(this, new Member(nodes.size(), 1), new Checkpoint(0, 0, FOUNDERS)));
    return nodes.getLast();
  }

  /** Parts these nodes from the rest, in place of any earlier split. They see that they are. */
  public final void cutOff(ScriptedNode... side) {
    cutOff.clear();
    cutOff.addAll(List.of(side));
  }

  /** Parts these nodes from one other only. They see that they are. */
  final void cutLinks(ScriptedNode from, ScriptedNode... others) {
    List.of(others).forEach(other -> cutLinks.add(Set.of(from, other)));
  }

  /** Loses the messages that match, in place of any earlier rule. Nodes still look healthy. */
  public final void lose(Predicate<Post> rule) {
    lost = rule;
  }

  public final void heal() {
    cutOff();
    cutLinks.clear();
    lose(_ -> false);
  }

  public final void crash(ScriptedNode... victims) {
    for (ScriptedNode victim : victims) {
      victim.up = false;
      victim.primaryLog = null;
    }
  }

  public final void runMillis(int millis) {
    for (int passed = 0; passed < millis; passed += TICK_MILLIS) {
      nowNanos += MILLISECONDS.toNanos(TICK_MILLIS);
      nodes.stream().filter(node -> node.up).forEach(node -> node.replica.tick());
      settle();
    }
  }

  /** Delivers, syncs and flushes until nothing is left to do. */
  final void settle() {
    for (boolean busy = true; busy; ) {
      busy = !inFlight.isEmpty();
      while (!inFlight.isEmpty()) {
        Post post = inFlight.remove();
        if (canTalk(post.from().self, post.to().self) && !lost.test(post)) {
          post.to().replica.onMessage(post.from().self, post.message());
        }
      }
      for (ScriptedNode node : nodes) {
        busy |= node.work();
      }
    }
  }

  /** The primary of the highest view. */
  public final ScriptedNode primary() {
    return nodes.stream()
        .filter(node -> node.primaryLog != null)
        .reduce((one, other) -> one.primaryLog.view() > other.primaryLog.view() ? one : other)
        .orElseThrow(() -> new AssertionError("the group has no primary"));
  }

  /** What the node has sent of one kind. */
  public final <M extends Message> List<M> sentBy(ScriptedNode node, Class<M> kind) {
    return sent.stream()
        .filter(post -> post.from() == node && kind.isInstance(post.message()))
        .map(post -> kind.cast(post.message()))
        .toList();
  }

  final long nowNanos() {
    return nowNanos;
  }

  final boolean canTalk(Member one, Member other) {
    ScriptedNode first = nodes.get(one.node());
    ScriptedNode second = nodes.get(other.node());
    return first.up && second.up && !isCutOff(one, other);
  }

  /** A split makes nodes fall silent, while a crash closes their connections. */
  final boolean isCutOff(Member one, Member other) {
    ScriptedNode first = nodes.get(one.node());
    ScriptedNode second = nodes.get(other.node());
    return cutOff.contains(first) != cutOff.contains(second)
        || (first != second && cutLinks.contains(Set.of(first, second)));
  }

  final void post(Member from, Member to, Message message) {
    Post post = new Post(nodes.get(from.node()), nodes.get(to.node()), message);
    inFlight.add(post);
    sent.add(post);
  }
}
