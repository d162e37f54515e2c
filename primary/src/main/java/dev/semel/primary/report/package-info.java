/** Immutable descriptions for status, metrics and operators. Depends on {@code port}. */
@NullMarked
package dev.semel.primary.report;

import org.jspecify.annotations.NullMarked;
