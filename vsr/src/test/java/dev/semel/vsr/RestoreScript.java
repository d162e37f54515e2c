package dev.semel.vsr;

import static java.util.stream.Collectors.toMap;

import dev.semel.vsr.recovery.GroupLogs;
import dev.semel.vsr.recovery.RestorePoint;
import dev.semel.vsr.recovery.RestoreViews;
import java.time.Instant;
import java.util.List;

/** A script in which an operator restores the group. */
abstract class RestoreScript extends Script {
  static final long RESTORE_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  static final long RESTORE_VIEW = RestoreViews.after(0, RESTORE_MILLIS);

  final List<ScriptedNode> five = List.of(a, b, c, d, e);

  ScriptedNode addLearner() {
    ScriptedNode learner = addNode();
    a.replica.primaryRole().setLearner(learner.self);
    runMillis(500);
    return learner;
  }

  static void acceptCopies(List<ScriptedNode> up, List<ScriptedNode> reached) {
    acceptCopies(up, reached, RESTORE_MILLIS);
  }

  static void acceptCopies(List<ScriptedNode> up, List<ScriptedNode> reached, long wallMillis) {
    GroupLogs logs = logsOf(up);
    RestorePoint newest = logs.newestCopy(5).orElseThrow();
    reached.stream()
        .filter(node -> logs.voters().contains(node.self.node()))
        .forEach(
            node ->
                node.replica.restore(RestoreViews.after(newest, wallMillis), wallMillis, newest));
  }

  static GroupLogs logsOf(List<ScriptedNode> nodes) {
    return new GroupLogs(
        nodes.stream().collect(toMap(node -> node.self.node(), node -> node.replica.outline())));
  }
}
