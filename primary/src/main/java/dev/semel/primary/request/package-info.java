/**
 * What clients and operators ask of a group, and what they get back. Depends on {@code port} and
 * {@code report}.
 */
@NullMarked
package dev.semel.primary.request;

import org.jspecify.annotations.NullMarked;
