package dev.semel.host.status;

import dev.semel.host.wire.NodeHealth;
import java.util.List;

/**
 * A recent status of a host.
 *
 * @param groups those that it holds or is fetching, by number
 * @param viewChanges views that its replicas have entered since it opened
 * @param handOvers the hand-overs that it has begun since it opened
 */
public record HostStatus(
    long disk,
    NodeHealth nodeHealth,
    List<GroupStatus> groups,
    long logBytes,
    long storeBytes,
    long viewChanges,
    long handOvers) {}
