package dev.semel.primary.due;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a range, in order. There may be none although more follow.
 *
 * @param next the key at which the next page starts; null if this one is known to be the last
 */
public record ScanPage<T>(List<T> rows, byte @Nullable [] next) {}
