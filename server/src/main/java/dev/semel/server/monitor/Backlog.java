package dev.semel.server.monitor;

import java.util.List;

/**
 * One destination's effects in all groups. A name has two while effects of its earlier kind are
 * open.
 */
public record Backlog(
    String name,
    String kind,
    long open,
    long inFlight,
    long unknown,
    long refused,
    long oldestSeconds,
    List<String> troubles) {}
