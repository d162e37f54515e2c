package dev.semel.primary.port;

/**
 * Which group a primary leads.
 *
 * @param cluster the cluster's random identity, 48 bits
 * @param groupCount how many groups share each destination's rate limit
 */
public record GroupId(long cluster, int group, int groupCount) {}
