package dev.semel.simulator.check;

import dev.semel.simulator.check.CommittedLogs.Point;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A member with an intact disk never reports a log that lacks a committed entry which it has
 * acknowledged. This is checked directly, because the other replicas' copies would hide such a loss
 * in nearly every run.
 *
 * <p>Only acknowledgements from the view of the commit on are binding. Before that, a rival primary
 * may rightly overwrite an entry that a later one brings back. A turn sends its peers' frames in
 * any order, so a report from an earlier view may also leave just after a view's first
 * acknowledgements, at the same instant.
 */
public final class AcknowledgementsKept implements Checker {
  private record GroupMember(int group, int epoch, Member member) {}

  /** The highest op that a member has acknowledged in one view, and when it began to. */
  private record Acknowledged(long op, long sinceNanos) {
    Acknowledged and(Acknowledged later) {
      return new Acknowledged(Math.max(op, later.op), sinceNanos);
    }
  }

  private final World world;
  private final CommittedLogs logs;

  /** By view. */
  private final Map<GroupMember, NavigableMap<Long, Acknowledged>> acknowledged = new HashMap<>();

  /** For each group, the highest view that is known to have had a primary. */
  private final Map<Integer, Long> latestViews = new HashMap<>();

  /** For each group, what its latest view was as each op committed. */
  private final Map<Integer, List<Long>> commitViews = new HashMap<>();

  public AcknowledgementsKept(World world, CommittedLogs logs) {
    this.world = world;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Learnt learnt) {
      List<Long> views = commitViews.computeIfAbsent(learnt.group(), _ -> new ArrayList<>());
      if (learnt.entry().op() > views.size()) {
        views.add(latestViews.getOrDefault(learnt.group(), 0L));
      }
    } else if (event instanceof Event.MessageSent sent) {
      switch (sent.message()) {
        case Message.Prepare prepare -> latestViews.merge(sent.group(), prepare.view(), Math::max);
        case Message.PrepareOk ok -> {
          latestViews.merge(sent.group(), ok.view(), Math::max);
          opsOf(sent).merge(ok.view(), new Acknowledged(ok.op(), world.now()), Acknowledged::and);
        }
        case Message.PrepareNack nack -> check(sent, nack.end().op());
        case Message.DoViewChange report -> check(sent, report.op());
        default -> {}
      }
    }
  }

  private void check(Event.MessageSent sent, long lastOp) {
    List<Long> views = commitViews.getOrDefault(sent.group(), List.of());
    if (lastOp >= views.size()) {
      return;
    }
    Point before = logs.of(sent.group()).get((int) lastOp);
    // A learner has no vote, so it may discard its log.
    if (before.members().epoch() == Members.epochOf(sent.message().view())
        && before.members().contains(sent.member())
        && opsOf(sent).tailMap(views.get((int) lastOp)).entrySet().stream()
            .filter(
                view ->
                    view.getKey() <= sent.message().view()
                        || view.getValue().sinceNanos() < world.now())
            .anyMatch(view -> view.getValue().op() > lastOp)) {
      throw new Violation("an acknowledged entry is kept", sent + " lacks op " + (lastOp + 1));
    }
  }

  private NavigableMap<Long, Acknowledged> opsOf(Event.MessageSent sent) {
    GroupMember member =
        new GroupMember(sent.group(), Members.epochOf(sent.message().view()), sent.member());
    return acknowledged.computeIfAbsent(member, _ -> new TreeMap<>());
  }
}
