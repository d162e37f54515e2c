package dev.semel.primary.report;

/**
 * One stored message between keys, as an operator sees it.
 *
 * @param state the label of its {@link dev.semel.format.message.MessageState}
 * @param app with {@code key}, where it was sent from
 * @param input the start of its JSON
 * @param why what it waits for
 */
public record MessageReport(
    String id,
    String state,
    String app,
    String key,
    String targetApp,
    String targetKey,
    String command,
    String input,
    long ageSeconds,
    String why) {}
