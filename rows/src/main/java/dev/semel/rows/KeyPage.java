package dev.semel.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@link Rows#expiringKeys}.
 *
 * @param next the cursor of the next page, which only the store can read; null after the last page
 */
public record KeyPage(List<byte[]> keys, byte @Nullable [] next) {}
