package dev.semel.storage;

/**
 * Verifies the checksums of one file. A file that has been deleted since passes.
 *
 * @param bytes how much the check reads
 * @param verify throws {@link CorruptStore} if the file is damaged
 */
public record FileCheck(long bytes, Runnable verify) {}
