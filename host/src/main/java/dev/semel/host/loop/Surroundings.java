package dev.semel.host.loop;

import dev.semel.engine.Engine;
import dev.semel.host.archive.Archiver;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.NodeHealth;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a tick of an idle group acts on, and that can change while the group gets no task. So
 * when two of these differ, the sleeping groups need a tick.
 */
record Surroundings(List<Node> up, long assignment, Object jars, @Nullable Object archive) {
  record Node(Member member, int featureLevel, boolean shortOfRoom) {}

  static Surroundings of(KnownCluster cluster, Engine engine, @Nullable Archiver archiver) {
    List<Node> up = new ArrayList<>();
    for (ClusterHealth.Node node : cluster.health().up().values()) {
      NodeHealth health = node.nodeHealth();
      up.add(new Node(node.member(), health.featureLevel(), health.shortOfRoom()));
    }
    return new Surroundings(
        up,
        cluster.assignment().version(),
        engine.installedJars(),
        archiver == null ? null : archiver.condition());
  }
}
