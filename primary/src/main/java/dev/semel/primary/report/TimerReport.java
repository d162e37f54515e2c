package dev.semel.primary.report;

import org.jspecify.annotations.Nullable;

/**
 * A timer as an operator sees it.
 *
 * @param input the start of the command's body
 * @param failure why its last run failed, if it is stuck
 */
public record TimerReport(
    String app,
    String key,
    String name,
    long dueMillis,
    String command,
    String input,
    int failures,
    @Nullable String failure) {}
