package dev.semel.host.port;

import java.util.List;
import java.util.Set;

/**
 * Where the groups should be. Their primaries move them there, one member at a time.
 *
 * @param groups for each group, the nodes that should hold it
 * @param draining nodes that should lead nothing
 */
public record Assignment(long version, List<List<Integer>> groups, Set<Integer> draining) {}
