package dev.semel.primary.report;

/** A {@link dev.semel.format.Bar} as an operator sees it. */
public record BarReport(String id, String handler, String key, int node, long atMillis) {}
