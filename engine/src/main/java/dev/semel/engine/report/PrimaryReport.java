package dev.semel.engine.report;

import java.util.List;

/**
 * A primary at one moment.
 *
 * @param opened until it is true, the view must show in no status
 * @param commands those run in this view, by which load can be compared
 */
public record PrimaryReport(
    int group,
    long view,
    boolean opened,
    long commands,
    int waitingRequests,
    long pendingOutcomes,
    List<DestinationReport> destinations) {}
