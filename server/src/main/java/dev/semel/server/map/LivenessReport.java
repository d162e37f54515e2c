package dev.semel.server.map;

import dev.semel.host.status.Hearing;

/**
 * One node's evidence for a {@link HealingPlan}.
 *
 * @param healAfterMillis its own setting, or {@link #NEVER}
 * @param deadNodes how many its copy of the map has
 * @param rebuilding how many of the groups that it leads are being copied for a dead member
 * @param replicaBytes the mean size of its replicas
 * @param roomBytes what its disk may take before commands are refused
 */
public record LivenessReport(
    String cluster,
    int node,
    Hearing hearing,
    long healAfterMillis,
    int deadNodes,
    int rebuilding,
    long replicaBytes,
    long roomBytes) {
  public static final long NEVER = 0;
}
