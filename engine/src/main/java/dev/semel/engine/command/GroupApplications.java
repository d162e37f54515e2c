package dev.semel.engine.command;

import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.format.Deployment;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.state.DecisionLog;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The handlers that a primary may run: the built-in ones, and those of the jars and the settings
 * that its log names.
 */
public final class GroupApplications {
  private final NodeApplications node;
  private final DecisionLog log;

  /** As of the last decision, and an op that covers it. */
  private Deployment named;

  private long namedOp;
  private boolean hasJars;
  private Map<String, Handlers> apps = Map.of();

  public GroupApplications(NodeApplications node, DecisionLog log) {
    this.node = node;
    this.log = log;
    named = Deployment.of(log.groupFields());
    namedOp = log.tipOp();
    follow();
  }

  /** Logs the switch to the node's jars if they are later ones. Call it between two decisions. */
  public void follow() {
    NodeApplications.Installed installed = node.installed();
    Deployment next = installed.successorOf(named);
    if (!next.equals(named)) {
      named = next;
      log.setGroupFields(named.addedTo(log.groupFields()));
      log.requestFlush();
      namedOp = log.tipOp();
    }
    if (named.equals(installed.deployment())) {
      named = installed.deployment(); // Later ticks then compare no settings' text.
    }
    // A group that has yet to log its first jars must not say that their applications do not exist.
    hasJars = installed.runs(named) && (named.number() > 0 || !node.isBehind());
    apps = hasJars ? installed.apps() : node.withoutJars();
    if (log.isCommitted(namedOp)) {
      node.onCommitted(named);
    }
  }

  /** The number of the deployment that the group has committed and runs, or 0. */
  public long running() {
    return hasJars && log.isCommitted(namedOp) ? named.number() : 0;
  }

  @Nullable Handlers get(String app) {
    return apps.get(app);
  }

  /** As {@link Handlers#isJar}. Every node has all the others, so a missing one is a jar's. */
  boolean isJar(String app) {
    Handlers handlers = apps.get(app);
    return handlers == null || handlers.isJar();
  }

  /** The reply to a request for a handler of some kind, such as "query", that is not here. */
  GroupReply.Failure lacks(String app, String kind, String name) {
    Handlers handlers = apps.get(app);
    if (handlers == null && !hasJars) {
      return new GroupReply.Failure(
          GroupReply.Problem.OVERLOADED,
          (named.number() == 0
                  ? "the nodes have yet to load and agree on their first jars and settings"
                  : "the primary has yet to load " + named)
              + "; try again, and see `semel status` if this lasts");
    }
    return new GroupReply.Failure(
        GroupReply.Problem.NOT_FOUND,
        handlers == null ? Handlers.noneNamed(app) : handlers.lacks(kind, name));
  }
}
