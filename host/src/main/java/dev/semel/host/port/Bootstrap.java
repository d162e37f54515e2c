package dev.semel.host.port;

import dev.semel.vsr.log.Members;
import java.util.List;

/**
 * What a host becomes if its disk is blank.
 *
 * @param disk a random identity that no disk has had before
 * @param founders every group's first members if the cluster is being founded; otherwise empty, and
 *     the host waits for reconfigurations to add it
 * @param restored whether the founders start from a restored state, and not from none
 */
public record Bootstrap(long disk, List<Members> founders, boolean restored) {}
