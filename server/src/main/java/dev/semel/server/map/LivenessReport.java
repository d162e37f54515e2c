package dev.semel.server.map;

import dev.semel.host.status.Hearing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's evidence for a {@link HealingPlan}.
 *
 * @param healAfterMillis its own setting, or {@link #NEVER}
 * @param deadNodes how many its copy of the map has
 * @param rebuilding how many of the groups that it leads are being copied for a dead member
 * @param replicaBytes the mean size of its replicas
 * @param roomBytes what its disk may take before commands are refused
 * @param zone as its own cluster file has it; absent at an earlier release
 * @param groupBytes the size of each of its replicas; absent at an earlier release
 */
public record LivenessReport(
    String cluster,
    int node,
    Hearing hearing,
    long healAfterMillis,
    int deadNodes,
    int rebuilding,
    long replicaBytes,
    long roomBytes,
    @Nullable String zone,
    @Nullable Map<Integer, Long> groupBytes) {
  public static final long NEVER = 0;

  long bytesOf(int group) {
    return groupBytes == null ? replicaBytes : groupBytes.getOrDefault(group, 0L);
  }
}
